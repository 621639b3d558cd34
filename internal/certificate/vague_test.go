package certificate

import (
	"fmt"
	"strings"
	"testing"
)

const (
	theHour  = `"2020-03-15T09:00:00Z"`
	theDay   = `{"at_least":"2020-03-15T04:00:00Z","at_most":"2020-03-16T03:59:59Z"}`
	theWeek  = `{"at_least":"2020-03-07T10:00:00Z","at_most":"2020-03-16T11:59:59Z"}`
	theYear  = `{"at_least":"2019-12-31T10:00:00Z","at_most":"2020-12-31T09:14:59Z"}`
	noDate   = `{"at_least":"1900-01-01T00:00:00Z","at_most":"2020-03-20T09:14:59Z"}`
	happened = `
name: happened
sources: '["http://a.example", "http://b.example"]'
prompt: When?
answer: {hours: number, when: {type: time, tense: past}}
equivalence: {hours: {within: 2}, when: {within: 12h}}
award: "answer.hours > 48 ? 100 : 0"
`
)

func lasted(seats, hours int, when string) group {
	return group{seats, fmt.Sprintf(`{"hours":%d,"when":%s}`, hours, when)}
}

// The first group is drawn first, so its answer is the first to be proposed.
func TestWhichPeriodACountShows(t *testing.T) {
	cover, market := caseOf(happened+"incident: {began: when, within: 7d}"), caseOf(happened+"pays: once")
	for name, c := range map[string]struct {
		groups   []group
		isMarket bool
		want     string
	}{
		"half of the honest name the day, and half the week": {[]group{lasted(50, 60, theDay), lasted(50, 60, theWeek)}, false, theWeek},
		"the same in a market":                               {[]group{lasted(50, 60, theDay), lasted(50, 60, theWeek)}, true, theWeek},
		"a few name the week":                                {[]group{lasted(5, 60, theWeek), lasted(95, 60, theDay)}, false, theDay},
		"liars narrow a payment's week":                      {[]group{lasted(33, 60, theHour), lasted(67, 60, theWeek)}, false, theWeek},
		"liars widen a payment's day":                        {[]group{lasted(33, 60, theYear), lasted(67, 60, theDay)}, false, theDay},
		"liars widen a denial's day":                         {[]group{lasted(33, 31, theYear), lasted(67, 31, theDay)}, false, theDay},
		"liars date an undated loss":                         {[]group{lasted(33, 60, theHour), lasted(67, 60, noDate)}, false, noDate},
		"liars date an undated event in a market":            {[]group{lasted(33, 60, theHour), lasted(67, 60, noDate)}, true, noDate},
	} {
		asCase := cover
		if c.isMarket {
			asCase = market
		}
		if r := roundOf(new(Question), asCase, hearingOf(asCase, c.groups...), 100); r.Count.Verdict != Passed || !strings.Contains(string(r.Answer), c.want) {
			t.Errorf("%s: it is %v, with %s", name, r.Count.Verdict, r.Answer)
		}
	}
}
