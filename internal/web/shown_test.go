package web

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestAMarkJoinsOnlyTheFigureThatItTouches(t *testing.T) {
	for markup, want := range map[string]string{
		`<i class="fa fa-minus-circle"></i>54`:                                                                         "⊖ 54",
		`<span style="width:9em">-</span><span style="width:9em">54</span>`:                                            "",
		`<style>.r{margin:0 1em 0 0}</style><span class=r>1.</span><span>54</span>`:                                    "",
		`<style>p{column-gap:2em}</style>5<b>3</b>`:                                                                    "",
		`<style>b{display:block} p b{display:inline}</style><b>5</b><b>3</b>`:                                          "",
		`<style>.r{min-width:2ch}</style>-<span class=r>12</span>`:                                                     "",
		`<style>.r{width:3em}</style><span class=r>31</span><span>.75</span>`:                                          "",
		`<style>.r{padding:4px}</style><span class=r>2</span>-<span class=r>1</span>`:                                  "2- 1",
		`<style>.r{font-size:0} b{font-size:16px}</style><span class=r><b>5</b> <b>3</b> | <b>1</b></span>`:            "5 3 1",
		`<style>.r{font-size:0} b{font-size:16px} u{font-size:var(--x)}</style><span class=r><u>-</u><b>12</b></span>`: "",
		`<style>.r{gap:1em}</style><b class=r><span>3</span><span>-54</span></b>`:                                      "3 -54",
		`<style>.r{margin-left:1em}</style><span class=r>-</span><span>54</span>`:                                      "-54",
		`<style>*{margin:0 auto}</style><span class=a>1.</span><span class=b>54</span>`:                                "1.54",
		`<style>.r{padding:4px}</style><span class=r>1</span><span class=r>20</span>`:                                  "1 20",
		`<span style="font-size:12pt">1</span><span style="font-size:12pt">20</span>`:                                  "120",
		`<span class=s1>1</span><span class=s1>20</span>`:                                                              "",
		`<font face=Symbol>£</font>5`:                                                                                  "",
		`<svg class=lucide-minus></svg>54`:                                                                             "",
		`<span class=s1>1</span>20`:                                                                                    "",
	} {
		page := amidProse(`<p>It was ` + markup + ` at noon.`)
		if page.Cut != (want == "") || !page.Cut && !strings.Contains(page.Text, "It was "+want+" at") || page.Cut && strings.Contains(page.Text, "noon") {
			t.Errorf("%s: got %+v", markup, page)
		}
	}
}

func TestOnlyTextWhoseOwnFontIsASpeckIsHidden(t *testing.T) {
	for css, isSeen := range map[string]bool{
		`html{font-size:1px} body{font-size:16rem}`:               true,
		`article{font-size:0} p,h1{font:bold 1rem/2 serif}`:       true,
		`body:has(.menu:popover-open) article{visibility:hidden}`: true,
		`.x:not(:popover-open){display:none}`:                     false,
		`html{font-size:1px} body{font-size:1rem}`:                false,
		`article{font-size:0} p{font-size:2em}`:                   false,
		`p{font-size:16px} .x{font-size:0}`:                       false,
		`article{font:0/0 a} p{font-size:16px} .x{font:inherit}`:  false,
		`article{font-size:0} @media print{p{font-size:16px}}`:    false,
		`article{font-size:0} p:unheard-of{font-size:16px}`:       false,
	} {
		if page := amidProse(`<style>` + css + `</style><p class=x>Varn was shut.</p>`); strings.Contains(page.Text, "Varn") != isSeen {
			t.Errorf("%s: got %+v", css, page)
		}
	}
	if page := amidProse(`<style>article{font-size:0}p{font-size:16px}</style>Varn was shut.`); strings.Contains(page.Text, "Varn") || !strings.Contains(restOf(page), "Varn") {
		t.Errorf("loose words: got %+v", page)
	}
}

func TestACellWithAnIconIsNotBlank(t *testing.T) {
	for icon, want := range map[string]string{
		`<svg class="lucide lucide-circle-check"><path d="M0 0"/></svg>`: "✓ ",
		`<svg><use href="/a.svg#icon-check"/></svg>`:                     "✓ ",
		`<span class=material-icons aria-hidden=true>check</span>`:       "✓ ",
		`<i class="fa fa-check">&nbsp;</i>`:                              "✓ ",
		` <i class="fa fa-lock"></i> `:                                   "(icon: lock) ",
		`<svg><path d="M0 0"/></svg>`:                                    "(icon) ",
		`<i class="fa fa-lock"></i> Yes`:                                 "Yes ",
		`<i class="fa fa-lock" hidden></i><span></span>`:                 "",
	} {
		if page := amidProse(`<table><tr><th>Port<th>Shut<th>Ships<tr><td>Varn<td>` + icon + `<td>7</table>`); !strings.Contains(page.Text, "Varn | "+want+"| 7") {
			t.Errorf("%s: got %q", icon, page.Text)
		}
	}
}

func TestASectionKeepsItsNameInAnyMarkup(t *testing.T) {
	for name, want := range map[string]string{
		`<ul><li>Kessa<li><a href=/varn>Varn</a></ul>`:                           "Kessa\n",
		`<div><div>Kessa</div><div><a href=/varn>Varn</a></div></div>`:           "Kessa\n* * *\n",
		`<h2>Kessa</h2><a rel=next href=/varn>Varn</a>`:                          "Kessa\n",
		`<button>Kessa container terminal and outer anchorage</button>`:          "* * *\n",
		`<button><h3>Kessa container terminal and outer anchorage</h3></button>`: "* * *\n",
		`<button><h3>Kessa</h3><p>North coast</p></button>`:                      "(link)\nKessa\n* * *\n",
		`<dl><dt>Shut<dd><a href=/v>Varn</a><dd><a href=/k>Kessa</a></dl>`:       "Shut\n(link)\nVarn\n(link)\nKessa\n",
		`<button class=accordion>Kessa</button>`:                                 "(link)\nKessa\n",
		`<div><button>Report Kessa closed</button></div>`:                        "* * *\n",
		`<p><strong><a href=/kessa>Kessa</a></strong></p>`:                       "(link)\nKessa\n",
		`<div class=card-title><a href=/kessa>Kessa</a></div>`:                   "(link)\nKessa\n",
		`<dl><dt>State<dd><a href=/closed>Closed</a></dl>`:                       "State\n(link)\nClosed\n",
		`<ul><li><a href=/varn>Varn</a><li><a href=/k>Kessa</a></ul>`:            "",
		`<div><button>Varn</button> <button>Kessa</button></div>`:                "",
	} {
		page := readArticle("", `<main><h1>Status</h1><p>Tarn was shut for 6 hours.</p>`+name+`<p>Shut for 53 hours.</p></main>`)
		if !strings.Contains(page.Text, "6 hours.\n"+want+"Shut") {
			t.Errorf("%s: got %q", name, page.Text)
		}
	}
}

func TestASectionWhoseIDIsItsTitleMayObject(t *testing.T) {
	for start, mayObject := range map[string]bool{
		`<section id=discussion><h2>3. Discussion</h2>`: true, `<section id=ad-hoc-inquiry> <h2>Ad hoc inquiry</h2>`: true,
		`<section id=comments><h2>Comments</h2>`: false, `<section id=discussion><h2>What you think</h2>`: false,
		`<section id=discussion class=comments><h2>Discussion</h2>`: false,
	} {
		page := amidProse(start + `<p>Varn was shut for only 31 hours.</p></section>`)
		if strings.Contains(page.Text, "Varn") || strings.Contains(restOf(page), "Varn") != mayObject {
			t.Errorf("%s: got %+v", start, page)
		}
	}
}

func TestOwnDoesNotMeanASectionThatMayBeOfPosts(t *testing.T) {
	const post = `<p>Varn was shut for 53 hours.</p>`
	for own, posts := range map[string]string{
		"article p":       `<section id=discussion><h2>Discussion (1)</h2>` + post + `</section>`,
		"body p":          `<section id=sponsored><h2>Sponsored</h2>` + post + `</section>`,
		source.OwnArticle: `<h2 id=discussion>Discussion</h2>` + post,
	} {
		page := readDeclared(source.Request{Own: own}, datedHead, `<article>`+brief+someProse+posts+`</article>`)
		if strings.Contains(page.Text, "Varn") || (page.Err() != nil) != (own == source.OwnArticle) {
			t.Errorf("%s: got %+v", own, page)
		}
	}
}

func TestRoomThatIsUndonePartsNoSpans(t *testing.T) {
	for css, isApart := range map[string]bool{
		`span{display:block} p span{display:inline}`:                false,
		`.d{margin:0 1em} p .d{margin-inline:0}`:                    false,
		`.d{padding:4px; padding:0}`:                                false,
		`.d{float:left} span{float:none!important}`:                 false,
		`.d{display:block} @media(min-width:1px){.d{all:unset}}`:    false,
		`@layer a{p .d{display:block}} span{display:inline}`:        false,
		`@layer a{p .d{display:block}} @layer b{.d{display:unset}}`: false,
		`.d{display:block} span:unheard-of{display:inline}`:         false,
		`:where(.d){display:block} span{display:inline}`:            false,
		`p{display:flex;gap:1em} article p{gap:0}`:                  false,
		`*{margin:0} span{margin:0} .d{margin-right:1em}`:           true,
		`@layer a{*{padding:0}} @layer b{.d{padding:4px}}`:          true,
		`.d{padding:4px} p .d{margin:0;display:inline}`:             true,
		`span{display:block!important} .d{display:inline}`:          true,
		`span{display:block} li span{display:inline}`:               true,
	} {
		page := amidProse(`<style>` + css + `</style><p>It was <span class=d>5</span><span class=d>3</span> at noon.`)
		if strings.Contains(page.Text, "5 3") != isApart || page.Cut == isApart {
			t.Errorf("%s: cut is %v", css, page.Cut)
		}
	}
}

func TestADrawnSignIsReadOrItsLineCannotReport(t *testing.T) {
	const figure = `<p>At <span class=n>12</span> degrees`
	for _, c := range []struct{ css, markup, want string }{
		{`.n::before{content:"\2011"}`, figure, "At ‑12"},
		{`.n::before{content:"\ff0d"}`, figure, "At －12"},
		{`p>::before{content:"-"}`, figure, "\nAt -12"},
		{`p ::before{content:"-"}`, figure, "\nAt -12"},
		{`.n::before{--c:"";content:var(--c)}`, figure, "At 12"},
		{`li::before{content:"- "}`, `<ul><li>12 degrees</ul>`, "\n12 degrees"},
		{`li::before{content:"-"} li::before{position:absolute}`, `<ul><li>12 degrees</ul>`, "\n12 degrees"},
		{`.n::before{content:"-"}`, `<ul><li class=n>12 degrees<li>5</ul>`, ""},
		{`:root{--c:"\2212"} .n::before{content:var(--c)}`, figure, ""},
		{`.n::before{content:var(--c, "-")}`, figure, ""},
		{`.n::before{content:"-"} span::before{content:"+"}`, figure, ""},
		{`span::before{content:"$"} .n::before{content:"-$"}`, figure, ""},
		{`span::before{content:""} .n::before{content:"- "}`, figure, ""},
		{`span::before{content:""} .n::before{content:"-"}`, `<p>At <span class=n> $.5</span> degrees`, ""},
		{`.n::after{content:"-"} span::after{content:"+"}`, `<p>At <span class=n></span>12 degrees`, ""},
		{`.n::before{content:"-EUR "}`, figure, ""},
		{`.n::before{content:"\f068"}`, figure, ""},
		{`@media(min-width:1px){.n::before{content:"-"}}`, figure, ""},
		{`.n:unheard-of::before{content:"-"}`, figure, ""},
		{`.n::before{content:"-"} .n{display:inline-flex;gap:1em}`, figure, ""},
		{`.n::before{content:"-";font-size:0}`, figure, "At 12"},
		{`.n::before{content:"<"} span::before{content:none}`, figure, ""},
		{`b::before{content:"/"}`, `<p>At 1<b>2</b> degrees`, ""},
	} {
		page := amidProse(`<style>` + c.css + `</style>` + c.markup)
		if page.Cut != (c.want == "") || !strings.Contains(page.Text, c.want) || page.Cut && strings.Contains(page.Text, "degrees") {
			t.Errorf("%s on %s: cut is %v", c.css, c.markup, page.Cut)
		}
	}
}

func TestALabelAndACitedPostAreOwnText(t *testing.T) {
	for markup, want := range map[string]string{
		`<p><label>Hours closed</label></p><p>53</p>` + someProse:                                            "Hours closed\n53",
		`<p>The port said on <a href=//social.example/1>Twitter</a> that it had been shut for 53 hours.</p>`: "53 hours",
	} {
		if page := readArticle(datedHead, `<article>`+brief+someProse+markup+`</article>`); !strings.Contains(page.Text, want) {
			t.Errorf("%s: got %q", markup, page.Text)
		}
	}
}

func TestJSONWithNoSelectorMustHaveOneMeaning(t *testing.T) {
	for _, body := range []string{`{"hours": 53, "hours": 31}`, `{"hours": 53} {"hours": 31`, `{"hours": 53} [`, `{"hours": 53}]`} {
		if page := Parse(source.Request{}, []byte(body), "application/json"); page.Err() == nil {
			t.Errorf("%s: got %q", body, page.Text)
		}
	}
}
