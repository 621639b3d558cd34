package web

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A styledSite has pages that link six sheets, which are served with one header.
type styledSite struct {
	*busySite
	sheetRequests atomic.Int32
	rule          atomic.Value
	latency       time.Duration // of a sheet
}

func newStyledSite(t *testing.T, sheetsAt, header string) *styledSite {
	s := new(styledSite)
	s.rule.Store(`p{margin:0}`)
	s.busySite = &busySite{t: t, fetcher: fetcher(t, Config{Rate: DefaultRate}), answer: func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, ".css") {
			var links string
			for n := range 6 {
				links += fmt.Sprintf(`<link rel=stylesheet href="%s/%d.css">`, sheetsAt, n)
			}
			io.WriteString(w, wholePage(links, struckReport))
			return
		}
		s.sheetRequests.Add(1)
		time.Sleep(s.latency)
		for line := range strings.Lines(header) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
			w.Header().Set(name, value)
		}
		io.WriteString(w, s.rule.Load().(string))
	}}
	s.fetcher.transport.RegisterProtocol("http", s.busySite)
	return s
}

func TestASheetIsKeptForAsLongAsItsHeadersAllow(t *testing.T) {
	for header, life := range map[string]time.Duration{
		"Cache-Control: public, max-age=600":                                          10 * time.Minute,
		"Cache-Control: max-age=600\nAge: 300":                                        5 * time.Minute,
		"Cache-Control: s-maxage=6000, max-age=600":                                   10 * time.Minute,
		"Cache-Control: max-age=31536000, immutable":                                  longestSheetLife,
		"Date: Mon, 01 Jun 2026 10:00:00 GMT\nExpires: Mon, 01 Jun 2026 11:00:00 GMT": time.Hour,

		"": 0, "Cache-Control: max-age=600, no-cache": 0, "Cache-Control: no-store, max-age=600": 0, "Cache-Control: max-age=600\nVary: *": 0, "Expires: 0\nAge: 5": 0,
	} {
		virtual.Test(t, func(t *testing.T) {
			s := newStyledSite(t, "", header)
			isStruck := func() bool { return strings.Contains(read(t, s.fetcher, "http://times.example/").Text, "for 31 hours") }
			isStruck()
			s.rule.Store(`.old{display:none}`)
			time.Sleep(life * 9 / 10)
			if life > 0 && (isStruck() || s.sheetRequests.Load() != 6) {
				t.Errorf("%q: within its life, six sheets took %d requests", header, s.sheetRequests.Load())
			}
			time.Sleep(life / 5)
			if !isStruck() {
				t.Errorf("%q: it is used after %v", header, life)
			}
		})
	}
}

func TestAReadCanInsistOnLaterSheets(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, began := newStyledSite(t, "", "Cache-Control: max-age=600"), time.Now()
		read(t, s.fetcher, "http://times.example/")
		s.rule.Store(`.old{display:none}`)
		time.Sleep(time.Minute)
		if page := read(t, s.fetcher, "http://times.example/"); page.SheetsAt.Before(began) || page.SheetsAt.After(began.Add(time.Second)) {
			t.Errorf("its sheets are said to be of %v", page.SheetsAt)
		}
		fresh := s.fetcher.Read(SheetsSince(t.Context(), time.Now()), source.Request{URL: "http://times.example/"})
		if later := read(t, s.fetcher, "http://times.example/"); !strings.Contains(fresh.Text, "for 31 hours") || later.Text != fresh.Text {
			t.Errorf("got %q, and then %q", fresh.Text, later.Text)
		}
	})
}

// An appeal that was foreseen reads its pages twice, moments apart, and other hearings go on reading the site.
func TestReadsShareTheRenewalOfASheet(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newStyledSite(t, "", "Cache-Control: max-age=600")
		read(t, s.fetcher, "http://times.example/")
		s.rule.Store(`.old{display:none}`)
		time.Sleep(time.Minute)
		s.latency = time.Second
		var reads sync.WaitGroup
		for _, since := range []time.Time{time.Now(), time.Now(), {}} {
			reads.Go(func() {
				page := s.fetcher.Read(SheetsSince(t.Context(), since), source.Request{URL: "http://times.example/"})
				if page.Err() != nil || !since.IsZero() && !strings.Contains(page.Text, "for 31 hours") {
					t.Errorf("got %q, %v", page.Text, page.Err())
				}
			})
			time.Sleep(s.latency / 4)
		}
		if reads.Wait(); s.sheetRequests.Load() != 2*6 {
			t.Errorf("six sheets and their renewal took %d requests", s.sheetRequests.Load())
		}
	})
}

func TestAPageAndItsOwnSitesSheetsTakeOneTurn(t *testing.T) {
	const pages = 60
	for sheetsAt, turns := range map[string]float64{"": pages, "http://static.times.example": pages, "http://other.example": 6 * pages} {
		virtual.Test(t, func(t *testing.T) {
			s, began := newStyledSite(t, sheetsAt, ""), time.Now()
			for range pages {
				if err := read(t, s.fetcher, "http://times.example/").Err(); err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(began).Seconds() + BurstSeconds; took*DefaultRate < turns || took*DefaultRate > turns+5 {
				t.Errorf("with sheets at %q, they took %.0f turns, and not %.0f", sheetsAt, took*DefaultRate, turns)
			}
		})
	}
}

func TestA304ThatNamesAnotherTagIsNotBelieved(t *testing.T) {
	for stated, isOurs := range map[string]bool{`"1"`: true, `W/"1"`: true, `"1-gzip"`: true, "": true, `"2"`: false} {
		site := host(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("If-None-Match") == "" {
				w.Header().Set("ETag", `"1"`)
				io.WriteString(w, wholePage("", struckReport))
				return
			}
			w.Header().Set("ETag", stated)
			w.WriteHeader(http.StatusNotModified)
		})
		f := fetcher(t, Config{AllowPrivate: true})
		read(t, f, site.URL)
		if err := read(t, f, site.URL).Err(); (err == nil) != isOurs {
			t.Errorf("with the tag %s: got %v", stated, err)
		}
	}
}
