package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A delay befalls one validator at its first duty of some kind: it is paused,
// and then takes a while to do what has piled up.
type delay struct {
	at          hall.DutyKind
	pause, work time.Duration
}

func delays() (all []delay) {
	for _, at := range []hall.DutyKind{hall.Sit, hall.Reveal} {
		for _, pause := range []time.Duration{0, 3, 6, 7, 8, 9, 12, 20, 36, 45} {
			for _, work := range []time.Duration{0, 2, 5, 12} {
				all = append(all, delay{at, pause * time.Second, work * time.Second})
			}
		}
	}
	return all
}

// suffer runs until v has been through the delay.
func (c *crowd) suffer(v record.Validator, d delay) {
	var owed []hall.Duty
	usual := c.onBlock
	c.onBlock = func(effects hall.Effects) {
		for _, duty := range effects.Duties {
			if duty.To == v && (duty.Kind == d.at || owed != nil) {
				owed = append(owed, duty)
			} else {
				c.work([]hall.Duty{duty})
			}
		}
	}
	for owed == nil && c.hall.Open() > 0 {
		c.step()
	}
	c.stopped[v] = true
	c.advance(d.pause)
	clear(c.stopped)
	c.advance(d.work)
	c.onBlock = usual
	c.work(owed)
}

// Everyone misreads once, and a claim is denied. On appeal just enough get it right
// to overturn that, and one of those is delayed. The others misread for good.
func TestNoDelayLosesAnAppeal(t *testing.T) {
	t.Parallel()
	for _, n := range []int{4, 7, 10, 16} {
		for _, quiet := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d validators, quiet=%v", n, quiet), func(t *testing.T) {
				t.Parallel()
				for _, d := range delays() {
					c := crowdOf(t, "ladder", n)
					c.quiet, c.mind = quiet, func(d hall.Duty) choice { return reads(d, 12) }
					q := c.decide("q")
					c.advance(time.Second)
					first, top := q.Rounds[0].Leader, q.Rounds[0].Ballots[0].Ladder.Top()
					wrong := top.Seats - top.Fall
					c.mind = func(d hall.Duty) choice {
						remembers := d.Class != hall.AppealBallot && d.Upset == 0
						if after := (int(d.To) - int(first) + n - 1) % n; after < wrong || remembers {
							return reads(d, 12)
						}
						return reads(d, 60)
					}
					c.request(appealOf("claimant", "a", q.ID))
					c.suffer((first+record.Validator(n)-1)%record.Validator(n), d)
					// With over a third wrong, a claim may be left without an answer.
					if c.finish(); q.Paid == 0 && (q.Status == hall.Final || wrong <= ballot.Liars(n)) {
						t.Errorf("after %+v the appeal was %v, and the claim is %v and unpaid: %s", d, q.Rounds[0].Ballots[1].Verdict, q.Status, q.Reason)
					}
				}
			})
		}
	}
}

// A right award is appealed. A third dissent, and two of the rest are down for good,
// so it cannot reach its bar again. But nor could it fall, whatever those two said.
func TestACrashDoesNotVoidAnOutcomeThatCannotFall(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 16)
	c.mind = func(d hall.Duty) choice { return reads(d, 60) }
	q := c.decide("q")
	c.advance(3 * time.Second)
	after := func(v record.Validator) record.Validator { return (v + 15 - q.Rounds[0].Leader) % 16 }
	for v := range record.Validator(16) {
		c.stopped[v] = after(v) < 2
	}
	c.mind = func(d hall.Duty) choice {
		switch {
		case c.stopped[d.To]:
			return choice{}
		case after(d.To) < 7:
			return reads(d, 12)
		}
		return reads(d, 60)
	}
	c.request(appealOf("insurer", "a", q.ID))
	c.finish()
	c.expectPaid(1)
	if len(q.Rounds) > 1 {
		t.Errorf("its appeal was %v", q.Rounds[0].Ballots[2].Verdict)
	}
}
