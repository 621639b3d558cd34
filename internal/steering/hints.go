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

// weighEarly calls the seats of a hearing on a text, while its questions still wait on the count, and reports whether they do.
func (s *Steering) weighEarly(h *kernel.Hearing, p *plan) bool {
	parent := s.k.Parent(h)
	if parent == nil {
		return false
	}
	q := parent.Waiting()[0]
	ladders := q.Ladders()
	t, v := count.Tally{Ladders: ladders, Needs: ladders.Plain}, s.survey(h, p)
	o := s.outlook(v, &t)
	var needed, seats int
	if h.Seats() == 0 {
		needed, seats = s.call(v, &t, o, s.spare(v, q))
	}
	if seats = max(seats, readers(t.Needs, parent.Seats())); seats > h.Seats() && s.is.Budget.allows(h) {
		s.lane(s.k.WaitsAs(q)).Calls.note(h, seats-h.Seats())
		s.k.Hurry(h, kHotText > 0 && s.k.Docket(q) > s.settings.BusyDocket)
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

// mostReaders is enough seats to do without three.
const mostReaders = 15

// readers returns the fewest seats that a hearing on a text should have, if that on its subject has so many. They are the same
// validators, so a seat that is missing from one will be missing from the other. Those that have read need no page again.
func readers(rungs ballot.Ladder, parentSeats int) int {
	if rungs = rungs.UpTo(min(parentSeats, mostReaders)); len(rungs) > 0 {
		return rungs.Top().Seats
	}
	return 0
}

// convictHinters benches those whose votes belie their hints.
func (s *Steering) convictHinters(h *kernel.Hearing, from int) {
	for seat := range h.Paying().All {
		if seat >= from && h.Belies(seat) {
			s.is.Validators[h.Seat(seat).Validator].Score = wholeScore
		}
	}
}
