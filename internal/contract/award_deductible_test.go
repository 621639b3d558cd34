package contract

import (
	"math"
	"strings"
	"testing"
)

const byIncident = `
name: closure
params:
  excess: {type: int, default: 400}
  percent: {type: int, default: 80}
sources: '["http://a.example"]'
prompt: When did it begin?
answer: {began: time}
equivalence: {began: {within: 1h}}
incident: {began: began, within: 72h}
award: 1000
`

// spelled is a deductible as settle.pay spells it.
func spelled(initial, tail string) string {
	return "state: {losses: {type: int, initial: " + initial + "}}\nsettle:\n  state: {losses: state.losses + award}\n" +
		"  pay: math.greatest(award - math.greatest(params.excess - state.losses, 0), 0)" + tail
}

func TestADeductibleIsTheSameHoweverItIsWritten(t *testing.T) {
	for text, want := range map[string]Deductible{
		"":                          NoDeductible,
		"deductible: params.excess": {400, 1, 1},
		"deductible: {amount: 250}": {250, 1, 1},
		"deductible: {amount: params.excess, share: params.percent}": {400, 4, 5},
		"deductible: {amount: 0, share: 0}":                          {0, 0, 1},
		spelled("0", ""):                                             {400, 1, 1},
		spelled("0", " * params.percent / 100"):                      {400, 4, 5},
		spelled("0", " / 2 / 2"):                                     {400, 1, 4},
		spelled("150", ""):                                           {250, 1, 1},
		spelled("500", ""):                                           {0, 1, 1},
	} {
		template := must(Parse([]byte(byIncident + text)))
		got := must(must(template.Bind([]byte("{}"))).Deductible())
		if got != want || template.HasDeductible() != (text != "") || template.RationsByState() {
			t.Errorf("%s\ngives %+v, want %+v", text, got, want)
		}
	}
}

func TestOtherLinesThatReadTheStateAreNoDeductible(t *testing.T) {
	for _, text := range []string{spelled("0", " / 1000 * 1000"), spelled("0", " + 1"), strings.Replace(spelled("0", ""), "+ award", "+ paid", 1)} {
		if template := must(Parse([]byte(byIncident + text))); template.HasDeductible() || !template.RationsByState() {
			t.Errorf("this was taken for a deductible:\n%s", text)
		}
	}
}

func TestBadDeductiblesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"deductible: -1":                           "must not be negative",
		"deductible: {amount: 1, share: 101}":      "deductible.share: gives a share of 101 in 100",
		"deductible: {amount: 1, share: -1}":       "from 0 to 100 percent",
		"deductible: {share: 50}":                  "deductible.amount: is missing",
		"deductible: [1]":                          "is not a mapping",
		"deductible: answer.began":                 "undeclared",
		"deductible: 1\npays: every_time":          "only for a policy that pays once for each incident",
		"deductible: 1\nsettle: {pay: award - 10}": "cannot stand beside deductible",
	} {
		template, err := Parse([]byte(byIncident + text))
		if err == nil {
			_, err = template.Bind([]byte("{}"))
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngives %v, want %q", text, err, want)
		}
	}
}

func TestADeductibleCannotBeAmended(t *testing.T) {
	template := must(Parse([]byte(byIncident + "deductible: {amount: params.excess, share: params.percent}")))
	for _, changed := range []string{`{"excess": 500}`, `{"percent": 50}`} {
		err := must(template.Bind([]byte("{}"))).MayAmend(must(template.Bind([]byte(changed))))
		if err == nil || !strings.Contains(err.Error(), "the deductible depends on it") {
			t.Errorf("%s gives %v", changed, err)
		}
	}
}

func TestAShareIsRoundedDownAndNeverOverflows(t *testing.T) {
	d := Deductible{Pays: 4, Of: 5}
	if small, great := d.Share(999), d.Share(math.MaxInt64); small != 799 || great != 7378697629483820645 {
		t.Errorf("the shares are %d and %d", small, great)
	}
}
