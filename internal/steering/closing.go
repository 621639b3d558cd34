package steering

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A count waits for the slowest of its reveals, and among five seats or thirty, one usually has a hall that is behind the log.
// So each call tells the seats at which commitments [outlook.suffice] will find the count covered.
// If steering closes sooner than that, the seat waits for its hall. If it closes later, the seat reveals twice.

// foretell follows a call for a count.
func (s *Steering) foretell(h *kernel.Hearing, p *plan, t *count.Tally) {
	s.k.Foretell(h, func() (closing kernel.Closing) {
		closing.Rungs = t.Needs.UpTo(h.Seats())
		if dissent := kernel.Dissent(t); dissent > 0 {
			closing.Rungs = despite(dissent, closing.Rungs, h.Seats())
		}
		if t.Revealed == 0 && h.Paying().Len() > 0 { // The first reveals will bear the hint out.
			closing.Later = t.Ladders.Sure.UpTo(h.Seats())
		}
		if !h.OnWordings() {
			closing.Passages, closing.Texts = s.lacksPassages(h, p, t), h.LacksTexts(t.Agreed)
		}
		return closing
	})
}

// despite returns the commitments that cover a divided count. Those who differ reach no bar, and four seats in five are enough without one.
func despite(dissent int, rungs ballot.Ladder, seats int) (needed ballot.Ladder) {
	for _, r := range rungs {
		needed = append(needed, ballot.Rung{Seats: r.Seats, Bar: r.Bar + dissent})
	}
	return append(needed, ballot.Rung{Seats: seats, Bar: 4*seats/5 + 1})
}
