package steering

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A count waits for the slowest of its reveals, and among five seats or thirty, one usually has a hall that is behind the log.
// So each seat is told, with its call, at which commitments [outlook.suffice] will find the count covered.
// If steering closes sooner than that, the seat waits for its hall. If it closes later, the seat reveals twice.

// foretell follows a call for a count.
func (s *Steering) foretell(h *kernel.Hearing, p *plan, t *count.Tally) {
	s.k.Foretell(h, func() (closing kernel.Closing) {
		closing.Rungs = t.Needs.UpTo(h.Seats())
		if kernel.Dissent(t) > 0 { // No bar need be in sight, so it goes by four seats in five.
			closing.Rungs = ballot.Ladder{{Seats: h.Seats(), Bar: 4*h.Seats()/5 + 1}}
		}
		if !h.OnWordings() {
			closing.Passages, closing.Texts = s.lacksPassages(h, p, t), h.LacksTexts(t.Agreed)
		}
		return closing
	})
}
