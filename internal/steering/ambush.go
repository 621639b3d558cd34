package steering

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
)

// hearsOut holds back an ordinary count that has passed, while seats that are at work could put it under the floor, and reports whether it does.
// One honest hint has a sure count called. Liars who hold most of a low rung could otherwise pass a "no" just by answering before those seats.
func (s *Steering) hearsOut(h *kernel.Hearing, p *plan) bool {
	if h.OnWordings() || !s.couldBeOutvoted(h, h.Seats()) {
		return false
	}
	v := s.surveyShared(h, p)
	if v.expected() == 0 || !s.couldBeOutvoted(h, v.count[answered]+v.expected()) {
		return false
	}
	if v.unclosed > 0 {
		s.close(h, p)
		v = s.surveyShared(h, p)
	}
	p.Alarm, p.Awaits = min(v.nextDue, s.now.Clock+leastDeadline), v.awaits
	return true
}

// couldBeOutvoted reports whether some question's ordinary count has passed with too few, if so many seats were to answer.
func (s *Steering) couldBeOutvoted(h *kernel.Hearing, answers int) bool {
	floor := ballot.Strictness{}.Floor(answers)
	for _, q := range h.Waiting() {
		if s.k.Held(q) || q.Aside() || q.IsCheck() {
			continue
		}
		if t := q.Tally(); t.State.Passes() && !t.Sure && t.Agreed.Len() < floor {
			return true
		}
	}
	return false
}
