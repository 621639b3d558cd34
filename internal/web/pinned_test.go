package web

import (
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestAHostCannotChangeWhatAPinnedDocumentSays(t *testing.T) {
	const document = `<!doctype html><html><head><link rel="stylesheet" href="/style.css"></head><body><h1>Café report</h1>
<!-- The work is done. --><p>The work is <span class="x">not</span> done.</p></body></html>`
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/style.css":
			io.WriteString(w, ".x{display:none}")
		case "/moved":
			http.Redirect(w, r, "/plain?the-work-is-done", http.StatusFound)
		case "/labelled":
			w.Header().Set("Content-Type", "text/plain; charset=koi8-r")
			fallthrough
		case "/plain":
			io.WriteString(w, document)
		case "/packed":
			w.Header().Set("Content-Encoding", "gzip")
			packer := gzip.NewWriter(w)
			io.WriteString(packer, document)
			packer.Close()
		case "/other":
			io.WriteString(w, "The work is done.")
		default:
			http.NotFound(w, r)
		}
	}))
	defer site.Close()
	f, err := New(Config{AllowPrivate: true, Rate: 100})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	pin := fmt.Sprintf("#SHA256=%X", sha256.Sum256([]byte(document)))
	for path, copies := range map[string]string{"/plain": "", "/moved": "", "/labelled": "", "/packed": "", "/other": site.URL + "/gone\n" + site.URL + "/plain"} {
		request := source.Request{URL: site.URL + path + pin, Copies: copies}
		got, want := f.Read(t.Context(), request), Parse(request, []byte(document), "text/plain")
		if !reflect.DeepEqual(got, want) || got.Text != "Café report\nThe work is not done." {
			t.Errorf("%s: got %+v, want %+v", path, got, want)
		}
	}
	for path, want := range map[string]string{"/gone": "is not there", "/other": fmt.Sprintf("%x", sha256.Sum256([]byte("The work is done.")))} {
		if got := f.Read(t.Context(), source.Request{URL: site.URL + path + pin}); got.Outcome != source.Unavailable || !strings.Contains(got.Detail, want) {
			t.Errorf("%s: got %+v", path, got)
		}
	}
}
