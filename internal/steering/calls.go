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
	p.Urgent = urgent
	s.k.Hurry(v.Hearing, urgent)
	s.lookAhead(v, seats)
	s.markOverdue(v, p)
	s.excuse(v, p, seats)
	p.Stuck, p.Wanted = certificate.Moment{}, 0
	s.callSeats(v.Hearing, seats, spare)
	s.foretell(v.Hearing, p, &want.first)
	if p.Weighed && called < mostReaders {
		s.k.WeighEarly(v.Hearing) // so that the hearing on its text grows too
	}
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
	case kHotText > 0 && v.OnWordings():
		return s.k.Docket(q) > s.settings.BusyDocket || v.Appeal()
	case v.Appeal():
		return seats <= wideCall
	case seats > wideCall && !s.hot(q), s.followsHint(v, seats, q):
		return false
	}
	hasText := v.Judged() && !p.Sure // One that starts sure has saved a call.
	isLate := v.Seats() > 0 || q.Repeats() > 0 && s.wasClear(v.Hearing)
	return isLate || hasText || s.k.Docket(q) > kBusy*s.settings.BusyDocket
}

// readsLean reports whether all the seats of a call should read no more sites than they must.
func (s *Steering) readsLean(v *survey, seats int, q *kernel.Question) bool {
	switch {
	case v.WasParked(), s.isUnhurried(v, q):
		return true
	case v.Appeal():
		return false
	case seats > wideCall, s.hasSlack(v, q) && s.readsQuickly(v), s.followsHint(v, seats, q):
		return true
	}
	return seats > s.settings.LeanAbove && !s.hot(q)
}

const (
	// A seat that leaves a site unread waits for the slower of two readings, in place of the middle one of three. That takes this percent of the time.
	leanReading = 140
	// quickReading is the most that a seat may usually take, apart from its trip to the log, for that to cost little.
	quickReading = 2500 * time.Millisecond
)

// followsHint reports whether a call is the prompt one for a payout on a quiet contract. Its thirty seats' third sites
// would save about as much time as the third sites of five seats save elsewhere.
func (s *Steering) followsHint(v *survey, seats int, q *kernel.Question) bool {
	isPrompt := v.Paying().Len() > 0 && v.count[answered] == 0 && seats > 2*v.Seats()
	return isPrompt && s.k.Docket(q) <= s.settings.BusyDocket && s.readsQuickly(v)
}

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
