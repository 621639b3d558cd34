package kernel

import (
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A seal is known a little before the log brings it, and so are the draws that it makes. This file lets seats begin to read in
// that time. It works on copies and changes nothing, since nodes hear of a seal at different moments, or not at all.

// Drawing yields the first hearings that a height has called, as its seal is going to draw them. Each is a copy
// that holds until the next. It passes over those in which no validator that this kernel serves has one of the first so many seats.
func (k *Kernel) Drawing(height uint64, seed record.Digest, seats int) func(yield func(*Hearing) bool) {
	return func(yield func(*Hearing) bool) {
		var order []record.Validator
		var drawn Hearing
		for i, h := range k.undrawn {
			ahead(k.undrawn, i).fetchDrawing()
			draw := h.state.Record.Draw
			if draw.Height != height || h.Appeal() || !h.inMemory || len(h.waiting) == 0 {
				continue
			}
			draw.Seed = draw.SeedFrom(seed)
			if order = h.roster.AppendOrder(order[:0], draw, seats); !slices.ContainsFunc(order, k.host.Serves) {
				continue
			}
			drawn = *h
			drawn.state.Record.Draw, drawn.order, drawn.isDrawn = draw, order, true
			if !yield(&drawn) {
				return
			}
		}
	}
}

// EmptyTally returns what [Question.Tally] would for a question, before a hearing has any seats.
func (h *Hearing) EmptyTally(q *Question) count.Tally {
	return certificate.NewCounter(&q.state.Record, q.asked, &h.state.Record, h.roster).Tally()
}

// Calling returns the duties that [Kernel.Seat] would give in the first call of a hearing from [Kernel.Drawing].
func (k *Kernel) Calling(h *Hearing, seats, spare int, urgent bool) (duties []Duty) {
	payer, _, _ := strings.Cut(h.caller, "/") // Holders and watches spend their owner's tokens.
	var m *Matter
	for seat, v := range h.Order(seats) {
		if !k.host.Serves(v) {
			continue
		} else if m == nil {
			m = h.describe()
			m.Case = m.Case.Copy() // The next block may date the hearing's own.
		}
		duties = append(duties, Duty{Kind: Sit, To: v, Matter: m, Payer: payer, Guests: h.state.Guests, Spare: seat >= spare, Urgent: urgent})
	}
	return duties
}
