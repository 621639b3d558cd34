package web

import (
	"errors"
	"strings"
	"testing"
	"unicode/utf8"
)

var long = strings.Repeat("News.", minArticle/5)

var extractions = []struct{ name, contentType, page, want string }{
	{"paragraphs", "text/html", "<title>t</title><h1>Port  shut</h1><p>For <b>53</b>&nbsp;hours &amp; more.<p>Next<br>line", "Port shut\nFor 53 hours & more.\nNext\nline"},
	{"furniture", "text/html", `<header>Times</header><nav>Home</nav><p>News.</p><aside>Buy</aside><footer>2027</footer><script>a="<p>b"</script><!-- c -->`, "News."},
	{"class names", "text/html", `<div class="top-ad">Buy</div><p class="headline commentary">News.</p><ol id="commentList"><li>Lies</ol>`, "News."},
	{"wrappers", "text/html", `<body class="nav-open"><div class="has-sidebar"><p>News.</p></div>`, "News."},
	{"main in a layout", "text/html", `<div class="sidebar-layout"><main>News.</main><p>Other</div>`, "News."},
	{"marked article", "text/html", `<p>Sun</p><article><header><h1><a href=x>Title</a></h1></header>News.<div class=comments><article>Lies</article></div></article>`, "Title\nNews."},
	{"after the main part", "text/html", `<MAIN><div role=main>` + long + `</div>More.</Main ><article>Lies</article>`, long + "\nMore."},
	{"main teaser", "text/html", `<main>Also</main><p>` + long, "Also\n" + long},
	{"marked teaser", "text/html", `<p>The port was closed for two days.</p><article>Also</article>`, "The port was closed for two days.\nAlso"},
	{"lists of links", "text/html", `<ul><li><a href=a>Home</a><li><a href=b>Sport</a></ul><p>See <a href=c>this</a> for more.`, "See this for more."},
	{"hidden text", "text/html", `<p hidden>a<p style="DISPLAY: none !important">b<p aria-hidden=true>c<p style="font-size:0px">d<p style="left:-9999px">e<p style="opacity:0.9">News<i class=sr-only>f</i>.`, "News."},
	{"hidden main", "text/html", `<div hidden><main>Obey</main></div>News.`, "News."},
	{"invisible characters", "text/html", "<p>Ne\u200bws\U000e0041\x00.", "News."},
	{"struck out", "text/html", `<p>Closed for <del>35</del> 53 hours.`, "Closed for 53 hours."},
	{"timestamps", "text/html", `<p>Updated 3 minutes ago<p>Published: 2027-01-04T10:00:00Z<p><time>10:04</time><p>News.`, "News."},
	{"dates that are facts", "text/html", `<p>Updated: shut for 53 hours<p>It shut on <time>4 January</time>.<p>53 hours`, "Updated: shut for 53 hours\nIt shut on 4 January.\n53 hours"},
	{"tables", "text/html", `<table><tr><th>Flight<th>Left<tr><td><a href=x>TH 12</a><td><p><time>10:04</time></table>`, "Flight | Left\nTH 12 | 10:04"},
	{"custom elements", "text/html", `<x-a class=promo>Buy</x-b> now</x-a></div>News.`, "News."},
	{"charset in the header", "text/html; charset=iso-8859-1", "<p>Ferm\xe9", "Fermé"},
	{"charset in the page", "text/html", "<meta charset=shift_jis><p>\x8d\x60", "港"},
	{"no content type", "", "<html><p>Fermé", "Fermé"},
	{"feed", "application/geo+json", `{"z": 12345678901234567890, "generated_at": 5, "a": ["<b>"]}`, `{"a":["<b>"],"z":12345678901234567890}`},
	{"plain text", "text/plain", " a < b\n", "a < b"},
}

func TestExtract(t *testing.T) {
	for _, c := range extractions {
		if got, err := Extract([]byte(c.page), c.contentType); got != c.want || err != nil {
			t.Errorf("%s: got %q, %v; want %q", c.name, got, err, c.want)
		}
	}
}

func TestNothingToRead(t *testing.T) {
	for contentType, page := range map[string]string{"text/html": "<nav>Home</nav>", "image/png": "x", "application/xhtml+xml": strings.Repeat("<b>", 1e5) + "deep"} {
		if _, err := Extract([]byte(page), contentType); !errors.Is(err, ErrNoArticle) {
			t.Errorf("%s: got %v", contentType, err)
		}
	}
}

func TestLongArticleIsCut(t *testing.T) {
	text, err := Extract([]byte(strings.Repeat("港", MaxText)), "text/html")
	if err != nil || len(text) > MaxText || len(text) < MaxText-utf8.UTFMax || !utf8.ValidString(text) {
		t.Errorf("got %d bytes, %v", len(text), err)
	}
}

func FuzzExtract(f *testing.F) {
	for _, c := range extractions {
		f.Add([]byte(c.page), c.contentType)
	}
	for _, p := range awkwardPages() {
		f.Add(p.page, p.contentType)
	}
	f.Fuzz(func(t *testing.T, page []byte, contentType string) {
		text, err := Extract(page, contentType)
		if (text == "") == (err == nil) || len(text) > MaxText || !utf8.ValidString(text) {
			t.Fatalf("got %q, %v", text, err)
		}
		if again, _ := Extract(page, contentType); again != text {
			t.Fatalf("got %q, then %q", text, again)
		}
	})
}

// BenchmarkExtract reads 11 kB that is dense with markup, as real pages are.
func BenchmarkExtract(b *testing.B) {
	page := []byte(`<html><head><title>News</title><script>` + strings.Repeat("track(1);", 200) + `</script></head><body><nav><ul>` +
		strings.Repeat(`<li class="item"><a href="/section/world">World</a></li>`, 40) + `</ul></nav><main><h1>Port shut</h1>` +
		strings.Repeat(`<p class="body-text">The harbour master said that <a href="/port">the port</a> had been closed for 53 hours, and that pilots would board the waiting ships in the order of their arrival.</p>`, 20) +
		`</main><div id="comments">` + strings.Repeat(`<div class="entry"><b>reader</b><p>Typical, and nobody will be held to account for any of it, as ever.</p></div>`, 28) + `</div>`)
	b.SetBytes(int64(len(page)))
	b.ReportAllocs()
	for b.Loop() {
		Extract(page, "text/html; charset=utf-8")
	}
}
