package steering

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Parked hearings wait in one of two lines.
const (
	queued kernel.Line = iota // for the network to be able to work; in the order that their patience ends
	timed                     // for a few validators, or one subject's sources; in the order of their next tries
)

const (
	quarantineCheck = 5 * time.Second
	soonestRetry    = 2 * time.Second
	latestRetry     = 30 * time.Second // for validators; sources are given ever longer
	checkEvery      = 500 * time.Millisecond
	resumeOver      = 12 * time.Second // as many as may be live are resumed in about this time
)

func (s *Steering) mostLive() int { return s.settings.MostLive * s.k.Roster().Size() }

// room is how many more hearings may be under way. Each makes work for every node, so a
// network that is short of processors finishes more by having fewer.
func (s *Steering) room() int {
	if s.strained() {
		return s.mostLive()/3 - s.is.Live
	}
	return s.mostLive() - s.is.Live
}

// resume brings back the hearings whose time has come, and then the oldest of the queue, as there is room.
func (s *Steering) resume() {
	elapsed := min(s.now.Clock-s.is.Resumed, time.Second)
	s.is.Resumed = s.now.Clock
	room := min(int(Clock(s.mostLive())*elapsed/resumeOver)+1, s.room())
	room -= s.k.Resume(queued, s.now.Clock, room)
	if !s.dark() {
		room -= s.k.Resume(timed, s.now.Clock, room)
	}
	if !s.dark() && !s.pressed() {
		s.k.Resume(queued, never, room)
	}
	if s.k.Census().Parked > 0 && s.now.Clock >= s.is.Demanded+soonestRetry {
		s.is.Demanded = s.now.Clock
		s.k.Demand() // on a quiet log, those who have come back have no other way to show it
	}
}

func deadline(waiting []*kernel.Question) Clock {
	soonest := never
	for _, q := range waiting {
		soonest = min(soonest, q.Deadline())
	}
	return soonest
}

// lastTry is the time that a hearing is given, if it begins or is resumed with little or no patience left.
const lastTry = 15 * time.Second

// limit is when the first of some questions must end its stage, even if seats are still at work.
// Slowness is a fault like any other, and queues, repeats and wordings all come out of one patience.
func (p *plan) limit(waiting []*kernel.Question) Clock {
	if waiting[0].CanDoWithout() {
		return deadline(waiting)
	}
	return max(deadline(waiting), p.Entered+lastTry)
}

// retryBy is the latest time for the next try of a parked hearing. An appeal that
// has waited for its links in vain must have the time to be heard without them.
func (p *plan) retryBy(h *kernel.Hearing, waiting []*kernel.Question) Clock {
	if due := waiting[0].LinksDue(); h.Appeal() && p.Entered < due {
		return due
	}
	return deadline(waiting)
}

// queues parks a hearing that has no seats yet, if the network cannot take it on now.
func (s *Steering) queues(h *kernel.Hearing, waiting []*kernel.Question) bool {
	shortHanded := s.is.Present < ballot.Strictness{}.Floor(s.k.Roster().Size())
	full := s.room() <= 0 || shortHanded && s.pressed()
	if h.Appeal() { // It goes ahead of new questions, but holders' appeals have no ration to bound them.
		full = s.is.Live >= 2*s.mostLive()
	}
	if !full || h.WasParked() || s.now.Clock >= deadline(waiting) {
		return false
	}
	s.k.Park(h, queued, deadline(waiting), record.Slow)
	return true
}

// fewestExcuses are more than liars could give, with hardly an answer beside them.
const fewestExcuses = 16

// unreadable reports whether it is the subject that is in trouble, so that more seats would only say so too.
// Everyone is still asked, once, before a question runs out of patience.
func (s *Steering) unreadable(v *survey, waiting []*kernel.Question) bool {
	return v.excuses >= fewestExcuses && 8*(v.count[answered]+v.count[hidden]) <= v.excuses && s.now.Clock < deadline(waiting)
}

// wait deals with a hearing that expects no more answers, and can call nobody who would help. It
// reports whether it has set the alarm, or parked the hearing.
//
// It waits for any seat that is off the log or reports trouble, until the question's patience is
// over. A seat that is on the log and reports nothing gets one more deadline.
func (s *Steering) wait(v *survey, p *plan, waiting []*kernel.Question) bool {
	h := v.Hearing
	if p.Stuck.IsZero() {
		p.Stuck = s.now
	}
	s.findWithholders(v, p)
	trouble, worthWaiting := s.missing(v, p)
	withheld := h.Seats() == h.Validators() && !slices.ContainsFunc(waiting, func(q *kernel.Question) bool {
		t := q.Tally()
		return t.Agreed.Len()+worthWaiting >= t.Needs.Top().Bar
	})
	age, until := s.now.Clock-h.Called().Clock, deadline(waiting)
	switch {
	case s.k.Deserted(h) && waiting[0].MayRepeat():
		s.k.Repeat(h)
		return false
	case withheld, s.k.Deserted(h) && waiting[0].CanDoWithout():
		s.k.GiveUp(h, record.Well)
		return false
	case s.now.Clock >= until:
		s.k.GiveUp(h, trouble)
		return false
	case s.dark():
		s.k.Park(h, queued, until, trouble)
	case s.unreadable(v, waiting):
		s.k.Park(h, timed, min(s.now.Clock+max(age/2, soonestRetry), p.retryBy(h, waiting)), trouble)
	case s.now.Clock >= p.Stuck.Clock+s.parksAfter(v, p, waiting[0]):
		s.k.Park(h, timed, min(s.now.Clock+min(max(age/8, soonestRetry), latestRetry), p.retryBy(h, waiting)), trouble)
	default:
		s.k.Demand()
		p.Alarm = s.now.Clock + checkEvery
	}
	return true
}

// lastChance is how long after its call an honest seat has surely spoken, if only to say that it is slow.
// The usual time to commit is no guide to that, since most answers may be remembered ones.
func (s *Steering) lastChance() Clock { return record.LongTask + shortPause + s.timeToReveal() }

func (s *Steering) lastChanceEnds(seat kernel.Seat) Clock {
	v := &s.is.Validators[seat.Validator]
	end := max(seat.Since, v.Returned) + s.lastChance()
	if seat.Closed > 0 { // Revealing takes no model.
		end -= record.LongTask * 3 / 4
	}
	return max(end, v.Hindered+record.HealthEvery+s.timeToReveal()) // One that is just back may yet report that it is slow.
}

// mayYetPass reports whether the seats that are on the log, and have not had their last chance, could complete
// a count. An appeal that can no longer overturn its answer still waits for them, so that it is lost and does not lapse.
func (s *Steering) mayYetPass(v *survey, p *plan, q *kernel.Question) bool {
	t, coming := q.Tally(), v.expected()
	if p.Stuck.IsZero() || s.now.Clock < p.Stuck.Clock+s.lastChance() {
		coming += v.count[silent]
	}
	return t.Agreed.Len()+coming >= t.Needs.Top().Bar
}

// findWithholders notes the seats that have stayed silent through their last chance, though on the log
// and with no queue for all of it. Going away afterward earns no other.
func (s *Steering) findWithholders(v *survey, p *plan) {
	p.Withheld = ballot.SetOf(v.Seats(), func(i int) bool {
		seat := v.Seat(i)
		validator := &s.is.Validators[seat.Validator]
		return p.Withheld.Has(i) || v.stances[i] == silent && validator.Heard >= p.Stuck.Height && validator.Advanced >= s.lastChanceEnds(seat)
	})
}

// mostChances is how many last chances a hearing stays in memory for, while its silent seats come and go.
const mostChances = 6

// parksAfter is how long a hearing that is stuck keeps its seats. Parking forgets who has had
// a last chance, but it is also how a seat that has excused itself comes to be called again.
func (s *Steering) parksAfter(v *survey, p *plan, q *kernel.Question) Clock {
	switch t := q.Tally(); {
	case t.Agreed.Len()+v.stopped >= t.Needs.Top().Bar:
		return 0
	case v.count[silent] == 0 && p.Withheld.Len() == 0:
		return 2 * s.timeToCommit(v.Hearing)
	case v.excuses > 0:
		return s.lastChance() + s.timeToReveal()
	}
	return mostChances * s.lastChance()
}

// missing returns the commonest trouble among those who have not answered, and how many of
// the seats are worth waiting for: all but those seen to be running through one more deadline.
func (s *Steering) missing(v *survey, p *plan) (commonest record.Trouble, worthWaiting int) {
	var troubles [record.Troubles]int
	withholding := 0
	for i, stance := range v.stances[:v.Seats()] {
		seat := v.Seat(i)
		switch {
		case s.k.Void(v.Hearing, seat.Validator): // It has left for good.
		case stance > answered && p.Withheld.Has(i):
			withholding++
		case stance == away:
			troubles[s.trouble(v.Hearing, seat)]++
		case stance == silent:
			troubles[record.Slow]++
		}
	}
	if withholding > ballot.Liars(v.Validators()) {
		troubles[record.Slow] += withholding // they cannot all be liars
	}
	for _, n := range troubles {
		worthWaiting += n
	}
	if v.Seats() < v.Validators() && v.excuses == 0 {
		for _, validator := range s.members {
			troubles[validator.Trouble()]++
		}
	}
	commonest = record.Slow
	for t := record.Well + 1; t < record.Troubles; t++ {
		if troubles[t] > troubles[commonest] {
			commonest = t
		}
	}
	return commonest, worthWaiting
}
