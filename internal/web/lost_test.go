package web

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestALineWithTheHeadlinesWordsKeepsItsPlace(t *testing.T) {
	for markup, want := range map[string]string{
		`<h1>Tarn</h1><h2>Ulm</h2><p>Open.<h2>Tarn</h2><p>Shut.`:          "Tarn\nUlm\nOpen.\nTarn\nShut.",
		`<h1>Shut</h1><dl><dt>Tarn<dd>Shut<dt>Ulm<dd>Open</dl>`:           "Shut\nTarn\nShut\nUlm\nOpen",
		`<title>Tarn</title><h2>Ulm</h2><p>Open.<h2>Tarn</h2><p>Shut.`:    "Tarn\nUlm\nOpen.\nTarn\nShut.",
		`<title>Tarn</title><p>Tarn<h1>Tarn</h1><h2>Tarn</h2><p>Is shut.`: "Tarn\nIs shut.",
	} {
		if page := readMarkup(markup); page.Text != want {
			t.Errorf("%s: got %q", markup, page.Text)
		}
	}
}

// holdsOrIsCut checks that a line is read as wanted, or else, if "" is, that it cannot report and the page is cut.
func holdsOrIsCut(t *testing.T, css, markup, want string) {
	t.Helper()
	page := amidProse(`<style>` + css + `</style>` + markup)
	if page.Cut != (want == "") || !strings.Contains(page.Text, want) || page.Cut && (strings.Contains(page.Text, "Varn") || !strings.Contains(restOf(page), "Varn")) {
		t.Errorf("%s %s: got %q, cut %v", css, markup, page.Text, page.Cut)
	}
}

func TestNoSignIsLeftOutWithoutATrace(t *testing.T) {
	const mayShow, differ = `.s{display:none}p .s{display:inline}`, `.c::before,.c::after{content:""}`
	for _, c := range []struct{ css, figure, want string }{
		{mayShow, `<span class=s>−</span>54`, ""},
		{mayShow, `<span class=s>&lt;</span> 54`, ""},
		{mayShow, `<span class=s>.</span>54`, ""},
		{mayShow, `5<span class=s>.</span>4`, ""},
		{mayShow, `<span class=s>-</span><b>CHF</b> <b>54</b>`, ""},
		{mayShow, `54<span class=s>-</span>`, ""},
		{mayShow, `54 <span class=s>%</span>`, ""},
		{mayShow, `<span class=s>✗</span> shut`, ""},
		{mayShow, `<span class=s>Note</span><span class=s>−</span>54`, ""},
		{differ + `p .c::before{content:"-"}`, `<span class=c>CHF 54</span>`, ""},
		{differ + `p .c::before{content:"("}p .c::after{content:")"}`, `<span class=c>54</span>`, ""},
		{differ + `p .c::before{content:"▼"}`, `<span class=c>54</span>`, ""},
		{differ + `p .c::after{content:" ▼"}`, `<span class=c>54</span>`, ""},
		{`.c::before{content:"$"}p .c::before{content:"€"}`, `<span class=c>54</span>`, ""},
		{`@media(min-width:9em){.c::before{content:"<"}}`, `<span class=c>54</span>`, ""},
		{`.c::before{content:var(--s)}`, `<span class=c style="--s:'-'">54</span>`, ""},
		{`.c::before{content:var(--s)}`, `<b style="--s:'✗'"><span class=c>shut</span></b>`, ""},
		{`.c::before{--s:"✗";content:var(--s)}`, `<span class=c>shut</span>`, ""},
		{`.c::after{counter-reset:n 54;content:counter(n)}`, `<span class=c></span> hours`, ""},
		{``, `<svg><text>54</text></svg> hours`, ""},
		{`.c::after{content:var(--s)}.c{--s:"%"}`, `<span class=c>54</span>`, ""},
		{`.c::after{content:var(--s)}.other{--s:"-";--t:"%"}`, `54<i class=c></i>`, "Varn: 54"},
		{mayShow, `ships<span class=s>.</span> 54 wait`, "Varn: ships 54 wait"},
		{mayShow, `<span class=s>−</span> shut for 54`, "Varn: shut for 54"},
		{mayShow, `<span class=s>·</span>54`, "Varn: 54"},
		{`.c::after{content:var(--s)}.other{--s:"✓"}`, `<span class=c>shut</span>`, "Varn: shut"},
		{`@media print{a::after{content:" (" attr(href) ")"}}`, `<a href=/a>shut</a> 54`, "Varn: shut 54"},
	} {
		holdsOrIsCut(t, c.css, `<p>Varn: `+c.figure+`</p>`, c.want)
	}
}

func TestAnItemLosesNoTickAndNoNumber(t *testing.T) {
	for css, want := range map[string]string{
		`li::before{content:"✓ "}li.no::before{content:"✗ "}`:        "",
		`li::before{content:"\f00c"}li.no::before{content:"\f00d"}`:  "",
		`li.no::marker{content:"✗ "}`:                                "",
		`ol{list-style-type:"✗ "}`:                                   "",
		`@media(min-width:9em){li::before{content:"✗";float:left}}`:  "",
		`ol{counter-reset:list-item 4}`:                              "",
		`ol{list-style:none}li.no::before{content:"✗ "}`:             "✗ Varn",
		`ol{counter-reset:list-item}li::marker{content:"•";color:0}`: "Varn",
	} {
		holdsOrIsCut(t, css, `<ol><li class=no>Varn is shut</ol>`, want)
	}
	holdsOrIsCut(t, `li{list-style-type:"✗ "}`, `<ul><li><p>Varn is shut</p></ul>`, "")
}

func TestDigitsThatAStyleMaySetApartAreNotJoined(t *testing.T) {
	for css, want := range map[string]string{
		`@media(min-width:600px){b{margin-left:1em}}`:            "",
		`@media(min-width:600px){b{vertical-align:super}}`:       "",
		`b{vertical-align:top}`:                                  "",
		`b{font-size:60%}`:                                       "",
		`b{position:relative;top:-.5em}`:                         "",
		`b{transform:translateY(-.5em)}`:                         "",
		`b{border-left:1px solid}`:                               "",
		`b:unheard-of{display:block}`:                            "",
		`u{display:inline-flex;grid-gap:2em}`:                    "",
		`u{display:inline-flex;flex-flow:wrap column}`:           "",
		`u{display:inline-flex;flex-direction:column-reverse}`:   "",
		`u{display:inline-flex}b{margin-left:auto}`:              "",
		`*{border:0 solid;vertical-align:baseline;margin:auto}`:  "Varn: 127",
		`b{font-size:100%;top:0;color:red}u{border:1px solid}`:   "Varn: 127",
		`@media(min-width:600px){b{margin:0;font-weight:light}}`: "Varn: 127",
	} {
		holdsOrIsCut(t, css, `<p>Varn: <u>12<b>7</b></u></p>`, want)
	}
}

func TestATagThatShowsNothingSplitsNoFigure(t *testing.T) {
	for figure, want := range map[string]string{
		`1<o:p></o:p>2`: "Varn: 12", `1<nobr>2</nobr>`: "Varn: 12", `<st1:metric>1</st1:metric>2`: "Varn: 12", `1<x-digit>2</x-digit>`: "", `1<abbr title=x>2</abbr>`: "",
	} {
		holdsOrIsCut(t, "", `<p>Varn: `+figure+`</p>`, want)
	}
}

func TestAValueKeepsItsPlaceWithoutATablesTags(t *testing.T) {
	roles := strings.NewReplacer("<tr>", "<div role=row>", "</tr>", "</div>", "<th>", "<div role=columnheader>", "<td", "<div role=cell", "</td>", "</div>")
	const head = `<tr><th>Port</td><th>High</td><th>Low</td></tr>`
	const cells = `<div><span>Port</span> <span>High</span> <span>Low</span></div><div><span>Varn</span> <span></span> <span>54</span></div>`
	const table = `<table><tr><th>Port<th>Hours<br>shut<tr>`
	for markup, want := range map[string]string{
		`<div role=table>` + roles.Replace(head+`<tr><td>Varn</td><td></td><td>54</td></tr>`):       "Port | High | Low\nVarn | | 54",
		`<div role=grid>` + roles.Replace(head+`<tr><td>Varn</td><td aria-colindex=3>54</td></tr>`): "Varn | | 54",
		`<div role=grid>` + roles.Replace(head+`<tr><td aria-colspan=2>Varn</td><td>54</td></tr>`):  "Varn | Varn | 54",
		`<style>span{display:table-cell}</style>` + cells:                                           "Varn (blank) 54",
		`<div style=display:grid><p>Port<p>High<p>Low<p>Varn<p> <p>54</div>`:                        "Varn\n(blank)\n54",
		strings.Replace(cells, "<span></span>", "<span><span></span></span>", 1):                    "Varn (blank) 54",
		strings.Replace(cells, "High", "", 1):                                                       "Varn 54",
		`<div><p>Varn<p> <p>54</div>`:                                                               "Varn\n54",
		table + `<td>Tarn<br>Ulm<td><br>53`:                                                         "Port | Hours shut\nTarn ↵ Ulm | ↵ 53",
		table + `<td>Tarn<td>5<br>300<br>`:                                                          "Tarn | 5 ↵ 300\n",
		table + `<td><p>Tarn<p>Ulm<td><p>&nbsp;<p>53`:                                               "Tarn ↵ Ulm | ↵ 53",
		table + `<td>Tarn<td style="white-space:pre-line">5` + "\n300":                              "Tarn | 5 ↵ 300",
		table + `<td> <div><p>Tarn</p></div> <td><div>−</div><div>53</div>`:                         "Tarn | − 53",
		`<table><col><col style="visibility:collapse"><col><tr><td>Varn<td>99<td>54`:                "Varn | | 54",
	} {
		if page := readMarkup(`<h1>Readings</h1>` + markup + `</table></div><p>That is all.`); !strings.Contains(page.Text, want) || page.Cut {
			t.Errorf("%s: got %q", markup, page.Text)
		}
	}
}

func TestCellsThatAreSentOutOfOrderCannotReport(t *testing.T) {
	holdsOrIsCut(t, "", `<p role=row><span role=cell>Varn</span><span role=cell aria-colindex=3>54</span><span role=cell aria-colindex=2>70</span></p>`, "")
}

func TestARoleMakesNoPostOrTeaserOwnText(t *testing.T) {
	for _, cell := range []string{
		`Varn was shut for 53 hours, as I saw for myself when I went down to the quay on both of those days.`,
		`<a href=/old>Varn was shut for 53 hours in the great storm of last winter</a>`,
	} {
		grid := `<div class=viestit role=grid><div role=row><div role=cell>Ann</div><div role=cell>` + cell + `</div></div></div>`
		if page := readArticle(datedHead, `<article class=story>`+brief+someProse+grid+paragraphs(3)+`</article>`); strings.Contains(page.Text, "Varn") {
			t.Errorf("%s: got %q", cell, page.Text)
		}
	}
}

func TestARoleMovesNoCellOfARealTable(t *testing.T) {
	for _, row := range []string{
		`<td><span role=rowheader>Varn</span><td>54<td>60`,
		`<td><div role=gridcell>Varn</div><td><div role=gridcell>54</div><td>60`,
		`<td>Varn<td><div role=row><span role=cell>54</span></div><td>60`,
		`<td aria-colindex=1>Varn<td aria-colindex=3>54<td aria-colindex=4>60`,
		`<td aria-colspan=2>Varn<td>54<td>60`,
		`<td aria-rowspan=2>Ulm<td>1<td>2<tr><td>Varn<td>54<td>60`,
	} {
		holdsOrIsCut(t, "", `<table><tr><th>Port<th>Low<th>High<tr>`+row+`</table>`, "\nVarn | 54 | 60\n")
	}
}

func TestARoleOrAColumnsStyleTakesNothingAway(t *testing.T) {
	for markup, want := range map[string]string{
		`<div role=row><div>Varn</div><div>53</div></div>`:                            "Varn\n53",
		`<ol role=grid start=4><li role=row><span role=cell>Varn</span></ol>`:         "4. Varn",
		`<div role=row><p role=cell><b>Varn</b><p role=cell><span role=cell>53</div>`: "Varn | 53",
		`<table><col><col style="visibility:hidden"><tr><td>Varn<td>53</table>`:       "Varn | 53",
		`<table><col><col style="opacity:0"><tr><td>Varn<td>53</table>`:               "Varn | 53",
	} {
		if page := readMarkup(`<h1>Readings</h1>` + markup + `<p>That is all.`); !strings.Contains(page.Text, want) || page.Cut {
			t.Errorf("%s: got %q", markup, page.Text)
		}
	}
}

func TestAMarkOfItsOwnJoinsNoFigure(t *testing.T) {
	for _, tag := range []string{"cite", "abbr", "code", "data", "ix:footnote"} {
		holdsOrIsCut(t, "", `<p>Varn: 12<`+tag+`>2</`+tag+`></p>`, "")
	}
	for _, size := range []string{"9px", "7pt", "x-small"} {
		holdsOrIsCut(t, `b{font-size:`+size+`}`, `<p>Varn: 12<b>2</b></p>`, "")
	}
	holdsOrIsCut(t, `span{font-size:8pt}`, `<p>Varn: <span style=color:red>12</span><span style=color:red>2</span></p>`, "Varn: 122")
}

func TestBoxesSideBySideAreOneLineOfTheirCell(t *testing.T) {
	const table = `<table><tr><th>Port<th>Range<tr><td>Varn<br>Ulm<td><div class=f><div><p>70</p></div> <div>54</div></div><div class=f><div>60</div> <div>45</div></div></table>`
	for _, css := range []string{`.f{display:flex}`, `.f div{display:inline-block}`, `.f div{display:table-cell}`, `.f div:first-child{float:left}`} {
		holdsOrIsCut(t, css, table, "Varn ↵ Ulm | 70 54 ↵ 60 45")
	}
	holdsOrIsCut(t, `.f{display:grid}`, table, "")
	holdsOrIsCut(t, `.f{display:flex;flex-direction:column}`, table, "70 ↵ 54 ↵ 60 ↵ 45")
	holdsOrIsCut(t, `div{display:flex}`, `<table><tr><th>Port<th>Hours<tr><td>Varn<td><div><i></i><p>5<br>300</p></div></table>`, "Varn | 5 ↵ 300")
}

func TestTwoFiguresOfACellNeverReadAsOne(t *testing.T) {
	for cell, want := range map[string]string{
		`<div style=display:flex><div>5<br>300</div><div>ships</div></div>`:            "5 ; 300 ships",
		`<div style=display:flex><div>5</div><div>300</div></div>`:                     "5 ; 300",
		`<div style=display:grid><p>12</p><p>250 t</p><p>400</p></div>`:                "12 ; 250 t 400",
		`<div style=display:flex><div><b>5</b> <b>300</b></div><div>ships</div></div>`: "5 300 ships",
		`<div style=display:flex><div>5</div><div>2026</div></div>`:                    "5 2026",
	} {
		page := amidProse(`<table><tr><th>Port<th>Hours<tr><td>Varn<td>` + cell + `</table>`)
		if !strings.Contains(page.Text, "Varn | "+want) || page.Cut {
			t.Errorf("%s: got %q, and cut is %v", cell, page.Text, page.Cut)
		}
	}
}

func TestACellHasAllItsLineEndsOrNone(t *testing.T) {
	const boxes = `<div class=v><div>70</div><div>54</div></div><div>60</div>`
	for _, c := range []struct{ css, cell, want string }{
		{`.v{display:grid}`, boxes, ""},
		{`.v{display:flex;flex-wrap:wrap}`, boxes, ""},
		{`.v{display:flex;flex-direction:column-reverse}`, boxes, ""},
		{`.v{display:flex}td .v{display:block}`, boxes, ""},
		{`.v div{display:inline}td .v div{display:block}`, boxes, ""},
		{`.v{display:inline-block}`, boxes, ""},
		{`.v{display:inline-block}`, `<b class=v>70<br>54</b><br>60`, ""},
		{`.v{display:inline-block}`, `70<br><b class=v>54<br>60</b>`, ""},
		{`.v{display:inline}`, `<span class=v>70<br></span>54<br>60`, ""},
		{`.v{display:grid}`, `<div class=v><div>70</div><div>54</div><div>60</div></div>`, "Varn | 70 54 60"},
		{``, boxes, "Varn | 70 ↵ 54 ↵ 60"},
	} {
		holdsOrIsCut(t, c.css, `<table><tr><th>Port<th>High<tr><td>Tarn<br>Ulm<br>Varn<td>`+c.cell+`</table>`, c.want)
	}
}

func TestARowOfRolesHasAllItsCellsOrIsCut(t *testing.T) {
	const head = `<div role=table><div role=row><span role=columnheader>Port</span><span role=columnheader>High</span><span role=columnheader>Low</span></div>`
	const values = `<span role=cell>60</span> <span role=cell>54</span>`
	for row, want := range map[string]string{
		`<time role=rowheader>Varn</time> ` + values:                               "Varn | 60 | 54",
		`<strong role=rowheader>Varn</strong> ` + values:                           "Varn | 60 | 54",
		`<span role=cell>Varn</span> <span hidden>Edit</span>` + values:            "Varn | 60 | 54",
		`<h3 role=rowheader>Varn</h3> ` + values:                                   "",
		`<span role=cell>Varn</span> <span>–</span> <span role=cell>54</span>`:     "",
		`<span>Varn</span> ` + values:                                              "",
		`<span role=cell>Varn</span> <em role=cell></em><span role=cell>54</span>`: "",
		`<span role=cell>Varn</span> <span role=cell>60</span> 54`:                 "",
	} {
		page := readMarkup(`<main><h1>Readings</h1>` + head + `<div role=row>` + row + `</div></div></main>`)
		if page.Cut != (want == "") || !strings.Contains(page.Text, want) || page.Cut && strings.Contains(page.Text, "54") {
			t.Errorf("%s: got %q, cut %v", row, page.Text, page.Cut)
		}
	}
}

func TestOneSizeOnBothSidesPartsNoFigure(t *testing.T) {
	holdsOrIsCut(t, `p,b{font-size:12px}`, `<p>Varn: <b>5</b><b>3</b></p>`, "Varn: 53")
	holdsOrIsCut(t, `*{font-size:14px}`, `<p>Varn: 5<wbr>3</p>`, "Varn: 53")
	holdsOrIsCut(t, `b{font-size:14px}b+b{font-size:9px}`, `<p>Varn: <b>5</b><b>3</b></p>`, "")
	holdsOrIsCut(t, `b{font-size:14px}`, `<p>Varn: <b>5</b><b style=font-size:9px>3</b></p>`, "")
}

func TestAnUnusedUtilityCutsNoPage(t *testing.T) {
	const reads, figure = `.c::before{content:var(--t)}`, `<p class=on>Varn: <span class=c>53</span></p>`
	for selectors, want := range map[string]string{
		`.before\:content-\[\'\$\'\]::before`: "Varn: 53",
		`.off .c`:                             "Varn: 53",
		`.off,.on`:                            "",
		`p:not(.off)`:                         "",
		`:is(.off,.on) ::before`:              "",
	} {
		holdsOrIsCut(t, reads+selectors+`{--t:"$"}`, figure, want)
	}
	holdsOrIsCut(t, reads+`.before\:content-\[\'-\'\]::before{--t:"-"}`, `<p>Varn: <span class="c before:content-['-']">53</span></p>`, "")
}

func TestAnOrnamentCutsNoPage(t *testing.T) {
	const mayShow, reads = `.s{display:none}`, `.c::before{--t:"";content:var(--t)}`
	for _, c := range []struct{ css, markup, want string }{
		{reads + `:root{--tick:"✔";--unit:"$";--dash:"-"}`, `<p>Varn: <span class=c>53</span></p>`, "Varn: 53"},
		{reads + `:root{--u:"✗"}p .c::before{--t:var(--u)}`, `<p>Varn: <span class=c>shut</span></p>`, ""},
		{reads + `:root{--v:"-";--u:var(--v)}p .c::before{--t:var(--u)}`, `<p>Varn: <span class=c>53</span></p>`, ""},
		{mayShow, `<p>Varn: 53<sup><span class=s>(</span>1<span class=s>)</span></sup></p>`, "Varn: 53^1"},
		{mayShow, `<table><tr><th>Varn<th>2026 <span class=s>▲</span><tr><td>Tarn<td>53</table>`, "Varn | 2026"},
		{`th::after{content:"▲"}tr th::after{content:"▼"}`, `<table><tr><th>Varn<th>2026<tr><td>Tarn<td>53</table>`, "Varn | 2026"},
		{mayShow, `<table><tr><th>Port<th>2026<tr><td>Varn<td>53 <span class=s>▼</span></table>`, ""},
		{mayShow, `<table><tr><th>Varn<th>53 <span class=s>%</span><tr><td>Tarn<td>53</table>`, ""},
		{`.c::before{counter-reset:h3;content:counter(h2)}`, `<p class=c>Varn: 53</p>`, "Varn: 53"},
		{`@media print{a::after{content:" (" attr(href) ")"}}`, `<p>Varn: <a href="/">shut</a> 53</p>`, "Varn: shut 53"},
		{``, `<p><svg><text>1</text></svg> Varn: 53</p>`, "Varn: 53"},
		{``, `<p><svg><text>5</text></svg> hours at Varn</p>`, ""},
	} {
		holdsOrIsCut(t, c.css, c.markup, c.want)
	}
}

func readMarkup(markup string) source.Page {
	return Parse(source.Request{}, []byte(markup), "text/html")
}
