package index

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

func show(entries []source.Entry) string {
	var lines []string
	for _, e := range entries {
		day := ""
		if !e.Date.IsZero() {
			day = e.Date.UTC().Format(time.DateOnly)
		}
		lines = append(lines, strings.Join([]string{strings.TrimPrefix(e.URL, "https://news.example"), e.Title, e.Summary, day}, "|"))
	}
	return strings.Join(lines, "\n")
}

func TestParse(t *testing.T) {
	for _, c := range []struct{ name, body, want string }{
		{"RSS", `<?xml version="1.0"?><rss xmlns:media="http://search.yahoo.com/mrss/"><channel><link>/</link><image><url>/logo</url></image>
			<item><media:title>Photo</media:title><title>Wind & rain</title><link>/a?x=1&y=2#top</link><description><![CDATA[<p>Port <b>shut</b></p>]]></description>
			<pubDate>Tue, 05 Jan 2027 08:00:00 AEST</pubDate></item><item><guid>https://news.example/b</guid></item><item><link>javascript:x</link></item></channel></rss>`,
			"/a?x=1&y=2|Wind & rain|Port shut|2027-01-04\n/b|||\n|||"},
		{"Atom", `<feed xmlns="http://www.w3.org/2005/Atom"><entry><source><title>Other</title></source><title type="xhtml"><div>Port <b>shut</b></div></title>
			<link rel="edit" href="/edit"/><link href="a"/><updated>2027-01-05T00:00:00Z</updated><published>2027-01-04T00:00:00Z</published></entry></feed>`,
			"/list/a|Port shut||2027-01-04"},
		{"a sitemap", `<urlset><url><loc> https://news.example/a </loc><lastmod>2027-01-02</lastmod><image:image><image:loc>/p.jpg</image:loc></image:image></url>
			<url><loc>/b</loc><news:news><news:title>Port shut</news:title><news:publication_date>2027-01-04</news:publication_date></news:news></url></urlset>`,
			"/a|||2027-01-02\n/b|Port shut||2027-01-04"},
		{"a plain sitemap", "https://news.example/a\r\nhttps://news.example/b\n", "/a|||\n/b|||"},
		{"one whose lines end in returns", "https://news.example/a\rhttps://news.example/b\r", "/a|||\n/b|||"},
		{"Atom with bases", `<feed xml:base="/news/"><entry xml:base="2027/"><link href="a"/></entry><entry><link href="b"/></entry>
			<entry><link rel="edit" xml:base="/edit/" href="c"/><link xml:base="/old/" href="c"/></entry><entry><title>No link</title></entry></feed>`, "/news/2027/a|||\n/news/b|||\n/old/c|||\n|No link||"},
		{"JSON Feed", `{"version": "https://jsonfeed.org/version/1.1", "items": [{"url": "/a", "title": "Port shut", "date_published": "2027-01-04T00:00:00Z"}]}`, "/a|Port shut||2027-01-04"},
		{"an empty feed", `<rss><channel></channel></rss>`, ""},
		{"search results", `<!DOCTYPE html><nav><a href="/">Home</a></nav><h1>Results</h1><ul>
			<li><a href="/a"><img src=x></a><h2><a href="/a">Port shut</a></h2><time datetime="2027-01-04">Monday</time><p>A storm closed it.
			<li><a href="/b">Ferries return to Kessa after gale</a><p>3 January 2027</ul><div id=comments><a href="/c">See my own report of it</a></div>`,
			"/a|Port shut|A storm closed it.|\n/b|Ferries return to Kessa after gale||"},
	} {
		list, err := Parse([]byte(c.body), source.Request{URL: "https://news.example/list/"})
		if got := show(list.Entries); got != c.want || list.Cut || err != nil {
			t.Errorf("%s: got %v\n%s\nwant\n%s", c.name, err, got, c.want)
		}
	}
}

func TestASitemapIndexNamesTheNewestFirst(t *testing.T) {
	list, err := Parse([]byte(`<sitemapindex><sitemap><loc>/old</loc><lastmod>2026-01-01</lastmod></sitemap>
		<sitemap><loc>/new</loc><lastmod>2027-01-01</lastmod></sitemap></sitemapindex>`), source.Request{URL: "https://news.example"})
	if got := show(list.Indexes); got != "/new|||2027-01-01\n/old|||2026-01-01" {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestALongListKeepsTheNewestAndSaysSo(t *testing.T) {
	var sitemap strings.Builder
	for i := range MaxEntries {
		fmt.Fprintf(&sitemap, "<url><loc>/%d</loc><lastmod>2026-01-01T00:00:00Z</lastmod></url>", i)
	}
	list, _ := Parse([]byte("<urlset>"+sitemap.String()+"<url><loc>/new</loc><lastmod>2027-01-01</lastmod></url></urlset>"), source.Request{URL: "https://news.example"})
	if len(list.Entries) != MaxEntries || !list.Cut || list.Entries[0].URL != "https://news.example/new" {
		t.Errorf("got %d entries, cut %v", len(list.Entries), list.Cut)
	}
}

// An empty list would mean that the site is silent.
func TestWhatIsNoListIsAnError(t *testing.T) {
	for _, body := range []string{
		"", "Service unavailable", `{"error": "slow down"}`, `<rss><channel><item><link>/a</link></item>`,
		`<title>Just a moment...</title><a href="/help">Help</a>`, `<div id="root"></div><script src="app.js"></script>`,
	} {
		if list, err := Parse([]byte(body), source.Request{URL: "https://news.example"}); err == nil {
			t.Errorf("%s: got %v", body, list.Entries)
		}
	}
}

// Each short line is resolved against the list's own address, which its site can make long by a redirect.
func TestAListCannotMultiplyItsAddress(t *testing.T) {
	body := []byte("http://news.example/\n")
	for i := range maxListed {
		body = fmt.Appendln(body, i)
	}
	for _, length := range []int{2000, 4000} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		list, err := Parse(body, source.Request{URL: "http://news.example/" + strings.Repeat("a", length) + "/"})
		runtime.ReadMemStats(&after)
		if used := (after.TotalAlloc - before.TotalAlloc) >> 20; used > 200 || !list.Cut || err != nil {
			t.Errorf("%d kB took %d MB; cut: %t, error: %v", len(body)>>10, used, list.Cut, err)
		}
	}
}

// A date beside a link may be of an update, a photo, or a day that the article recalls.
func TestAPageOfLinksDatesNoEntry(t *testing.T) {
	for _, line := range []string{"It last shut on 3 March 2019", "Updated 4 January 2027", "<time datetime=2019-03-03>March 2019</time>"} {
		list, err := Parse([]byte(`<h1>News</h1><ul><li><h2><a href=/a>Port shut</a></h2><p>`+line+`</ul>`), source.Request{URL: "https://news.example"})
		if err != nil || len(list.Entries) != 1 || !list.Entries[0].Date.IsZero() {
			t.Errorf("%s: got %s, %v", line, show(list.Entries), err)
		}
	}
}

func TestALongSummaryIsWholeOrSaysThatItIsCut(t *testing.T) {
	for words, isCut := range map[int]bool{2000: false, maxSummary: true} {
		feed := `<rss><channel><item><link>/1</link><description>` + strings.Repeat("news ", words) + `bridge</description></item></channel></rss>`
		list, err := Parse([]byte(feed), source.Request{URL: "https://a.example/"})
		if err != nil || list.Entries[0].Cut != isCut || strings.HasSuffix(list.Entries[0].Summary, "bridge") == isCut {
			t.Errorf("with %d words: %v", words, err)
		}
	}
}
