package web

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestAModelIsShownWhatAPersonSees(t *testing.T) {
	const head = `<table><tr><th>Port<th>Low<th>High<tr>`
	for markup, want := range map[string]string{
		`<h2><a href=/kessa>Port of Kessa</a></h2>`:                                                          "\nPort of Kessa\n",
		`<h2><button>Port of Kessa</button></h2>`:                                                            "\nPort of Kessa\n",
		`<h2 id=social-cost>Social cost</h2>`:                                                                "\nSocial cost\n",
		`<p>For 31<a href="#n">2</a> or <sup>2</sup>31`:                                                      "For 31^2 or 2 31",
		`<p>It was 31.<sup>2</sup> or 10<sup>-3</sup>`:                                                       "It was 31.^2 or 10^-3",
		`<p>For 31<span class=f>1/2</span> or <b>5</b>3`:                                                     "For 31 1/2 or 53",
		`<p>For <math><mn>31</mn><mfrac><mn>1</mn><mn>2</mn></mfrac></math>`:                                 "For 31 1/2",
		`<style>.n::before{content:"\2212"}</style><p>At <span class=n>12</span>`:                            "At −12",
		`<p>At <img alt="-">12 or &#xF02D;12`:                                                                "At -12 or −12",
		`<ul><li><input type=checkbox>Shut<li><input type=checkbox checked>Open</ul>`:                        "[ ] Shut\n[x] Open",
		"<pre>A   B\r    1</pre>":                                                                            "A   B\n    1",
		`<ol reversed><li>Tarn<li>Kessa</ol>`:                                                                "2. Tarn\n1. Kessa",
		"<p style='white-space:pre'>Day  Low  High\n5th         71":                                          "Day  Low  High\n5th         71",
		head + `<td><svg aria-label=no></svg><td><i class="fa fa-check"></i><td><button>70</button></table>`: "no | ✓ | 70",
		head + `<td class=sponsor>Tarn<td hidden>1<td>54<td>70</table>`:                                      "\nTarn | 54 | 70",
		head + `<td>Tarn | Airport<td>54<td>70</table>`:                                                      "Tarn ¦ Airport | 54 | 70",
		head + `<td>Tarn<td>` + long + `<br>54<td>70</table>`:                                                "\n| | 70",
		`<table><thead><tr><th rowspan=2>Port<th>High<tbody><tr class=promoted><td>Tarn<td>70</table>`:       "\nTarn | 70",
	} {
		if page := readArticle(datedHead, `<article>`+brief+someProse+markup+paragraphs(3)+`</article>`); !strings.Contains(page.Text, want) {
			t.Errorf("%s: %q is not in %q", markup, want, page.Text)
		}
	}
}

func TestAFigureAfterAnUnknownSignCannotReport(t *testing.T) {
	for _, figure := range []string{`&#xE001;77`, `<style>.n::before{content:"-"}p .n::before{content:none}</style><span class=n>77</span>`} {
		page := readArticle(datedHead, `<article>`+brief+`<p>The high was `+figure+` degrees.`+someProse+`</article>`)
		if strings.Contains(page.Text, "77") || !page.Cut || len(page.RestLines) == 0 {
			t.Errorf("%s: got %+v", figure, page)
		}
	}
}

func TestOnePageOfAnArticleIsCut(t *testing.T) {
	for link, want := range map[string]bool{
		`<link rel=next href="?page=2">`: true, `<a href="/news/71/2/">2</a>`: true, `<a href="/news/71-page-2.html">2</a>`: true, `<a rel=next href="?part=b">More</a>`: true,
		`<link rel=next href="/news/72">`: false, `<a href="/news/page/2">Older</a>`: false, `<div id=comments><a href="?page=2">2</a></div>`: false, `<a href="?page=1">1</a>`: false,
	} {
		page := Parse(source.Request{URL: "https://a.example/news/71"}, []byte(wholePage(datedHead, brief+someProse+link)), "text/html")
		if page.Cut != want {
			t.Errorf("%s: it lacks %q", link, page.Unread)
		}
	}
}
