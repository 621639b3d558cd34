package saved

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// `contract try --fetch` must show the models what a validator would see.
func TestAFetchedPageIsNotWhatAValidatorReads(t *testing.T) {
	known.Bug(t, "G15")
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/plain":
			w.Header().Set("Content-Type", "text/html; charset=utf-8")
			io.WriteString(w, "<p>The port was closed for 53 hours.")
		case "/cyrillic": // Only the header names its charset.
			w.Header().Set("Content-Type", "text/html; charset=windows-1251")
			io.WriteString(w, "<p>\xcf\xee\xf0\xf2 \xe7\xe0\xea\xf0\xfb\xf2 53 \xf7\xe0\xf1\xe0.")
		case "/report.json":
			w.Header().Set("Content-Type", "application/json")
			io.WriteString(w, `{"hours": 9}`)
		case "/report":
			w.Header().Set("Content-Type", "text/html; charset=utf-8")
			io.WriteString(w, "<p>Correction: the port was closed for 53 hours.")
		default:
			http.NotFound(w, r)
		}
	}))
	defer site.Close()
	fetcher, err := web.New(web.Config{AllowPrivate: true})
	if err != nil {
		t.Fatal(err)
	}
	defer fetcher.Close()
	keeper := Keeper{t.TempDir(), fetcher}
	for _, path := range []string{"/plain", "/cyrillic", "/report.json", "/report"} { // The first and the third are controls.
		request := source.Request{URL: site.URL + path}
		if tried, read := keeper.Read(t.Context(), request), fetcher.Read(t.Context(), request); tried.Text != read.Text {
			t.Errorf("%s: a validator reads %q, and the trial %q", path, read.Text, tried.Text)
		}
	}
}
