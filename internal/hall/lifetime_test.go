package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A claim is wrongly denied, and is put right on appeal. The insurer then appeals
// the payout at the end of each window, hoping that the question's lifetime runs
// out. No validator ever votes against it.
func TestAttackAppealingUntilTheLifetimeIsOver(t *testing.T) {
	t.Parallel()
	cfg := configFor(t, "ladder", 16)
	cfg.AppealWindow = 2 * time.Minute
	c := newCrowd(newStage(t, cfg))
	c.mind = func(d hall.Duty) choice { return reads(d, 12) }
	c.ask("q", "kessa", "{}")
	c.step()
	q := c.question("q")
	for i, app := range []string{"claimant", "insurer", "insurer"} {
		for !q.Status.Ended() && lastRound(q).Window == nil {
			c.step()
		}
		c.mind = func(d hall.Duty) choice { return reads(d, 60) }
		c.advance(cfg.AppealWindow - time.Second)
		c.request(appealOf(app, fmt.Sprint(i), q.ID))
		c.step()
	}
	c.finish()
	c.expectPaid(1)
}

// On a contract that keeps submission order, one question's sources are down for
// good. Those behind it have passed their committees, and only wait their turn.
func TestWaitingInLineCostsNoLifetime(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 16)
	c.create("queue", 1<<40, map[string]string{"order": "submission"})
	stuck := record.QuestionFor("insurer", "stuck")
	c.mind = func(d hall.Duty) choice {
		if d.Question == stuck {
			return choice{unable: record.NoPages}
		}
		return reads(d, 60)
	}
	c.ask("stuck", "queue", "{}")
	c.claim("queue", 1, 10)
	c.finish()
	c.expectPaid(10)
}

// divide asks a question on which honest validators are evenly divided, and the first few
// vote against everything. It runs until the question has ended, at one step a pace.
func (c *crowd) divide(contrarians record.Validator, pace time.Duration) (q *hall.Question, lived time.Duration) {
	work := c.holdDuties()
	c.mind = func(d hall.Duty) choice {
		honest := reads(d, float64(12+48*(d.To%2)))
		if d.To < contrarians {
			honest.vote = record.Differs
		}
		return honest
	}
	c.ask("q", "kessa", "{}")
	for c.step(); c.hall.Open() > 0; c.advance(pace) {
		work()
	}
	q = c.question("q")
	return q, q.Ended.Clock - q.Asked.Clock
}

// Four validators are two against two. Whoever leads, the other three are two to
// one against, so each proposal falls and no ballot is ever split.
func TestAnEvenDivisionEndsWithinAMinute(t *testing.T) {
	t.Parallel()
	q, lived := crowdOf(t, "ladder", 4).divide(0, 2*time.Second)
	if q.Status != hall.Undetermined || len(q.Rounds) < 6 || lived > time.Minute {
		t.Errorf("it was %v after %d rounds and %v: %s", q.Status, len(q.Rounds), lived, q.Reason)
	}
}

// Honest validators are evenly divided, and a quarter vote against everything. So
// every proposal falls, none splits, and there are too many leaders to wear out.
func TestAnEvenDivisionWithContrariansEndsWithinAMinute(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 40)
	q, lived := c.divide(10, time.Second)
	if q.Status != hall.Undetermined || len(q.Rounds) == c.cfg.MaxRounds || lived > time.Minute {
		t.Errorf("it was %v after %d rounds and %v: %s", q.Status, len(q.Rounds), lived, q.Reason)
	}
}

// Nobody lies, but for 45 s most seats find that the pages have moved.
func TestMovingPagesDoNotVoteAClaimDown(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 16)
	work := c.holdDuties()
	c.mind = func(d hall.Duty) choice {
		if d.Kind == hall.Sit && d.Began-d.Asked < 45*time.Second && !c.oneIn(5) {
			return choice{answer: hours(70), vote: record.Moved}
		}
		return reads(d, 60)
	}
	for c.claim("kessa", 1, 50); c.hall.Open() > 0; c.advance(1500 * time.Millisecond) {
		work()
	}
	for _, q := range c.questions {
		if q.Status == hall.Undetermined && len(q.Rounds) < c.cfg.MaxRounds && q.Reason == fmt.Sprintf("no answer was agreed in %d rounds", len(q.Rounds)) {
			t.Fatalf("a claim ended early: %s", q.Reason)
		}
	}
}

// splitFirstAudits has one of four always misread, and another miss the first few audits, which then split.
func (c *crowd) splitFirstAudits(splits int) {
	missed := make(map[record.BallotID]bool)
	c.mind = func(d hall.Duty) choice {
		switch after := (d.To + 4 - d.Leader) % 4; {
		case after == 1:
			return reads(d, 12)
		case after == 2 && d.Class == hall.AuditBallot && (len(missed) < splits || missed[d.Ballot]):
			missed[d.Ballot] = true
			return choice{}
		}
		return reads(d, 60)
	}
}

// A committee waits for a seat that is down, and then passes.
func TestWaitingForACrashUsesUpNoTries(t *testing.T) {
	t.Parallel()
	for down := time.Duration(0); down <= 40*time.Second; down += 2 * time.Second {
		c := crowdOf(t, "ladder", 4)
		c.splitFirstAudits(2)
		c.ask("q", "kessa", "{}")
		c.step()
		q := c.question("q")
		c.suffer((q.Rounds[0].Leader+3)%4, delay{at: hall.Sit, pause: down})
		if c.finish(); q.Paid == 0 {
			t.Errorf("after a crash of %v the claim is %v: %s", down, q.Status, q.Reason)
		}
	}
}

// Leader after leader is silent, so the claim is old before anyone has voted on it.
func TestALateFirstSplitGetsAnotherLeader(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 4)
	c.mind = func(hall.Duty) choice { return choice{} }
	c.ask("q", "kessa", "{}")
	c.advance(40 * time.Second)
	c.splitFirstAudits(1)
	c.finish()
	c.expectPaid(1)
}
