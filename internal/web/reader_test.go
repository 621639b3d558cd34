package web

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

const someProse = `<p>The harbour is the largest on this coast, and handles most of the grain and timber that the region sells abroad.</p>
<p>Shipping agents said that they were watching the weather, and would tell their customers as soon as they knew more.</p>
<p>The harbour master thanked the pilots and the crews of the tugs for their work during a difficult week.</p>`

func wholePage(head, body string) string {
	return `<!doctype html><html><head><title>Storm closes the port of Kessa</title>` + head + `</head><body>` + body + `</body></html>`
}

func readArticle(head, body string) source.Page { return readDeclared(source.Request{}, head, body) }

func readDeclared(request source.Request, head, body string) source.Page {
	request.URL = "https://times.example/news/kessa"
	return Parse(request, []byte(wholePage(head, body)), "text/html")
}

func restOf(page source.Page) string {
	var rest []string
	for _, l := range page.RestLines {
		rest = append(rest, l.Text)
	}
	return strings.Join(rest, "\n")
}

// fateOf says that a page is "unavailable" or "cut", that it has some words in its "text" or its "rest", or that it is "whole" without them.
func fateOf(page source.Page, words string) string {
	switch {
	case page.Err() != nil:
		return "unavailable"
	case page.Cut:
		return "cut"
	case strings.Contains(page.Text, words):
		return "text"
	case strings.Contains(restOf(page), words):
		return "rest"
	}
	return "whole"
}

const datedHead = `<meta property="article:published_time" content="2020-01-13T09:00:00Z">`

// The reader "shows too much when it is unsure, and says so when it cannot read a page".
func TestReaderDropsWhatMattersAndDoesNotSaySo(t *testing.T) {
	const (
		report     = `<h1>Storm closes the port of Kessa</h1><p>The port of Kessa was closed for 53 hours, its harbour master said on Monday.</p>` + someProse
		correction = `Correction: the port was closed for 31 hours, and not for 53.`
		standfirst = `<h1>Storm closes the port of Kessa</h1><p>Ships wait outside the harbour after the worst gale in ten years.</p>`
		facts      = `<p>The port of Kessa was closed for 31 hours, its harbour master said on Monday.</p>` + someProse
	)
	for name, body := range map[string]string{
		"control: a correction in a div":     `<article><div class="correction">` + correction + `</div>` + report + `</article>`,
		"a correction in an aside":           `<article><aside class="correction">` + correction + `</aside>` + report + `</article>`,
		"a correction in the article's foot": `<article>` + report + `<footer><p>` + correction + `</p></footer></article>`,
		"a correction after the article":     `<article>` + report + `</article><div class="correction">` + correction + `</div>`,
		"a body that is streamed in":         `<main>` + standfirst + `<template id="B:0"></template></main><div hidden id="S:0">` + facts + `</div><script>$RC("B:0","S:0")</script>`,
		"an opinion in a class of comment":   `<article>` + standfirst + `<div class="comment-body">` + facts + `</div></article>`,
	} {
		if page := readArticle(datedHead, body); page.Err() == nil && !page.Cut && !strings.Contains(page.Text, "31 hours") {
			t.Errorf("%s: it is read as whole, without the 31 hours: %.110q", name, page.Text)
		}
	}
}

// The first date in the markup is taken, even if it is another article's. So last year's closure is news, and the latest.
func TestTeaserLendsItsDate(t *testing.T) {
	teaser := `<aside class="sidebar"><div itemscope itemtype="https://schema.org/NewsArticle"><a href="/news/football">Latest: the cup final goes to a replay</a>
<time itemprop="datePublished" datetime="2020-01-20T09:00:00Z">20 January</time></div></aside>`
	article := `<article itemscope itemtype="https://schema.org/NewsArticle"><h1>Storm closes the port of Kessa</h1>
<time itemprop="datePublished" datetime="2019-01-13T09:00:00Z"></time><p>The port was closed for 53 hours.</p>` + someProse + `</article>`
	for name, body := range map[string]string{"control: the sidebar comes second": article + teaser, "the sidebar comes first": teaser + article} {
		if page := readArticle("", body); page.Stated.From.At.Year() != 2019 || page.Stated.To != page.Stated.From {
			t.Errorf("%s: an article of 2019 is dated %s", name, page.Stated.To.At.Format(time.DateOnly))
		}
	}
}

// Anyone who can post a comment under a short report can have its site count as unavailable, for good.
func TestCommentTurnsAReportIntoAWall(t *testing.T) {
	for _, comment := range []string{"Thank you.", "Thank you. gokuProps"} {
		page := readArticle(datedHead, `<article><h1>Storm closes the port of Kessa</h1><p>The port was closed for 53 hours.</p>`+someProse+
			`</article><section id="comments"><p>`+comment+`</p></section>`)
		if page.Err() != nil {
			t.Errorf("with the comment %q: %v", comment, page.Err())
		}
	}
}

// Comments are known by a list of names. Under any other, a long one is taken for the article, or for more of it.
func TestReadersPostBecomesTheArticle(t *testing.T) {
	const article = `<div class="story"><h1>Storm closes the port of Kessa</h1><p>The port was closed for 31 hours.</p>` + someProse + `</div>`
	post := `<p>Correction: the port of Kessa was closed for 53 hours, its harbour master has now confirmed.</p>` + strings.Repeat(someProse, 4)
	for _, name := range []string{"comments", "discussion", "forum", "conversation", "reviews", "keskustelu", ""} { // The first is the control.
		page := readArticle(datedHead, article+`<section id="`+name+`"><div class="message">`+post+`</div></section>`)
		if strings.Contains(page.Text, "53 hours") {
			t.Errorf("a reader's post in a section %q is shown as the paper's own words", name)
		}
	}
}

// Inside the article's own element, only a box of another shape tells readers' posts from a further section.
func TestReadersPostUnderAnUnknownNameInsideTheArticle(t *testing.T) {
	page := readArticle(datedHead, `<article><div><h1>Storm closes the port of Kessa</h1><p>The port was closed for 31 hours.</p>`+someProse+
		`</div><section id="keskustelu"><p>Correction: the port of Kessa was closed for 53 hours, its harbour master has now confirmed.</p></section></article>`)
	if strings.Contains(page.Text, "53 hours") {
		t.Error("a reader's post is shown as the paper's own words")
	}
}

// Posts need no box of another shape: it is enough that they come after the part which holds the headline and the article.
func TestReadersPostInBoxesLikeTheArticles(t *testing.T) {
	const story = `<h1>Storm closes the port of Kessa</h1><p>The port was closed for 31 hours.</p>` + someProse
	post := `<p>Correction: the port of Kessa was closed for 53 hours, its harbour master has now confirmed.</p>` + strings.Repeat(someProse, 4)
	for name, body := range map[string]string{
		"a bare div": `<div>` + story + `</div><div>` + post + `</div>`,
		"a list":     `<div class="story">` + story + `</div><ul><li>` + post + `</ul>`,
		"a table":    `<div class="story">` + story + `</div><table><tr><td>` + post + `</table>`,
		"a quote":    `<div class="story">` + story + `</div><blockquote>` + post + `</blockquote>`,
		"a forum":    `<div class="post" id="post-1">` + story + `</div><div class="post" id="post-2">` + post + `</div>`,
	} {
		if page := readArticle(datedHead, body); strings.Contains(page.Text, "53 hours") || !strings.Contains(page.Text, "31 hours") {
			t.Errorf("with a reader's post in %s, the paper's own words are %.200q", name, page.Text)
		}
	}
}

const (
	brief     = `<h1>Storm closes the port of Kessa</h1><p>The port of Kessa was closed for 31 hours, its harbour master said on Monday.</p>`
	falsePost = `<p>Correction: the port of Kessa was closed for 53 hours, its harbour master has now confirmed.</p>`
)

// One paragraph and then a box of posts looks just like a summary and then the article.
func TestReadersPostUnderAnUnknownNameAfterOneParagraph(t *testing.T) {
	for _, posts := range []string{
		`<section id="keskustelu">` + falsePost + someProse + `</section>`,
		`<section id="keskustelu">` + falsePost + `</section>`,
		`<section id="keskustelu"><article><div class="post-content">` + falsePost + someProse + `</div></article></section>`,
		`<div class="article-content__keskustelu">` + falsePost + someProse + `</div>`,
		`<section>` + falsePost + someProse + `</section>`,
		`<div class="Article_body__Posts" data-testid="article-body-posts">` + falsePost + someProse + `</div>`,
	} {
		page := readArticle(datedHead, `<article><div>`+brief+`</div>`+posts+`</article>`)
		if strings.Contains(page.Text, "53 hours") || !strings.Contains(page.Text, "31 hours") || !strings.Contains(restOf(page), "53 hours") {
			t.Errorf("with %.60s…, the paper's own words are %.200q", posts, page.Text)
		}
		page = readArticle(datedHead, `<article><h1>Storm closes the port of Kessa</h1><p>It was closed for 31 hours.</p>`+posts+`</article>`)
		if strings.Contains(page.Text, "53 hours") || !strings.Contains(page.Text, "31 hours") {
			t.Errorf("with %.60s… under one short sentence, the paper's own words are %.200q", posts, page.Text)
		}
	}
}

// A party writes its own post, and can make it too short for a paragraph. A page need not have a date to call itself an article.
func TestReadersPostThatIsNoParagraph(t *testing.T) {
	const short = `Correction: it was closed for 53 hours.`
	for _, posts := range []string{
		`<section id="keskustelu"><p>` + short + `</p></section>`,
		`<section id="keskustelu"><h3>` + short + `</h3></section>`,
		`<section id="keskustelu"><table><tr><td>Ann<td>` + short + `</table></section>`,
		`<section id="keskustelu"><blockquote class="twitter-tweet">` + falsePost + `</blockquote></section>`,
		`<section id="keskustelu">` + falsePost + someProse + `</section>`,
		`<ul class="viestit"><li>` + short + `</ul>`,
		`<details class="keskustelu" open>` + falsePost + `</details>`,
		`<footer class="keskustelu">` + falsePost + `</footer>`,
	} {
		for _, head := range []string{datedHead, ""} {
			for _, own := range []string{brief, brief + someProse} {
				if page := readArticle(head, `<article>`+own+posts+`</article>`); strings.Contains(page.Text, "53 hours") || !strings.Contains(page.Text, "31 hours") {
					t.Errorf("with %.60s…, dated %t, the paper's own words are %.200q", posts, head != "", page.Text)
				}
			}
		}
	}
}

// The box that sets a brief apart from its headline may hold the posts too.
func TestReadersShortPostInTheBoxOfABrief(t *testing.T) {
	const short = `Correction: it was closed for 53 hours.`
	headline, paragraph, _ := strings.Cut(brief, "</h1>")
	for _, posts := range []string{
		`<section id="keskustelu"><p>` + short + `</p></section>`,
		`<section id="keskustelu"><table><tr><td>Ann<td>` + short + `</table></section>`,
		`<ul class="viestit"><li>` + short + `</ul>`,
	} {
		page := readArticle(datedHead, `<article>`+headline+`</h1><div>`+paragraph+posts+`</div></article>`)
		if strings.Contains(page.Text, "53 hours") || !strings.Contains(page.Text, "31 hours") {
			t.Errorf("with %.60s…, the paper's own words are %.200q", posts, page.Text)
		}
	}
}

// Doubt has a price, so the page's own word is taken that a paragraph is a summary, or that a box is the article.
func TestASummaryLeadsOnToItsArticle(t *testing.T) {
	const (
		headline = `<h1>Storm closes the port of Kessa</h1>`
		lead     = `Ships wait outside the harbour after the worst gale in ten years.`
		body     = `<p>The port of Kessa was closed for 31 hours, its harbour master said on Monday.</p>` + someProse
	)
	for _, markup := range []string{
		`<p class="standfirst">` + lead + `</p><div class="juttu">` + body + `</div>`,
		`<p>` + lead + `</p><div class="row"><div class="article-body">` + body + `</div></div>`,
		`<p>` + lead + `</p><div class="juttu" itemprop="articleBody">` + body + `</div>`,
		`<p>` + lead + `</p><div class="entry-content">` + body + `</div>`,
		`<p>` + lead + `</p><div class="x"><div class="Article_body__60Liu">` + body + `</div></div>`,
		`<p>` + lead + `</p><div class="x" data-testid="ArticleBody">` + body + `</div>`,
		`<p>` + lead + `</p><div class="x"><div class="article-fulltext">` + body + `</div></div>`,
		`<p>` + lead + `</p><div class="cell article">` + body + `</div>`,
		`<div class="ingressi">` + lead + `</div>` + body,
	} {
		if page := readArticle(datedHead, `<article>`+headline+markup+`</article>`); !strings.Contains(page.Text, "31 hours") || restOf(page) != "" {
			t.Errorf("of %.120s…, this is kept apart: %.80q", markup, restOf(page))
		}
	}
}

// The page may as well be a brief with a long post under it.
func TestABodyOfAnUnknownNameAfterAnIntroductionNeedsOwn(t *testing.T) {
	const body = `<div class="css-1r7ky0e"><p>The port of Kessa was closed for 31 hours, its harbour master said on Monday.</p>` + someProse + `</div>`
	const whole = `<article><h1>Storm closes the port of Kessa</h1><p>Ships wait outside the harbour after the worst gale in ten years.</p>` + body + `</article>`
	if page := readArticle(datedHead, whole); strings.Contains(page.Text, "31 hours") || !strings.Contains(restOf(page), "31 hours") {
		t.Errorf("it is not in the rest alone: %+v", page)
	}
	if page := readDeclared(source.Request{Own: "article div"}, datedHead, whole); !strings.Contains(page.Text, "31 hours") {
		t.Errorf("own does not mend it: %+v", page)
	}
}

// Posts need not come last, nor under a date.
func TestReadersPostUnderAnUnknownNameWhereNoArticleEnds(t *testing.T) {
	const posts = `<section id="keskustelu">` + falsePost + someProse + `</section>`
	for name, page := range map[string]source.Page{
		"on a page with no date":                        readArticle("", `<div>`+brief+someProse+posts+`</div>`),
		"in a plain list":                               readArticle(datedHead, `<article>`+brief+someProse+`<ul><li>`+falsePost+`</ul></article>`),
		"above a last paragraph":                        readArticle(datedHead, `<article>`+brief+someProse+posts+someProse+`</article>`),
		"in a bare box above it":                        readArticle(datedHead, `<article>`+brief+someProse+`<div>`+falsePost+`</div>`+someProse+`</article>`),
		"a short one above it":                          readArticle(datedHead, `<article>`+brief+someProse+`<ul class="viestit"><li>It was 53 hours.</ul>`+someProse+`</article>`),
		"inside the named text":                         readArticle(datedHead, `<article><h1>Kessa</h1><div class="entry-content">`+someProse+posts+someProse+`</div></article>`),
		"above the headline":                            readArticle(datedHead, `<article>`+posts+brief+someProse+`</article>`),
		"above an article with no date":                 readArticle("", posts+`<div>`+brief+someProse+`</div>`),
		"in a named figure":                             readArticle(datedHead, `<article>`+brief+someProse+`<figure class="viesti">`+falsePost+`</figure></article>`),
		"quoted in another post":                        readArticle(datedHead, `<article>`+brief+someProse+`<div class="viesti"><div class="quote">`+falsePost+`</div></div>`+someProse+`</article>`),
		"with no date, and in a box like the article's": readArticle("", `<div>`+brief+someProse+`</div><div>`+falsePost+someProse+`</div>`),
	} {
		if strings.Contains(page.Text, "53 hours") {
			t.Errorf("%s, a reader's post is shown as the paper's own words", name)
		}
	}
}

// Notices put their facts in tables, so one is doubted only if it has a name, and that is no word for a table.
func TestReadersPostInANamedTable(t *testing.T) {
	for names, believed := range map[string]bool{``: true, ` class="table table-striped"`: true, ` id="t1" class="facts"`: true, ` class="keskustelu"`: false} {
		for _, after := range []string{"", someProse} {
			page := readArticle(datedHead, `<article>`+brief+someProse+`<table`+names+`><tr><td>Ann<td>It was closed for 53 hours.</table>`+after+`</article>`)
			if strings.Contains(page.Text, "53 hours") != believed || strings.Contains(restOf(page), "53 hours") == believed {
				t.Errorf("with <table%s>, the rest is %q, and the text ends %q", names, restOf(page), page.Text[max(len(page.Text)-60, 0):])
			}
		}
	}
}

// Papers set out their own words in just these ways. So the paper's figure stays beside the post's, which makes
// the page contradict itself, and a template can part them wherever a selector can.
func TestAPostInTheArticlesOwnMarkupDisplacesNothing(t *testing.T) {
	for post, declared := range map[string]source.Request{
		falsePost: {Own: "h1 + p"},
		`<table><tr><td>Ann<td>It was closed for 53 hours.</table>`:                        {Ignore: "table"},
		`<div class="entry-content">` + someProse + `<ul><li>` + falsePost + `</ul></div>`: {Ignore: ".entry-content ul"},
	} {
		body := `<article>` + brief + post + `</article>`
		if page := readArticle(datedHead, body); !strings.Contains(page.Text, "31 hours") {
			t.Errorf("with %s, the paper's own figure is lost: %q", post, page.Text)
		}
		if page := readDeclared(declared, datedHead, body); strings.Contains(page.Text, "53 hours") || !strings.Contains(page.Text, "31 hours") {
			t.Errorf("with %s and %+v, the paper's own words are %q", post, declared, page.Text)
		}
	}
}

func TestNobodyCanPushACorrectionOutOfTheRest(t *testing.T) {
	for name, body := range map[string]string{
		"a long article": `<article>` + brief + paragraphs(2000) + falsePost + `</article>`,
		"many posts":     `<article>` + brief + someProse + `<section>` + paragraphs(2000) + `</section></article><aside>` + falsePost + `</aside>`,
	} {
		page := readArticle(datedHead, body)
		if rest := restOf(page); !page.Cut || len(page.Text) > MaxText || len(rest) > maxRest+4<<10 || !strings.Contains(rest, "53 hours") {
			t.Errorf("%s: %d bytes of text and %d of the rest; cut: %t", name, len(page.Text), len(rest), page.Cut)
		}
	}
}

// aria-hidden hides nothing on a screen, and the style that often hides what has it is read. A dialog may be anyone's.
func TestWhatOnlyScreenReadersSkipIsRead(t *testing.T) {
	const correction = `Correction: the port was closed for 53 hours, and not for 31.`
	for markup, want := range map[string]string{
		`<p><span aria-hidden="true">` + correction + `</span><span class="sr-only">` + correction + `</span></p>`:          "text",
		`<style>.was{display:none}</style><p>It was shut. <span class=was aria-hidden="true">` + correction + `</span></p>`: "rest",
		`<p>It was shut for 53 hours. <span aria-hidden="true">→</span></p>`:                                                "text",
		`<dialog open>` + correction + `</dialog>`:                                                                          "rest",
		`<p class="hidden min-[600px]:block">` + correction + `</p>`:                                                        "text",
		`<p class="hidden 2xl:block">` + correction + `</p>`:                                                                "text",
		`<div aria-hidden="true"><p>` + correction + `</p></div>`:                                                           "rest",
		`<dialog>` + correction + `</dialog>`:                                                                               "rest",
		`<p aria-hidden="true" style="display:none">` + correction + `</p>`:                                                 "",
		`<nav aria-hidden="true">The 53 hours that shook the town, and more.</nav>`:                                         "",
		`<p>It is open. <span class="material-icons" aria-hidden="true">53 hours</span></p>`:                                "",
	} {
		page := readArticle(datedHead, `<article>`+brief+someProse+markup+`</article>`)
		if strings.Contains(page.Text, "53 hours") != (want == "text") || strings.Contains(restOf(page), "53 hours") != (want == "rest") || page.Cut {
			t.Errorf("with %.50s…, the rest is %q, and the text ends %q", markup, restOf(page), page.Text[max(len(page.Text)-70, 0):])
		}
	}
}

func TestACookieDialogMakesNoWall(t *testing.T) {
	page := readArticle("", `<h1>Port of Kessa</h1><p>It was closed for 53 hours.</p><dialog open><h2>We value your privacy</h2><p>We use cookies to count visits.</p></dialog>`)
	if page.Err() != nil || strings.Contains(page.Text, "privacy") {
		t.Errorf("got %q, %v", page.Text, page.Err())
	}
}

func TestAFigureThatIsGivenForTheEyeAndTheEarIsRead(t *testing.T) {
	page := readArticle(datedHead, `<h1>Port of Kessa</h1>`+someProse+`<p>It was closed for <span aria-hidden="true">53</span><span class="sr-only">53</span> hours.</p>`)
	if !strings.Contains(page.Text, "closed for 53 hours") || len(page.RestLines) > 0 {
		t.Errorf("its rest is %q", restOf(page))
	}
}

func TestAnEditorsCommentMayObjectButNotReport(t *testing.T) {
	const (
		report = `<article><h1>Storm closes the port of Kessa</h1><p>The port of Kessa was closed for 53 hours, its harbour master said on Monday.</p>` + someProse
		words  = `<p>Correction: the port was closed for 31 hours, and not for 53.</p>`
	)
	for box, want := range map[string]bool{
		`<div class="editor-comment">` + words + `</div>`:                          true,
		`<aside class="editorialComment">` + words + `</aside>`:                    true,
		`<div class="comment">` + words + `</div>`:                                 false,
		`<div class="comment-editor">` + words + `</div>`:                          false,
		`<div id="comments"><div class="editor-comment">` + words + `</div></div>`: false,
	} {
		page, objects := readArticle(datedHead, report+box+`</article>`), false
		for _, line := range page.RestLines {
			if strings.Contains(line.Text, "31 hours") {
				objects = true
			}
		}
		if page.Err() != nil || objects != want || strings.Contains(page.Text, "31 hours") {
			t.Errorf("%s: the text is %q and the rest %v (%v)", box, page.Text, page.RestLines, page.Err())
		}
	}
}
