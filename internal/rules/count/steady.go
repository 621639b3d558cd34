package count

import "github.com/tallyhall/tallyhall/internal/ballot"

// A Change is how a seat's vote stands to the one that it gave in the reading before.
type Change uint8

const (
	FirstVote Change = iota // it gave none then
	Steady
	Changed
)

// seatsToAChange allows one seat in so many to change its vote on pages that have not changed, since it may hear other sites.
const seatsToAChange = 32

// MayConfirmSplit reports whether a count has no answer, and waits for nothing but seats.
func (t *Tally) MayConfirmSplit() bool {
	state := t.Ended().State
	return state == Open || state == Split || state == Hopeless
}

// ConfirmSplit ends a count that follows a split by the same draw, once a sure count of seats have repeated themselves
// and hardly any has changed. The first seats read earliest, so a correction that caused the split would change their votes.
//
// It passes nothing, and follows only a split, which liars and slips cannot make of a clear question.
// Liars who repeat themselves cannot hide the honest seats that change. By feigning change they can only have more seats called.
func (h *Hearing) ConfirmSplit(t *Tally, compare func(seat int) Change) {
	changed := 0
	steady := ballot.SetOf(len(h.Seats), func(seat int) bool {
		if h.Seats[seat] == 0 {
			return false
		}
		change := compare(seat)
		if change == Changed {
			changed++
		}
		return change == Steady
	})
	sure := h.Ladders.Sure.From(h.LeastSeats)
	switch {
	case changed > max(t.Revealed/seatsToAChange, 1):
	case h.decideAt(t, sure, func(r ballot.Rung) bool { return steady.Below(r.Seats) >= r.Bar }):
		t.State, t.Confirmed = Split, true
	case t.State == Open && !h.everyone() && steady.Len() > t.Leading.Len():
		t.Leading, t.NeedsSure, t.Needs = steady, true, sure
	}
}
