package hall_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

func agrClosure(hours float64, after time.Duration, cause string) conduct {
	return conduct{answer: fmt.Sprintf(`{"hours": %v, "began": %q, "cause": %q}`, hours, agrAt(after), cause)}
}

// LIMITS.md: liars "cannot move an incident's beginning if honest validators give the same one". Closures that begin
// within 30 s are one incident here. The first began at 10 s and is paid. Every honest validator dates the second at 39 s.
func TestLiarsMoveABeginningThatAllTheHonestShare(t *testing.T) {
	known.Bug(t, "H6")
	stage := func(t *testing.T) *crowd {
		c := newCrowd(t, 400)
		c.run(time.Minute)
		agrAll(c, agrClosure(60, 10*time.Second, "gale").answer)
		agrEnd(c, c.ask("dated", "first"))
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
					return agrClosure(59+2*float64(d.To%2), 39*time.Second, "gale")
				case d.To%4 == 0:
					return agrClosure(58, 44*time.Second, "gale")
				case d.To%4 == 1:
					return agrClosure(62, 44*time.Second, "gale")
				}
				return agrClosure(60, 39*time.Second+moved, "gale")
			}
			for i := 1; i <= 10; i++ {
				if q := agrEnd(c, c.ask("dated", fmt.Sprint("again-", i))); q.Paid > 0 {
					t.Fatalf("claim %d on the incident that was paid is %s, though all %d seats were called", i, agrTell(q), len(q.Outcome().Hearing.Seats))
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
				c.behave(v, agrClosure(60, 44*time.Second, "gale"))
			case v < 250:
				c.behave(v, agrClosure(60, 39*time.Second, "gale"))
			default:
				c.behave(v, conduct{answer: "no-model"})
			}
		}
		if q := agrEnd(c, c.ask("dated", "again")); q.Paid > 0 {
			t.Errorf("after %v, the incident that was paid is %s", q.Ended.Clock-q.Asked.Clock, agrTell(q))
		}
	})
}

// The brief's promise 4. Honest answers lie from 30 to 31 hours. Liars refuse the first text, and of the next seven vote
// only for one whose number is far out. A vote on texts does not look at numbers, and whoever's text passes takes the lead.
func TestAnAnswerThatFewHonestSeatsAgreeWithLeadsByItsText(t *testing.T) {
	known.Bug(t, "H10")
	c := newCrowd(t, 400, noBench)
	hours := func(v record.Validator) float64 {
		switch {
		case !c.lies(v):
			return 30 + float64(v%11)/10
		case v%2 == 0:
			return 32.7
		}
		return 31
	}
	c.mind = func(d kernel.Duty) conduct {
		own := fmt.Sprintf(`{"hours": %v, "cause": "gale"}`, hours(d.To))
		switch {
		case d.Offered == nil:
			return conduct{answer: own}
		case !c.lies(d.To):
			return agrWeigh(c, d, own)
		}
		vote := record.Vote{0}
		for bit, offered := range d.Offered {
			if bytes.Contains(offered.JSON(), []byte("32.7")) {
				vote[0] |= 1 << bit
			}
		}
		return agrCommit(c, d, vote)
	}
	for i := range 300 {
		c.ask("worded", fmt.Sprint("i", i))
	}
	c.finish()
	broken, example := 0, ""
	for _, id := range c.asked {
		q := c.ended[id]
		r, asCase := q.Outcome(), c.hall.Case(q)
		accepted := must(asCase.Template().ParseResult(r.Answer))
		liars, honest, alike := 0, 0, 0
		for i, seat := range r.Hearing.Seats[:r.Count.Seats] {
			if c.lies(seat.Validator) {
				liars++
				continue
			}
			honest++
			if own, err := asCase.Template().Unpack(r.Hearing.Vote(i)); err == nil && asCase.Alike(accepted, own) {
				alike++
			}
		}
		if 3*liars < r.Count.Seats && 5*alike < 2*honest {
			if broken++; example == "" || alike == 0 {
				example = fmt.Sprintf("%s, with %d liars in a committee of %d, is equivalent to %d of its %d honest answers; the seat that the count chose gave %v",
					r.Answer, liars, r.Count.Seats, alike, honest, hours(r.Hearing.Seats[r.Count.Leader].Validator))
			}
		}
	}
	if broken > 0 {
		t.Errorf("%d of 300 final answers are equivalent to under 40%% of the honest seats, though liars were under a third of the committee. For one, %s", broken, example)
	}
}

// Promise 7. Every honest validator gives the same hours and the same cause, and a beginning of 50 s or 52 s, which are equivalent.
// Liars give 51 s, which is the median, and a false cause. Texts with the leader's beginning are offered first, so all 21 are theirs.
func TestLiarsFillEveryOfferOfTextsAndVoidAClearClaim(t *testing.T) {
	known.Bug(t, "H8")
	for name, spread := range map[string]time.Duration{"control, with one beginning": 0, "two beginnings": time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 400)
			c.run(40 * time.Second)
			agrPolicy(c, "excludes", agrExcludesStrikes, `{"threshold": 48}`)
			c.run(20 * time.Second)
			c.mind = func(d kernel.Duty) conduct {
				own := agrClosure(60, 51*time.Second+spread*time.Duration(2*int(d.To%2)-1), "gale")
				if c.lies(d.To) {
					own = agrClosure(60, 51*time.Second, "sabotage")
				}
				if d.Offered != nil {
					return agrWeigh(c, d, own.answer)
				}
				return own
			}
			for i := range 20 {
				c.ask("excludes", fmt.Sprint("i", i))
			}
			c.finish()
			if n := c.count(awarded); n != 20 {
				t.Errorf("%d of 20 clear claims got no answer. The first is %s", 20-n, agrTell(c.ended[c.asked[0]]))
			}
		})
	}
}
