package steering

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
)

// wideCall is as many seats as it is worth calling before asking whether the pages were moving.
const wideCall = 64

// seat makes the call that a forecast wants, if the budget allows.
func (s *Steering) seat(v *survey, p *plan, want want, waiting []*kernel.Question) {
	called, seats := v.Seats(), want.seats
	if v.OnWordings() && called <= wideCall {
		seats = max(min(seats, 2*wideCall), readers(waiting[0].Tally().Needs, v.ParentSeats()))
	}
	if s.putsOff(v, p, seats, waiting) {
		return
	}
	if !s.is.Budget.allows(v.Hearing) {
		s.awaitCredit(v.Hearing, p)
		return
	}
	s.lane(p.Payer).Calls.note(v.Hearing, seats-called)
	spare, urgent := s.haste(v, p, seats, want.needed, waiting[0])
	p.Lean = !urgent
	s.k.Hurry(v.Hearing, urgent)
	s.lookAhead(v, seats)
	s.markOverdue(v, p)
	s.excuse(v, p, seats)
	p.Stuck, p.Wanted = certificate.Moment{}, 0
	s.callSeats(v.Hearing, seats, spare)
	if p.Weighed && called < kFollow {
		s.k.WeighEarly(v.Hearing)
	}
	s.foretell(v.Hearing, p, &want.first)
	s.k.Demand() // On a quiet log, nothing else would show that a seat has yet to see its call.
}

// callSeats brings a hearing up to so many seats. No seat is called in any other way.
func (s *Steering) callSeats(h *kernel.Hearing, seats, spare int) {
	called := h.Seats()
	s.k.Seat(h, seats, spare)
	s.is.Budget.spend(h.Seats() - called)
}

// haste returns from which seat those of a call read no more sites than they must, and whether they are urgent.
func (s *Steering) haste(v *survey, p *plan, seats, needed int, q *kernel.Question) (spare int, urgent bool) {
	switch {
	case s.isUrgent(v, p, seats, q):
		return seats, true
	case s.readsLean(v, seats, q):
		return 0, false
	}
	return needed, false
}

// isUrgent reports whether all the seats of a call should read every site at once. The longest waits are those
// of a question that is slow to be accepted, and then has an appeal of its own or ahead of it.
func (s *Steering) isUrgent(v *survey, p *plan, seats int, q *kernel.Question) bool {
	switch {
	case v.Limits().Thrifty, s.isUnhurried(v, q), v.WasParked(), s.overworked():
		return false
	case v.Appeal() && kLate > 0:
		return seats-v.Seats() <= wideCall && (s.holdsUpMany(v, q) || s.isOlder(v, q, kLate))
	case v.Appeal():
		return seats <= wideCall
	case seats > wideCall && !s.hot(q), kQuietPay > 0 && seats-v.Seats() > kQuietPay && s.k.Docket(q) <= s.settings.BusyDocket && s.now.Clock-q.Since() < 3500*time.Millisecond:
		return false
	}
	hasText := v.Judged() && !p.Sure // One that starts sure has saved a call.
	return v.Seats() > 0 || hasText || s.k.Docket(q) > kBusy*s.settings.BusyDocket
}

// readsLean reports whether all the seats of a call should read no more sites than they must.
func (s *Steering) readsLean(v *survey, seats int, q *kernel.Question) bool {
	switch {
	case v.WasParked(), s.isUnhurried(v, q):
		return true
	case v.Appeal():
		return kEarly > 0 && s.k.Docket(q) <= 1 && !s.isOlder(v, q, kEarly)
	case seats > wideCall, kSlack == 0 && s.hasSlack(v, q) && s.readsQuickly(v), kQuietPay > 0 && (kStory == 0 || v.Seats() > 0) && seats-v.Seats() > kQuietPay && s.k.Docket(q) <= s.settings.BusyDocket:
		return true
	}
	return seats > s.settings.LeanAbove && !s.hot(q)
}

// quickReading is the most that a seat may usually take, apart from its trip to the log, for a site that it has left unread to cost little.
// It waits for the slower of two readings in place of the middle one of three, which is about two fifths longer.
const quickReading = 2500 * time.Millisecond

func (s *Steering) readsQuickly(v *survey) bool {
	g := s.is.Reading[v.Template()]
	return g != nil && !g.isGuess() && g.Usual-s.is.Step.Usual < quickReading
}

// excuse notes the seats that are not to be marked if they never answer: those that have been already, and those that are called while away.
func (s *Steering) excuse(v *survey, p *plan, seats int) {
	isExcused := func(i int) bool {
		if i < v.Seats() {
			return v.is(i, silent)
		}
		if v.is(i, doubted) {
			return s.behind(v.Hearing, v.order[i])
		}
		return v.is(i, away)
	}
	for i := range seats {
		if isExcused(i) {
			p.Excused = ballot.SetOf(seats, func(i int) bool { return p.Excused.Has(i) || isExcused(i) })
			return
		}
	}
}

func (s *Steering) isOlder(v *survey, q *kernel.Question, tenths int) bool {
	g := s.is.Reading[v.Template()]
	return g != nil && s.now.Clock-q.Since() > Clock(tenths)*g.Usual/10+Clock(q.StageNumber()-1)*v.Limits().Window
}
