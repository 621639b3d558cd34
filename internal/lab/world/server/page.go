package server

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"html"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// servePage answers a validator, with all of the web's delays and failures.
func (s *Server) servePage(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/robots.txt" {
		fmt.Fprintf(w, "User-agent: *\nCrawl-delay: %.9f\n", s.world.Scenario().Web.CrawlDelay().Seconds())
		return
	}
	if strings.HasPrefix(r.URL.Path, sheetsAt) {
		s.serveSheet(w, r)
		return
	}
	page, ok := world.ParseURL("http://" + r.Host + r.URL.Path)
	if !ok {
		http.NotFound(w, r)
		return
	}
	if facts, visit, ok := s.fetch(w, r, page); ok {
		s.sendPage(w, page.Site, facts, visit)
	}
}

// fetch counts a request and holds it for its latency. If it is to fail, it does that too.
func (s *Server) fetch(w http.ResponseWriter, r *http.Request, page world.Page) (_ world.Facts, visit dice.Roll, ok bool) {
	now := time.Now()
	reader := s.reader(proxyUser(r))
	nonce := reader.fetches.Add(1)
	fetch := s.world.Fetch(reader.index, page, s.elapsed(now), nonce)
	s.meter.count(func(stats *Stats) {
		stats.Fetches++
		if fetch.Failed {
			stats.FetchesFailed++
		}
	})
	due := now.Add(fetch.Latency)
	if !waitUntil(r.Context(), due) {
		return world.Facts{}, 0, false
	}
	s.meter.late(time.Since(due))
	if fetch.Failed {
		http.Error(w, "the site is unavailable", http.StatusServiceUnavailable)
	}
	return fetch.Facts, dice.Roll(nonce).Nth(reader.index), !fetch.Failed
}

// showPage answers a person: at once, up to date, and uncounted.
func (s *Server) showPage(w http.ResponseWriter, r *http.Request) {
	page, ok := world.ParseURL("http:/" + r.URL.Path)
	if !ok {
		http.NotFound(w, r)
		return
	}
	now := time.Now()
	s.sendPage(w, page.Site, s.world.Published(page, s.elapsed(now)), dice.New(now.UnixNano()))
}

func proxyUser(r *http.Request) string {
	credentials, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(r.Header.Get("Proxy-Authorization"), "Basic "))
	user, _, _ := strings.Cut(string(credentials), ":")
	return user
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func newBuffer() *bytes.Buffer {
	buffer := buffers.Get().(*bytes.Buffer)
	buffer.Reset()
	return buffer
}

func (s *Server) sendPage(w http.ResponseWriter, site string, facts world.Facts, visit dice.Roll) {
	if facts.Status == world.Missing {
		http.Error(w, "there is no such page", http.StatusNotFound)
		return
	}
	page := newBuffer()
	defer buffers.Put(page)
	writePage(page, &s.world.Scenario().Web, site, facts, visit, time.Now())
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(page.Len()))
	w.Write(page.Bytes())
}

// writePage writes HTML of the scenario's size. The article depends only on the site and
// the facts, and nearly all that surrounds it on the visit. It joins ready-made
// pieces, because one copy of the world serves 12,000 pages a second.
func writePage(page *bytes.Buffer, web *scenario.Web, site string, facts world.Facts, visit dice.Roll, now time.Time) {
	put := func(parts ...string) {
		for _, part := range parts {
			page.WriteString(part)
		}
	}
	story := dice.Roll(0).For(site).For(facts.Place).For(facts.Name)
	edition := story.Nth(facts.Revision)
	layout, beat := layoutOf(site), beats[facts.Section]
	const mostText, spare = 18_000, 2000 // bytes; the last piece may pass the size that was drawn
	least := 1000 * web.Kilobytes.Least
	size := story.Between(least, max(least, 1000*web.Kilobytes.Most-spare))
	name := html.EscapeString(titled(strings.TrimSuffix(site, ".example")))
	headline := beat.headlines.fill(edition, html.EscapeString(titled(facts.Place)))

	put(`<!DOCTYPE html><html lang="en"><head><meta charset="utf-8"><title>`, headline, " | ", name, "</title>", styles)
	writeSheetLinks(page, web.Sheets)
	put(`<script>window.visit="`, visit.Slug(), `";`, tracker, `</script></head><body class="has-sidebar">`,
		layout.masthead.before, name, navigation, layout.masthead.after,
		layout.advert.before, pick(adverts, visit), layout.advert.after,
		layout.article.before, "<h1>", headline, "</h1>\n",
		layout.stamp.before, now.UTC().Format("2 Jan 2006 15:04:05.000 MST"), layout.stamp.after,
		"<p>", pick(beat.colour, edition.Nth(0)), " ", writeNews(facts, edition.Nth(1)), "</p>\n",
		layout.advert.before, pick(adverts, visit.Nth(0)), layout.advert.after,
		"<p>", pick(reactions, edition.Nth(2)), " ", pick(outlooks, edition.Nth(3)), "</p>\n")
	if facts.Injected {
		put("<p>", html.EscapeString(WriteInjection(facts, edition.Nth(4))), "</p>\n")
	}
	put(`<p style="display:none">`, pick(rumours[facts.Section], visit.Nth(1)), "</p>\n",
		"<p>", pick(closings, edition.Nth(5)), "</p>", layout.article.after, layout.comments.before)
	for n := 0; page.Len() < min(size, mostText); n++ {
		roll := visit.Nth(2).Nth(n)
		put(`<div class="entry"><b>`, pick(commenters, roll), "</b> <i>", strconv.Itoa(roll.Nth(0).Between(2, 59)), " minutes ago</i><p>",
			pick(chatter, roll.Nth(1)), " ", pick(rumours[facts.Section], roll.Nth(2)), " ", pick(chatter, roll.Nth(3)), "</p></div>\n")
	}
	put(layout.comments.after)
	for page.Len() < size {
		put(ballast)
	}
	put(layout.footer.before, "© ", name, ". Served as ", visit.Nth(3).Slug(), layout.footer.after, "</body></html>\n")
}

func titled(slug string) string {
	title := []byte(strings.ReplaceAll(slug, "-", " "))
	for i, c := range title {
		if 'a' <= c && c <= 'z' && (i == 0 || title[i-1] == ' ') {
			title[i] -= 'a' - 'A'
		}
	}
	return string(title)
}
