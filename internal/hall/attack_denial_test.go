//go:build !race

package hall_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// These attacks try to keep an honest claim from being paid. A third of the
// validators collude, and the port was closed for 60 hours.

// Nobody is benched here, so the liars keep their full strength throughout.
func TestAttackUsingUpAnHonestClaimsRounds(t *testing.T) {
	t.Parallel()
	for name, liar := range map[string]choice{
		"silence":      {},
		"junk":         {answer: "junk", vote: record.Differs},
		"dissent":      {answer: hours(70), vote: record.Differs},
		"it changed":   {answer: hours(70), vote: record.Moved},
		"withholding":  {answer: hours(70), vote: record.Differs, withhold: true},
		"false outage": {unable: record.NoPages},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := crowdOf(t, "no-bench", 100)
			c.mind = func(d hall.Duty) choice {
				if c.lies(d.To) {
					return liar
				}
				return reads(d, 60)
			}
			c.claim("kessa", 10, 20)
			c.finish()
			c.expectPaid(200)
		})
	}
}

// Honest readings vary by an hour either way. A lying leader proposes a number
// at the edge of the tolerance, which some of them cannot endorse. The other
// liars join those, and claim to have read something quite different, to make
// a clear question look like one that divides validators.
func TestAttackForgingASplit(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "no-bench", 400)
	c.mind = func(d hall.Duty) choice {
		switch {
		case !c.lies(d.To):
			return reads(d, 59+2*c.random.Float64())
		case d.Kind == hall.Lead:
			return choice{answer: hours(61.5)}
		}
		return choice{answer: hours(12), vote: record.Differs}
	}
	c.claim("kessa", 10, 20)
	c.finish()
	c.expectPaid(200)
}

// Liars dissent, and for half a minute keep the votes of one honest validator in
// five off the log. No count can reach 60% meanwhile, but the only dissent is
// the liars' own, so that is no split.
func TestAttackCensoringVotesToForgeASplit(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "no-bench", 100)
	c.mind = func(d hall.Duty) choice {
		switch {
		case c.lies(d.To):
			return reads(d, 70)
		case d.To%5 == 0 && c.hall.Now().Clock < 30*time.Second:
			return choice{}
		}
		return reads(d, 60)
	}
	c.claim("kessa", 10, 10)
	c.finish()
	c.expectPaid(100)
}

// Every answer is appealed as often as it can be, and liars vote to overturn.
// They may now and then succeed, and gain only a round.
func TestAttackAppealingARightAnswer(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "no-bench", 100)
	c.mind = func(d hall.Duty) choice {
		if c.lies(d.To) && d.Class == hall.AppealBallot {
			return reads(d, 12)
		}
		return reads(d, 60)
	}
	c.appealEverything()
	c.claim("kessa", 10, 20)
	c.finish()
	c.expectPaid(200)
	if n := c.count(func(q *hall.Question) bool { return len(lastRound(q).Appeals) < c.cfg.MaxAppeals }); n > 0 {
		t.Errorf("%d answers were not appealed in full", n)
	}
	if n := c.count(overturned); n > 200*c.cfg.MaxAppeals/50 {
		t.Errorf("%d right answers were overturned, more than the ordinary risk allows", n)
	}
}

// Liars get a claim wrongly denied. Four of them then propose every block for a
// minute, with times that run ahead, and keep the claimant's appeal out.
func TestAttackCensoringAnAppeal(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 100)
	c.mind = func(d hall.Duty) choice { return reads(d, 12) }
	q := c.decide("q")
	c.mind = func(d hall.Duty) choice {
		if c.lies(d.To) {
			return reads(d, 12)
		}
		return reads(d, 60)
	}
	c.proposers = 4
	c.tamper = func(*hall.Block) { c.now = c.now.Add(time.Second) }
	c.advance(time.Minute)

	// The first honest block would close the window, but its records count first.
	c.proposers = 100
	c.request(appealOf("claimant", "a", q.ID))
	c.finish()
	c.expectPaid(1)
}

// Liars vote against every honest proposal and for their own. In their own
// blocks they hold back all that the honest say, and replay what those said
// before, to make them look slow, absent or two-faced.
func TestAttackFramingHonestValidators(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 40)
	c.mind = func(d hall.Duty) choice {
		if c.lies(d.To) || c.oneIn(50) {
			return reads(d, 70)
		}
		return reads(d, 60)
	}
	var held, old []record.Verified
	c.tamper = func(b *hall.Block) {
		b.Proposer = record.Validator(c.random.IntN(40))
		batches := append(held, b.Batches...)
		if b.Batches, held = batches, nil; !c.lies(b.Proposer) {
			old = batches
			return
		}
		held = slices.DeleteFunc(slices.Clone(batches), func(b record.Verified) bool { return c.lies(b.From) })
		b.Batches = append(slices.DeleteFunc(slices.Clone(batches), func(b record.Verified) bool { return !c.lies(b.From) }), old...)
	}
	for range 240 {
		c.claim("kessa", 1, 4)
		for v, s := range c.hall.Standings() {
			if !c.lies(record.Validator(v)) && (s.Benched || len(s.Misconduct) > 0) {
				t.Fatalf("after %v, honest validator %d stands at %+v", c.hall.Now().Clock, v, s)
			}
		}
	}
	// With 13 liars among 39 seats, three honest slips leave a count short of
	// 60%. That may cost an answer, but must never give a wrong one.
	c.finish()
	t.Logf("%d of %d claims were paid", c.count(paid), len(c.questions))
	if n := c.count(func(q *hall.Question) bool { return q.Status == hall.Final && string(q.Outcome().Answer) != hours(60) }); n > 0 {
		t.Errorf("%d wrong answers became final", n)
	}
	if n := c.count(func(q *hall.Question) bool { return !paid(q) && c.honestDissents(q) < 3 }); n > 0 {
		t.Errorf("%d claims were lost without three honest slips", n)
	}
}

// honestDissents counts the honest seats that opposed a right answer in a question's last ballot.
func (c *crowd) honestDissents(q *hall.Question) (n int) {
	r := lastRound(q)
	for _, seat := range r.Ballots[len(r.Ballots)-1].Seats {
		if seat.Vote.Dissents() && !c.lies(seat.Validator) && string(r.Proposal.Answer) == hours(60) {
			n++
		}
	}
	return n
}

// Liars behave well but for a few claims, so that the hall expects no dissent. On
// those they pretend to disagree only just, and lead with answers that are slow to fall.
func TestAttackWearingOutChosenClaims(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "no-bench", 100)
	work := c.holdDuties()
	c.mind = func(d hall.Duty) choice {
		switch {
		case d.Contract == "kessa":
			return reads(d, 12)
		case !c.lies(d.To):
			return reads(d, 60)
		case d.Kind == hall.Lead, d.Proposal != nil && c.lies(d.Leader):
			return choice{answer: hours(70), vote: record.Agree, withhold: true}
		}
		return choice{answer: hours(63), vote: record.Differs}
	}
	const chosen = 100
	for i := 0; i < chosen || c.hall.Open() > 0; i++ {
		if name := fmt.Sprint("chosen-", i); i < chosen {
			c.create(name, 1<<40, nil)
			c.ask(name, name, "{}")
			c.claim("kessa", 1, 20)
		}
		c.step()
		work()
	}
	c.expectPaid(chosen)
}
