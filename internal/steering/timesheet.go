package steering

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/spending"
)

// enterSeats puts a decided hearing's seats on the timesheet, from one on. Every vote is work done.
// But a hearing that failed, or waited out a fault, is not telling: it shows nobody to be wrong or missing.
func (s *Steering) enterSeats(h *kernel.Hearing, from int, telling bool, strays ballot.Set) {
	for i := from; i < h.Seats(); i++ {
		seat := h.Seat(i)
		work := s.Timesheet.Of(seat.Validator)
		if seat.Revealed() {
			work.Votes++
		} else if telling && !s.k.Void(h, seat.Validator) {
			work.Absences++
		}
		if strays.Has(i) {
			work.Dissent(spending.Dissent{Unix: s.now.Unix, Hearing: h.ID(), Question: h.Opener()})
		}
	}
}
