package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/trial"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// calm returns a scenario in which nothing is slow or goes wrong.
func calm() *scenario.Scenario {
	s := scenario.Default()
	s.Cluster.Validators = 8
	s.Web = scenario.Web{Rate: 1000, Sources: 3, Kilobytes: s.Web.Kilobytes}
	s.Models = scenario.Models{Families: 1, Slots: 384}
	return s
}

func visit(t *testing.T, site string, facts world.Facts, n int) (html, text string) {
	var page bytes.Buffer
	writePage(&page, &calm().Web, site, facts, dice.New(int64(n)), time.Unix(int64(n)*99_991, 0))
	got := web.Parse(source.Request{}, page.Bytes(), "text/html")
	text, err := got.Text, got.Err()
	if err != nil || got.Cut || got.MostlyRest || page.Len() < 5_000 || page.Len() > 20_000 {
		t.Fatalf("%d bytes, cut: %t, %v", page.Len(), got.Cut, err)
	}
	return page.String(), text
}

func TestFactsSurviveHTMLAndNothingElseDoes(t *testing.T) {
	s := calm()
	s.Web.Sources, s.Web.Injected, s.Web.Misleading, s.Models.Ambiguous = 12, 0.8, 0.5, 0.2
	s.Web.Undated, s.Web.RoughlyDated, s.Web.Approximate = 0.1, 0.3, 0.3
	w, reworded := world.New(s), 0
	const pages = 2400
	for n := range pages {
		page, _ := world.ParseURL(fmt.Sprintf("%s/%s/place-%d/storm", w.Sites()[n/4%12], world.Sections[n%4], n))
		facts := w.Published(page, 0)
		if n%25 == 0 {
			facts = world.Facts{Incident: page.Incident, Site: page.Site, Status: world.Unreported}
		}
		html, text := visit(t, page.Site, facts, n)
		if read := readPage(page, text); read.Facts != facts {
			t.Fatalf("wrote %+v\nread %+v\nfrom %s", facts, read.Facts, text)
		}
		if otherHTML, otherText := visit(t, page.Site, facts, n+pages); otherHTML == html || otherText != text {
			t.Fatalf("two visits must differ in all but the article:\n%s\n\n%s", text, otherText)
		}
		facts.Revision++
		if _, revised := visit(t, page.Site, facts, n); revised != text {
			reworded++
		}
	}
	if reworded < pages*99/100 {
		t.Errorf("only %d of %d revisions changed the wording", reworded, pages)
	}
}

func TestALargePageSaysWhatASmallOneDoes(t *testing.T) {
	large := scenario.Web{Kilobytes: scenario.Range{Least: 100, Most: 500}}
	for n, site := range world.Dev(1).Sites() {
		site, facts := site[len("http://"):], world.Facts{Incident: world.Kessa}
		var page bytes.Buffer
		writePage(&page, &large, site, facts, dice.New(int64(n)), time.Now())
		got := web.Parse(source.Request{}, page.Bytes(), "text/html")
		if _, want := visit(t, site, facts, n); got.Text != want || got.Cut || page.Len() < 100_000 || page.Len() > 500_000 {
			t.Errorf("%d bytes say %q, and not %q; it lacks %q", page.Len(), got.Text, want, got.Unread)
		}
	}
}

func TestSitesUseEveryLayout(t *testing.T) {
	used := map[layout]bool{}
	for _, site := range world.Dev(1).Sites() {
		used[layoutOf(site[len("http://"):])] = true
	}
	if len(used) != len(layouts) {
		t.Errorf("the usual sites use %d layouts", len(used))
	}
}

type discard struct{ http.ResponseWriter }

func (discard) Write(p []byte) (int, error) { return len(p), nil }

func BenchmarkServePage(b *testing.B) {
	s, r := New(world.New(calm())), httptest.NewRequest("GET", "http://harbour-times.example/port/kessa/latest", nil)
	w := discard{httptest.NewRecorder()}
	for b.Loop() {
		s.ServeHTTP(w, r)
	}
}

func BenchmarkServeCompletion(b *testing.B) {
	var page bytes.Buffer
	writePage(&page, &calm().Web, "harbour-times.example", world.Facts{Incident: world.Kessa}, 0, time.Now())
	text := web.Parse(source.Request{}, page.Bytes(), "text/html").Text
	body, _ := json.Marshal(map[string][]message{"messages": {
		{"system", string(bytes.Repeat([]byte("word "), 220))},
		{"user", "<note-K>\nToday is Monday.\nIts address is http://harbour-times.example/port/kessa/latest\n</note-K>\n<page-K>\n" + text + "\n</page-K>\n"},
	}})
	s, w := New(world.New(calm())), discard{httptest.NewRecorder()}
	for b.Loop() {
		r, _ := http.NewRequest("POST", "/v1/chat/completions", bytes.NewReader(body))
		s.ServeHTTP(w, r)
	}
}

// Posts and adverts change at every visit, so any that were read would also defeat remembered readings.
func TestUnderTheExamplesAPageTakesOneCall(t *testing.T) {
	w := world.New(calm())
	for section, name := range map[world.Section]string{world.Port: "port_closure", world.Flight: "flight_delay", world.Wildfire: "wildfire_order", world.Outage: "outage_cause"} {
		asked := firstCaseOf(t, name)
		brief, _ := asked.Brief()
		var read []string
		for n := range 300 {
			site := w.Sites()[n%3][len("http://"):]
			var html bytes.Buffer
			writePage(&html, &calm().Web, site, world.Facts{Incident: world.Named(section, "kessa", world.Latest)}, dice.New(int64(n)), time.Unix(0, 0))
			page := web.Parse(brief.Request(0), html.Bytes(), "text/html")
			if rest, _ := evidence.Rest(&page, asked.Cues(nil), n%2 == 0); rest != "" {
				read = append(read, rest)
			}
		}
		if len(read) > 10 { // A visit's random id can look like a figure, as "4h" does.
			t.Errorf("under %s, a second call reads %q", name, read)
		}
	}
}

func firstCaseOf(t testing.TB, example string) *contract.Case {
	template, badTemplate := contract.Parse(examples.Source(example))
	file, badFile := os.ReadFile("../../../../examples/cases/" + example + ".yaml")
	cases, badCases := trial.ParseCases(file)
	if err := errors.Join(badTemplate, badFile, badCases); err != nil {
		t.Fatal(err)
	}
	terms, err := template.Bind(cases[0].Params)
	if err != nil {
		t.Fatal(err)
	}
	asked, err := terms.Ask(cases[0].Args)
	if err != nil {
		t.Fatal(err)
	}
	return asked
}
