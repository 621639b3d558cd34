package steering

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A payout needs a larger count than a first call gives it, and a text needs a hearing of its own. Each would take
// a model's latency and two trips through the log after the first reveals. Hints let them begin with the first commitments.

// heedHints does what a hearing's hints call for.
func (s *Steering) heedHints(h *kernel.Hearing, p *plan) {
	if !p.Weighed && h.HasEarlyText() {
		p.Weighed = true
		s.k.WeighEarly(h)
	}
}

// weighEarly makes the first call of a hearing on a text, while its questions still wait on the count, and reports whether they do.
func (s *Steering) weighEarly(h *kernel.Hearing, p *plan) bool {
	parent := s.k.Parent(h)
	if parent == nil {
		return false
	}
	q := parent.Waiting()[0]
	ladders := q.Ladders()
	t, v := count.Tally{Ladders: ladders, Needs: ladders.Plain}, s.survey(h, p)
	o := s.outlook(v, &t)
	needed, seats := h.Seats(), readers(t.Needs, parent.Seats())
	if h.Seats() == 0 {
		least := seats
		needed, seats = s.call(v, &t, o, s.spare(v, q))
		seats = max(seats, least)
	}
	if seats > h.Seats() && s.is.Budget.allows(h) {
		s.lane(s.k.WaitsAs(q)).Calls.note(h, seats-h.Seats())
		s.lookAhead(v, seats)
		s.excuse(v, p, seats)
		s.callSeats(h, seats, needed)
		s.foretell(h, p, &t)
		v = s.survey(h, p)
	}
	if _, covered := o.suffice(v, &t); covered {
		s.close(h, p)
	}
	s.k.Hush(h, kernel.Hush{Commits: s.hush(v, t, false).Commits, Reveals: h.Seats()})
	p.Alarm = s.now.Clock + shortPause
	return true
}

// convictHinters benches those whose votes belie their hints.
func (s *Steering) convictHinters(h *kernel.Hearing, from int) {
	for seat := range h.Paying().All {
		if seat >= from && h.Belies(seat) {
			s.is.Validators[h.Seat(seat).Validator].Score = wholeScore
		}
	}
}

func readers(l ballot.Ladder, seats int) int {
	if rungs := l.UpTo(min(seats, kFollow)); len(rungs) > 0 {
		return rungs.Top().Seats
	}
	return 0
}
