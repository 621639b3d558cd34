package contract_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// launchInJune has an award that forgets to look at the time.
const launchInJune = `
name: launch
params: {opens: {type: date, default: "2025-06-01"}, closes: {type: time, default: "2025-06-30T18:00:00-04:00"}}
sources: '["https://a.example/launch", "https://b.example/launch"]'
period: {of: when, from: params.opens, until: params.closes, zone: '"America/New_York"'}
prompt: Has Norland launched a rocket?
answer: {happened: bool, when: {type: time, only_if: happened}}
equivalence: {happened: exact, when: {within: 24h}}
award: "answer.happened ? 100 : 0"
pays: once
audit: all
`

func askOfJune(params string) *contract.Case {
	terms := must(must(contract.Parse([]byte(launchInJune))).Bind([]byte(params)))
	return must(contract.Cover{{Terms: terms}}.Ask(nil, time.Date(2025, time.July, 10, 0, 0, 0, 0, time.UTC)))
}

func TestAnAwardIsWorkedOutOnlyWithinThePeriod(t *testing.T) {
	c := askOfJune(`{}`)
	for when, pays := range map[string]bool{
		`"2025-06-01T00:00:00-04:00"`: true, `"2025-05-31T23:59:59-04:00"`: false,
		`"2025-06-30T18:00:00-04:00"`: true, `"2025-06-30T18:00:01-04:00"`: false,
		`{"at_least":"2025-06-10T00:00:00Z","at_most":"2025-06-20T00:00:00Z"}`: true,
		`{"at_least":"1900-01-01T00:00:00Z","at_most":"2025-06-20T00:00:00Z"}`: false,
	} {
		r := must(c.Rule(must(c.Template().ParseResult([]byte(`{"happened":true,"when":` + when + `}`)))))
		if r.Award == 100 != pays || r.Decides() != pays {
			t.Errorf("at %s: got %+v", when, r)
		}
	}
	if prompt := must(c.Brief()).Prompt; !strings.Contains(prompt, "2025-06-01 to 2025-06-30 18:00, in America/New_York") {
		t.Error(prompt)
	}
	if must(c.Subject()).Key == must(askOfJune(`{"closes":"2025-06-30T18:00:30-04:00"}`).Subject()).Key {
		t.Error("questions about two periods would share a hearing")
	}
	if _, err := askOfJune(`{"opens":"2025-07-01"}`).Brief(); err == nil {
		t.Error("a period may end before it begins")
	}
}

func TestABadPeriodIsRefused(t *testing.T) {
	for want, change := range map[string][2]string{
		"is not a time that validators must find": {"of: when", "of: happened"},
		"period.of":                    {"of: when", "of: absent"},
		"has a date and no zone":       {`, zone: '"America/New_York"'`, ""},
		"period.until":                 {"until: params.closes,", ""},
		"cannot stand beside incident": {"pays: once", "incident: {began: when, within: 7d}"},
	} {
		if _, err := contract.Parse([]byte(strings.Replace(launchInJune, change[0], change[1], 1))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, and got %v", want, err)
		}
	}
}

func TestLintNamesTheFaultsOfMarkets(t *testing.T) {
	quakes := string(examples.Source("earthquake_cover"))
	for want, source := range map[string]string{
		"told of no period":      strings.NewReplacer("period:", "#", "answer.happened ?", "answer.happened && answer.when <= params.closes ?").Replace(launchInJune),
		"calendar function":      strings.Replace(launchInJune, "answer.happened ?", "answer.happened && weekday(answer.when, 'UTC') == 'Monday' ?", 1),
		"combine: {count: inter": strings.Replace(string(recipe(t, "figure_reported")), "combine:", "#", 1),
		"automatic magnitude":    quakes[:strings.Index(quakes, "    sort:")] + "    sort: -row.magnitude\n" + quakes[strings.Index(quakes, "    answer:"):],
	} {
		if got := fmt.Sprint(contract.Lint(must(contract.Parse([]byte(source))))); !strings.Contains(got, want) {
			t.Errorf("want %q, and got %s", want, got)
		}
	}
	if got := contract.Lint(must(contract.Parse([]byte(launchInJune)))); got != nil {
		t.Error(got)
	}
}
