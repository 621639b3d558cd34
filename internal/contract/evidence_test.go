package contract

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

const fiveSites = `sources: '["a", "b", "c", "d", "e"].map(s, "https://" + s + ".example/feed")'`

func TestWeighing(t *testing.T) {
	const wait, nothing, conflict = "", `{"inconclusive":"nothing_reported"}`, `{"inconclusive":"sources_conflict"}`
	closed := func(hours string) string { return `{"closed":true,"hours":` + hours + `}` }
	for _, c := range []struct {
		story, combine, reports string // "open" denies the closure
		unknown                 int
		want                    string
	}{
		{"two report, and three are silent", "", "53, 54", 0, closed(`{"at_least":53,"at_most":54}`)},
		{"three unread sites could outvote two", "", "53, 54", 3, wait},
		{"one could not", "", "53, 53", 1, closed("53")},
		{"but it could say which of two is the middle", "", "53, 54", 1, wait},
		{"as one does that is too far off to back either", "", "53, 54, 70", 0, closed("54")},
		{"one site alone", "", "53", 0, nothing},
		{"one site, and one unread", "", "53", 1, wait},
		{"nobody, and one unread", "", "", 1, nothing},
		{"as many deny it", "", "53, 53, open, open", 0, conflict},
		{"fewer deny it", "", "53, open, 53", 0, closed("53")},
		{"more deny it", "", "53, open, open, 53, open", 0, `{"closed":false,"hours":0}`},
		{"scattered", "", "10, 20, 30, 40", 0, conflict},
		{"scattered, but one more could be a bound", "", "10, 20, 30, 40", 1, wait},
		{"as here", "", "10, 20, 30, 40, more than 5 hours", 0, closed(`{"at_least":20,"at_most":30}`)},
		{"numbers that must agree, and do not", "", "50, 60, 72", 0, conflict},
		{"bounds alone", "", "more than two days, over 48 hours", 0, closed(`{"over":48}`)},
		{"a bound bears out a number, but does not prove it", "", "more than two days, 5000", 0, closed(`{"over":48}`)},
		{"two numbers and a bound", "", "more than two days, 53, 53", 0, closed("53")},
		{"a vague bound does not hide a difference", "", "more than 1 hour, 20, 90", 0, closed(`{"at_least":20,"at_most":90}`)},
		{"a bound that contradicts", "", "less than 1 day, 53", 0, conflict},
		{"all are over 48", "largest", "50, 60, 72", 0, closed("60")},
		{"one site cannot raise it", "largest", "20, 5000", 0, closed("20")},
		{"an unread site could raise it", "largest", "50, 60, 72", 1, wait},
		{"even if only within the tolerance", "largest", "53, 54", 1, wait},
		{"but not past two that are equal", "largest", "53, 53", 1, closed("53")},
		{"a bound and a number", "largest", "more than two days, 53", 0, closed(`{"at_most":53,"over":48}`)},
		{"the least", "smallest", "50, 60, 72, 80", 0, closed("60")},
		{"the middle", "median", "50, 60, 72, 80, 900", 0, closed("72")},
		{"the interval", "interval", "50, 60, 72, 80, 900", 0, closed(`{"at_least":60,"at_most":80}`)},
		{"the interval of two", "interval", "50, 60", 0, closed(`{"at_least":50,"at_most":60}`)},
	} {
		edits := []string{fiveSites, "quorum: 2", "answer: {closed: bool, hours: {type: number, min: 0, unit: hours}}", "equivalence: {closed: exact, hours: {within: 2}}", "award: int(answer.hours)"}
		if c.combine != "" {
			edits = append(edits, "combine: {hours: "+c.combine+"}")
		}
		k := editedCase(edits...)
		var reports []Answer
		for hours := range strings.SplitSeq(c.reports, ", ") {
			if hours == "open" {
				reports = append(reports, k.answer(`{"closed":false,"hours":0}`))
			} else if hours != "" {
				reports = append(reports, k.answer(closed(`"`+hours+`"`)))
			}
		}
		for range 2 {
			if got := k.heard(reports, c.unknown); got.String() != c.want {
				t.Errorf("%s: got %s, want %s", c.story, got, c.want)
			}
			slices.Reverse(reports)
		}
	}
}

func TestABoundIsAwardedWhatAllOfItWouldBe(t *testing.T) {
	const over, tiers, outside = "answer.n > 48.0 ? 100 : 0", "answer.n > 72.0 ? 200 : answer.n > 48.0 ? 100 : 0", "answer.n < 74.0 || answer.n > 75.0 ? 1 : 0"
	for _, c := range []struct {
		award, n string
		want     Ruling
	}{
		{over, "more than two days", Ruling{Award: 100}},
		{over, "at least 48", Ruling{Note: AcrossThreshold}},
		{over, "40-50", Ruling{Note: AcrossThreshold}},
		{over, "up to 2 days", Ruling{}},
		{tiers, "50 to 80 hours", Ruling{Note: AcrossThreshold}}, // No later claim could bring the rest.
		{outside, "between 70 and 80", Ruling{Note: AcrossThreshold}},
		{"int(answer.n) * 100000", "48+", Ruling{Note: AcrossThreshold}},
	} {
		k := editedCase("answer: {n: {type: number, min: 0, unit: hours}}", "equivalence: {n: {within: 2}}", "award: '"+c.award+"'")
		a := k.answer(`{"n":"` + c.n + `"}`)
		if got, err := k.Rule(a); !got.Agrees(c.want) || err != nil || k.Reports(a) != (c.want.Note == "") {
			t.Errorf("%s under %s: got %+v, %v", a, c.award, got, err)
		}
	}
}

func TestQuantities(t *testing.T) {
	for _, c := range [][3]string{
		{"", "$27.2 billion", "27200000000"}, {"billions of dollars", "$27.2 billion", "27.2"}, {"USD million", "1.5bn", "1500"}, {"billion", "27.2", "27.2"},
		{"°F", "33°F", "33"}, {"degrees Fahrenheit", "33 degrees", "33"}, {"", "33°F", "33"}, {"celsius", "-4 °C", "-4"}, {"celsius", "33°F", ""},
		{"", "more than 4,000", `{"over":4000}`}, {"", "4,000 or more", `{"at_least":4000}`}, {"people", "4,000 or more people", `{"at_least":4000}`}, {"", "4 or more lakh", ""},
		{"hours", "two to three days", `{"at_least":48,"at_most":72}`},
		{"billions of dollars", "$27,200,000,000", ""}, {"billions of dollars", "27,200,000,000 dollars", ""}, {"USD million", "$5 to $6 million", `{"at_least":5,"at_most":6}`},
		{"dollars", "¥500 million", ""}, {"dollars", "€5-6", ""}, {"CHF", "over €5", ""}, {"EUR", "€5", "5"}, {"dollars per barrel", "$80", "80"},
		{"$bn", "$27.2 billion", "27.2"}, {"$bn", "$27,200,000,000", ""}, {"£m", "£27.2 million", "27.2"}, {"£m", "£27.2m", "27.2"}, {"USD mn", "$27.2 million", "27.2"},
		{"$'000", "$2 million", "2000"}, {"m tonnes", "27.2 million", ""}, {"dollars per m", "$5", "5"}, {"m", "5m", "5"}, {"$", "$5", "5"},
		{"$/1,000 gallons", "$60", "60"}, {"€/1,000 litres", "1.65 thousand", ""},
		{"Australian dollars", "US$40", ""}, {"US dollars", "US$40", "40"}, {"US dollars, not Canadian", "US$60", "60"}, {"Canadian dollars per US dollar", "US$2", ""},
		{"hours per day", "8 hours", "8"}, {"hours a week", "90 minutes", "1.5"}, {"hours of outage per day", "8 hours", "8"}, {"hours in the day", "8 hours", ""},
		{"the closure's length in hours", "53 hours", "53"}, {"the ship’s hours", "53 hours", "53"}, {"length of the second closure, hours", "2 days", "48"}, {"closure in hours per day", "8 hours", "8"},
		{"working days", "5 days", "5"}, {"working days", "40 hours", ""}, {"working days", "2 weeks", ""}, {"man-hours", "2 days", ""}, {"half hours", "2 hours", ""}, {"units of 6 hours", "12 hours", ""},
		{"minutes", "4.1 hours", "246"}, {"days worked per week", "40 hours", ""}, {"number of hours", "3 days", "72"}, {"length (hours)", "3 days", "72"},
		{"hours of outage", "53 hours", "53"}, {"minutes late", "190 minutes", "190"}, {"hours/day", "8 hours", "8"}, {"days per year", "12 days", "12"}, {"dollars", "2 days", ""},
		{"hours", "1." + strings.Repeat("3", 100) + " days", ""},
		{"mm per hour", "2 days", ""}, {"hours per day", "8", "8"}, {"length of a closure in hours", "2 days", "48"},
		{"", "5m", ""}, {"", "many", ""}, {"", "infinity", ""}, {"", "2025-06-01", ""}, {"", "not more than 5", ""},
	} {
		template := editedCase(fmt.Sprintf("answer: {n: {type: number, unit: %q}}", c[0]), "equivalence: {n: exact}", "award: 1").Template()
		got, _ := template.ParseAnswer([]byte(`{"n":"` + c[1] + `"}`))
		if strings.TrimSuffix(strings.TrimPrefix(got.String(), `{"n":`), "}") != c[2] {
			t.Errorf("%q in %q: got %s, want %s", c[1], c[0], got, c[2])
		}
	}
}

func TestAUnitThatNamesTwoTimesIsNotTakenForTheWrongOne(t *testing.T) {
	for _, unit := range []string{
		"hours; not days", "closure in hours, even if reported in days", "hours.days", "closure in days of storm (hours)", "closure in hours, not in days",
		"closure in hours rather than in days", "hours instead of in days", "months, even if reported in days", "shifts, not in days", "hours or days",
		"closure in days with a storm warning, counted in hours", "length of the 7 day closure in hours",
	} {
		template := editedCase(fmt.Sprintf("answer: {n: {type: number, unit: %q}}", unit), "equivalence: {n: exact}", "award: 1").Template()
		if got, err := template.ParseAnswer([]byte(`{"n":"53 hours"}`)); err == nil {
			t.Errorf("in %q, 53 hours are %s", unit, got)
		}
	}
}

func newsCase() *Case {
	return editedCase(`sources: [index: 'params.sites.map(s, s + "/feed")', index: '"http://a.example/sitemap.xml"']`, "quorum: 2",
		`articles: {pattern: '["/news/*", "https://live.b.example/[0-9]*/*"]', words: '["port kessa", "shut|clos"]', from: '"2027-01-01"', until: '"2027-01-09"', most: 2}`)
}

func TestOnlyArticlesCanBeLinked(t *testing.T) {
	c := newsCase()
	for link, want := range map[string]bool{
		"http://a.example/news/kessa-shut": true, "https://www.b.example/news/x/": true, "https://live.b.example/2027/kessa": true,
		"http://a.example/news/x/comments": false, "http://a.example/search/kessa-shut": false, "http://a.example/news/x?q=shut": false,
		"http://a.example/news/x?": false, "http://a.example/news/x#c9": false, "http://forum.a.example/news/x": false, "http://z.example/news/x": false,
		"http://a.example/news/..": false, "http://a.example/news/..%2fsearch": false, "http://a.example/news/%252e": false, "http://a.example/news/x;q=1": false,
		"http://a.example/news/Notice%2012.pdf": true, "http://a.example/news/100%25-open": true, "http://a.example/news/..%20": false, "http://a.example/news/a b": false,
		"http://a.example@z.example/news/x": false, "http://a.example:81/news/x": false, "http://a.example/2027/kessa": false,
	} {
		linked := c.WithLinks([]string{link, link})
		before, after := must(c.Subject()), must(linked.Subject())
		if got := must(linked.Brief()).Links; (len(got) == 1) != want || (before.Key != after.Key) != want || before.Pages != after.Pages {
			t.Errorf("%s: got %q", link, got)
		}
	}
	if links := must(editedCase().WithLinks([]string{"http://a.example/news/x"}).Brief()).Links; len(links) > 0 {
		t.Errorf("a template with no pattern took %q", links)
	}
}

func TestEntriesArePickedByWordsAndDates(t *testing.T) {
	b := must(newsCase().Brief())
	entry := func(slug, title string, day int) source.Entry {
		return source.Entry{URL: "http://a.example/news/" + slug, Title: title, Date: time.Date(2027, 1, day, 12, 0, 0, 0, time.UTC)}
	}
	first, last := entry("1", "Port Kessa shuts", 1), entry("port-kessa-closure-ends", "", 9)
	got := b.Articles.Survey(&source.Page{Entries: []source.Entry{
		first, last, last, entry("2", "Port Kessa closed", 0), entry("3", "Port Kessa closed", 10),
		entry("4", "Port Kessa expands", 5), entry("5", "Airport Kessa closed", 5), {URL: "http://a.example/news/6", Title: "Port Kessa shut"},
	}}).Picked
	if !slices.Equal(got, []source.Entry{last, first, {URL: "http://a.example/news/6", Title: "Port Kessa shut"}}) || b.Sites != 3 || !b.Request(3).List {
		t.Errorf("got %v from %+v", got, b)
	}
}

func TestWordsAreFoundHoweverTheyAreSpelled(t *testing.T) {
	for _, c := range []struct {
		word, text string
		want       bool
	}{
		{"Málaga", "/port-of-malaga-closed", true}, {"Malaga", "MÁLAGA", true}, {"Málaga", "Ma\u0301laga", true}, {"Kessa", "Kes\u00adsa", true},
		{"Lübeck", "/hafen-luebeck", true}, {"Lübeck", "/hafen-lubeck", true}, {"Tromsø", "/tromso", true}, {"İzmir", "/izmir", true}, {"부산", "부산항", true},
		{"Málaga", "/malta", false}, {"Évora", "/devorar", false}, {"부사", "부산", false},
	} {
		if got := (&Articles{Words: []string{c.word}}).Mentions(c.text); got != c.want {
			t.Errorf("%s in %s: got %t", c.word, c.text, got)
		}
	}
}

func TestABillionBillionsIsASumInFull(t *testing.T) {
	for unit, isRead := range map[string]bool{"billions of dollars": false, "$tn": false, "millions of rupiah": false, "dollars": true} {
		template := editedCase("answer: {n: {type: number, unit: "+unit+"}}", "equivalence: {n: exact}", "award: 1").Template()
		for _, n := range []string{"27200000000", "-27200000000", `"27,200,000,000"`, `{"at_least":27200000000}`} {
			if got, err := template.ParseAnswer([]byte(`{"n":` + n + `}`)); (err == nil) != isRead {
				t.Errorf("%s in %s: got %s, %v", n, unit, got, err)
			}
		}
	}
}

func TestANumberWhoseMarksOrUnitAreInDoubtIsRefused(t *testing.T) {
	c := editedCase(`sources: [{data: params.sites, select: "$[*]", row: {v: {type: number, at: .}}, answer: {n: "int(rows[0].v)"}}]`)
	if got, err := c.Map(0, []any{"12.000"}); err == nil {
		t.Errorf("twelve thousand, as a German writes it, is read as %s", got)
	}
	template := editedCase("answer: {n: {type: number, unit: millions of dollars}}", "equivalence: {n: exact}", "award: 1").Template()
	if got, err := template.ParseAnswer([]byte(`{"n":2720000}`)); err == nil {
		t.Errorf("a sum in full is read as %s millions", got)
	}
}

// "$60" may be sixty dollars, or a cell of a table in millions.
func TestASumInMillionsThatHasTwoReadingsNeedsItsMultiplier(t *testing.T) {
	template := editedCase("answer: {n: {type: number, unit: $m}}", "equivalence: {n: exact}", "award: 1").Template()
	for sum, want := range map[string]string{"$60": "", "$60m": `{"n":60}`, "2,720,000": "", "2.72 trillion": `{"n":2720000}`} {
		if got, err := template.ParseAnswer([]byte(`{"n":"` + sum + `"}`)); got.String() != want {
			t.Errorf("%s is read as %s, %v", sum, got, err)
		}
	}
}

func TestADayWithNoHourMayBeInAnyZone(t *testing.T) {
	a := &Articles{From: must(time.Parse(time.RFC3339, "2027-01-04T20:00:00-05:00")), Until: must(time.Parse(time.RFC3339, "2027-01-09T06:00:00+10:00"))}
	for date, want := range map[string]bool{"2027-01-03": false, "2027-01-04": true, "2027-01-09": true, "2027-01-10": false} {
		if got := a.Dated(must(time.Parse(time.DateOnly, date))); got != want {
			t.Errorf("%s: got %t", date, got)
		}
	}
}

func TestMappingIsMetered(t *testing.T) {
	c := editedCase(`sources: [{data: params.sites, select: "$[*]", row: {v: {type: int, at: .}}, answer: {n: "size(rows.filter(a, rows.exists(b, b.v > a.v)))"}}]`)
	if _, err := c.Map(0, slices.Repeat([]any{1.0}, 50_000)); err == nil || !strings.HasSuffix(err.Error(), costsTooMuch) {
		t.Errorf("got %v", err)
	}
}

func TestASubjectHoldsWhatASeatReadsAndNothingElse(t *testing.T) {
	template := must(Parse(edited("params: {sites: {type: list, of: url}, place: slug, floor: int, threshold: int}", "prompt: At {{ params.place }}?", "award: answer.n - params.threshold",
		`sources: [{data: params.sites, select: "$[*]", row: {v: int}, where: row.v > params.floor, answer: {n: size(rows)}}]`)))
	terms := func(place string, floor, threshold int) *Terms {
		return must(template.Bind(fmt.Appendf(nil, `{%s,"place":%q,"floor":%d,"threshold":%d}`, sites, place, floor, threshold)))
	}
	usual := terms("kessa", 1, 48)
	for other, same := range map[*Terms]bool{terms("kessa", 1, 72): true, terms("tarn", 1, 48): false, terms("kessa", 2, 48): false} {
		sameSubject := must(must(usual.Ask(nil)).Subject()) == must(must(other.Ask(nil)).Subject())
		if sameSubject != same || (usual.Topic() == other.Topic()) != same || (usual.MayBecome(other) == nil) != same {
			t.Errorf("%s: same subject %t, amendment %v", other.JSON(), sameSubject, usual.MayBecome(other))
		}
	}
}

func TestAPrimarySite(t *testing.T) {
	first, second := editedCase(fiveSites, `primary: '"https://www.a.example"'`), editedCase(fiveSites, `primary: '"https://b.example/x"'`)
	if brief := must(first.Brief()); brief.Primary != "a.example" || brief.Quorum != 3 {
		t.Errorf("the primary site is %q, and the quorum of the other four is %d", brief.Primary, brief.Quorum)
	}
	if note := must(second.Rule(NothingReported)).Note; note != OneAuthority {
		t.Errorf("the note is %q", note)
	}
	for want, edits := range map[string][]string{
		"is not on the site of any source": {fiveSites, `primary: '"https://z.example"'`},
		"is the only site":                 {`sources: '"https://a.example"'`, `primary: '"https://a.example"'`},
		"ask for 1 to 4 sites":             {fiveSites, `primary: '"https://a.example"'`, "quorum: 5"},
		"has no other sites":               {fiveSites, `primary: '"https://a.example"'`, "quorum: authority"},
	} {
		if _, err := briefOf(edited(edits...), "{"+sites+"}"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestThePrimarySiteIsPartOfTheSubject(t *testing.T) {
	template := must(Parse(edited(fiveSites, "params: {official: url}", "primary: params.official")))
	subject := func(site string) Subject {
		return must(must(must(template.Bind([]byte(`{"official":"https://` + site + `.example"}`))).Ask(nil)).Subject())
	}
	if subject("a").Key == subject("b").Key {
		t.Error("questions that trust different sites share a hearing")
	}
}

func briefOf(source []byte, params string) (Brief, error) {
	template, err := Parse(source)
	if err != nil {
		return Brief{}, err
	}
	terms, err := template.Bind([]byte(params))
	if err != nil {
		return Brief{}, err
	}
	asked, err := terms.Ask(nil)
	if err != nil {
		return Brief{}, err
	}
	return asked.Brief()
}

// Weigh's answer "is the zero value while the unknown sites could still change it". A vague bound backs any number,
// so it counts toward the margin over the unknown sites, though it would back those as well.
func TestUnknownSitesCouldChangeTheAward(t *testing.T) {
	template, err := Parse([]byte(`
name: hours
sources: '["a", "b", "c", "d", "e"].map(s, "http://" + s + ".example/")'
prompt: For how long was the port closed?
answer: {hours: {type: number, min: 0}}
equivalence: {hours: {within: 2}}
award: 'answer.hours > 48.0 ? 100 : 0'`))
	if err != nil {
		t.Fatal(err)
	}
	terms, _ := template.Bind(nil)
	asked, _ := terms.Ask(nil)
	for _, c := range []struct{ heard, unknown []string }{
		{[]string{"53", "53"}, []string{"31", "31"}}, // the control
		{[]string{"over 24", "53"}, []string{"53"}},
		{[]string{"over 24", "53", "53"}, []string{"31", "31"}},
	} {
		var reports []Answer
		for _, hours := range append(c.heard, c.unknown...) {
			report, _ := template.ParseAnswer([]byte(`{"hours": "` + hours + `"}`))
			reports = append(reports, report)
		}
		early := asked.heard(reports[:len(c.heard)], len(c.unknown))
		whole := asked.heard(reports, 0)
		if earlyAward, award := early.Ruling.Award, whole.Ruling.Award; !early.Waits && earlyAward != award {
			t.Errorf("%q settle it as %s, worth %d; once %q are heard it is %s, worth %d", c.heard, early, earlyAward, c.unknown, whole, award)
		}
	}
}

// Of every five reports from a few numbers and bounds, no first few may settle an award that all five do not give.
func TestNoEarlyAnswerChangesAnAward(t *testing.T) {
	asked := editedCase("quorum: 2", "answer: {hours: {type: number, min: 0}}", "equivalence: {hours: {within: 2}}", "award: 'answer.hours > 48.0 ? 100 : 0'",
		`sources: '["a", "b", "c", "d", "e"].map(s, "http://" + s + ".example/")'`)
	var choices []Answer
	for _, hours := range []string{"31", "53", "70", "over 24", "over 48", "under 60", "under 40"} {
		choices = append(choices, must(asked.template.ParseAnswer([]byte(`{"hours": "`+hours+`"}`))))
	}
	choices = append(choices, NothingReported)
	award := func(f finding) int64 { return f.Ruling.Award }
	wrong := 0
	var try func(reports []Answer, early finding, heard int)
	try = func(reports []Answer, early finding, heard int) {
		answer := asked.heard(reports, 5-len(reports))
		if early.Waits {
			early, heard = answer, len(reports)
		}
		if len(reports) < 5 {
			for _, next := range choices {
				try(append(reports, next), early, heard)
			}
		} else if award(early) != award(answer) {
			if wrong++; wrong <= 10 {
				t.Errorf("%s settle it as %s, but with %s it is %s", reports[:heard], early, reports[heard:], answer)
			}
		}
	}
	try(nil, finding{Waits: true}, 0)
	if wrong > 0 {
		t.Errorf("%d are wrong", wrong)
	}
}
