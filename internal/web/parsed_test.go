package web

import (
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/web/article"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// siteOfFiles returns a fetcher whose every request is answered from a map, by its path. The key "type" has the content type of "/".
func siteOfFiles(t *testing.T, files map[string]string) *busySite {
	s := &busySite{t: t, fetcher: fetcher(t, Config{}), answer: func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			w.Header().Set("Content-Type", files["type"])
		}
		if files[r.URL.Path] == "" {
			w.WriteHeader(http.StatusNotFound)
		}
		io.WriteString(w, files[r.URL.Path])
	}}
	s.fetcher.transport.RegisterProtocol("http", s)
	return s
}

func framedReport() map[string]string {
	return map[string]string{
		"type":   "text/html",
		"/":      wholePage(`<link rel=stylesheet href=/a.css>`, struckReport+`<iframe src=/frame></iframe>`),
		"/a.css": `p{margin:0}`,
		"/frame": wholePage("", `<p>The north quay stayed open.</p>`),
	}
}

func TestAPageThatIsFetchedAgainNeedsNoWorkerUnlessItHasChanged(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		files := framedReport()
		s := siteOfFiles(t, files)
		first := read(t, s.fetcher, "http://times.example/")
		s.fetcher.pool[quickLane].Add(-quickWorkers)
		before := s.sent.Load()
		if again := read(t, s.fetcher, "http://times.example/"); first.Err() != nil || !reflect.DeepEqual(again, first) {
			t.Errorf("got %+v, and then %+v", first, again)
		}
		if sent := s.sent.Load() - before; sent != 3 {
			t.Errorf("the page, its sheet and its frame took %d requests", sent)
		}
		files["/"] += " "
		if changed := read(t, s.fetcher, "http://times.example/"); changed.Reason != source.Busy {
			t.Errorf("with no worker, a changed page gave %+v", changed)
		}
		s.fetcher.pool[quickLane].Add(quickWorkers)
		if changed := read(t, s.fetcher, "http://times.example/"); changed.Err() != nil {
			t.Errorf("its failure was kept: %v", changed.Err())
		}
	})
}

func TestAPageIsReadAsIfItHadNeverBeenSeen(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		files, request := framedReport(), source.Request{URL: "http://times.example/"}
		s, last := siteOfFiles(t, files), source.Page{}
		for _, step := range []struct {
			what   string
			change func()
		}{
			{"nothing", func() {}},
			{"its frame", func() { files["/frame"] = wholePage("", `<p>The north quay was closed too.</p>`) }},
			{"its sheet", func() { files["/a.css"] = `.old{display:none}` }},
			{"a sheet that is gone", func() { delete(files, "/a.css") }},
			{"one digit", func() { files["/"] = strings.Replace(files["/"], "31", "32", 1) }},
			{"the request", func() { request.Ignore = ".old" }},
			{"its type", func() { files["type"] = "text/plain" }},
		} {
			step.change()
			want := siteOfFiles(t, files).fetcher.Read(t.Context(), request)
			if want.Err() != nil || reflect.DeepEqual(want, last) {
				t.Fatalf("changing %s shows nothing: %+v", step.what, want)
			}
			for range 2 {
				if last = s.fetcher.Read(t.Context(), request); !reflect.DeepEqual(last, want) {
					t.Errorf("after changing %s, got %+v, and not %+v", step.what, last, want)
				}
			}
		}
	})
}

func TestAFrameIsNotAddedToThePageThatIsKept(t *testing.T) {
	board := func() document {
		return document{Page: source.Page{RestLines: make([]source.Line, 0, 4), IfArticle: &source.Page{RestLines: make([]source.Line, 0, 4)}}}
	}
	kept := board()
	copied := kept.unshared()
	addFramed(&copied.Page, article.Frame{}, source.Page{Outcome: source.Read, Text: "closed", Cut: true})
	if !reflect.DeepEqual(kept, board()) || kept.RestLines[:1][0].Text != "" || kept.IfArticle.RestLines[:1][0].Text != "" {
		t.Errorf("it has become %+v", kept)
	}
}
