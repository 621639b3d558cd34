package steering

import (
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/spending"
)

// Nearly every seat agrees, in a hearing that passes. Standings count those already, so a timesheet takes them from
// there when it is read, and an ordinary hearing costs it nothing. Only the other seats are entered here.

// Agreed returns, for each validator, how many such seats it has ever had.
func (s *Steering) Agreed() []uint64 {
	agreed := make([]uint64, len(s.is.Validators))
	for v := range agreed {
		agreed[v] = s.is.Validators[v].Sat - s.is.Validators[v].Marked
	}
	return agreed
}

// enterVotes takes the seats, from one on, of a hearing that failed or waited out a fault. It shows nobody to be wrong or missing.
func (s *Steering) enterVotes(h *kernel.Hearing, from int) {
	for i := from; i < h.Seats(); i++ {
		if seat := h.Seat(i); seat.Revealed() {
			s.Timesheet.Of(seat.Validator).Votes++
		}
	}
}

// enterMarked takes a seat that dissented or gave no vote, in a hearing that passed.
func (s *Steering) enterMarked(h *kernel.Hearing, seat kernel.Seat) {
	work := s.Timesheet.Of(seat.Validator)
	switch {
	case s.k.Void(h, seat.Validator):
	case seat.Revealed():
		work.Votes++
		work.Dissent(spending.Dissent{Unix: s.now.Unix, Hearing: h.ID(), Question: h.Opener()})
	default:
		work.Absences++
	}
}
