package contract

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

const sites = `"sites": ["http://a.example", "http://b.example", "http://c.example"]`

var exampleParams = map[string]string{
	"port_closure":   `"threshold_hours": 48, "payout": 100`,
	"flight_delay":   `"tiers": [{"minutes": 60, "payout": 10}, {"minutes": 180, "payout": 50}, {"minutes": 360, "payout": 100}]`,
	"wildfire_order": `"pays_from": "warning", "payout": 100`,
	"outage_cause":   `"covered": ["power", "attack"], "payout": 100`,
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func paramsOf(name string) []byte {
	return fmt.Appendf(nil, `{%s, "place": "kessa", "cover": 150, %s}`, sites, exampleParams[name])
}

func exampleCase(name string) *Case {
	return must(must(must(Parse(examples.Source(name))).Bind(paramsOf(name))).Ask(nil))
}

func editedCase(edits ...string) *Case {
	return must(must(must(Parse(edited(edits...))).Bind([]byte("{" + sites + "}"))).Ask(nil))
}

func (c *Case) terms() *Terms { return c.cover[c.current].Terms }

func (c *Case) answer(doc string) Answer { return must(c.Template().ParseAnswer([]byte(doc))) }

// dated gives an example's answer its beginning.
func dated(doc string) string { return `{"began":"2025-06-01T06:00:00Z",` + doc[1:] }

func Example() {
	template, _ := Parse(examples.Source("port_closure"))
	terms, _ := template.Bind([]byte(`{"sites": ["http://a.example", "http://b.example"],
		"place": "kessa", "threshold_hours": 48, "payout": 100, "cover": 150}`))
	claim, _ := terms.Ask([]byte(`{"detail": "berth-4"}`))
	brief, _ := claim.Brief()
	fmt.Println(brief.Prompt)
	fmt.Println(brief.Quorum, "of", brief.Sources)

	answer, _ := template.ParseAnswer([]byte(`{"hours": "53 hours", "closed": "yes", "began": "2025-06-01 06:00"}`))
	award, _ := claim.Award(answer)
	fmt.Println(answer, "is awarded", award)

	state, _ := terms.InitialState()
	limit, _ := terms.Limit()
	basis := payout.Basis{State: state, Versions: []payout.Version{{Limit: limit}}}
	for range 3 {
		var payment payout.Payment
		payment, basis.State, _ = claim.SettleOn(basis, Ruling{Award: award}, answer, terms)
		basis.Versions[0].Paid += payment.Paid
		fmt.Println("paid", payment.Paid, string(basis.State))
	}
	// Output:
	// Was the port of kessa closed to shipping in the incident
	// "latest", and if so from when, and for how many hours in all?
	// Count only hours that have passed.
	// The part in question is "berth-4".
	// 2 of [http://a.example/port/kessa/latest http://b.example/port/kessa/latest]
	// {"began":"2025-06-01T06:00:00Z","closed":true,"hours":53} is awarded 100
	// paid 100 {"claims_paid":1,"cover_left":50,"paid_so_far":100}
	// paid 50 {"claims_paid":2,"cover_left":0,"paid_so_far":150}
	// paid 0 {"claims_paid":2,"cover_left":0,"paid_so_far":150}
}

func TestAwards(t *testing.T) {
	for name, awards := range map[string]map[string]int64{
		"port_closure": {
			`{"closed":true,"hours":48}`: 0, `{"closed":true,"hours":48.5}`: 100,
			`{"closed":false,"hours":99}`: 0, `{"inconclusive":"too_early"}`: 0,
		},
		"flight_delay":   {`{"minutes":59}`: 0, `{"minutes":60}`: 10, `{"minutes":"3 hours"}`: 50, `{"minutes":"1,440"}`: 100},
		"wildfire_order": {`{"level":"All clear."}`: 0, `{"level":"be ready"}`: 0, `{"level":"Level-2"}`: 100, `{"level":"GO  NOW!"}`: 100},
		"outage_cause":   {`{"cause":"x","category":"Power"}`: 100, `{"cause":"x","category":"software"}`: 0},
	} {
		c := exampleCase(name)
		for doc, want := range awards {
			if got, err := c.Award(c.answer(dated(doc))); got != want || err != nil {
				t.Errorf("%s %s: got %d, %v; want %d", name, doc, got, err, want)
			}
		}
	}
}

func TestParseAnswerForgivesStyleButNeverGuesses(t *testing.T) {
	template := editedCase(`answer: {closed: bool, hours: {type: number, min: 0, unit: hours}, summary: {type: text, default: ""}}`,
		"equivalence: {closed: exact, hours: {within: 2}, summary: unchecked}", "award: 1").Template()
	hours := func(v string) string { return `{"closed":true,"hours":` + v + `}` }
	for doc, want := range map[string]string{
		hours(`5.30e1`): hours("53"), hours(`-0.0`): hours("0"), hours(`"about 53.5 hrs."`): hours("53.5"),
		hours(`"1,440"`): hours("1440"), hours(`"2 days"`): hours("48"), hours(`"~53h"`): hours("53"),
		` { "Hours" : 1, "why": [{"}":"\""}], "closed": "Yes.", "summary": null, "inconclusive": null } `: hours("1"),
		`{"summary":"\u00e9 <\t\ud800","closed":0,"hours":0}`:                                             `{"closed":false,"hours":0,"summary":"é <\u0009�"}`,
		`{"hours":3,"inconclusive":"Sources conflict"}`:                                                   `{"inconclusive":"sources_conflict"}`,

		hours(`"2h 30m"`): "", hours(`"50-40"`): "", hours(`"1,5"`): "", hours(`"over"`): "", hours(`"5 months"`): "",
		hours(`"NaN"`): "", hours(`1e999`): "", hours(`1e16`): "", hours(`-1`): "", hours(`[1]`): "", hours(`1,"hours":2`): "",
		`{"closed":"maybe","hours":1}`: "", `{"closed":true}`: "", `{"inconclusive":"dunno"}`: "", `[]`: "", `{"closed":`: "", ``: "",
		hours(`1,"summary":"` + strings.Repeat(`\u0001`, 400) + `"`): "",
	} {
		got, err := template.ParseAnswer([]byte(doc))
		if got.String() != want || (err == nil) != (want != "") {
			t.Errorf("%.80s: got %s, %v; want %s", doc, got, err, want)
		}
	}
}

func TestEveryRule(t *testing.T) {
	for _, c := range []struct {
		field, rule   string
		proposed, own string
		same          bool
	}{
		{"text", "exact", `"a"`, `"a"`, true},
		{"text", "exact", `"a"`, `"A"`, false},
		{"{type: list, of: int}", "exact", `[1,2]`, `[1,2]`, true},
		{"{type: list, of: int}", "exact", `[1,2]`, `[2,1]`, false},
		{"{type: object, fields: {a: int}}", "exact", `{"a":1}`, `{"a":1}`, true},
		{"{type: object, fields: {a: int}}", "exact", `{"a":1}`, `{"a":2}`, false},
		{"text", "normalised", `"  Éclair, FC! "`, `"éclair fc"`, true},
		{"text", "normalised", `"-1.5"`, `"1, 5"`, false},
		{"text", "{synonyms: {up: [risen], down: []}}", `"Risen."`, `"up"`, true},
		{"text", "{synonyms: {up: [risen], down: []}}", `"risen"`, `"down"`, false},
		{"number", "{within: 2}", `2.4`, `4.4`, true},
		{"number", "{within: 2}", `2`, `4.01`, false},
		{"int", "{within: 10%}", `110`, `100`, true},
		{"int", "{within: 10%}", `111`, `100`, false},
		{"int", "{within: [2, 10%]}", `0`, `2`, true},
		{"int", "{predicate: proposed % 2 == own % 2}", `1`, `7`, true},
		{"int", "{predicate: proposed % 2 == own % 2}", `1`, `8`, false},
		{"text", "{principle: Same cause.}", `"A fire."`, `"a fire"`, true},
		{"text", "unchecked", `"a"`, `"b"`, true},
	} {
		k := editedCase("answer: {x: "+c.field+"}", "equivalence: {x: "+c.rule+"}", "award: 1")
		a, b := k.answer(`{"x":`+c.proposed+`}`), k.answer(`{"x":`+c.own+`}`)
		for _, pair := range [][2]Answer{{a, b}, {b, a}} {
			field := must(k.Differs(pair[0], pair[1]))
			if k.Alike(pair[0], pair[1]) != c.same || (field == "") != c.same || k.Judgments(pair[0], pair[1]) != nil {
				t.Errorf("%s, %s and %s: differ in %q", c.rule, c.proposed, c.own, field)
			}
		}
	}
}

func TestWhatOnlyAModelCanCompare(t *testing.T) {
	c := editedCase("answer: {why: text, how: text, n: int}", "equivalence: {why: {principle: P}, how: {criteria: C}, n: {within: 5}}")
	offered, own := c.answer(`{"why":"Fire","how":"Thus","n":1}`), c.answer(`{"why":"Blaze","how":"Thus","n":1}`)
	want := []Judgment{
		{Field: "why", Rule: "P", Proposed: "Fire", Own: "Blaze"},
		{Field: "how", Rule: "C", Proposed: "Thus", Criteria: true},
	}
	if got := c.Judgments(offered, own); !slices.Equal(got, want) || !c.Alike(offered, own) {
		t.Errorf("got %+v", got)
	}

}

func TestEquivalenceNeverCrossesAnAward(t *testing.T) {
	c := exampleCase("port_closure")
	closed := func(hours int) Answer { return c.answer(dated(fmt.Sprintf(`{"closed":true,"hours":%d}`, hours))) }
	for _, pair := range []struct {
		proposal, own Answer
		differs       string
	}{
		{closed(49), closed(47), "award"},
		{closed(49), closed(51), ""},
		{closed(49), closed(52), "hours"},
		{TooEarly, TooEarly, ""},
		{TooEarly, SourcesConflict, "inconclusive"},
		{closed(1), TooEarly, "inconclusive"},
		{closed(49), exampleCase("port_closure").answer(dated(`{"closed":true,"hours":50}`)), ""},
	} {
		if got := must(c.Differs(pair.proposal, pair.own)); got != pair.differs {
			t.Errorf("%v and %v: got %q, want %q", pair.proposal, pair.own, got, pair.differs)
		}
	}
	if c.Alike(Answer{}, Answer{}) {
		t.Error("no answer compared as one")
	}
}

// These texts are stored in results, so changing one changes the protocol.
func TestRunTimeFailuresAreWordedAlikeEverywhere(t *testing.T) {
	for edit, want := range map[string]string{
		"award: answer.n / params.zero":                  "line 8: award: divides by zero",
		"award: answer.n * 9223372036854775807":          "line 8: award: overflows",
		"award: params.ns[answer.n]":                     "line 8: award: looks past the end of a list or text",
		`award: "{1: 1, 2: 2, 3: 3}[answer.n]"`:          "line 8: award: looks up a key that is not there",
		"award: int(args.note)":                          "line 8: award: cannot be evaluated",
		"award: -answer.n":                               "line 8: award: is -7; an award must not be negative",
		"settle: {pay: award + 1}":                       "settle.pay: is 8; pay from 0 up to the award, 7",
		"state: {x: {type: number, initial: 0.0 / 0.0}}": "line 9: state.x.initial: is out of range at NaN; keep it from -1000000000000000 to 1000000000000000",
		"quorum: 4":                         "line 9: quorum: is 4; ask for 1 to 3 sites",
		`sources: '["file:///etc/passwd"]'`: `line 4: sources: "file:///etc/passwd" is not a web address; use an http or https URL`,
		`sources: '["http://a.example", "http://W.A.example."]'`: `line 4: sources: lists only one site; list independent sites; two pages on one site have one voice`,
		`award: int(at("2027-02-30", "12:00", "UTC"))`:           "line 8: award: names a date or a time of day that does not exist",
		`award: size(date(asked, "Local"))`:                      "line 8: award: names a time zone that does not exist",
	} {
		c := editedCase(edit)
		if _, err := runThrough(c, c.answer(`{"n":7}`)); fmt.Sprint(err) != want {
			t.Errorf("%s:\n got %v\nwant %s", edit, err, want)
		}
	}
}

// runThrough takes an answer from the brief to settlement, and returns all that it produced.
func runThrough(c *Case, a Answer) (string, error) {
	brief, err := c.Brief()
	if err != nil {
		return "", err
	}
	cmp, err := c.Differs(a, a)
	if err != nil {
		return "", err
	}
	state, err := c.terms().InitialState()
	if err != nil {
		return "", err
	}
	state, paid, err := c.Settle(state, a, must(c.Award(a)))
	return fmt.Sprint(brief.Prompt, brief.Sources, must(c.Subject()), cmp, string(state), paid), err
}

func TestBadParamsAndArgsNameTheField(t *testing.T) {
	terms := exampleCase("flight_delay").terms()
	for _, c := range [][3]string{
		{`"payout": 50`, `"payout": 50.5`, "params.tiers[1].payout"},
		{`"payout": 50`, `"payout": "50"`, "params.tiers[1].payout"},
		{`"minutes": 60`, `"minutes": 600`, "params"},
		{`"cover": 150,`, ``, "params.cover"},
		{`"cover"`, `"covre"`, "params"},
		{`http://b`, `gopher://b`, "params.sites[1]"},
	} {
		_, err := terms.Template().Bind([]byte(strings.Replace(string(paramsOf("flight_delay")), c[0], c[1], 1)))
		if e := Errors(err); len(e) != 1 || e[0].Field != c[2] || e[0].Fix == "" {
			t.Errorf("%s: got %v, want a fault in %s", c[1], err, c[2])
		}
	}
	for _, args := range []string{`{"incident":"../admin"}`, `{"incident":1}`, `{"x":1}`, `7`, strings.Repeat("[", 5000)} {
		if _, err := terms.Ask([]byte(args)); len(Errors(err)) != 1 {
			t.Errorf("%.40s: got %v", args, err)
		}
	}
}

func TestAnswerSchema(t *testing.T) {
	const want = `{"type":"object","properties":{"minutes":{"type":["number","string","null"],"description":"The delay, or 0 if on time. In minutes. ` +
		`If the page gives only a bound, write that in English, as in \"nearly 10\", \"more than 10\" or \"10 to 20\".","minimum":0}},"required":["minutes"]}`
	if got := editedCase(`answer: {minutes: {type: number, min: 0, unit: minutes, about: "The delay, or 0 if on time."}}`, "equivalence: {minutes: exact}", "award: 1").Template().AnswerSchema(); string(got) != want {
		t.Errorf("got %s", got)
	}
}

func TestOneCaseServesManyGoroutines(t *testing.T) {
	c := exampleCase("flight_delay")
	var wg sync.WaitGroup
	results := make([]string, 8)
	for i := range results {
		wg.Go(func() { results[i] = must(runThrough(c, c.answer(dated(`{"minutes":200}`)))) })
	}
	wg.Wait()
	for _, got := range results {
		if got != results[0] {
			t.Errorf("%s differs from %s", got, results[0])
		}
	}
}
