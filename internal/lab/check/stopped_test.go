package check

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The second reading of a split needs few seats, and all the honest among those may be alike.
func TestASplitThatIsConfirmedIsJudgedByItsWholeReading(t *testing.T) {
	laterHalf := func(seat int) bool { return seat >= 50 }
	for name, c := range map[string]struct {
		seats    int // of the first reading
		differed func(seat int) bool
		verdict  certificate.Verdict
		stopped  bool
	}{
		"the honest differed, beyond those seats": {validators, laterHalf, certificate.Split, false},
		"they did, but that was not confirmed":    {validators, laterHalf, certificate.Short, true},
		"they did not":                            {validators, func(int) bool { return false }, certificate.Split, true},
		"they have since come to agree":           {validators, func(seat int) bool { return seat%2 == 0 }, certificate.Split, true},
		"the only one who differed now agrees":    {30, func(seat int) bool { return seat == 1 }, certificate.Split, true},
	} {
		q := ask(2).hear(all(closure(2, 80))).Question
		last := &q.Rounds[0]
		earlier := last.Hearing.Reading()
		earlier.Votes, earlier.Seats = []record.Vote{closure(2, 80), closure(2, 20)}, nil
		for seat := range c.seats {
			earlier.Seats = append(earlier.Seats, uint16(1+oneIf(c.differed(seat))))
		}
		last.Hearing.Earlier, last.Count.Verdict = earlier, c.verdict
		x := &examination{Checker: New(Setup{}), Grounds: grounds, q: q, asked: must(grounds.Case(q))}
		x.checkDisagreement(last)
		if stopped := x.verdict.Counts[NotStopped] > 0; stopped != c.stopped {
			t.Errorf("%s: it counts as stopped: %t", name, stopped)
		}
	}
}
