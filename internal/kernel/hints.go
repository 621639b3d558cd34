package kernel

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A [record.Hint] lets the work that usually follows a count begin beside it. No count reads one, so a false hint can only waste seats.

// leader is the first seat of a draw, whose text is offered first if it agrees.
const leader = 0

// mayHint reports whether a seat is asked for a hint. Only a first reading's committee is.
func (h *Hearing) mayHint(seat int) bool {
	return seat < h.roster.Committee && h.ID() == h.state.Record.Draw.Number && !h.Appeal() && !h.Limits().Check && h.template.HasMeasure()
}

func (k *Kernel) takeHint(h *Hearing, seat int, hint *record.Hint) {
	if hint == nil || !h.mayHint(seat) {
		return
	}
	if hint.Pays {
		h.state.Paying = ballot.SetOf(min(h.roster.Committee, len(h.roster.Members)), func(i int) bool { return i == seat || h.state.Paying.Has(i) })
	}
	if hint.Pays && h.state.Paying.Len() == 1 {
		k.touch(h)
	}
	if e := (record.Explanation{Wording: hint.Text}); seat == leader && len(hint.Text) > 0 && h.template.Judged() && e.Fits() {
		h.account(seat, new(e))
		k.touch(h)
	}
}

// Paying returns the seats that have hinted that their votes pay.
func (h *Hearing) Paying() ballot.Set { return h.state.Paying }

// Belies reports whether a seat has revealed a vote that pays nothing, after such a hint. No honest one does.
func (h *Hearing) Belies(seat int) bool {
	return h.state.Paying.Has(seat) && h.voteOf(seat) >= 0 && !h.gistOf(h.voteOf(seat)).pays
}

// Pays reports whether a vote would be awarded anything on the question that called the hearing.
func (m *Matter) Pays(vote record.Vote) bool { return pays(m.Case, vote) }

// HasEarlyText reports whether the leader has given its text, and has yet to reveal.
func (h *Hearing) HasEarlyText() bool {
	return h.state.Record.Explanation(leader) != nil && h.voteOf(leader) < 0
}

// WeighEarly is a move: it calls the hearing on the leader's text, before any question waits on that. A question
// joins it only by the usual rule, once its own count has passed with the leader among those who agree.
func (k *Kernel) WeighEarly(h *Hearing) {
	if !k.movable(h) || !h.Awaited() || !h.mayHint(leader) {
		return
	}
	if _, given := h.state.Record.Text(h.template, leader); given {
		k.touch(k.wordings(h.waiting[0], h, h.frozen(), []int{leader}))
	}
}

// Parent returns the hearing whose text is being weighed early, as long as no question has come from it and one still may; or else nil.
func (k *Kernel) Parent(h *Hearing) *Hearing {
	if h.state.Joined > 0 || !h.OnWordings() {
		return nil
	}
	if parent := k.Hearing(h.state.Origin.Parent.ID); parent != nil && parent.Awaited() {
		return parent
	}
	return nil
}

// ParentSeats returns how many seats had been called on the subject, when this hearing on its wordings was.
func (h *Hearing) ParentSeats() int { return len(h.state.Origin.Parent.Seats) }
