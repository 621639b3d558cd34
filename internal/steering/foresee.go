package steering

import "github.com/tallyhall/tallyhall/internal/kernel"

// ForeseeAppeal returns the duties that the first call of a hearing from [kernel.Kernel.Foresee] will probably give.
// It changes nothing. It returns none while hearings may have to wait for their turns or for credit.
func (s *Steering) ForeseeAppeal(h *kernel.Hearing) []kernel.Duty {
	q := h.Waiting()[0]
	if !s.callsAtOnce() && kFore == 0 || s.k.Held(q) {
		return nil
	}
	seats, spare, urgent := s.firstCall(h, q)
	return s.k.Calling(h, seats, spare, urgent)
}
