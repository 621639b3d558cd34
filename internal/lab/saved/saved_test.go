package saved

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/fstest"

	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestFilesStandForURLs(t *testing.T) {
	pages := Pages{fstest.MapFS{
		"a.example/x.html":       {Data: []byte("<p>page")},
		"a.example/index.txt":    {Data: []byte("home")},
		"a.example/f.json":       {Data: []byte("[ 1 ]")},
		"a.example/x@id=1%2F2":   {Data: []byte("query")},
		"a.example_8080/x.txt":   {Data: []byte("port")},
		"other.example/away.txt": {Data: []byte("another site's")},
	}}
	for url, want := range map[string]string{
		"https://A.example/x": "page", "http://a.example": "home", "http://a.example/f.json": "[1]", "http://a.example/f": "[1]",
		"http://a.example/x?id=1/2": "query", "http://a.example:8080/x": "port",
		"http://a.example/../other.example/away": "", "http://../x": "", ":": "",
	} {
		if got := pages.Read(t.Context(), source.Request{URL: url}); got.Text != want || (got.Outcome == source.Missing) != (want == "") {
			t.Errorf("%s: got %+v; want %q", url, got, want)
		}
	}
}

func TestAKeeperFetchesOnce(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<html><nav>Home</nav><p>News.") }))
	fetcher, _ := web.New(web.Config{AllowPrivate: true})
	keeper := Keeper{t.TempDir(), fetcher}
	for range 2 {
		if got := keeper.Read(t.Context(), source.Request{URL: site.URL + "/a/b.json?c"}); got.Text != "News." {
			t.Errorf("got %+v", got)
		}
		site.Close()
	}
}
