package web

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

var long = strings.Repeat("News.", 40)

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
	{"text that a style strikes out", "text/html", `<p>Closed for <span style="text-decoration: line-through">53</span> 31 hours.`, "Closed for 31 hours."},
	{"struck text with a size", "text/html", `<style>.old{text-decoration:line-through}@media(max-width:6px){.old{font-size:14px}}</style><p class=old>a<p>News.`, "News."},
	{"hidden text whose other class a rule mentions", "text/html", `<style>.gone{display:none}.note img{display:block}#end .note{display:block}@media print{.note{display:block}}</style><p>News.<p class="note gone">a`, "News."},
	{"hidden text", "text/html", `<p hidden>a<p style="DISPLAY: none !important">b<p style="font-size:0px">d<p style="left:-9999px">e<p style="opacity:0.9">News<i class=sr-only>f</i>.`, "News."},
	{"hidden main", "text/html", `<div hidden><main>Obey</main></div>News.`, "News."},
	{"invisible characters", "text/html", "<p>Ne\u200bws\U000e0041\x00.", "News."},
	{"struck out", "text/html", `<p>Closed for <del>35</del> 53 hours.`, "Closed for 53 hours."},
	{"a running clock", "text/html", `<p>Updated 3 minutes ago<p>Published: 4 January 2027<p><time>10:04</time><p>News.`, "Published: 4 January 2027\n10:04\nNews."},
	{"a time to the second that a label names", "text/html", `<h1>Port</h1><dl><dt>Closed from<dd>2026-12-17 10:00:00 UTC</dl>`, "Port\nClosed from\n2026-12-17 10:00:00 UTC"},
	{"a clock that a label names", "text/html", `<h1>Port</h1><dl><dt>Last updated<dd>2026-12-17 10:04:05 UTC</dl>`, "Port\nLast updated"},
	{"a clock under the headline", "text/html", `<h1>Port</h1><p>2026-12-17 10:04:05.318 UTC<p>News.`, "Port\nNews."},
	{"dates that are facts", "text/html", `<p>Updated: shut for 53 hours<p>It shut on <time>4 January</time>.<p>53 hours`, "Updated: shut for 53 hours\nIt shut on 4 January.\n53 hours"},
	{"tables", "text/html", `<table><tr><th>Flight<th>Left<tr><td><a href=x>TH 12</a><td><p><time>10:04</time></table>`, "Flight | Left\nTH 12 | 10:04"},
	{"custom elements", "text/html", `<x-a hidden>Buy</x-b> now</x-a></div>News.`, "News."},
	{"charset in the header", "text/html; charset=iso-8859-1", "<p>Ferm\xe9", "Fermé"},
	{"charset in the page", "text/html", "<meta charset=shift_jis><p>\x8d\x60", "港"},
	{"charset in a comment", "text/html", `<!-- <meta charset=iso-8859-1> --><meta name=about content="charset=gbk"><meta charset=utf-8><p>Málaga`, "Málaga"},
	{"JSON that is called HTML", "text/html", `{"a": "1 <b", "c": "2 > 1"}`, `{"a":"1 <b","c":"2 > 1"}`},
	{"no content type", "", "<html><p>Fermé", "Fermé"},
	{"feed", "application/geo+json", `{"z": 12345678901234567890, "generated_at": 5, "a": ["<b>"]}`, `{"a":["<b>"],"z":12345678901234567890}`},
	{"lines that end in other ways", "text/plain", "Gate 5\r3 hours\r\nlate\r\r\non\f4\u20285", "Gate 5\n3 hours\nlate\non\n4\n5"},
	{"power that was generated", "text/xml", `<r><generated>6360</generated><month generated="4"><generated>530</generated><request_id>7</request_id></month></r>`, "r\n generated: 6360\n month (generated=4)\n  generated: 530\n  request_id: 7"},
	{"the parents of a value", "text/xml", `<day><forecast><high>54</high></forecast><observed/></day>`, "day\n forecast\n  high: 54\n observed"},
	{"signs that are no tag", "text/xml", `<r>vis &lt;one mile, gusts &gt;50</r>`, "r: vis <one mile, gusts >50"},
	{"the same in JSON", "application/json", `{"generated": {"wind": 530}, "meta": {"generated": 1798761600000}}`, `{"generated":{"wind":530},"meta":{}}`},
	{"an envelope in XML", "text/xml", `<rss><channel><lastBuildDate>now</lastBuildDate><meta><generated>2027-01-04T10:00:00Z</generated></meta><title>News.</title></channel></rss>`, "rss\n channel\n  meta\n  title: News."},
	{"a name that is only repeated", "application/json", `{"a": [], "a": []} {"b": 1}`, "{\"a\":[]}\n{\"b\":1}"},
	{"plain text", "text/plain", " a < b\n", "a < b"},
}

func TestExtract(t *testing.T) {
	for _, c := range extractions {
		if got, err := extract([]byte(c.page), c.contentType); got != c.want || err != nil {
			t.Errorf("%s: got %q, %v; want %q", c.name, got, err, c.want)
		}
	}
}

// It may be the clock of the visit, but to keep that costs only a reading.
func TestALoneTimeWithNoLabelIsKept(t *testing.T) {
	if got, _ := extract([]byte(`<h1>Port closed</h1><p>2026-12-17 10:00:00 UTC<p>It stayed shut for 53 hours.`), "text/html"); !strings.Contains(got, "10:00:00") {
		t.Errorf("got %q", got)
	}
}

func TestNothingToRead(t *testing.T) {
	const script = `<script src="/app.js"></script>`
	for _, c := range []struct {
		contentType, page string
		want              error
	}{
		{"text/html", "<nav>Home</nav>", source.EmptyShell},
		{"text/html", `<title>Port status</title><noscript>You need JavaScript.</noscript><div id="root"></div>` + script, source.EmptyShell},
		{"text/html", `<h1>Port status</h1><p>Loading…</p>` + script, source.EmptyShell},
		{"text/html", `<div id=app></div><div class=cookie-bar>` + long + long + `</div><p>Port of Kessa` + script, source.EmptyShell},
		{"text/html", `<title>Just a moment...</title><h1>news.example</h1><p>This may take a few seconds.`, source.BotWall},
		{"text/html", `<title>news.example</title><p>Press and hold to confirm you are a human.`, source.BotWall},
		{"text/html", `<p>Un instant</p><script>window._cf_chl_opt={}</script>`, source.BotWall},
		{"text/html", `<h1>Access denied to the north quay</h1><p>It is shut.</p><div class=g-recaptcha></div>` + script, nil},
		{"text/html", `<h1>Are you a robot?</h1><p>` + strings.Repeat(long, 7), nil},
		{"image/png", "x", source.Unreadable},
		{"application/json", `{"cut": [1, 2`, source.Unreadable},
		{"application/xhtml+xml", strings.Repeat("<b>", 1e4) + "deep", source.Unreadable},
	} {
		if _, err := extract([]byte(c.page), c.contentType); !errors.Is(err, c.want) {
			t.Errorf("%.80s: got %v, want %v", c.page, err, c.want)
		}
	}
}

func TestCuttingIsNeverSilent(t *testing.T) {
	for contentType, body := range map[string]string{
		"text/html":                strings.Repeat("港", MaxText),
		"application/xhtml+xml":    "<p>News." + strings.Repeat("<b>", 1000) + "More.",
		"application/json":         strings.Repeat("1234567\n", MaxText/8+1),
		"text/xml":                 "<r>" + strings.Repeat("<a>1234</a>", MaxText/8+1) + "</r>",
		"text/html; charset=utf-8": `<script type="application/ld+json">{"isAccessibleForFree": "False"}</script><h1>Storm</h1><p>It began on Monday.`,
		"text/csv":                 strings.Repeat("kessa,6.4\n", MaxText),
	} {
		page := Parse(source.Request{}, []byte(body), contentType)
		if page.Err() != nil || !page.Cut || len(page.Text) > MaxText || !utf8.ValidString(page.Text) {
			t.Errorf("%s: got %d bytes, cut %v, %v", contentType, len(page.Text), page.Cut, page.Err())
		}
	}
}

func TestASelectorSeesALongFeedWhole(t *testing.T) {
	feed := []byte(`{"features": [` + strings.Repeat(`{"mag": 1.25, "place": "Ness"},`, 20_000) + `{"mag": 6.4}]}`)
	read := func(path string, body []byte) source.Page {
		return Parse(source.Request{Select: selector.Spec{Format: selector.JSON, Path: path}}, body, "")
	}
	if page := read(`$.features[?@.mag > 5].mag`, feed); page.Text != "6.4" || page.Cut {
		t.Errorf("got %q, cut %v, %v", page.Text, page.Cut, page.Err())
	}
	if page := read(`$.features[*].mag`, feed); len(page.Values) != 20_001 || !page.Cut {
		t.Errorf("got %d values, cut %v, %v", len(page.Values), page.Cut, page.Err())
	}
	if page := read(`$`, []byte("<html><title>Access Denied</title>")); page.Reason != source.BotWall {
		t.Errorf("a wall gave %v", page.Err())
	}
}

func TestAStyleNeitherLosesWordsNorRestoresThem(t *testing.T) {
	const script, linked = `<script src=a.js></script>`, `<link rel=stylesheet href=a.css>`
	expectOnlyNews(t, [][2]string{
		{`div{font-size:16px}.row{font-size:0}`, `<section class=row><div>News.</div></section>`},
		{`.row{font-size:0}`, linked + `<section class=row>53<p>53<div class=column>News.</div></section>`},
		{`.v{text-decoration:line-through}.v.now{text-decoration:none}`, `<p><b class=v>53</b> <b class="v now">News.</b>`},
		{`.fade{opacity:0;animation:in 1s forwards}`, `<p class=fade>News.`},
		{`.more{display:none}`, `<p class=more>53<p class=more style="display:block">News.`},
		{`.a{display:block}.b{display:none}.c{font-size:0}.d{font-size:9px}`, `<p class="a b d">53<p class="c d">News.`},
		{`.a:no-such-thing{display:none}:-moz-placeholder{opacity:0}p:before{opacity:0}`, `<p class=a>53<p>News.`},
		{`.a{@media screen{display:none}}}.b{color:red}.c{display:none`, `<p class=a>53<p class=c>53<p>News.`},
		{`.story .old{display:none}`, `<p class=old>News.<div class=story><p class=old>53</div>`},
		{`.story>b{display:none}`, `<p class=story><b>53</b><i><b>News.</b></i>`},
		{`h2+p,h2~.old{display:none}`, `<p class=old>News.<h2></h2><p>53<p class=old>53`},
		{`table>tbody>tr:not(:last-child){display:none}`, `<table><tr><td>53<tr><td>News.</table>`},
		{`p:nth-of-type(2n+1){opacity:0}`, `<hr><p>53<p>News.<p>53`},
		{`[data-is^="with" i]{text-decoration:line-through}`, script + `<p data-is=Withdrawn>53<p data-is=new>News.`},
		{`.a\:b,.\31 0{display:none}`, `<p class=a:b>53<p class=10>53<p class=a>News.`},
		{`#a{display:block}.b.b{display:none}.c{display:block}`, `<p id=a class=b>News.<p class="b c">53`},
		{`.a{display:none}.b{display:block}`, script + `<p class="b a">News.<p class=a>53`},
		{`.a{display:none!important}.b{display:block!important}`, `<p class=a style=display:block>53<p class=b style=display:none>News.`},
		{`p{display:block}@layer a,b;@layer b{i{display:none}}@layer a{#a{display:inline}#b{display:none}}`, `<p id=b>News.<i id=a>53</i>`},
		{`.a{color:red;&.b{display:none}>i{display:none}}`, `<p class="a b">53<p class=a>News.<i>53</i>`},
		{`.a{content:"}/*";background:url(a'b)}.b{display:none}.a,,.c{display:none}.a::after{display:none}`, `<p class=a>News.<p class=b>53`},
		{`.a{visibility:hidden}.a b{visibility:visible}`, `<p class=a>53 <b>News.</b>`},
		{`.a{font:0/0 a}i{font-size:2em}b{font:700 1rem serif}`, `<p class=a>53 <i class=c>53</i> <b>News.</b>`},
		{`.a{text-decoration:line-through}a:hover,.a b{text-decoration:none}`, `<p>News.<a class=a>53 <b>53</b></a>`},
		{`@media screen{.a{display:none}}@media print{.a{display:block}.b{display:none}}`, `<p class=a>53<p class=b>News.`},
		{`.a{display:none}`, `<!-- <style>.b{display:none}</style> --><noscript><style>.b{display:none}</style></noscript><p class=a>53<p class=b>News.`},
		{`.a{opacity:0;transition:opacity 1s}.b{opacity:0}p{transition:color 1s}`, script + `<p class=a>News.<p class=b>53`},
		{`.a{left:-9999px}.a.open{left:0}`, script + `<p class=a>News.`},
		{`.a{position:absolute;left:-400px}.b{top:-100px}.c{position:relative;top:-150px}`, `<p class=a>53<p class=b>53<p class=c>News.`},
		{`.a{left:50%;margin-left:-480px}.b{margin-left:-250px}`, `<p class=a>News.<p class=b>53`},
		{`.row .a{width:0;overflow:hidden}.b{flex:1;width:0;overflow:hidden}`, `<p class=row><b class="a b">News.</b>`},
		{`.a{height:0;padding-bottom:56%;overflow:hidden}.b{height:1px;padding:0;overflow:hidden}`, `<p class=a>News.<p class=b>53`},
		{`.v{text-decoration:line-through}.v.now{text-decoration:none}`, script + `<div class=v>53</div><div class="v now">News.</div>`},
		{`.story .old{display:none}`, script + `<p class=old>News.<div class=story><p class=old>53</div>`},
		{`.a ul{font-size:0}`, linked + `<div class=a><ul>53<li>News.</ul></div>`},
	})
}

func TestCommonStylesAreReadRightly(t *testing.T) {
	const script, linked = `<script src=a.js></script>`, `<link rel=stylesheet href=a.css>`
	padding := strings.Repeat(".box{margin:0 auto}", 4000)
	expectOnlyNews(t, [][2]string{
		{`p{color:transparent;background-clip:text}.a .b{left:50%;margin-left:-480px}`, `<p class=a><b class=b>News.</b>`},

		// A wider screen, a reader, a script or a linked sheet may bring these into sight.
		{`.a{display:none}@media(min-width:40em){.a{display:block}}`, `<p class=a>News.`},
		{`.a{display:none}input:checked~.a{display:block}`, `<input><p class=a>News.`},
		{`.a{display:none}.a.open{display:block}`, script + `<p class=a>News.`},
		{`.a:not(.open){display:none}`, script + `<p class=a>News.`},
		{`.is-collapsed .a,.tab-content>.tab-pane{display:none}`, script + `<div class="is-collapsed tab-content"><p class="a tab-pane">News.</div>`},
		{`.a p~p,.wait .b,[x-cloak]{display:none}`, `<body class=wait>` + script + `<div class=a><p><p class=b x-cloak>News.</div>`},
		{`.a ul{font-size:0}`, linked + `<div class=a><ul><li>News.</ul></div>`},
		{`.a{opacity:0;transition:opacity .3s}details[open] .a{opacity:1}`, `<details><p class=a>News.</details>`},
		{`details:not([open])>p{display:none}`, `<details><p>News.</details>`},
		{`article .a{opacity:0}article .visible{opacity:1}`, script + `<article><p class=a>News.</article>`},
		{`.faq .a{display:none}`, script + `<div class=faq><p class=a>News.</div>`},
		{`.faq .a{display:none}`, linked + `<div class=faq><p class=a>News.</div>`},
		{`.faq p{display:none}`, `<div class=faq><input type=checkbox onchange=show()><p>News.</div>`},
		{`.a{display:none}@media print{.a{display:block}}`, script + `<p class=a>News.`},
		{`.a{display:none}.a b{font-size:14px}`, script + `<p class=a>News.`},
		{`.a{display:none}.a.open{display:block;opacity:0;animation:in 1s forwards}`, script + `<p class=a>News.`},
		{`div .a{display:none}div p:has(b){display:block}p.a:lang(en){display:block}`, `<div lang=en><p class=a>News.</div>`},

		// What is only guessed at neither hides nor shows.
		{`.a{display:none}p:has(>img){display:flex}`, `<p class=a>53<p>News.`},
		{`.a{display:none}p:not(:lang(en)){&.b{display:flex}}`, `<p class="a b" lang=en>53<p>News.`},
		{`.a{display:none}@supports not (display:grid){.b{display:block}}`, `<p class="a b">53<p>News.`},
		{`.a{text-decoration:line-through}p:lang(ar){text-decoration:none}`, `<p class=a>53<p>News.`},
		{`.a{font-size:0}p:lang(ar){font-size:18px}`, linked + `<div class=a><p>53</div><p>News.`},
		{`.a{opacity:0}p{animation:pulse 1s}`, `<p class=a>53<p>News.`},
		{`.a{display:none}.story p{display:block}.story .a{display:none}`, script + `<div class=story><p class=a>53<p>News.</div>`},
		{`tr.cancelled td,table .cancelled,.cancelled .a{text-decoration:line-through}`, `<table><tr class=cancelled><td class=a>News.</table>`},
		{`li li{display:none}`, `<ul><li><b><li>News.</ul>`},

		// A rule for another element or another property does not undo these, and one for a script's class does.
		{`.a{position:absolute;left:-9999px}[dir=rtl] .a{left:auto;right:-9999px}`, script + `<p class=a>53<p>News.`},
		{`.a{position:absolute;left:-9999px}.a .icon{position:relative;left:2px}`, script + `<p class=a>53<p>News.`},
		{`.a{left:-9999px}.b{animation:fade 1s}`, script + `<p class="a b">53<p>News.`},
		{`.a{visibility:hidden;transition:color .2s}`, script + `<p class=a>53<p>News.`},
		{`.a{font:0/0 a}.a.open{font:16px serif}`, script + `<p class=a>News.`},
		{`.a{-webkit-transform:scale(0)}.open{-webkit-transform:none}`, script + `<p class=a>News.`},
		{`.sailing.cancelled .a{text-decoration:line-through}`, script + `<p class="sailing cancelled"><span class=a>News.</span>`},
		{padding + `</style><style>` + padding + `.a{display:none}`, script + `<p class=a>53<p>News.`},
		{`.a{display:none}` + padding + `</style><style>` + padding + `.a.open{display:block}`, script + `<p class=a>News.`},
	})
}

// expectOnlyNews takes pairs of a style and a body. A browser may show "News.", which must be
// own text or in the rest. None shows "53", which must not be own text.
func expectOnlyNews(t *testing.T, pages [][2]string) {
	t.Helper()
	for _, c := range pages {
		markup := "<style>" + c[0] + "</style>" + c[1] + "<div>End.</div>"
		page, want := Parse(source.Request{}, []byte(markup), "text/html"), "News.\nEnd."
		if strings.Contains(restOf(page), "News.") && page.Text != want {
			want = "End."
		}
		if page.Text != want {
			t.Errorf("%.200s: got %q, the rest %q, %v", markup, page.Text, restOf(page), page.Err())
		}
	}
}

func TestAStyleMarksOnlyWhatItsSelectorMatches(t *testing.T) {
	const body = `<div class=story><p class=old>53</div><h2></h2><p id=x:y class="a b">53<p class="old a">News.`
	for _, style := range []string{
		`.story .old,h2+p{display:none}`,
		`div>p:first-child,#x\:y{opacity:0}p::after,p:hover{display:none}`,
		`.story{.old{display:none}}.a{&.b{visibility:hidden}}`,
		`p:not(.old),p:only-child{font-size:0}@media print{p{display:none}}@media(max-width:30em){p{display:none}}@keyframes p{from{opacity:0}}`,
	} {
		if page := Parse(source.Request{}, []byte("<style>"+style+"</style>"+body), "text/html"); page.Text != "News." || restOf(page) != "53" {
			t.Errorf("%s: got %q, and the rest %q", style, page.Text, restOf(page))
		}
	}
}

func TestHeavyStylesLeaveAPageReadable(t *testing.T) {
	blocks := "{" + strings.Repeat("top:0;@x{}", 50_000) + "}"
	for name, page := range map[string]string{
		"a long selector of no element": "<style>" + strings.Repeat(".a", 190_000) + "::b" + blocks + "</style><p>News.",
		"a long selector with no name":  "<style>" + strings.Repeat("[a]", 150_000) + blocks + "</style><p>News.",
		"many selectors of no element":  "<style>" + strings.Repeat("::b,", 90_000) + "::b" + blocks + "</style><p>News.",
		"a long name":                   "<style>." + strings.Repeat("a", 500_000) + blocks + "</style><p>News.",
		"many ancestors":                "<style>i " + strings.Repeat("div ", 30) + "{display:none}</style>" + strings.Repeat("<div>", 250) + "News.",
		"many that are there":           "<style>i~b,i " + strings.Repeat("div ", 30) + "{display:none}</style><p>News.</p>" + strings.Repeat("<div>", 250) + strings.Repeat("<b></b>", 40_000) + "<i>",
		"many that search":              "<style>" + strings.Repeat("div:has(> .ad:empty),div:not( .a > * , div),", 50) + "i{display:none}</style>" + strings.Repeat("<div><p>News.</div>", 3000),
		"many siblings":                 "<style>i~p{display:none}</style>" + strings.Repeat("<p>News.", 90_000),
	} {
		var got source.Page
		took := known.CPU(func() { got = Parse(source.Request{}, []byte(page), "text/html") })
		if !strings.HasPrefix(got.Text, "News.") || took > 20*time.Second {
			t.Errorf("%s: got %.40q, %v, after %v", name, got.Text, got.Err(), took)
		}
	}
}

// Each took a minute or more, and takes a part of a second.
func TestLongNamesAndAddressesAreNotReadAgainAndAgain(t *testing.T) {
	upAndDown := strings.Repeat("a/", 500_000) + strings.Repeat("../", 300_000)
	for name, c := range map[string]struct {
		list       bool
		kind, body string
	}{
		"open names":      {false, "text/xml", "<r>" + strings.Repeat("<meta"+strings.Repeat("_", 60_000)+">", 8) + strings.Repeat("<a/>", 130_000) + "</r>"},
		"long bases":      {true, "text/xml", "<feed>" + strings.Repeat(`<x xml:base="`+strings.Repeat("^", 60_000)+`/">`, 8) + strings.Repeat(`<a xml:base="/"/>`, 28_000) + "</feed>"},
		"a link and base": {true, "text/xml", `<feed xml:base="/a/"><item><link>` + upAndDown + "</link></item></feed>"},
		"a frame":         {false, "text/html", `<p>News.</p><iframe src="` + upAndDown + `"></iframe>`},
		"a refresh":       {false, "text/html", `<meta http-equiv=refresh content="5; url=` + upAndDown + `"><p>News.</p>`},
	} {
		took := known.CPU(func() { Parse(source.Request{URL: "https://news.example/", List: c.list}, []byte(c.body), c.kind) })
		if took > 20*time.Second {
			t.Errorf("%s: it took %v", name, took)
		}
	}
}

func FuzzExtract(f *testing.F) {
	f.Add([]byte(`<style>@layer a{p:not(.a,[b^="c" i])>i:nth-child(2n+1){font:0/0 a;&.\31 ~b{color:red!important}}}</style><p><i>a</i>b`), "text/html")
	for _, c := range extractions {
		f.Add([]byte(c.page), c.contentType)
	}
	for _, p := range awkwardPages() {
		f.Add(p.page, p.contentType)
	}
	f.Fuzz(func(t *testing.T, page []byte, contentType string) {
		text, err := extract(page, contentType)
		if (text == "") == (err == nil) || len(text) > MaxText || !utf8.ValidString(text) {
			t.Fatalf("got %q, %v", text, err)
		}
		if again, _ := extract(page, contentType); again != text {
			t.Fatalf("got %q, then %q", text, again)
		}
	})
}

// densePage has 11 kB that is dense with markup, as real pages are.
func densePage() []byte {
	return []byte(`<html><head><title>News</title><script>` + strings.Repeat("track(1);", 200) + `</script></head><body><nav><ul>` +
		strings.Repeat(`<li class="item"><a href="/section/world">World</a></li>`, 40) + `</ul></nav><main><h1>Port shut</h1>` +
		strings.Repeat(`<p class="body-text">The harbour master said that <a href="/port">the port</a> had been closed for 53 hours, and that pilots would board the waiting ships in the order of their arrival.</p>`, 20) +
		`</main><div id="comments">` + strings.Repeat(`<div class="entry"><b>reader</b><p>Typical, and nobody will be held to account for any of it, as ever.</p></div>`, 28) + `</div>`)
}

// BenchmarkBudgetOfExtraction fails if extraction allocates for each element. scripts/check runs it.
func BenchmarkBudgetOfExtraction(b *testing.B) {
	const most = 120
	page, fewest := densePage(), math.Inf(1)
	for b.Loop() {
		for range 20 { // A pool may drop its buffers at any time.
			fewest = min(fewest, testing.AllocsPerRun(1, func() { extract(page, "text/html; charset=utf-8") }))
		}
	}
	b.ReportMetric(fewest, "allocs")
	if fewest > most {
		b.Errorf("a page of over 200 elements takes %v allocations", fewest)
	}
}

func BenchmarkExtract(b *testing.B) {
	page := densePage()
	b.SetBytes(int64(len(page)))
	b.ReportAllocs()
	for b.Loop() {
		extract(page, "text/html; charset=utf-8")
	}
}

func extract(body []byte, contentType string) (string, error) {
	page := Parse(source.Request{}, body, contentType)
	return page.Text, page.Err()
}
