package check

import (
	"net/http"
	"testing"
)

func TestAWatchsClaimsAreReplayedFromTheirResults(t *testing.T) {
	setup := Setup{Policies: func(string) (Policy, bool) {
		return Policy{Template: "port_closure", Params: []byte(`{"threshold_hours": 48, "payout": 100, "cover": 1000}`)}, true
	}}
	for name, c := range map[string]struct {
		spoil func(second *Event)
		want  Rule
	}{
		"sound":            {func(*Event) {}, ""},
		"paid again":       {func(e *Event) { e.Paid = 100 }, Payouts},
		"a wrong award":    {func(e *Event) { e.Award = 50 }, Payouts},
		"a skipped place":  {func(e *Event) { e.Position = 3 }, InOrder},
		"a repeated place": {func(e *Event) { e.Position = 1 }, InOrder},
		"delivered twice":  {func(e *Event) { e.Question, e.Position, e.Paid = "a", 1, 100 }, SettledOnce},
	} {
		first := Event{
			Op: Receive, Question: "a", Contract: "kessa", Node: AnyNode, Code: http.StatusOK, Status: Final, Position: 1,
			Answer: []byte(`{"closed":true,"hours":53,"began":"2025-06-01T00:00:00Z"}`), Award: 100, Paid: 100,
		}
		second := first
		second.Question, second.Position, second.Paid = "b", 2, 0
		c.spoil(&second)
		checker := New(setup)
		checker.Observe(first)
		checker.Observe(second)
		verdict := Conclude(setup, checker.Findings())
		if len(verdict.Counts) != oneIf(c.want != "") || verdict.Counts[c.want] != verdict.Total() {
			t.Errorf("%s: got %v", name, verdict)
		}
	}
}

func TestAWatchsClaimWhoseRecordIsSoughtMustHaveOne(t *testing.T) {
	checker := New(Setup{})
	checker.Observe(Event{Op: Receive, Question: "a", Contract: "kessa", Node: AnyNode, Code: http.StatusOK, Status: Final, Position: 1})
	checker.Observe(Event{Op: Read, Question: "a", Node: AnyNode, Code: http.StatusNotFound})
	if verdict := checker.Findings().Verdict; verdict.Counts[NeverLost] == 0 {
		t.Errorf("got %v", verdict)
	}
}
