package server

import (
	"net/http/httptest"
	"testing"
	"testing/fstest"

	"github.com/tallyhall/tallyhall/internal/lab/saved"
)

func TestAPageThatWasFetchedByHTTPSIsServedByHTTP(t *testing.T) {
	s := Server{saved: saved.Pages{fstest.MapFS{
		"a.example/x.txt":         {Data: []byte("News.")},
		"a.example/x.txt.fetched": {Data: []byte(`{"url":"https://a.example/x","type":"text/plain"}`)},
	}}}
	reply := httptest.NewRecorder()
	if !s.serveSaved(reply, httptest.NewRequest("GET", "http://a.example/x", nil)) || reply.Body.String() != "News." {
		t.Errorf("it serves %q", reply.Body)
	}
}
