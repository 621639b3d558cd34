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
		`<p>At <img alt="-">12 or <font face=Symbol>&#xF02D;</font>12`:                                       "At -12 or −12",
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
		if page := amidProse(markup); !strings.Contains(page.Text, want) {
			t.Errorf("%s: %q is not in %q", markup, want, page.Text)
		}
	}
}

func TestAFigureAfterAnUnknownSignCannotReport(t *testing.T) {
	for _, figure := range []string{`&#xE001;77`, `&#xF02D;77`, `<style>.n::before{content:"-"}p .n::before{content:none}</style><span class=n>77</span>`} {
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

func amidProse(markup string) source.Page {
	return readArticle(datedHead, `<article>`+brief+someProse+markup+paragraphs(3)+`</article>`)
}

func TestACellThatMayBeShownShiftsNoColumn(t *testing.T) {
	const head, undone = `<table><tr><th>Port<th>Shut<th>Open<tr>`, `<style>.v{display:none}@media(min-width:9em){.v{display:revert}}</style>`
	for markup, want := range map[string]string{
		undone + head + `<td>Varn<td class=v>0<td>168`:                                                       "",
		head + `<td>Varn<td class=hidden>0<td>168`:                                                           "",
		`<style>.v{display:none}</style>` + head + `<td>Varn<td class=v style="display:table-cell">0<td>168`: "",
		undone + head + `<td rowspan=2>Tarn<td>0<tr class=v><td>2<tr><td>Varn<td>168`:                        "",
		undone + `<table><tr><th>Port<th class=v>Shut<th>Open<tr><td>Varn<td class=v>0<td>168`:               "Port | | Open\nVarn | | 168",
		`<style>td:empty{display:none}</style>` + head + `<td>Varn<td> <td>168`:                              "Varn | | 168",
		`<style>.hidden{display:none}</style>` + head + `<td>Varn<td class=hidden>7<td>0<td>168`:             "Varn | 0 | 168",
	} {
		page, isUnsure := amidProse(markup+`</table>`), want == ""
		if !strings.Contains(page.Text, want) || page.Cut != isUnsure || isUnsure && (strings.Contains(page.Text, "168") || !strings.Contains(restOf(page), "168")) {
			t.Errorf("%s: got %+v", markup, page)
		}
	}
}

func TestALinkedHeadingCannotReport(t *testing.T) {
	for markup, mayOpenSection := range map[string]bool{
		`<div class=teaser><h3><a href=/old>Varn Shut</a></h3></div>`: false,
		`<h3 class=related><a href=/old>Varn Shut</a></h3>`:           false,
		`<h3><a rel="nofollow sponsored" href=/ad>Varn Shut</a></h3>`: false,
		`<h3><a href=/old>Varn Shut For 96 Hours</a></h3>`:            true,
		`<h3><a href=/old>Varn is shut</a></h3>`:                      true,
	} {
		page := amidProse(markup)
		if strings.Contains(page.Text, "Varn") || strings.Contains(page.Text, "\n* * *\n") != mayOpenSection || strings.Contains(restOf(page), "Varn") != mayOpenSection {
			t.Errorf("%s: got %+v", markup, page)
		}
	}
}

func TestAChangeOfFaceSplitsNoFigure(t *testing.T) {
	for figure, isSure := range map[string]bool{
		`1<span style="color:#000; font-weight:bold">20</span>`: true, `<span lang=en>1</span><span lang=de>20</span>`: true,
		`1<font face=Arial>20</font>`: true, `1<del>1</del><ins>2</ins>0`: true, `1<span hidden>1</span>20`: true,
		`<b class=x>1</b><b class=x>20</b>`: false, `1<span class=x>20</span>`: false,
	} {
		page := amidProse(`<p>It was shut for ` + figure + ` hours.`)
		if strings.Contains(page.Text, "1 20") || strings.Contains(page.Text, "for 120 hours") != isSure || page.Cut == isSure {
			t.Errorf("%s: got %+v", figure, page)
		}
	}
}

func TestNoSignIsMadeUp(t *testing.T) {
	for markup, sign := range map[string]string{
		`<style>.v::before{content:"-";display:inline-block;width:2em}</style><p class=v>14 degrees`: "-14",
		`<style>.v::before{content:"-"}p.v::before{margin-right:2em}</style><p class=v>14 degrees`:   "-14",
		`<style>p.v::before{margin-right:2em}.v::before{content:"-"}</style><p class=v>14 degrees`:   "-14",
		`<p>For <span style="font-family:'Wingdings 2'">&#xF0A3;</span> 24 hours`:                    "≤",
		`<table><tr><th>Port<th>Shut<tr><td>Varn<td><i class=icon-check-empty></i></table>`:          "✓",
	} {
		if page := amidProse(markup); strings.Contains(page.Text, sign) || page.Text == "" {
			t.Errorf("%s: got %q", markup, page.Text)
		}
	}
}

func TestATeaserThatLooksLikeANameCannotReport(t *testing.T) {
	if page := amidProse(`<h3><a href=/2019/old>Kessa Shut</a></h3>`); strings.Contains(page.Text, "Kessa Shut") {
		t.Error("the teaser is own text")
	}
}

func TestAHiddenCellKeepsItsBarInTheRest(t *testing.T) {
	for hidden := 1; hidden < 1<<3; hidden++ {
		row := ""
		for i, cell := range []string{"Kessa", "0", "168"} {
			row += []string{"<td>", "<td class=v>"}[hidden>>i&1] + cell
		}
		page := amidProse(`<style>.v{display:none}</style><table><tr><th>Port<th>Shut<th>Open<tr>` + row + `</table>`)
		if restOf(page) != "Kessa | 0 | 168" {
			t.Errorf("%s: the rest is %q", row, restOf(page))
		}
	}
}

func TestAnItemThatMayBeShownShiftsNoNumber(t *testing.T) {
	for _, c := range []struct{ list, sure, unsure string }{
		{`<ol><li>Tarn<li class=v>Varn<li><p>Orsk</ol>`, "1. Tarn", "Orsk"},
		{`<ol reversed><li>Tarn<li class=v>Varn<li>Orsk</ol>`, "1. Orsk", "Tarn"},
		{`<ol reversed start=9><li>Tarn<li class=v>Varn<li>Orsk</ol>`, "9. Tarn", "Orsk"},
		{`<ol><li>Tarn<li class=v>Varn<li value=3>Orsk</ol>`, "1. Tarn\n3. Orsk", ""},
		{`<ol><li>Tarn<li>Orsk<li class=v>Varn</ol>`, "1. Tarn\n2. Orsk", ""},
	} {
		page := amidProse(`<style>.v{display:none}@media(min-width:9em){.v{display:revert}}</style>` + c.list)
		isKeptApart := !strings.Contains(page.Text, c.unsure) && strings.Contains(restOf(page), c.unsure)
		if !strings.Contains(page.Text, c.sure) || page.Cut != (c.unsure != "") || page.Cut != isKeptApart {
			t.Errorf("%s: got %+v", c.list, page)
		}
	}
}

func TestARowsButtonReportsOnlyAsItsValue(t *testing.T) {
	for row, want := range map[string]string{
		`<td>Varn<td><button><b>Report</b> closed</button><td>7`:                                    "Varn | Report closed (button) | 7",
		`<td>Varn<td>Open<td>7<td><button>Report closed</button><td><button>Report closed</button>`: "Varn | Open | 7",
		`<td>Varn<td>Open <button>Close</button><td>7`:                                              "Varn | Open | 7",
		`<td><button>Port of Varn</button><td><button>Shut</button>`:                                "Port of Varn | Shut",
		`<td>Varn<td> <button>53 hours</button>`:                                                    "Varn | 53 hours",
		`<td>Varn<td>over <button>53</button>`:                                                      "Varn | over 53",
	} {
		page := amidProse(`<table><tr><th>Port<th><button>Its state</button><th>Ships<th><th>Actions<tr>` + row + `</table>`)
		if !strings.Contains(page.Text, "Port | Its state | Ships | | Actions\n"+want+"\n") {
			t.Errorf("%s: got %q", row, page.Text)
		}
	}
}

func TestASecondPageIsNoticedHoweverItIsNumbered(t *testing.T) {
	for visit, want := range map[string]bool{
		`/71 <a href="?p=2">Weiter</a>`: true, `/71 <a href="?page=1">2</a>`: true, `/71 <a href="?start=10">Next ›</a>`: true,
		`/71 <a href="?p=2">2</a>`: true, `/71?s=1 <a href="?s=2">Sivu 2</a>`: true, `/?id=71 <a href="?id=71&s=1">[2]</a>`: true,
		`/71 <a href="?page=2&sort=date">More</a>`: true, `/71 <a href="?n=2&cHash=9f">2</a>`: true, `/71 <a href="?after=48213">Next 20 items</a>`: true,
		`/71 <a href="?start=20">Weiter</a>`: true, `/?p=71 <a href="?paged=2">2</a>`: false, `/71 <a href="?utm_source=a">Next</a>`: false,
		`/71 <a href="?terminal=2">Terminal 2</a>`: false, `/71 <a href="?print=1">Печать »</a>`: false,
		`/?p=71 <a href="?p=72">Next</a>`: false, `/?p=71 <a href="?p=2">About</a>`: false, `/71 <a href="?print=1">Print</a>`: false,
		`/71 <a href="/71#note2">2</a>`: false, `/?id=71 <a href="?id=72&s=1">Next</a>`: false,
	} {
		path, link, _ := strings.Cut(visit, " ")
		page := Parse(source.Request{URL: "https://a.example" + path}, []byte(wholePage(datedHead, brief+someProse+link)), "text/html")
		if page.Cut != want {
			t.Errorf("%s: it lacks %q", visit, page.Unread)
		}
	}
}
