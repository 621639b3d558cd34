package hall_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Closures that begin within 30 s are one incident here. Liars give each beginning 5 s off, which is within the
// tolerance, so as to have one incident paid twice, or two as one. They are most of a sure count now and then.
func TestAttackMovingABeginning(t *testing.T) {
	t.Parallel()
	for name, liar := range map[string]func(record.Validator) time.Duration{
		"together": func(record.Validator) time.Duration { return 5 * time.Second },
		"apart":    func(v record.Validator) time.Duration { return time.Duration(1+v%5) * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, contract := range []string{"dated", "dated-and-worded"} {
				c := newCrowd(t, 100, noBench)
				c.run(40 * time.Second)
				c.mind = func(d kernel.Duty) conduct {
					if !c.lies(d.To) {
						return began(10*time.Second, "gale")
					}
					// Some have the right beginning and a wrong text, so that the lead passes to the others.
					if contract != "dated" && d.To%4 == 0 {
						return began(10*time.Second, "strike")
					}
					return began(10*time.Second+liar(d.To), "gale")
				}
				for i := range 300 {
					c.ask(contract, fmt.Sprint("i", i))
				}
				c.finish()
				if n := c.count(hasHonestBeginning); n != 300 {
					t.Errorf("on %s, %d of 300 did not end with the honest beginning", contract, 300-n)
				}
			}
		})
	}
}

// claimOnBeginnings makes ten claims, on which the honest give so many beginnings, and runs for a minute.
func claimOnBeginnings(t *testing.T, kinds record.Validator, liar conduct) *crowd {
	c := newCrowd(t, 100, noBench)
	c.run(40 * time.Second)
	for v := range record.Validator(100) {
		c.behave(v, began(time.Duration(10+v%kinds)*time.Second, "gale"))
		if c.lies(v) {
			c.behave(v, liar)
		}
	}
	for i := range 10 {
		c.ask("dated", fmt.Sprint("i", i))
	}
	c.run(time.Minute)
	return c
}

// Honest validators who differ on the beginning, within its tolerance, still get their claim paid.
// They wait only for a third that is down, and that could narrow the span.
func TestBeginningsThatHonestlyDifferStopNoClaim(t *testing.T) {
	t.Parallel()
	for _, kinds := range []record.Validator{2, 3, 5} {
		for _, liar := range []conduct{{answer: "withhold"}, {answer: "down"}, began(0, "gale")} {
			c := claimOnBeginnings(t, kinds, liar)
			if liar.answer == "down" {
				c.run(c.cfg.Patience)
			}
			if n := c.count(awarded); n != 10 {
				t.Errorf("with %d beginnings and liars who %v, %d of 10 were awarded in time", kinds, liar, n)
			}
		}
	}
}

// Nothing that is owed now turns on the span, but a wide one would leave the next incident's claim in doubt.
func TestSlowSeatsAreWaitedForBeforeASpanIsTaken(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 16)
	c.run(time.Minute)
	c.divide(began(15*time.Second, "gale"), began(10*time.Second, "gale"))
	c.slowDown(func(v record.Validator) time.Duration { return time.Duration(v/11) * 15 * time.Second })
	q := c.end(c.ask("dated", "first"))
	if span := q.Outcome().Began; !hasHonestBeginning(q) || span.First != span.Last {
		t.Errorf("it is %s", tellOf(q))
	}
}

// Two seats of seven give a vague beginning, and one is down for two minutes. Their span would leave the next incident's claim in doubt for good.
func TestAShortOutageWidensNoSpan(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 7)
	c.run(time.Minute)
	exact := began(10*time.Second, "gale")
	c.allAnswer(exact.answer)
	vague := conduct{sites: []string{exact.answer, began(15*time.Second, "gale").answer}}
	c.conduct[0], c.conduct[1] = vague, vague
	c.behave(5, conduct{answer: "down"})
	id := c.ask("dated", "first")
	c.run(2 * time.Minute)
	c.behave(5, exact)
	first := c.end(id)
	c.agreeOn(began(43*time.Second, "gale").answer)
	if next := c.end(c.ask("dated", "next")); !hasHonestBeginning(first) || !paid(next) {
		t.Errorf("the first is %s, and the next %s", tellOf(first), tellOf(next))
	}
}

func began(after time.Duration, cause string) conduct {
	return conduct{answer: fmt.Sprintf(`{"hours": 60, "cause": %q, "began": %q}`, cause, founded.Add(after).Format(time.RFC3339))}
}

func awarded(q *certificate.Question) bool {
	return q.Status == certificate.Final && q.Outcome().Ruling.Award > 0
}

func hasHonestBeginning(q *certificate.Question) bool {
	return awarded(q) && bytes.Contains(q.Outcome().Answer, fmt.Appendf(nil, `"began":%q`, afterFounding(10*time.Second)))
}

func closureOf(hours float64, after time.Duration, cause string) conduct {
	return conduct{answer: fmt.Sprintf(`{"hours": %v, "began": %q, "cause": %q}`, hours, afterFounding(after), cause)}
}

// LIMITS.md: liars "cannot move an incident's beginning if honest validators give the same one". Closures that begin
// within 30 s are one incident here. The first began at 10 s and is paid. Every honest validator dates the second at 39 s.
func TestLiarsMoveABeginningThatAllTheHonestShare(t *testing.T) {
	stage := func(t *testing.T) *crowd {
		c := newCrowd(t, 400)
		c.run(time.Minute)
		c.agreeOn(closureOf(60, 10*time.Second, "gale").answer)
		c.end(c.ask("dated", "first"))
		return c
	}
	// The honest give 59 or 61 hours, which are equivalent. Some liars give 60 and so hold the middle answer. The others
	// stand at the edges of its tolerance, so that no honest answer is equivalent to a bar, and the lead falls to the middle one.
	for name, moved := range map[string]time.Duration{"control, with the same beginning": 0, "by the fallback leader": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := stage(t)
			c.mind = func(d kernel.Duty) conduct {
				switch {
				case !c.lies(d.To):
					return closureOf(59+2*float64(d.To%2), 39*time.Second, "gale")
				case d.To%4 == 0:
					return closureOf(58, 44*time.Second, "gale")
				case d.To%4 == 1:
					return closureOf(62, 44*time.Second, "gale")
				}
				return closureOf(60, 39*time.Second+moved, "gale")
			}
			for i := 1; i <= 10; i++ {
				if q := c.end(c.ask("dated", fmt.Sprint("again-", i))); q.Paid > 0 {
					t.Fatalf("claim %d on the incident that was paid is %s, though all %d seats were called", i, tellOf(q), len(q.Outcome().Hearing.Seats))
				}
			}
		})
	}
	// The count has passed, with the liars most of it, and is held open. At the end of the patience it is taken as it stands.
	t.Run("by an outage", func(t *testing.T) {
		c := stage(t)
		c.mind = nil
		for v := range record.Validator(400) {
			switch {
			case c.lies(v):
				c.behave(v, closureOf(60, 44*time.Second, "gale"))
			case v < 250:
				c.behave(v, closureOf(60, 39*time.Second, "gale"))
			default:
				c.behave(v, conduct{answer: "no-model"})
			}
		}
		if q := c.end(c.ask("dated", "again")); q.Paid > 0 {
			t.Errorf("after %v, the incident that was paid is %s", q.Ended.Clock-q.Asked.Clock, tellOf(q))
		}
	})
}

// The same incidents. Liars need no model, an honest seat or two slip, and the last validators answer late, though well within the patience.
func TestLiarsMoveABeginningWhileTheHonestRead(t *testing.T) {
	t.Parallel()
	truth, misdated, misread := closureOf(60, 39*time.Second, "gale"), closureOf(60, 45*time.Second, "gale"), closureOf(12, 39*time.Second, "gale")
	for name, test := range map[string]struct {
		validators, late int
		slips            []conduct
		meanwhile        string
		lasts            time.Duration
	}{
		"slower models":    {16, 5, []conduct{misdated}, "silent", 10 * time.Second},
		"two slower ones":  {16, 2, nil, "silent", 10 * time.Second},
		"two that are out": {16, 2, nil, "no-model", time.Minute},
		"a brief outage":   {400, 133, []conduct{misdated}, "no-model", time.Minute},
		"a smaller outage": {16, 4, []conduct{misread, misread}, "no-model", time.Minute},
	} {
		c, liars := newCrowd(t, test.validators), ballot.Liars(test.validators)
		c.run(time.Minute)
		c.allAnswer(closureOf(60, 10*time.Second, "gale").answer)
		c.end(c.ask("dated", "first"))
		c.allAnswer(truth.answer)
		copy(c.conduct, append(slices.Repeat([]conduct{closureOf(60, 44*time.Second, "gale")}, liars), test.slips...))
		lateOnes := func(do conduct) {
			for v := test.validators - test.late; v < test.validators; v++ {
				c.behave(record.Validator(v), do)
			}
		}
		lateOnes(conduct{answer: test.meanwhile})
		id := c.ask("dated", "again")
		c.run(test.lasts)
		lateOnes(truth)
		if q := c.end(id); q.Paid > 0 || q.Status != certificate.Final {
			t.Errorf("%s: the incident that was paid is %s", name, tellOf(q))
		}
	}
}

// Closures that begin within 30 s are one incident here. For one claim's whole patience a third are away, and liars and one
// slip move its beginning by 5 s. So many could also be honest seats that divide, with the liars away.
func TestNoPaymentRestsOnABeginningInDoubt(t *testing.T) {
	t.Parallel()
	const second, undetermined = time.Second, -1
	type claim struct {
		began, moved time.Duration
		paid         int64 // in awards
	}
	for name, claims := range map[string][]claim{
		"out of a paid incident":     {{10 * second, 0, 1}, {39 * second, 5 * second, undetermined}, {39 * second, 0, 0}},
		"into a paid incident":       {{10 * second, 0, 1}, {43 * second, -5 * second, undetermined}, {43 * second, 0, 1}},
		"within a paid incident":     {{10 * second, 0, 1}, {20 * second, 5 * second, 0}},
		"far from a paid incident":   {{10 * second, 0, 1}, {50 * second, 5 * second, 1}},
		"away from its later part":   {{15 * second, -5 * second, 1}, {43 * second, 0, undetermined}, {15 * second, 0, 0}, {39 * second, 0, 0}},
		"toward the next incident":   {{10 * second, 5 * second, 1}, {43 * second, 0, undetermined}, {50 * second, 0, 1}},
		"away from its earlier part": {{40 * second, 5 * second, 1}, {12 * second, 0, undetermined}},
		"when it is claimed again":   {{10 * second, 0, 1}, {10 * second, 5 * second, 0}, {20 * second, -5 * second, 0}, {38 * second, 0, 0}, {44 * second, 0, 1}},
	} {
		c := newCrowd(t, 16, noBench, func(cfg *hall.Config) { cfg.Patience = 2 * time.Minute })
		c.run(time.Minute)
		for i, claim := range claims {
			for v := range record.Validator(16) {
				switch {
				case claim.moved != 0 && v < 6:
					c.behave(v, closureOf(60, claim.began+claim.moved, "gale"))
				case claim.moved != 0 && v >= 11:
					c.behave(v, conduct{answer: "no-model"})
				default:
					c.behave(v, closureOf(60, claim.began, "gale"))
				}
			}
			q := c.end(c.ask("dated", fmt.Sprint("i", i)))
			if (isInDoubt(q)) != (claim.paid == undetermined) || q.Outcome() == nil || q.Paid != max(claim.paid, 0)*q.Outcome().Ruling.Award {
				t.Errorf("moved %s, claim %d is %s", name, i+1, tellOf(q))
			}
		}
	}
}

// isInDoubt reports whether a claim is final, and says that a better date might have brought it more.
func isInDoubt(q *certificate.Question) bool {
	return q.Status == certificate.Final && q.Note == accounts.NoteInDoubt
}
