//go:build !race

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

// These attacks try to get a false claim paid. A third of the validators collude.

// fraud has liars say 90 hours. The honest read 12, and are fooled one time in
// twenty, which is the most that the promises allow.
func (c *crowd) fraud(d hall.Duty) choice {
	if c.lies(d.To) || d.Kind == hall.Sit && c.oneIn(20) {
		return reads(d, 90)
	}
	return reads(d, 12)
}

// friendlyCommittee grants a cheater what resubmitting could at best find: a
// first leader and committee that are all on its side.
func (c *crowd) friendlyCommittee(d hall.Duty) choice {
	if q := c.hall.Question(d.Question); d.Class == hall.CommitteeBallot && q != nil && len(q.Rounds) == 1 {
		return reads(d, 90)
	}
	return c.fraud(d)
}

func TestAttackResubmittingUntilTheCommitteeIsFriendly(t *testing.T) {
	t.Parallel()
	play := func(rules, risk string, mind func(*crowd, hall.Duty) choice) *crowd {
		c := crowdOf(t, rules, 100)
		c.mind = func(d hall.Duty) choice { return mind(c, d) }
		c.create("target", 1<<40, map[string]string{"risk": risk})
		c.claim("target", 1, 500) // all at once, before anyone can be benched
		c.finish()
		return c
	}
	if play("plain", "1e-9", (*crowd).fraud).count(paid) == 0 {
		t.Error("the attack is too weak to beat even the plain rules")
	}
	play("ladder", "1e-9", (*crowd).fraud).expectPaid(0)

	c := play("ladder", "1e-9", (*crowd).friendlyCommittee)
	c.expectPaid(0)
	caught := func(q *hall.Question) bool {
		r := q.Rounds[0]
		return len(r.Ballots) == 2 && r.Proposal.Award > 0 && r.Ballots[1].Kind == hall.AuditBallot &&
			(r.Ballots[1].Verdict == ballot.Fell || r.Ballots[1].Verdict == ballot.Split)
	}
	if n := c.count(caught); n != 500 {
		t.Errorf("only %d of 500 false claims were accepted, and then stopped by their audit", n)
	}
	if c = play("ladder", "0.01", (*crowd).friendlyCommittee); 100*c.count(paid) > len(c.questions) {
		t.Errorf("at a risk of 0.01, %d of %d were paid", c.count(paid), len(c.questions))
	}
}

// Whoever carries a request or proposes a block chooses its place in the block,
// its company, the block's time, and when a seal is let in. An appellant chooses
// when to appeal, and under what key. None of that may move a seat.
func TestAttackSteeringADraw(t *testing.T) {
	t.Parallel()
	play := func(meddling, luck int) (draws [3][]record.Validator) {
		c := crowdOf(t, "no-bench", 100)
		c.mind = func(d hall.Duty) choice { return reads(d, 53) }
		var held []hall.Seal
		c.tamper = func(b *hall.Block) {
			b.Proposer += record.Validator(meddling)
			b.Time = b.Time.Add(time.Duration(meddling) * time.Millisecond)
			if meddling%2 == 1 {
				slices.Reverse(b.Batches)
			}
		}
		for i := range meddling {
			c.ask(fmt.Sprint("decoy", i), "kessa", "{}")
		}
		c.ask("q", "kessa", "{}")
		c.next.Batches[len(c.next.Batches)-1].From = record.Validator(meddling)
		c.step()
		c.luck = luck
		q := c.question("q")
		for q.Status == hall.Pending {
			c.step()
		}
		held, c.next.Seals = c.next.Seals, nil
		for range 1 + meddling%3 {
			if audit := q.Rounds[0].Ballots[1]; len(audit.Seats) > 0 || audit.Draw.Seed != (record.Digest{}) {
				t.Fatal("the audit was drawn before the seal of the block that accepted the outcome")
			}
			c.step()
		}
		c.next.Seals = append(held, c.next.Seals...)
		c.advance(time.Duration(meddling%4) * blockTime)
		c.request(appealOf([]string{"claimant", "insurer"}[meddling%2], fmt.Sprint(meddling), q.ID))
		c.finish()
		for i, b := range q.Rounds[0].Ballots {
			draws[i] = append(seatsOf(b)[:5], q.Rounds[0].Leader)
		}
		return draws
	}
	fair := play(0, 0)
	for meddling := 1; meddling < 12; meddling++ {
		if got := play(meddling, 0); !slices.EqualFunc(got[:], fair[:], slices.Equal) {
			t.Errorf("meddling %d turned the draws %v into %v", meddling, fair, got)
		}
	}
	if other := play(0, 1); !slices.Equal(other[0], fair[0]) || slices.Equal(other[1], fair[1]) || slices.Equal(other[2], fair[2]) {
		t.Errorf("a later seal must change the audit and the appeal alone: %v and %v", fair, other)
	}
}

// The truth is just under the threshold of 48 hours. Liars say just over it,
// which is within the tolerance of what nearly every honest validator reads.
func TestAttackShadingANumberAcrossTheThreshold(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 100)
	c.mind = func(d hall.Duty) choice {
		if c.lies(d.To) {
			return reads(d, 48.5)
		}
		return reads(d, 47+c.random.Float64())
	}
	c.claim("kessa", 1, 300)
	c.finish()
	c.expectPaid(0)
}

// A lazy seat copies a neighbour's commitment, and then its reveal.
func TestAttackCopyingACommitment(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 100)
	c.mind = func(hall.Duty) choice { return choice{} }
	c.ask("q", "kessa", "{}")
	c.step()
	r := c.question("q").Rounds[0]
	b := r.Ballots[0]
	victim, copier := b.Seats[0].Validator, b.Seats[1].Validator
	c.mind = func(d hall.Duty) choice {
		if d.To == copier {
			return choice{}
		}
		return reads(d, 12)
	}
	c.tamper = func(block *hall.Block) {
		for _, batch := range block.Batches {
			if batch.From == victim {
				copied := *batch.Batch
				copied.From = copier
				block.Batches = slices.Insert(slices.Clone(block.Batches), 0, record.Verified{Batch: &copied})
			}
		}
	}
	c.propose(r.Leader, b.ID, hours(12))
	c.finish()

	standings := c.hall.Standings()
	if seat := b.Seats[1]; seat.Commitment != b.Seats[0].Commitment || seat.Vote != 0 || len(standings[copier].Misconduct) == 0 {
		t.Errorf("the copier's seat is %+v, and its misconduct %v", seat, standings[copier].Misconduct)
	}
	if b.Seats[0].Vote != record.Agree || len(standings[victim].Misconduct) > 0 || b.Rung == 5 {
		t.Errorf("the victim's seat is %+v, and the ballot passed at %d seats", b.Seats[0], b.Rung)
	}
}

// Every block's proposer leaves out the honest votes in audits, so that only
// liars are heard. Silence is not agreement, however long it lasts.
func TestAttackCensoringHonestVotes(t *testing.T) {
	t.Parallel()
	for name, silenced := range map[string]choice{"commitments": {}, "reveals": {vote: record.Differs, withhold: true}} {
		t.Run(name, func(t *testing.T) {
			c := crowdOf(t, "ladder", 100)
			c.mind = func(d hall.Duty) choice {
				if d.Class == hall.CommitteeBallot || c.lies(d.To) {
					return reads(d, 90)
				}
				return silenced
			}
			c.claim("kessa", 1, 20)
			c.finish()
			c.expectPaid(0)
		})
	}
}
