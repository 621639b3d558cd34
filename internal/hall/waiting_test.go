package hall_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A claim is wrongly denied, and its appeal needs paula's vote. She commits, and
// falls behind. While she catches up she carries clients' requests, and does no duties.
func TestANodeThatIsCatchingUpDoesNotWithhold(t *testing.T) {
	t.Parallel()
	for _, behind := range []uint64{0, 2, 20} {
		c := crowdOf(t, "ladder", 4)
		c.mind = func(d hall.Duty) choice { return reads(d, 12) }
		c.ask("q", "kessa", "{}")
		c.step()
		q := c.question("q")
		for q.Status == hall.Pending {
			c.step()
		}
		liar, paula := (q.Rounds[0].Leader+1)%4, (q.Rounds[0].Leader+2)%4
		upset := 0
		c.mind = func(d hall.Duty) choice {
			if d.Kind == hall.Lead {
				upset = d.Upset
			}
			if d.Class == hall.AppealBallot && d.To == liar {
				return reads(d, 12)
			}
			return reads(d, 60)
		}
		var owed []hall.Duty
		c.onBlock = func(effects hall.Effects) {
			for _, d := range effects.Duties {
				if d.To == paula && d.Kind == hall.Reveal && owed == nil {
					c.stopped[paula], owed = true, []hall.Duty{d}
				} else {
					c.work([]hall.Duty{d})
				}
			}
		}
		c.request(appealOf("claimant", "a", q.ID))
		c.advance(15 * time.Second)
		for range 12 {
			c.send(record.Batch{From: paula, Height: c.hall.Now().Height - behind})
			c.step()
		}
		clear(c.stopped)
		c.step() // her first share lands a block before her reveal
		c.work(owed)
		c.finish()
		c.expectPaid(1)
		if upset != 1 {
			t.Errorf("the next leader was told of %d appeals won, and so would not read afresh", upset)
		}
	}
}

// With one question at a time, nobody has anything to say while its ballot waits.
func TestAWithholderIsFoundOnAQuietLog(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 4)
	c.quiet = true
	c.ask("q", "kessa", "{}")
	c.mind = func(d hall.Duty) choice {
		seat := (d.To + 4 - d.Leader) % 4
		one := reads(d, float64(12+48*(seat%2)))
		one.withhold = seat == 3
		return one
	}
	c.advance(10 * time.Second)
	if r := c.question("q").Rounds[0]; r.Ballots[0].Verdict != ballot.Split {
		t.Errorf("its committee is %v", r.Ballots[0].Verdict)
	}
}

// A wrong denial is appealed on a quiet log, where nobody is found absent. The
// seat that would win it has not committed. If it is running, that is its choice.
func TestOnAQuietLogAnAppealWaitsForACrashAndNotForSilence(t *testing.T) {
	t.Parallel()
	for _, crashes := range []bool{true, false} {
		c := crowdOf(t, "ladder", 4)
		c.quiet, c.mind = true, func(d hall.Duty) choice { return reads(d, 12) }
		c.ask("q", "kessa", "{}")
		c.step()
		q := c.question("q")
		for q.Status == hall.Pending {
			c.step()
		}
		c.advance(time.Second)
		liar, paula := (q.Rounds[0].Leader+1)%4, (q.Rounds[0].Leader+2)%4
		c.mind = func(d hall.Duty) choice {
			switch d.To {
			case paula:
				return choice{}
			case liar:
				return reads(d, 12)
			}
			return reads(d, 60)
		}
		c.stopped[paula] = crashes
		c.request(appealOf("claimant", "a", q.ID))
		c.advance(25 * time.Second)
		if verdict := q.Rounds[0].Ballots[1].Verdict; (verdict == ballot.Open) != crashes {
			t.Errorf("crashed: %v, and the appeal is %v", crashes, verdict)
		}
	}
}

// The seat that would win an appeal is paused, and then needs time to read.
func TestNoPauseLosesAnAppealOnAQuietLog(t *testing.T) {
	t.Parallel()
	for pause := time.Duration(0); pause < 14*time.Second; pause += blockTime {
		c := crowdOf(t, "ladder", 4)
		c.quiet, c.mind = true, func(d hall.Duty) choice { return reads(d, 12) }
		q := c.decide("q")
		c.advance(time.Second)
		liar, paula := (q.Rounds[0].Leader+1)%4, (q.Rounds[0].Leader+2)%4
		c.mind = func(d hall.Duty) choice {
			if d.To == liar && d.Class == hall.AppealBallot {
				return reads(d, 12)
			}
			return reads(d, 60)
		}
		var owed []hall.Duty
		work := c.onBlock
		c.onBlock = func(effects hall.Effects) {
			for _, d := range effects.Duties {
				if d.To == paula {
					owed = append(owed, d)
				} else {
					c.work([]hall.Duty{d})
				}
			}
		}
		c.stopped[paula] = true
		c.request(appealOf("claimant", "a", q.ID))
		c.advance(pause)
		clear(c.stopped)
		c.advance(1500 * time.Millisecond)
		c.onBlock = work
		c.work(owed)
		if c.finish(); q.Paid == 0 {
			t.Errorf("after a pause of %v the appeal was %v", pause, q.Rounds[0].Ballots[1].Verdict)
		}
	}
}
