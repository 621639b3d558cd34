package runner

import (
	"errors"
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
)

func TestABoundThatNoVoteCanHoldLeavesTheSiteUnclear(t *testing.T) {
	const quote = "more than 48 hours"
	for field, bound := range map[string]string{
		"date":                     `"before 2027-01-05"`,
		"time":                     `"after 2027-01-05T10:00:00Z"`,
		"{type: time}":             `{"over": "2027-01-05T10:00:00Z"}`,
		"{type: duration}":         `">48h"`,
		"{type: list, of: int}":    `[3, "48+"]`,
		"duration":                 `"more than 48h"`,
		"{type: list, of: number}": `["more than 48"]`,
		"{type: object, fields: {hours: number}}": `{"hours": "more than 48"}`,
	} {
		call := &judge.Call{Template: asking(field), Page: judge.Page{Text: quote}}
		if reply, err := parseReading(`{"answer": {"length": `+bound+`}, "quote": "`+quote+`"}`, call); err != nil || !reply.Disputed {
			t.Errorf("%s: got %+v, %v", field, reply, err)
		}
	}
}

// Told that its value does not fit, a model gives one that does: 72, for "48 to 72h".
func TestARepairMayRespellAValueButNeverChooseOne(t *testing.T) {
	const quote, stops, isRepaired = "It was shut.", true, false
	for _, c := range []struct {
		field, given string
		stops        bool
	}{
		{"duration", `"48 to 72h"`, stops},
		{"duration", `"2-3 days"`, stops},
		{"duration", `"several days"`, stops},
		{"duration", `"mindestens 48h"`, stops},
		{"duration", `["48h", "72h"]`, stops},
		{"date", `"2027-01-05/2027-01-07"`, stops},
		{"date", `"early January 2027"`, stops},
		{"time", `"5 or 6 January 2027"`, stops},
		{"{type: list, of: int}", `[3, "48-72"]`, stops},
		{"{type: object, fields: {hours: number}}", `{"hours": "48 to 72"}`, stops},
		{"{type: object, fields: {hours: number}}", `"48 to 72"`, stops},
		{"{type: number, unit: hours}", `"48h to 72h"`, stops},
		{"{type: number, unit: hours}", `"well in excess of 48 hours"`, stops},
		{"{type: number, unit: hours}", `{"min": 48, "max": 72}`, stops},
		{"{type: number, unit: hours}", `"5 months"`, stops},
		{"number", `"48 plus"`, stops},
		{"number", `"72 max"`, stops},
		{"{type: number, max: 400}", `500`, stops},
		{"{type: number, unit: dollars}", `"¥500"`, stops},
		{"{type: number, unit: dollars}", `"500 euros in cash"`, stops},
		{"{type: number, unit: hours}", `"5 whole months"`, stops},
		{"int", `"5 or 6 school districts"`, stops},
		{"int", `"hundreds of school districts"`, stops},
		{"int", `48.5`, stops},
		{"bool", `"partly"`, stops},

		{"duration", `"2 hours and 30 minutes"`, isRepaired},
		{"duration", `48`, isRepaired},
		{"{type: number, unit: hours}", `"2h 30m"`, isRepaired},
		{"number", `"1,5"`, isRepaired},
		{"date", `"03/04/2027"`, isRepaired},
		{"{type: number, unit: millions of dollars}", `"$27,200"`, isRepaired},
		{"{type: number, unit: billions}", `27200000000`, isRepaired},
		{"{type: list, of: int}", `3`, isRepaired},
		{"int", `"more than 300 school districts"`, isRepaired},
		{"int", `"10 to 20 school districts"`, isRepaired},
		{"int", `"seventeen people"`, isRepaired},
		{"number", `"magnitude 6.9"`, isRepaired},
		{"{type: number, unit: hours}", `"53 hours of closure"`, isRepaired},
		{"{type: number, unit: hours}", `"2 whole days"`, isRepaired},
		{"{type: number, unit: hours}", `"mindestens 48 Stunden"`, isRepaired},
		{"{type: number, unit: mph}", `"80 miles per hour"`, isRepaired},
		{"{type: number, unit: metres}", `"6.9 m"`, isRepaired},
		{"{type: number, unit: dollars}", `"500 US dollars"`, isRepaired},
	} {
		call := &judge.Call{Template: asking(c.field), Page: judge.Page{Text: quote}}
		reply, err := parseReading(`{"answer": {"length": `+c.given+`}, "quote": "`+quote+`"}`, call)
		if reply.Disputed != c.stops || errors.Is(err, judge.ErrMalformed) == c.stops {
			t.Errorf("%s for %s: got %+v, %v", c.given, c.field, reply, err)
		}
	}
}

func asking(field string) *contract.Template {
	return must(contract.Parse([]byte(`
name: closures
sources: '["a", "b", "c"].map(s, "http://" + s + ".example/")'
prompt: How long?
answer: {length: ` + field + `}
equivalence: {length: exact}
award: 0`)))
}
