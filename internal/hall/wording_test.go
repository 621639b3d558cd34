package hall_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The brief's promise 4. Honest answers lie from 30 to 31 hours. Liars refuse the first text, and of the next seven vote
// only for one whose number is far out. A vote on texts does not look at numbers, and whoever's text passes takes the lead.
func TestAnAnswerThatFewHonestSeatsAgreeWithLeadsByItsText(t *testing.T) {
	t.Parallel()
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
		case d.Offered == nil || !c.lies(d.To):
			return conduct{answer: own}
		}
		vote := record.Vote{0}
		for bit, offered := range d.Offered {
			if bytes.Contains(offered.JSON(), []byte("32.7")) {
				vote[0] |= 1 << bit
			}
		}
		return c.commit(d, vote)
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
			if own, err := asCase.Template().UnpackVote(r.Hearing.Vote(i)); err == nil && asCase.Alike(accepted, own.Voices[0].Statements[0]) {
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
// Liars give 51 s, which is the median, and a false cause.
func TestLiarsTextsVoidNoClearClaim(t *testing.T) {
	t.Parallel()
	for name, spread := range map[string]time.Duration{"control, with one beginning": 0, "two beginnings": time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 400)
			c.run(40 * time.Second)
			c.insure("excludes", datedWithCause, `{"threshold": 48}`)
			c.run(20 * time.Second)
			c.mind = func(d kernel.Duty) conduct {
				own := closureOf(60, 51*time.Second+spread*time.Duration(2*int(d.To%2)-1), "gale")
				if c.lies(d.To) {
					own = closureOf(60, 51*time.Second, "sabotage")
				}
				return own
			}
			for i := range 20 {
				c.ask("excludes", fmt.Sprint("i", i))
			}
			c.finish()
			if n := c.count(awarded); n != 20 {
				t.Errorf("%d of 20 clear claims got no answer. The first is %s", 20-n, tellOf(c.ended[c.asked[0]]))
			}
		})
	}
}

// No vote says that its sites bear the old text out, so it is put to the draw.
func TestAnOldTextPassesByTheBarsOfItsAppeal(t *testing.T) {
	t.Parallel()
	for hours, sure := range map[int]bool{12: false, 53: true} {
		c := newCrowd(t, 400, noBench)
		c.mind = func(d kernel.Duty) conduct {
			cause := map[bool]string{false: "gale", true: "fog"}[d.Appeal && d.Offered == nil]
			return conduct{answer: fmt.Sprintf(`{"hours": %d, "cause": %q}`, hours, cause)}
		}
		id := c.ask("worded", "i")
		c.answer(id)
		c.appeal(id, certificate.Claimant)
		q := c.end(id)
		first, appeal := q.Rounds[0], q.Rounds[1]
		text := appeal.Wordings[0].Count
		isSmall := !sure && text.Seats <= first.Count.Seats
		if !text.Upholds || text.Sure != sure || appeal.Count.Sure != sure || isSmall {
			t.Errorf("after the count %+v, its text had %+v", appeal.Count, text)
		}
	}
}
