package count

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// Bars say how many of a hearing's seats are enough.
type Bars struct {
	Ladders    *ballot.Ladders
	Validators int  // who could be seated
	Called     int  // who have been
	LeastSeats int  // on a rung that may pass an answer
	Sure       bool // every answer needs a sure count

	// Diverse reports whether some seats, as far as they are among the first so many, are
	// of two operators and two model families. One that errs may err in all of its seats.
	Diverse func(seats ballot.Set, first int) bool
}

func (b *Bars) everyone() bool { return b.Called == b.Validators }

// open returns the tally of some seats that agree, and have yet to pass.
func (b *Bars) open(agreed ballot.Set, needsSure bool) Tally {
	t := Tally{Agreed: agreed, Leading: agreed, Ladders: b.Ladders, NeedsSure: needsSure || b.Sure, Needs: b.Ladders.Plain.From(b.LeastSeats)}
	if t.NeedsSure {
		t.Needs = b.Ladders.Sure.From(b.LeastSeats)
	}
	return t
}

// pass holds the seats that agree against the bars. The tally is [Passed] or [Open].
func (b *Bars) pass(agreed, answered ballot.Set, needsSure bool) Tally {
	t := b.open(agreed, needsSure)
	// Where opinion is even, some small rung would pass by luck. So the answers
	// beyond a rung must not put those who agree under the floor.
	agreeing := agreed.Len()
	if agreeing < (ballot.Strictness{}).Floor(answered.Len()) {
		return t
	}
	passes := func(r ballot.Rung) bool {
		if agreeing < r.Bar {
			return false
		}
		return agreed.Below(r.Seats) >= r.Bar && b.Diverse(agreed, r.Seats)
	}
	t.Sure = b.decideAt(&t, b.Ladders.Sure.From(b.LeastSeats), passes)
	if t.Sure || b.decideAt(&t, t.Needs, passes) {
		t.State, t.Leader = Passed, agreed.First()
	}
	return t
}

// lowestBars returns the fewest seats that could pass any answer, and one that needs a sure count.
func (b *Bars) lowestBars() (plain, sure int) {
	lowest := func(l ballot.Ladder) int {
		bar := b.Called + 1
		for _, r := range l.From(b.LeastSeats).UpTo(b.Called) {
			bar = min(bar, r.Bar)
		}
		return bar
	}
	if sure = lowest(b.Ladders.Sure); b.Sure {
		return sure, sure
	}
	return min(lowest(b.Ladders.Plain), sure), sure
}

// split reports whether both sides have more seats, on some rung, than liars and slips could give one side of a clear question.
func (b *Bars) split(t *Tally, answered ballot.Set) bool {
	return b.decideAt(t, b.Ladders.Split, func(r ballot.Rung) bool {
		agreed := t.Agreed.Below(r.Seats)
		return min(agreed, answered.Below(r.Seats)-agreed) >= r.Bar
	})
}

// decideAt notes the first rung of a ladder that has been called and is reached, and reports whether there is one.
func (b *Bars) decideAt(t *Tally, l ballot.Ladder, reached func(ballot.Rung) bool) bool {
	i := slices.IndexFunc(l.UpTo(b.Called), reached)
	if i >= 0 {
		t.Rung = l[i]
	}
	return i >= 0
}

// couldPass reports whether some seats would reach the last rung's bar. Everyone must have been called.
func (b *Bars) couldPass(seats ballot.Set) bool {
	return seats.Len() >= b.Ladders.Sure.Top().Bar && b.Diverse(seats, b.Called)
}

// vouch reports whether what some seats all say can be relied on as a sure count can.
func (b *Bars) vouch(seats ballot.Set) bool {
	return b.Ladders.BeyondSlips(seats) && b.Diverse(seats, b.Called)
}

// backs reports whether some seats are enough for a sure answer to outlive an appeal. They leave too few for any other answer.
func (b *Bars) backs(seats ballot.Set) bool {
	return seats.Len() >= b.Ladders.Backing && b.Diverse(seats, b.Called)
}

// couldBack reports whether they would be, with the missing.
func (b *Bars) couldBack(seats, missing ballot.Set) bool {
	if b.everyone() {
		return b.backs(seats.Union(missing))
	}
	return seats.Len()+missing.Len() >= b.Ladders.Backing
}
