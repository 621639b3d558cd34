package saved

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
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

// `contract try --fetch` must show the models what a validator would see.
func TestAFetchedPageIsNotWhatAValidatorReads(t *testing.T) {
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

func TestAnEmptyReplyIsNotSavedAsAPage(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Type", "text/plain") }))
	defer site.Close()
	fetcher, _ := web.New(web.Config{AllowPrivate: true})
	defer fetcher.Close()
	keeper, request := Keeper{t.TempDir(), fetcher}, source.Request{URL: site.URL + "/news"}
	tried, read := keeper.Read(t.Context(), request), fetcher.Read(t.Context(), request)
	if saved, _ := os.ReadDir(keeper.Dir); tried.Outcome != read.Outcome || tried.Reason != read.Reason || len(saved) > 0 {
		t.Errorf("a validator reads %+v, and the trial %+v, having saved %v", read, tried, saved)
	}
}

func TestAFetchedPageStandsForItsOwnAddressAlone(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, "This is "+r.RequestURI) }))
	defer site.Close()
	fetcher, _ := web.New(web.Config{AllowPrivate: true})
	defer fetcher.Close()
	keeper, paths := Keeper{t.TempDir(), fetcher}, []string{"/x/", "/x/index", "/x/index.txt", "/x//index", "/x%2Findex"}
	pages := Pages{os.DirFS(keeper.Dir)}
	for _, read := range []func(context.Context, source.Request) source.Page{keeper.Read, pages.Read} {
		for _, path := range paths {
			if got := read(t.Context(), source.Request{URL: site.URL + path}); got.Text != "This is "+path {
				t.Errorf("%s: got %+v", path, got)
			}
		}
	}
	if got := pages.Read(t.Context(), source.Request{URL: strings.Replace(site.URL, "http", "https", 1) + "/x/"}); got.Outcome != source.Missing {
		t.Errorf("the page that was fetched by http stands for that of https: %+v", got)
	}
}

// Keepers share nothing but the directory, so these are as good as several commands. Each address here wants the same file.
func TestPagesThatAreSavedAtOnceAreNotMixedUp(t *testing.T) {
	dir := t.TempDir()
	pages := Pages{os.DirFS(dir)}
	for round := range 100 {
		var saving sync.WaitGroup
		var addresses []string
		for _, path := range []string{"/", "/", "/index", "/index.txt", "//index"} {
			addresses = append(addresses, fmt.Sprint("http://a.example/", round, path))
		}
		for _, address := range addresses {
			saving.Go(func() {
				if body, _, err := pages.File(address); err == nil && string(body) != address {
					t.Errorf("meanwhile %s reads %q", address, body)
				}
				if err := (Keeper{Dir: dir}).save(address, []byte(address), "text/plain"); err != nil {
					t.Error(err)
				}
			})
		}
		saving.Wait()
		for _, address := range addresses {
			if body, _, err := pages.File(address); string(body) != address {
				t.Fatalf("%s is saved as %q (%v)", address, body, err)
			}
		}
	}
}

func TestAPageThatWasDeletedCanBeSavedAgain(t *testing.T) {
	const address = "http://a.example/news"
	keeper := Keeper{Dir: t.TempDir()}
	err := errors.Join(keeper.save(address, []byte("old"), "text/plain"), os.Remove(keeper.Dir+"/a.example/news.txt"), keeper.save(address, []byte("new"), "text/plain"))
	if body, _, _ := (Pages{os.DirFS(keeper.Dir)}).File(address); err != nil || string(body) != "new" {
		t.Errorf("it reads %q (%v)", body, err)
	}
}
