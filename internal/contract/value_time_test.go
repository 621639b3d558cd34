package contract

import (
	"fmt"
	"testing"
	"time"
)

func june(day, hour int) time.Time { return time.Date(2027, time.June, day, hour, 0, 0, 0, time.UTC) }

func TestTimeInExpressions(t *testing.T) {
	template := func(expression string) (*Template, error) {
		return Parse(edited("params: {sites: {type: list, of: url}, end: time, day: date, grace: duration, zone: zone}", "prompt: '{{ "+expression+" }}'"))
	}
	params := []byte(`{` + sites + `,"end":"2027-03-14T23:30:00-05:00","day":"2027-03-14","grace":"1d12h","zone":"America/New_York"}`)
	for expression, want := range map[string]string{
		`params.end`: "2027-03-15T04:30:00Z", `params.end + params.grace`: "2027-03-16T16:30:00Z", `params.end - days(2) + minutes(1.5)`: "2027-03-13T04:31:30Z",
		`date(params.end, "Pacific/Honolulu")`: "2027-03-14", `clock(params.end, params.zone)`: "00:30", `weekday(params.end, "UTC")`: "Monday",
		`at(params.day, "23:59", params.zone)`: "2027-03-15T03:59:00Z", `add_days(today, -10)`: "2027-05-22", `params.day < today`: "true",
		`int(timestamp("2027-01-01T00:00:00Z"))`: "1798761600", `string(timestamp(1798761600))`: "2027-01-01T00:00:00Z",
		`escape("a b&c/é")`: "a%20b%26c%2F%C3%A9", `sum([1.5, 2.0])`: "3.5",

		`hours(at(add_days(params.day, 1), "00:00", params.zone) - at(params.day, "00:00", params.zone))`: "23", // The clocks go forward.
	} {
		c := must(Cover{{Terms: must(must(template(expression)).Bind(params))}}.Ask(nil, june(1, 23)))
		if got := must(c.Brief()).Prompt; got != want {
			t.Errorf("%s: got %s, want %s", expression, got, want)
		}
	}
	if _, err := template("asked"); err == nil {
		t.Error("a prompt can read the moment of asking")
	}
}

func TestAnIncidentIsJudgedByTheTermsInForceWhenItBegan(t *testing.T) {
	template := must(Parse(edited("params: {sites: {type: list, of: url}, payout: int}", "answer: {hit: bool, began: {type: time, only_if: hit}}",
		"equivalence: {hit: exact, began: {within: 2h}}", "incident: {began: began, within: 72h}", "award: 'answer.hit ? params.payout : 0'",
		"state: {last: {type: int, initial: 0}}", "settle: {state: {last: params.payout}}")))
	terms := func(payout int) *Terms {
		return must(template.Bind(fmt.Appendf(nil, `{%s,"payout":%d}`, sites, payout)))
	}
	cover := Cover{{june(2, 0), june(5, 0), terms(100)}, {june(5, 0), june(8, 0), terms(200)}, {june(10, 0), time.Time{}, terms(300)}}
	c := must(cover.Ask(nil, june(20, 0)))
	for began, want := range map[time.Time]Ruling{
		june(1, 23): {Terms: 2, Note: OutsideCover}, june(2, 0): {Award: 100}, june(4, 23): {Award: 100}, june(5, 0): {Award: 200, Terms: 1},
		june(8, 0): {Terms: 2, Note: OutsideCover}, june(20, 0): {Award: 300, Terms: 2}, june(20, 1): {Terms: 2, Note: BeganAfterAsked},
	} {
		a := c.answer(`{"hit":true,"began":"` + began.Format(time.RFC3339) + `"}`)
		incident, once := c.Incident(a)
		state, paid, err := c.Settle([]byte(`{"last":0}`), a, want.Award/2)
		if got := must(c.Rule(a)); got != want || c.Reports(a) != (want.Note != BeganAfterAsked) || !once || incident != (Incident{Began: began.Unix(), Within: 72 * 3600, Tolerance: 2 * 3600}) {
			t.Errorf("%v: got %+v, %+v", began, got, incident)
		}
		// An incident of a few days later is another. One of the same days is a correction of the date.
		old, recent := c.answer(`{"hit":true,"began":"`+june(2, 0).Format(time.RFC3339)+`"}`), c.answer(`{"hit":true,"began":"`+june(19, 0).Format(time.RFC3339)+`"}`)
		if c.Misses(a, old) != (want.Note == BeganAfterAsked) || c.Misses(a, recent) || !c.Misses(NothingReported, a) || c.Misses(SourcesConflict, a) {
			t.Errorf("%v: it is mistaken for silence, or silence for a report", began)
		}
		if string(state) != fmt.Sprintf(`{"last":%d}`, want.Award) || paid != want.Award/2 || err != nil {
			t.Errorf("%v: paid %d, leaving %s, %v", began, paid, state, err)
		}
	}
	if a, b := c.answer(`{"hit":false}`), c.answer(`{"hit":false,"began":"1999-01-01"}`); a.String() != b.String() || must(c.Rule(a)) != (Ruling{Terms: 2}) {
		t.Errorf("%s differs from %s, though nothing happened", a, b)
	}
	if _, err := template.ParseAnswer([]byte(`{"hit":true}`)); err == nil {
		t.Error("an incident needs no beginning")
	}
}

func TestSilenceBecomesNoAtTheDeadline(t *testing.T) {
	terms := editedCase(`not_before: timestamp("2027-06-02T00:00:00Z")`, `deadline: {at: 'at("2027-06-09", "20:00", "America/New_York")', answer: {n: 7}}`).terms()
	subjects := make(map[Subject]bool)
	for asked, want := range map[time.Time][2]int64{june(1, 23): {0, 0}, june(2, 0): {1, 0}, june(9, 23): {1, 0}, june(10, 0): {1, 7}, june(30, 0): {1, 7}} {
		c := must(Cover{{Terms: terms}}.Ask(nil, asked))
		report := c.answer(`{"n":1}`)
		got := [2]int64{must(c.Award(report)), must(c.Award(NothingReported))}
		if got != want || c.Reports(report) != (want[0] > 0) || c.Reports(c.Resolve(NothingReported)) || c.Resolve(SourcesConflict) == c.template.lapsed {
			t.Errorf("%v: got %v", asked, got)
		}
		subjects[must(c.Subject())] = true
	}
	if len(subjects) != 3 {
		t.Errorf("%d subjects; a hearing must serve only questions on its own side of each moment", len(subjects))
	}
}

func TestBoundsAreTooEarlyIfEitherEndIs(t *testing.T) {
	terms := editedCase(`too_early_if: answer.n > 48 && asked < timestamp("2027-06-10T00:00:00Z")`, "award: 'answer.n <= 48 ? 1 : 0'").terms()
	for _, c := range []struct {
		asked time.Time
		price string
		want  Ruling
	}{
		{june(5, 0), "47-49", Ruling{Note: NotYet}}, {june(5, 0), "over 48", Ruling{Note: NotYet}},
		{june(5, 0), "46-48", Ruling{Award: 1}}, {june(5, 0), "under 49", Ruling{Award: 1}},
		{june(5, 0), "over 40", Ruling{High: 1, Note: AcrossThreshold}}, {june(10, 0), "47-49", Ruling{High: 1, Note: AcrossThreshold}},
	} {
		k := must(Cover{{Terms: terms}}.Ask(nil, c.asked))
		if got := must(k.Rule(k.answer(`{"n":"` + c.price + `"}`))); got != c.want {
			t.Errorf("%s on %v: got %+v", c.price, c.asked, got)
		}
	}
}

func TestAnAnswerThatCannotTellLeavesAMarketOpen(t *testing.T) {
	const open = `{"winner":"open"}`
	c := editedCase("answer: {a: int, b: int, c: int}", "equivalence: {a: exact, b: exact, c: exact}", "pays: once",
		"award: 'answer.a > 48 && answer.b > 48 && answer.c > 48 ? 100 : 0'",
		`state: {winner: {type: choice, of: [open, "yes", "no"], initial: '"open"'}}`,
		`settle: {state: {winner: 'award > 0 ? "yes" : "no"'}}`)
	for doc, want := range map[string][2]string{
		`{"a":"47-49","b":50,"c":50}`:           {AcrossThreshold, open},
		`{"a":"40-60","b":"40-60","c":"40-60"}`: {NotWorkedOut, open},
		`{"a":"46-48","b":50,"c":50}`:           {"", `{"winner":"no"}`},
		`{"a":"49-51","b":50,"c":50}`:           {"", `{"winner":"yes"}`},
	} {
		ruling := must(c.Rule(c.answer(doc)))
		state, _, err := c.Settle([]byte(open), c.answer(doc), ruling.Award)
		if got := [2]string{ruling.Note, string(state)}; got != want || err != nil {
			t.Errorf("%s: got %v, %v", doc, got, err)
		}
	}
}

// A figure from within the bounds is not equivalent to them, or a lying leader could close the policy with one.
func TestBoundsThatLeaveASolePaymentInDoubtPayNothing(t *testing.T) {
	const tiers, graded = "award: 'answer.n > 48 ? 100 : 10'", "award: answer.n * 1000000000000"
	for _, c := range []struct {
		pays, award, n string
		want           Ruling
	}{
		{"once", tiers, "47-49", Ruling{High: 100, Note: AcrossThreshold}}, {"once", tiers, "over 40", Ruling{High: 100, Note: AcrossThreshold}},
		{"once", tiers, "47", Ruling{Award: 10}}, {"once", tiers, "46-48", Ruling{Award: 10}}, {"once", tiers, "over 48", Ruling{Award: 100}},
		{"once", graded, "over 1", Ruling{High: Unbounded, Note: AcrossThreshold}}, {"every_time", tiers, "47-49", Ruling{High: 100, Note: AcrossThreshold}},
	} {
		k := editedCase("pays: "+c.pays, c.award)
		if got := must(k.Rule(k.answer(`{"n":"` + c.n + `"}`))); got != c.want {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}

func TestAPriceThatIsNotYetReachedLeavesTheQuestionOpen(t *testing.T) {
	terms := editedCase(`too_early_if: answer.n < 3000 && asked < timestamp("2027-06-10T00:00:00Z")`, "award: 'answer.n >= 3000 ? 1 : 0'").terms()
	for _, c := range []struct {
		asked time.Time
		price string
		want  Ruling
	}{
		{june(5, 0), "3000", Ruling{Award: 1}}, {june(5, 0), "2999", Ruling{Note: NotYet}},
		{june(5, 0), `"over 2000"`, Ruling{Note: NotYet}}, {june(10, 0), "2999", Ruling{}},
	} {
		k := must(Cover{{Terms: terms}}.Ask(nil, c.asked))
		a := k.answer(`{"n":` + c.price + `}`)
		if got := must(k.Rule(a)); got != c.want || (k.Resolve(a) == TooEarly) != (c.want.Note == NotYet) {
			t.Errorf("%s on %v: got %+v", a, c.asked, got)
		}
	}
}

func TestTheZonesHaveTheChangesOf2026(t *testing.T) {
	for name, want := range map[string]int{"America/Vancouver": -7, "America/Edmonton": -6, "America/Los_Angeles": -8} {
		if _, offset := inJanuary(1).In(findZone(name)).Zone(); offset != want*3600 {
			t.Errorf("%s is %d s from UTC", name, offset)
		}
	}
}
