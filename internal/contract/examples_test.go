package contract_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// awardOnData maps a feed's values to an answer, and rules on it.
func awardOnData(t *testing.T, source []byte, params, args string, period contract.Period, asked time.Time, values []any) (contract.Ruling, contract.Answer) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	template, err := contract.Parse(source)
	must(err)
	period.Terms, err = template.Bind([]byte(params))
	must(err)
	c, err := contract.Cover{period}.Ask([]byte(args), asked)
	must(err)
	answer, err := c.Map(0, values)
	must(err)
	ruling, err := c.Rule(answer)
	must(err)
	return ruling, answer
}

// recipe returns a template of docs/RECIPES.md.
func recipe(t *testing.T, name string) []byte {
	recipes, err := os.ReadFile("../../docs/RECIPES.md")
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(recipes), "name: "+name)
	source, _, _ := strings.Cut("name: "+name+rest, "```")
	return []byte(source)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Whoever pays the other side on a "No" must not then be told to pay "Yes".
func TestTheMarketRecipesCloseOnTheirFirstOutcome(t *testing.T) {
	for name, market := range map[string]struct{ params, no, yes string }{
		"who_won": {`{"official":"https://a.example/r","feeds":["https://b.example/f","https://c.example/f"],"articles":["https://b.example/n/*"],
			"contest":"c","words":["w"],"opens":"2027-01-01","closes":"2027-02-01T00:00:00Z","candidate":"c"}`,
			`{"won":false}`, `{"won":true,"declared":"2027-01-20T00:00:00Z"}`},
		"price_at_noon": {`{"symbol":"s","day":"2027-01-20","low":100,"high":110}`, `{"close":99}`, `{"close":101}`},
		"price_reached": {`{"symbol":"s","start":"2027-01-01T00:00:00Z","end":"2027-02-01T00:00:00Z","target":100}`, `{"candles":1000,"highest":99}`, `{"candles":1000,"highest":101}`},
		"daily_high":    {`{"page":"https://a.example/r","station":"s","day":"2027-01-20","zone":"UTC","low":74,"high":75}`, `{"degrees":73}`, `{"degrees":74}`},
	} {
		template := must(contract.Parse(recipe(t, name)))
		terms := must(template.Bind([]byte(market.params)))
		c := must(contract.Cover{{Terms: terms}}.Ask(nil, time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)))
		payouts := func(answers ...string) (sum int64) {
			state := must(terms.InitialState())
			for _, doc := range answers {
				answer := must(template.ParseAnswer([]byte(doc)))
				next, paid, err := c.Settle(state, answer, must(c.Rule(answer)).Award)
				state, sum = must(next, err), sum+paid
			}
			return sum
		}
		if yes, afterNo := payouts(market.yes), payouts(market.no, market.yes); yes != 100 || afterNo != 0 {
			t.Errorf("%s pays %d on Yes, and %d on Yes after No", name, yes, afterNo)
		}
	}
}

func inspectionTerms(zone string) *contract.Terms {
	const params = `{"sites":["https://a.example","https://b.example","https://c.example"],"premises":"p","zone":%q,"pass_mark":70,"bonus":1000}`
	return must(must(contract.Parse(examples.Source("inspection_score"))).Bind(fmt.Appendf(nil, params, zone)))
}

// ruleOnInspection takes times in RFC 3339. The cover has no end if until is "".
func ruleOnInspection(zone, from, until, asked, held string) contract.Ruling {
	at := func(text string) time.Time {
		t, _ := time.Parse(time.RFC3339, text)
		return t
	}
	terms := inspectionTerms(zone)
	c := must(contract.Cover{{From: at(from), Until: at(until), Terms: terms}}.Ask([]byte(`{"inspection":"i"}`), at(asked)))
	return must(c.Rule(must(terms.Template().ParseAnswer([]byte(`{"score":80,"held":"` + held + `"}`)))))
}

// The inspection was held at 08:00 in Sydney, which is 21:00 of the day before in UTC, and the agreement began two hours later.
func TestAnIncidentThatIsKnownByItsDateIsNotCoveredAfterward(t *testing.T) {
	if ruling := ruleOnInspection("Australia/Sydney", "2027-01-19T23:00:00Z", "", "2027-01-24T23:00:00Z", "2027-01-20"); ruling.Award > 0 {
		t.Errorf("it is awarded %d", ruling.Award)
	}
}

func TestADayBeginsInThePolicysZone(t *testing.T) {
	const longAgo, later = "2026-01-01T00:00:00Z", "2028-01-01T00:00:00Z"
	for _, c := range []struct{ zone, held, begins string }{
		{"UTC", "2027-01-20", "2027-01-20T00:00:00Z"},
		{"Australia/Sydney", "2027-01-20", "2027-01-20T00:00:00+11:00"},
		{"Australia/Sydney", "2027-04-04", "2027-04-04T00:00:00+11:00"},
		{"Australia/Sydney", "2027-04-05", "2027-04-05T00:00:00+10:00"},
		{"America/Los_Angeles", "2027-03-14", "2027-03-14T00:00:00-08:00"},
		{"America/Los_Angeles", "2027-03-15", "2027-03-15T00:00:00-07:00"},
		{"America/Havana", "2026-03-08", "2026-03-08T01:00:00-04:00"}, // It has no midnight,
		{"America/Havana", "2027-11-07", "2027-11-07T00:00:00-04:00"}, // and this has two.
		{"America/Santiago", "2027-04-04", "2027-04-04T00:00:00-04:00"},
	} {
		moved := func(by time.Duration) string {
			return must(time.Parse(time.RFC3339, c.begins)).Add(by).Format(time.RFC3339)
		}
		got := [...]string{
			ruleOnInspection(c.zone, c.begins, moved(time.Second), later, c.held).Note,
			ruleOnInspection(c.zone, moved(time.Second), "", later, c.held).Note,
			ruleOnInspection(c.zone, longAgo, c.begins, later, c.held).Note,
			ruleOnInspection(c.zone, longAgo, "", c.begins, c.held).Note,
			ruleOnInspection(c.zone, longAgo, "", moved(-time.Second), c.held).Note,
		}
		if got != [...]string{"", contract.OutsideCover, contract.OutsideCover, "", contract.BeganAfterAsked} {
			t.Errorf("%+v: got %q", c, got)
		}
	}
	if inspectionTerms("Australia/Sydney").MayBecome(inspectionTerms("UTC")) == nil {
		t.Error("the zone can be amended, which would move incidents that have begun")
	}
}

// The inspection is at 18:00 on the 20th in Los Angeles, which is the 21st in UTC. A row's other dates stay as they are.
func TestAFeedsMomentIsDatedInThePolicysZone(t *testing.T) {
	const source = `
name: feed
params: {zone: zone}
sources:
  - data: '"https://a.example/feed.json"'
    format: json
    select: $[*]
    row: {held: {type: date, unit: seconds}, days: {type: list, of: {type: date, unit: seconds}}, filed: date}
    answer: {held: "FROM", filed: "rows[0].filed"}
quorum: authority
answer: {held: date, filed: date}
equivalence: {held: exact, filed: exact}
award: 400
incident: {began: held, zone: zone, within: 7d}`
	moment := float64(time.Date(2027, 1, 21, 2, 0, 0, 0, time.UTC).Unix())
	row := map[string]any{"held": moment, "days": []any{moment}, "filed": "2027-01-25T00:00:00Z"}
	for _, from := range []string{"rows[0].held", "rows[0].days[0]"} {
		template := must(contract.Parse([]byte(strings.Replace(source, "FROM", from, 1))))
		subjects := map[contract.Subject]bool{}
		for zone, want := range map[string]string{"America/Los_Angeles": "2027-01-20", "UTC": "2027-01-21"} {
			c := must(must(template.Bind(fmt.Appendf(nil, `{"zone":%q}`, zone))).Ask(nil))
			if got := must(c.Map(0, []any{row})).String(); got != `{"filed":"2027-01-25","held":"`+want+`"}` {
				t.Errorf("in %s, %s gives %s", zone, from, got)
			}
			subjects[must(c.Subject())] = true
		}
		if len(subjects) != 2 {
			t.Error("policies in two zones would share an answer")
		}
		// Midnight in UTC may be a plain day, or 16:00 of the day before.
		midnight := map[string]any{"held": moment - 7200, "days": []any{moment - 7200}, "filed": "2027-01-25"}
		c := must(must(template.Bind([]byte(`{"zone":"America/Los_Angeles"}`))).Ask(nil))
		if got := must(c.Map(0, []any{midnight})).String(); got != `{"filed":"2027-01-25","held":{"at_least":"2027-01-20","at_most":"2027-01-21"}}` {
			t.Errorf("at midnight, %s gives %s", from, got)
		}
	}
}

// The page gives only the day of an incident at 08:00 in Sydney, and the cover began at 10:00.
func TestATimeThatIsGivenAsADayIsNotCoveredAfterward(t *testing.T) {
	source := strings.NewReplacer("held: {type: date", "held: {type: time", "zone: zone, ", "").Replace(string(examples.Source("inspection_score")))
	template := must(contract.Parse([]byte(source)))
	cover := contract.Cover{{From: time.Date(2027, 1, 19, 23, 0, 0, 0, time.UTC), Terms: must(template.Bind(inspectionTerms("Australia/Sydney").JSON()))}}
	c := must(cover.Ask([]byte(`{"inspection":"i"}`), cover[0].From.AddDate(0, 0, 5)))
	if award := must(c.Award(must(template.ParseAnswer([]byte(`{"score":80,"held":"2027-01-20"}`))))); award > 0 {
		t.Errorf("it is awarded %d", award)
	}
}

// A claim gets the strongest shock of the time that it names. So it must be able to leave out one that is outside the cover.
func TestAnUncoveredShockHidesACoveredOne(t *testing.T) {
	midnight := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	shock := func(hour int, magnitude float64) any {
		return map[string]any{
			"properties": map[string]any{"mag": magnitude, "time": float64(midnight.Add(time.Duration(hour) * time.Hour).UnixMilli())},
			"geometry":   map[string]any{"coordinates": []any{10.0, 10.0}},
		}
	}
	cover := contract.Period{From: midnight.AddDate(-1, 0, 0), Until: midnight.Add(12 * time.Hour)}
	for name, later := range map[string]float64{"control": 6.0, "a stronger one after the cover": 6.6} {
		t.Run(name, func(t *testing.T) {
			var rulings []string
			for _, args := range []string{"{}", `{"day":"2027-03-01"}`, `{"before":"2027-03-01T12:00:00Z"}`} {
				const params = `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":6,"payout":1000}]}`
				ruling, _ := awardOnData(t, examples.Source("earthquake_cover"), params, args, cover, midnight.AddDate(0, 0, 1), []any{shock(9, 6.5), shock(13, later)})
				if ruling.Award == 1000 {
					return
				}
				rulings = append(rulings, fmt.Sprintf("%s: %+v", args, ruling))
			}
			t.Errorf("no question pays for the shock of 6.5 at 09:00, in cover that ended at noon: %v", rulings)
		})
	}
}

func TestLintWarnsOfWaysToPayTwice(t *testing.T) {
	const common = `name: trap
params: {backed: bool}
args: {match: slug}
sources: '["http://a.example/" + args.match, "http://b.example/" + args.match]'
prompt: Did the home side win?
answer: {won: bool}
equivalence: {won: exact}
award: 'answer.won == params.backed ? 1 : 0'
`
	for field, rest := range map[string]string{
		"params.backed": "pays: once\naudit: all",
		"settle.pay":    "pays: every_time\nstate: {last: {type: text, initial: '\"\"'}}\nsettle: {pay: 'state.last == args.match ? 0 : award', state: {last: args.match}}",
	} {
		template, err := contract.Parse([]byte(common + rest))
		if err != nil {
			t.Fatal(err)
		}
		if warnings := contract.Lint(template); len(warnings) != 1 || warnings[0].Field != field {
			t.Errorf("want a warning on %s, got %v", field, warnings)
		}
	}
}

func TestAnAwardThatCannotBeWorkedOutOverABoundSaysSo(t *testing.T) {
	template, err := contract.Parse([]byte(`name: steps
params: {marks: {type: list, of: int, max: 40}}
sources: '["http://a.example", "http://b.example"]'
prompt: How long?
answer: {hours: number}
equivalence: {hours: {within: 1}}
award: size(params.marks.filter(mark, answer.hours > mark))
pays: once`))
	if err != nil {
		t.Fatal(err)
	}
	var marks []string
	for i := range 40 {
		marks = append(marks, fmt.Sprint(10*i))
	}
	terms, _ := template.Bind([]byte(`{"marks":[` + strings.Join(marks, ",") + `]}`))
	c, _ := terms.Ask(nil)
	bound, _ := template.ParseAnswer([]byte(`{"hours":"over 15"}`))
	exact, _ := template.ParseAnswer([]byte(`{"hours":15}`))
	if ruling, err := c.Rule(bound); err != nil || ruling.Note != contract.NotWorkedOut || c.Reports(bound) {
		t.Errorf("the ruling is %+v, %v", ruling, err)
	}
	if c.VoteWork(c.VoteOf(bound)) <= c.VoteWork(c.VoteOf(exact)) {
		t.Error("a bound, and only a bound, should be charged for")
	}
}
