package hall_test

import (
	"fmt"
	"slices"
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
					wrong := top.Seats - top.Pass // an appeal falls at the same share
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

// One of four lies, and in each of a right award's first three appeals an honest seat slips.
func TestWithholdingGainsNoMoreThanDissent(t *testing.T) {
	t.Parallel()
	for _, withhold := range []bool{false, true} {
		c := crowdOf(t, "ladder", 4)
		c.mind = func(d hall.Duty) choice {
			if d.Class != hall.AppealBallot || d.Upset >= 3 {
				return reads(d, 60)
			}
			slips := record.Validator(1)
			if d.Leader == 1 {
				slips = 2
			}
			if d.To == 0 || d.Leader == 0 && d.To == 3 {
				no := reads(d, 12)
				no.withhold = withhold && d.To == 0
				return no
			} else if d.To == slips {
				return reads(d, 12)
			}
			return reads(d, 60)
		}
		c.appealEverything()
		for i := range 10 {
			c.decide(fmt.Sprint("q", i))
			c.finish()
		}
		if n := c.count(paid); n < 10 {
			t.Errorf("withhold=%v: %d of 10 right claims were paid", withhold, n)
		}
	}
}

// A lapsed appeal returns its own allowance and no other's.
func TestALapseReturnsOneAllowance(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 4)
	c.twinned = true
	lapse := true
	c.mind = func(d hall.Duty) choice {
		if seat := slices.Index(d.Foresee(3), d.To); d.Class == hall.AppealBallot && lapse && seat > 0 {
			no := reads(d, 60)
			no.withhold = seat == 2
			return no
		}
		return reads(d, 12)
	}
	var taken []bool
	for i := range 7 {
		q := c.decide(fmt.Sprint("q", i))
		lapse = i%2 == 0
		c.request(appealOf("claimant", fmt.Sprint(i), q.ID))
		c.finish()
		taken = append(taken, len(q.Rounds[0].Appeals) > 0)
	}
	if want := []bool{true, true, true, true, false, false, false}; !slices.Equal(taken, want) {
		t.Errorf("appeals taken: %v, want %v", taken, want)
	}
}
