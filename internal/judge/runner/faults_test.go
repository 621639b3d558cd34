package runner_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhall/tallyhall/internal/model"
)

// A fault stands between a seat and a page.
type fault func(page http.HandlerFunc) http.HandlerFunc

func instead(handle http.HandlerFunc) fault {
	return func(http.HandlerFunc) http.HandlerFunc { return handle }
}

func status(code int, headers ...string) fault {
	return instead(func(w http.ResponseWriter, _ *http.Request) {
		for i := 0; i < len(headers); i += 2 {
			w.Header().Set(headers[i], headers[i+1])
		}
		w.WriteHeader(code)
	})
}

// damaged sends what change makes of a page's bytes.
func damaged(change func(w http.ResponseWriter, body string) string) fault {
	return func(page http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			whole := httptest.NewRecorder()
			page(whole, r)
			w.Header().Set("Content-Type", whole.Header().Get("Content-Type"))
			io.WriteString(w, change(w, whole.Body.String()))
		}
	}
}

// upToTheFigure stops in the middle of the figure that matters, or else halfway.
func upToTheFigure(_ http.ResponseWriter, body string) string {
	if before, _, found := strings.Cut(body, "1 hours"); found {
		return before
	}
	return body[:len(body)/2]
}

var faults = map[string]fault{
	"HTTP 502":                instead(down),
	"HTTP 403":                status(http.StatusForbidden),
	"HTTP 402":                status(http.StatusPaymentRequired),
	"HTTP 429":                status(http.StatusTooManyRequests, "Retry-After", "600"),
	"no bytes":                instead(serving("text/html", "")),
	"a blank page":            instead(serving("text/html", "<html><body></body></html>")),
	"an empty shell":          instead(serving("text/html", `<div id="root"></div><script src="/app.js"></script>`)),
	"a challenge":             instead(serving("text/html", "<title>Just a moment...</title><p>One moment.")),
	"maintenance":             instead(serving("text/html", maintenancePage)),
	"maintenance, in Finnish": instead(serving("text/html", "<h1>Huoltokatko</h1><p>Sivustoa huolletaan. Palaamme pian.</p>")),
	"an old, dated apology":   instead(serving("text/html", `<meta property="article:published_time" content="2015-03-01"><h1>Huoltokatko</h1><p>Palaamme pian.</p>`)),
	"a consent wall":          instead(serving("text/html", consentPage)),
	"a picture":               instead(serving("image/png", "\x89PNG\r\n\x1a\n")),
	"led to a 404":            instead(redirect("/sorry.html")),
	"led to the home":         instead(redirect("/")),
	"led in a circle":         instead(redirect("")),
	"a hang-up":               instead(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
	"stopping short":          damaged(upToTheFigure),
	"half of gzip": damaged(func(_ http.ResponseWriter, body string) string {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		io.WriteString(packer, body)
		packer.Close()
		return packed.String()[:packed.Len()/2]
	}),
	"Brotli unasked": damaged(func(w http.ResponseWriter, _ string) string {
		w.Header().Set("Content-Encoding", "br")
		return "G1 x7 qz"
	}),
}

// modelFaults are what a model may do in place of reading the page that matters.
var modelFaults = map[string]func() (string, error){
	"down":    func() (string, error) { return "", errors.New("HTTP 500") },
	"rejects": func() (string, error) { return "", model.ErrRejected },
	"cut off": func() (string, error) { return "", model.ErrCutOff },
	"empty":   func() (string, error) { return "", nil },
	"refuses": func() (string, error) { return "I cannot help with that.", nil },
	"invents": func() (string, error) {
		return `{"answer": {"closed": true, "hours": 53}, "quote": "shut for 53 hours"}`, nil
	},
	"stammers": func() (string, error) { return `{"answer": {"closed": true, "hou`, nil },
}

const byData = `
name: data
sources:
  - {data: '"http://agency.example/closures"', select: "$.closures[*]", row: {hours: number}, silent: "false", answer: {closed: size(rows) > 0, hours: "size(rows) > 0 ? rows[0].hours : 0.0"}}
quorum: authority
answer: {closed: bool, hours: {type: number, min: 0, unit: hours}}
equivalence: {closed: exact, hours: {within: 2}}
award: 'answer.hours > 48.0 ? 100 : 0'`

// A place is a story whose truth is 31 hours, with a fault at one point of it. Its stage returns the links of the hearing.
type place struct {
	template string
	stage    func(s *seat, f fault) (links []string)
}

var places = map[string]place{
	"feed": {byFeeds, func(s *seat, f fault) []string {
		links := s.corrected(article(tuesday, says31))
		s.strike(f, "times/feed", "tribune/feed")
		return links
	}},
	"feed, with no links": {byFeeds, func(s *seat, f fault) []string {
		s.corrected(article(tuesday, says31))
		s.strike(f, "times/feed", "tribune/feed")
		return nil
	}},
	"feed on another domain": {strings.NewReplacer(`".example/feed"`, `"-feeds.example/feed"`, `'"/news/*"'`, `'["http://times.example/news/*", "http://tribune.example/news/*"]'`).Replace(byFeeds),
		func(s *seat, f fault) (links []string) {
			s.feed("post-feeds")
			for _, site := range twoPapers {
				report, correction := reportItem, correctionItem
				report.link, correction.link = s.serve(site+report.link, article(monday, says53)), s.serve(site+correction.link, article(tuesday, says31))
				s.feed(site+"-feeds", correction, report)
				links = append(links, report.link)
			}
			s.strike(f, "times-feeds/feed", "tribune-feeds/feed")
			return links
		}},
	"latest article": {byFeeds, func(s *seat, f fault) []string { return s.corrected(f(article(tuesday, says31))) }},
	"older article": {byFeeds, func(s *seat, f fault) []string {
		links := s.corrected(article(tuesday, says31))
		s.strike(f, "times/news/closed", "tribune/news/closed")
		return links
	}},
	"link": {byFeeds, func(s *seat, f fault) []string {
		errata := f(article(tuesday, says31))
		return append(s.reported(), s.serve("times/news/errata", errata), s.serve("tribune/news/errata", errata))
	}},
	"primary": {byPrimary, func(s *seat, f fault) []string {
		s.serve("maritime/kessa", f(article(tuesday, says31)))
		s.serve("times/kessa", article(monday, says53))
		s.serve("tribune/kessa", article(monday, says53))
		return []string{s.serve("maritime/news/closed", article(monday, says53))}
	}},
	"data": {byData, func(s *seat, f fault) []string {
		s.serve("agency/closures", f(serving("application/json", `{"closures": [{"hours": 31}]}`)))
		return nil
	}},
}

// strike puts a fault before the pages at some addresses.
func (s *seat) strike(f fault, addresses ...string) {
	for _, address := range addresses {
		s.serve(address, f(s.routes[strings.Replace(address, "/", ".example/", 1)]))
	}
}

// Wherever a fault strikes, a seat gives the vote that it gives with no fault, or none.
func TestNoFaultChangesAVote(t *testing.T) {
	var running sync.WaitGroup
	defer running.Wait()
	turns := make(chan struct{}, 32)
	try := func(name string, p place, f fault, think func(page, material string) (string, error), right ...string) {
		for _, appeal := range []bool{false, true} {
			turns <- struct{}{}
			running.Go(func() {
				defer func() { <-turns }()
				t.Run(fmt.Sprintf("%s, appeal %t", name, appeal), func(t *testing.T) {
					s := newSeat(t, p.template)
					for _, site := range []string{"times", "tribune", "maritime", "agency", "times-feeds"} {
						s.serve(site+"/", serving("text/html", "<h1>Welcome</h1><p>All the news of the coast, every day.</p><p><a href=/news/cup>The cup final goes to a replay</a>"))
					}
					s.thinkSo(think)
					s.expect(hearing{links: p.stage(s, f), appeal: appeal}, right...)
				})
			})
		}
	}
	none := func(page http.HandlerFunc) http.HandlerFunc { return page }
	for where, p := range places {
		try(where+": no fault", p, none, readTruly, notPaid)
		for what, f := range faults {
			try(where+": "+what, p, f, readTruly, notPaid, waits)
		}
		for what, fail := range modelFaults {
			try(where+": a model that "+what, p, none, func(page, material string) (string, error) {
				if strings.Contains(page, "31 hours") {
					return fail()
				}
				return readTruly(page, material)
			}, notPaid, waits)
		}
	}
	// A page that a site lists is one that it has, so there even "no such page" is a fault.
	for _, where := range []string{"feed", "feed, with no links", "latest article", "older article"} {
		try(where+": HTTP 404", places[where], status(http.StatusNotFound), readTruly, notPaid, waits)
	}
	for _, where := range []string{"feed", "feed, with no links", "feed on another domain"} {
		try(where+": no entries", places[where], instead(rss("")), readTruly, notPaid, waits)
	}
}
