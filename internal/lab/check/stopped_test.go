package check

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// The second reading of a split needs few seats, and all the honest among those may be alike.
func TestASplitThatIsConfirmedIsJudgedByItsWholeReading(t *testing.T) {
	for name, c := range map[string]struct {
		differed func(seat int) bool
		stopped  bool
	}{
		"the honest differed, beyond those seats": {func(seat int) bool { return seat >= 50 }, false},
		"they did not":                  {func(int) bool { return false }, true},
		"they have since come to agree": {func(seat int) bool { return seat%2 == 0 }, true},
	} {
		q := ask(2).hear(all(closure(2, 80))).Question
		last := &q.Rounds[0]
		earlier := last.Hearing.Reading()
		earlier.Votes, earlier.Seats = []record.Vote{closure(2, 80), closure(2, 20)}, nil
		for seat := range validators {
			earlier.Seats = append(earlier.Seats, uint16(1+oneIf(c.differed(seat))))
		}
		last.Hearing.Earlier = earlier
		x := &examination{Checker: New(Setup{}), Grounds: grounds, q: q, asked: must(grounds.Case(q))}
		x.checkDisagreement(last)
		if stopped := x.verdict.Counts[NotStopped] > 0; stopped != c.stopped {
			t.Errorf("%s: it counts as stopped: %t", name, stopped)
		}
	}
}
