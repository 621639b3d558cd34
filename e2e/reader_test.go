package e2e

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/domsnapshot"
	"github.com/chromedp/chromedp"

	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

//go:embed testdata/shown.js
var shownScript string

// Each seed draws a page. Chromium lays it out, and the positions on its screen say what the reader must give.
func TestTheReaderGivesWhatChromiumShows(t *testing.T) {
	const seeds = 150
	needBrowser(t)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seed, _ := strconv.ParseUint(r.URL.RawQuery, 10, 64) // The first visit has none.
		fmt.Fprint(w, drawPage(seed))
	}))
	t.Cleanup(site.Close)
	b := lab{t, nil, t.Context()}.browse(site.URL)
	for seed := range uint64(seeds) {
		b.do(chromedp.Navigate(fmt.Sprint(site.URL, "?", seed)))
		shown := b.eval(fmt.Sprintf("(%s)(%q)", shownScript, strings.Join(b.listMarkers(), ",")))
		if read := web.Parse(source.Request{}, []byte(drawPage(seed)), "text/html"); read.Text != shown {
			t.Fatalf("seed %d: %s\nChromium shows\n%s\nand the reader gives %v\n%s", seed, drawPage(seed), shown, read.Err(), read.Text)
		}
	}
}

// listMarkers returns the numbers that the browser has drawn before items, which no script can see.
func (b browser) listMarkers() (markers []string) {
	snapshot, err := chromedp.Call(b.tab, domsnapshot.CaptureSnapshot, domsnapshot.CaptureSnapshotParams{ComputedStyles: []string{}})
	b.check(err)
	page := snapshot.Documents[0]
	for i, node := range page.Layout.NodeIndex {
		if text := page.Layout.Text[i]; text >= 0 && snapshot.Strings[page.Nodes.NodeName[node]] == "::marker" {
			markers = append(markers, snapshot.Strings[text])
		}
	}
	return markers
}

type drawing struct{ *rand.Rand }

func drawPage(seed uint64) string {
	d := drawing{rand.New(rand.NewPCG(seed, 0))}
	return `<!doctype html><meta charset=utf-8><style>td{padding:9px}.gone{display:none}.faint{visibility:hidden}.up{vertical-align:super}.neg::before{content:"\2212"}</style>` +
		`<h1>Readings</h1>` + d.some(3, func() string { return "<p>At " + d.number() + " now</p>" }) + d.table() + d.list(1) + d.table()
}

func (d drawing) pick(choices ...string) string { return choices[d.IntN(len(choices))] }

func (d drawing) some(most int, part func() string) (markup string) {
	for range 1 + d.IntN(most) {
		markup += part()
	}
	return markup
}

// seldom gives one of some choices a third of the time.
func (d drawing) seldom(choices ...string) string { return d.pick("", "", d.pick(choices...)) }

func (d drawing) hiding() string {
	return d.seldom("", " hidden", " class=gone", ` style="display:none"`)
}

func (d drawing) number() string {
	form := d.pick("N", "N", "-N", "&minus;N", "<span class=neg>N</span>", "N<sup>2</sup>", "N<span class=up>2</span>", "N<a class=up href=#n>2</a>",
		"<sup>2</sup>N", "N<sub>2</sub>", "<b>N</b>5", "N<em>.5</em>", "<span hidden>9</span>N", "N<span class=gone>9</span>", "N<!-- -->0")
	return strings.Replace(form, "N", strconv.Itoa(10+d.IntN(90)), 1)
}

// table begins with a header that has a cell for every column, against which the others are measured.
func (d drawing) table() string {
	const columns = 40
	cell := func() string {
		return "<td" + d.seldom(" rowspan=2", " rowspan=3", " rowspan=0") + d.pick(d.hiding(), d.seldom(" class=faint", " class=sponsor")) + ">" + d.number() + d.pick("", "</td>")
	}
	wideCell := func() string {
		return "<td" + d.seldom(" colspan=2", " colspan=3") + ">" + d.pick("", d.number(), d.number())
	}
	group := func() string {
		cells := [](func() string){cell, cell, wideCell}[d.IntN(3)] // Both kinds of span together could overlap.
		return "<tbody>" + d.some(4, func() string { return "<tr" + d.seldom(d.hiding()) + ">" + d.some(4, cells) + d.pick("", "</tr>") }) + d.pick("", "</tbody>")
	}
	return "<table><thead><tr><th" + d.seldom(" rowspan=2") + ">c" + strings.Repeat("<th>c", columns) + d.pick("", "</thead>") + d.some(3, group) + "</table>"
}

func (d drawing) list(levels int) string {
	isReversed := d.IntN(3) == 0
	item := func() string {
		markup := "<li" + d.hiding()
		if !isReversed { // Browsers differ on what it does to a countdown.
			markup += d.seldom("", " value=7")
		}
		markup += ">Team " + d.number()
		if levels > 0 {
			markup += d.seldom(d.list(levels - 1))
		}
		return markup + d.pick("", "</li>")
	}
	start := "<ol" + d.seldom(" start=5", " start=12") + d.seldom(" type=a", " type=A")
	if isReversed {
		start += " reversed"
	}
	return start + ">" + d.some(4, item) + "</ol>"
}
