package hall_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
)

const gale = `{"hours": 31, "cause": "gale"}`

// newTimedCrowd returns one whose steering has learned that a reading takes a second.
func newTimedCrowd(t *testing.T, policy, answer string) *crowd {
	c := newCrowd(t, 100, noBench)
	c.hints, c.alone = true, false
	c.agreeOn(answer)
	for _, incident := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		c.end(c.ask(policy, incident))
	}
	return c
}

func placeOf(d kernel.Duty) int { return slices.Index(d.Roster.Order(d.Draw, 100), d.To) }

func TestALeanSeatThatIsMerelySlowIsNotReplaced(t *testing.T) {
	t.Parallel()
	for late, isReplaced := range map[int]bool{4: false, 7: true} {
		c := newTimedCrowd(t, "over-48", `{"hours": 31}`)
		c.mind = func(d kernel.Duty) conduct {
			if placeOf(d) == 3 {
				return conduct{answer: `{"hours": 31}`, late: late}
			}
			return reads(31)
		}
		if seats := len(c.end(c.ask("over-48", "slow")).Outcome().Hearing.Seats); seats > 5 != isReplaced {
			t.Errorf("with a seat that is %d blocks late, the hearing had %d", late, seats)
		}
	}
}

func TestAPayoutsPromptCallReadsLeanOnAQuietContract(t *testing.T) {
	t.Parallel()
	for _, hints := range []bool{true, false} {
		c := newTimedCrowd(t, "over-48", `{"hours": 31}`)
		c.hints = hints
		var isLean bool
		c.mind = func(d kernel.Duty) conduct {
			if d.Kind == kernel.Sit && placeOf(d) == 10 {
				isLean = d.Spare
			}
			return reads(53)
		}
		if c.end(c.ask("over-48", "pays")); isLean != hints { // Without hints, the call comes two trips later.
			t.Errorf("with hints %t, it is %t that the sure count reads lean", hints, isLean)
		}
	}
}

// Two seats never answer, on the subject or on its text.
func TestAHearingOnATextGrowsWithItsSubjects(t *testing.T) {
	t.Parallel()
	c := newTimedCrowd(t, "worded", gale)
	called := map[bool]uint64{} // when the tenth seat was, by whether it weighs the text
	c.mind = func(d kernel.Duty) conduct {
		switch place := placeOf(d); {
		case place == 2, place == 3:
			return conduct{answer: "silent"}
		case place == 9 && d.Kind == kernel.Sit:
			called[d.Offered != nil] = c.hall.Now().Height
		}
		return conduct{answer: gale}
	}
	if c.end(c.ask("worded", "two-silent")); called[false] == 0 || called[true] != called[false] {
		t.Errorf("it was called on the subject in block %d, and on the text in block %d", called[false], called[true])
	}
}

// Two seats of a sure count stop as they are called. The others could do without them, but only if none of them is slow.
func TestSpareSeatsThatAreLostAreMadeGood(t *testing.T) {
	t.Parallel()
	c := newTimedCrowd(t, "over-48", `{"hours": 31}`)
	calls := map[uint64]bool{}
	c.mind = func(d kernel.Duty) conduct {
		if d.Kind == kernel.Sit {
			calls[c.hall.Now().Height] = true
			c.down[d.To] = c.down[d.To] || placeOf(d) == 10 || placeOf(d) == 11
		}
		return conduct{answer: `{"hours": 53}`, late: 4 * min(placeOf(d), 1)} // The first seat's hint comes at once.
	}
	if q := c.end(c.ask("over-48", "one-stops")); len(calls) != 3 {
		t.Errorf("there were %d calls, for %d seats", len(calls), len(q.Outcome().Hearing.Seats))
	}
}

func TestOnlyALongQueueInTheModelsTakesAwaySpareSeats(t *testing.T) {
	t.Parallel()
	seats := func(backlog time.Duration) int {
		c := newTimedCrowd(t, "over-48", `{"hours": 53}`)
		c.tamper = func(b *hall.Block) {
			for _, batch := range b.Batches {
				for i := range batch.Health {
					batch.Health[i].Backlog = backlog
				}
			}
		}
		return len(c.end(c.ask("over-48", "queued")).Outcome().Hearing.Seats)
	}
	if none, short, long := seats(0), seats(300*time.Millisecond), seats(2*time.Second); short != none || long >= none {
		t.Errorf("a payout had %d seats with no queue, %d with a short one, and %d with a long one", none, short, long)
	}
}
