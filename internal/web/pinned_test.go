package web

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestAHostCannotChangeWhatAPinnedFileSays(t *testing.T) {
	const (
		address = "https://agency.example/work"
		file    = `<!doctype html><html><head><link rel="stylesheet" href="/style.css"></head><body><h1>Café report</h1>
<p>The bridge was <span class="x">not </span>painted.</p><iframe src="/frame"></iframe></body></html>`
		sheet, frame = ".x{display:none}", "<!doctype html><p>Correction: the bridge was painted after all.</p>"
	)
	request := source.Request{URL: address, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(file)))}
	want := Parse(request, []byte(file), "")
	if !strings.Contains(want.Text, "Café report\nThe bridge was not painted.") {
		t.Fatalf("%+v", want)
	}
	for name, headers := range map[string]http.Header{
		"by its sheet and its frame": {},
		"by its type":                {"Content-Type": {"text/plain"}},
		"by its charset":             {"Content-Type": {"text/html; charset=koi8-r"}},
		"by a next page":             {"Content-Type": {"text/csv"}, "Link": {`</2>; rel="next"`}},
		"by a refresh":               {"Refresh": {"0; url=/frame"}},
		"by a redirect":              {"Location": {"/the-bridge-was-painted"}},
	} {
		f := internet(t, Config{}, func(_ string, w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/style.css":
				io.WriteString(w, sheet)
			case "/frame":
				io.WriteString(w, frame)
			case "/work":
				for key, values := range headers {
					w.Header()[key] = values
				}
				if headers["Location"] != nil {
					w.WriteHeader(http.StatusFound)
				}
				fallthrough
			default:
				io.WriteString(w, file)
			}
		})
		if got := f.Read(t.Context(), request); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
	saved := func(address string) ([]byte, string, error) {
		if strings.HasSuffix(address, ".css") {
			return []byte(sheet), "text/css", nil
		}
		return nil, "", fs.ErrNotExist
	}
	if got := ParseAmong(request, []byte(file), "text/plain", saved); !reflect.DeepEqual(got, want) {
		t.Errorf("among saved files: got %+v, want %+v", got, want)
	}
}
