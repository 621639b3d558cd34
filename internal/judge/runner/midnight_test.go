package runner

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
)

// In Los Angeles the stamp is a plain 17th, or 16:00 on the 16th. It pays only if both are covered.
func TestAPageThatStampsMidnightPaysOnlyIfBothItsMeaningsAreCovered(t *testing.T) {
	const stamp, zone = "2026-12-17T00:00:00Z", "America/Los_Angeles"
	const text = "Inspection held " + stamp + ", score 80."
	const params = `{"sites":["https://a.example","https://b.example","https://c.example"],"premises":"p","pass_mark":70,"bonus":400,"zone":"` + zone + `"}`
	december := func(day int) time.Time { return time.Date(2026, 12, day, 8, 0, 0, 0, time.UTC) }
	for kind, want := range map[string]string{
		"date": `{"at_least":"2026-12-16","at_most":"2026-12-17"}`,
		"time": `{"at_least":"2026-12-16T10:00:00Z","at_most":"2026-12-18T11:59:59Z"}`,
	} {
		template := must(contract.Parse([]byte(strings.Replace(string(examples.Source("inspection_score")), "held: {type: date", "held: {type: "+kind, 1))))
		call := &judge.Call{Template: template, Zone: zone, Today: december(20), Page: judge.Page{URL: "https://a.example/", Text: text}}
		answer := must(parseReading(`{"answer":{"score":80,"held":"`+stamp+`"},"quote":"`+text+`"}`, call)).Answer
		if answer.String() != `{"held":`+want+`,"score":80}` {
			t.Errorf("as a %s it is %s", kind, answer)
		}
		untilThe18th := map[string]int64{"date": 400, "time": 0}[kind] // A time's day is read in every zone, so it may end on the 18th.
		for days, award := range map[[2]int]int64{{1, 17}: 0, {17, 30}: 0, {16, 18}: untilThe18th, {16, 19}: 400} {
			cover := contract.Cover{{From: december(days[0]), Until: december(days[1]), Terms: must(template.Bind([]byte(params)))}}
			if got := must(must(cover.Ask([]byte(`{"inspection":"i"}`), december(20))).Award(answer)); got != award {
				t.Errorf("as a %s, under cover for the days %v, it is awarded %d", kind, days, got)
			}
		}
	}
}
