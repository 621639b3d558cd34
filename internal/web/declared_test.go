package web

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// paragraphs returns so many that differ.
func paragraphs(n int) string {
	var markup strings.Builder
	for i := range n {
		fmt.Fprintf(&markup, "<p>Berth %d was inspected by the harbour's engineers, who found nothing there that needs to be repaired.</p>", i)
	}
	return markup.String()
}

func TestEachLineIsDroppedOrOwnOrInTheRest(t *testing.T) {
	const denial = `The port of Kessa was never closed, and our report was wrong.`
	teaser := `<div><h3><a href=/other>Another story that is worth reading</a></h3><p>` + denial + `</p></div>`
	for _, c := range []struct {
		inside, after, want string
		isNear              bool
	}{
		{"", `<aside class=sidebar><p>` + denial + `</p></aside>`, "rest", false},
		{"", `<footer>` + denial + `</footer>`, "rest", false},
		{"", `<aside class=corrections><a href=/corrections>` + denial + `</a></aside>`, "rest", false},
		{`<aside>` + denial + `</aside>`, "", "rest", true},
		{`<figure><img src=a><figcaption>` + denial + `</figcaption></figure>`, "", "rest", true},
		{`<p style="opacity:0">` + denial + `</p>`, "", "rest", true},
		{`<p class=hidden>` + denial + `</p>`, "", "rest", true},
		{`<p hidden>` + denial + `<p style="display:none">` + denial + `<p><del>` + denial + `</del>`, "", "whole", false},
		{"", `<nav>` + denial + `</nav><div class=advert>` + denial + `</div><div id=comments>` + denial + `</div>`, "whole", false},
		{"", `<section>` + strings.Repeat(teaser, 3) + `</section>`, "whole", false},
	} {
		page := readArticle(datedHead, `<article>`+brief+someProse+c.inside+`</article>`+c.after)
		if got := fateOf(page, denial); got != c.want {
			t.Errorf("%s%s: got %s, want %s", c.inside, c.after, got, c.want)
		} else if got == "rest" && page.RestLines[0] != (source.Line{Text: denial, Near: c.isNear}) {
			t.Errorf("%s%s: the rest is %v", c.inside, c.after, page.RestLines)
		}
	}
}

func TestATemplateSaysWhoseTextItIs(t *testing.T) {
	const style = `<style>.tab,.old{display:none}</style>`
	for _, c := range []struct{ own, ignore, markup, want string }{
		{"", "", `<section id=more>` + falsePost + `</section>`, "rest"},
		{".story", "", `<section id=more>` + falsePost + `</section>`, "text"},
		{"article", "", `<section id=more>` + falsePost + `</section>`, "text"},
		{"article", "", `<section id=comments></section>`, "unavailable"},
		{".story", "#more", `<section id=more>` + falsePost + `</section>`, "whole"},
		{".story", "", `<section id=comments>` + falsePost + `</section>`, "whole"},
		{".story p", "", `<section id=comments>` + falsePost + `</section>`, "whole"},
		{".comment-body", "", `<div class=comment-body>` + falsePost + `</div>`, "text"},
		{".story > p:not([lang])", "", `<p lang=en>It was closed for 53 hours.`, "rest"},
		{"b", "", `<p>It was 53 hours, not <b>a day</b>.`, "rest"},
		{".story", "", `<div class=tab>` + falsePost + `</div>`, "rest"},
		{".story, .tab", "", `<div class=tab>` + falsePost + `</div>`, "text"},
		{".tab p", "", `<div class=tab><p>It was <span class=old>53 hours</span> a day.</div>`, "rest"},
		{".gone", "", falsePost, "unavailable"},
	} {
		page := readDeclared(source.Request{Own: c.own, Ignore: c.ignore}, datedHead+style, `<article class=story>`+brief+someProse+c.markup+`</article>`)
		if got := fateOf(page, "53 hours"); got != c.want || (page.Reason == source.OtherForm) != (got == "unavailable") {
			t.Errorf("own %q, ignore %q, %s: got %s, %v; want %s", c.own, c.ignore, c.markup, got, page.Err(), c.want)
		}
	}
}

func TestAPageThatIsMostlyRestNamesWhatMendsIt(t *testing.T) {
	for _, head := range []string{datedHead, datedHead + `<style>.juttu{opacity:0}</style>`} {
		body := `<article>` + brief + `<div id=post-48213 class="juttu md:wide">` + paragraphs(10) + `</div></article>`
		page := readArticle(head, body)
		if !page.MostlyRest || page.SuggestedOwn != "div.juttu" {
			t.Fatalf("mostly rest: %t, with %q", page.MostlyRest, page.SuggestedOwn)
		}
		if mended := readDeclared(source.Request{Own: page.SuggestedOwn}, head, body); mended.MostlyRest || fateOf(mended, "Berth 9") != "text" {
			t.Errorf("with that, its text is %q", mended.Text)
		}
	}
	if readArticle(datedHead, `<article>`+brief+strings.Repeat(someProse, 3)+`<div class=viestit>`+paragraphs(100)+`</div></article>`).MostlyRest {
		t.Error("many posts make a whole article unclear")
	}
}

func TestAnArticleIsKeptAfterASummaryOrACaption(t *testing.T) {
	const (
		lead      = `Ships wait outside the harbour after the worst gale in ten years.`
		described = `<meta name=description content="` + lead + `">`
		statedAs  = `<script type="application/ld+json">{"@type": "NewsArticle", "articleBody": "%s"}</script>`
		report    = `The port of Kessa was closed for 53 hours, its harbour master said on Monday.`
		body      = `<div class=juttu><p>` + report + `</p>` + someProse + `</div>`
	)
	for name, c := range map[string]struct{ head, markup, want string }{
		"a stated summary in a style of its own": {described, `<p class=ingressi>` + lead + `</p>` + body, "text"},
		"and then a picture":                     {described, `<p class=ingressi>` + lead + `</p><div class=kuva><img src=a>` + paragraphs(1) + `</div>` + body, "text"},
		"a box that is named for a picture":      {"", `<div class=lead-image><img src=a><p>` + lead + `</p></div>` + body, "text"},
		"a label with a full stop":               {"", `<div class=tiedot>Am 13.01.2020, 15:48 Uhr Lesedauer: 2 Min.</div>` + body, "text"},
		"a stated body":                          {fmt.Sprintf(statedAs, report), `<p>` + lead + `</p>` + body, "text"},
		"a wrapper around its start":             {"", `<div class=a><div class=free><div class=juttu>` + paragraphs(2) + `</div></div>` + body + `</div>`, "text"},

		"a plain brief that describes its page": {described, `<p>` + lead + `</p>` + body, "rest"},
		"such a brief in the named text":        {described, `<div class=entry-content><p class=kappale>` + lead + `</p></div>` + body, "rest"},
		"a brief beside a picture":              {"", `<div class=uutinen><img src=a><p>` + lead + `</p></div>` + body, "rest"},
	} {
		if got := fateOf(readArticle(datedHead+c.head, `<article><h1>Storm closes the port of Kessa</h1>`+c.markup+`</article>`), report); got != c.want {
			t.Errorf("after %s: got %s, want %s", name, got, c.want)
		}
	}
	const denial = `Nobody should believe that the port of Kessa was closed for 53 hours.`
	page := readArticle(datedHead+fmt.Sprintf(statedAs, denial), `<article><h1>Storm closes the port of Kessa</h1><p>`+denial+`</p><div class=viesti>the port of Kessa was closed for 53 hours</div></article>`)
	if page.Text != page.Headline+"\n"+denial {
		t.Errorf("a post that quotes the stated body is believed: %q", page.Text)
	}
}

func TestOnlyStatedTimesDateAPage(t *testing.T) {
	const none = ""
	meta := func(name, value string) string { return `<meta property="` + name + `" content="` + value + `">` }
	linked := func(data string) string { return `<script type="application/ld+json">` + data + `</script>` }
	published := meta("article:published_time", "2027-01-04T23:30:00-05:00")
	for _, c := range []struct{ date, markup, want string }{
		{"", published + `<p>3 May 2020`, "2027-01-04 23:30-05 to 2027-01-04 23:30-05"},
		{"markup", published + meta("article:modified_time", "2027-01-07 10:00"), "2027-01-04 23:30-05 to 2027-01-07 10:00"},
		{"", published + linked(`{"datePublished": "2027-01-02T00:00:00+01:00"}`), "2027-01-02 to 2027-01-04 23:30-05"},
		{"", linked(`{"datePublished": "2027-01-04",}`), "2027-01-04 to 2027-01-04"},
		{"", linked(`{"@graph": [{"itemListElement": [{"datePublished": "2019-03-03"}]}, {"datePublished": "2027-01-04"}]}`), "2027-01-04 to 2027-01-04"},
		{"", linked(`{"@type": "WebPage", "hasPart": {"datePublished": "2027-01-04"}}`), "2027-01-04 to 2027-01-04"},
		{"", linked(`[{"@type": "WebSite", "datePublished": "2011-05-01"}, {"datePublished": "2027-01-04"}]`), "2027-01-04 to 2027-01-04"},
		{"", linked(`[{"@type": "WebPage", "datePublished": "2027-01-04"}, {"@type": "NewsArticle", "datePublished": "2019-03-03"}]`), "2019-03-03 to 2027-01-04"},
		{"", `<p itemprop=datePublished>4 January 2027 3:15</p>`, "2027-01-04 to 2027-01-04"},
		{".when", published + `<p class=when>4. Januar 2027, 3:15 Odpoledne`, "2027-01-04 to 2027-01-04"},
		{"time", `<p>By A. Writer, <time datetime=2027-01-04T10:00Z>Monday</time>`, "2027-01-04 10:00+00 to 2027-01-04 10:00+00"},

		{".when", published, none},
		{"feed", published, none},
		{"", meta("article:modified_time", "2027-01-07"), none},
		{"", linked(`[{"@type": "ImageObject", "datePublished": "2019-03-03"}]`), none},
		{"", `<script>[{"datePublished": "2019-03-03"}]</script>`, none},
		{"", `<h5>By Jane Doe, 4 January 2027</h5>`, none},
		{"", `<p>By A. Writer, <time datetime=2027-01-04>Monday</time>`, none},
		{"", `<p>Last updated 4 Jan 2027 10:04:05 UTC`, none},
		{"", `<div class=comments><meta itemprop=datePublished content=2027-01-04></div>`, none},
	} {
		got := none
		if span := readDeclared(source.Request{Date: c.date}, "", `<h1>Port shut</h1>`+c.markup+`<p>News.`).Stated; span.IsStated() {
			got = written(span.From) + " to " + written(span.To)
		}
		if got != c.want {
			t.Errorf("date %q, %s: got %q, want %q", c.date, c.markup, got, c.want)
		}
	}
}

func written(s source.Stamp) string {
	switch {
	case s.IsDay:
		return s.At.Format(time.DateOnly)
	case s.HasOffset:
		return s.At.Format("2006-01-02 15:04-07")
	}
	return s.At.Format("2006-01-02 15:04")
}

func TestAPDFWithAPictureIsUnclearUnlessPicturesAreIgnored(t *testing.T) {
	file := []byte(pdfOf(1, "BT /F 12 Tf 50 700 Td (The port is open.) Tj ET q 90 0 0 30 50 500 cm BI /W 1 /H 1 /BPC 8 /CS /G ID x EI Q"))
	if page := Parse(source.Request{}, file, ""); page.Reason != source.OtherForm || !strings.Contains(page.Detail, "ignore: img") {
		t.Errorf("got %q, %v", page.Text, page.Err())
	}
	if page := Parse(source.Request{Ignore: ".posts, img"}, file, ""); fateOf(page, "open") != "text" {
		t.Errorf("with pictures ignored, got %q, %v", page.Text, page.Err())
	}
}

func TestAHiddenBodyIsNotOwnText(t *testing.T) {
	const script = `<script src=paywall.js></script>`
	for name, c := range map[string]struct{ style, beside, want string }{
		"a script may show it":       {"display:none", script + `<p class=standfirst>Ships wait outside.</p>`, "rest"},
		"no script could":            {"display:none", "", "rest"},
		"it is struck out":           {"text-decoration:line-through", script + `<p class=standfirst>Ships wait outside.</p>`, "rest"},
		"the page says another word": {"display:none", script + `<p>We were wrong.</p>`, "rest"},
	} {
		page := readArticle(datedHead+`<style>.juttu{`+c.style+`}</style>`, `<article><h1>Storm closes the port of Kessa</h1>`+c.beside+`<div class=juttu>`+paragraphs(10)+`</div></article>`)
		if got := fateOf(page, "Berth 9"); got != c.want || page.MostlyRest != (got == "rest") {
			t.Errorf("%s: got %s, want %s; mostly rest: %t", name, got, c.want, page.MostlyRest)
		}
	}
}

func TestAnArticleThatIsHiddenOrStruckOutWithItsHeadlineIsNotOwnText(t *testing.T) {
	for style, want := range map[string]string{"opacity:0": "rest", "text-decoration:line-through": "rest"} {
		page := readArticle(datedHead+`<style>article{`+style+`}</style>`, `<main><p>We have withdrawn this.</p><article>`+brief+`</article></main>`)
		if got := fateOf(page, "31 hours"); got != want {
			t.Errorf("under %s: got %s, want %s", style, got, want)
		}
	}
}

func TestAPageThatIsHiddenWholeReportsOnlyWhatIsDeclared(t *testing.T) {
	const body = `<script src=reveal.js></script><article>` + brief + `<p class=old>It was closed for 90 hours.</p></article><aside><p>The harbour master disputes that figure.</p></aside>`
	for _, style := range []string{`body{display:none}`, `article,aside{opacity:0}`} {
		if page := readArticle(datedHead+`<style>`+style+`</style>`, body); page.Err() == nil {
			t.Errorf("under %s it says %q", style, page.Text)
		}
	}
	page := Parse(source.Request{Own: "body article"}, []byte(datedHead+`<style>body,.old{display:none}</style>`+body), "text/html")
	for words, want := range map[string]string{"31 hours": "text", "90 hours": "rest", "disputes": "rest"} {
		if got := fateOf(page, words); got != want {
			t.Errorf("%s: got %s, want %s", words, got, want)
		}
	}
}
