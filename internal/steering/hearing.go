package steering

import (
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

const never = Clock(math.MaxInt64)

// A stance is where one seat stands.
type stance uint8

const (
	awaited  stance = iota // it is expected to commit
	hidden                 // it has, and is expected to reveal
	answered               // it has revealed
	silent                 // it is overdue, though present and able as far as anyone knows
	away                   // it is off the log, or has reported trouble
	doubted                // it is benched or behind, and yet to be called
	stances
)

// A survey is one look at a hearing.
type survey struct {
	*kernel.Hearing
	stances  []stance           // of its seats, and then of those who would come next
	order    []record.Validator // of all those, if it has looked ahead
	count    [stances]int
	unclosed int // commitments
	mixed    int // answers whose sites were out of step
	excuses  int // seats that have trouble with this one subject,
	stopped  int // and those of them that have stopped trying
	queued   int // seats that have yet to commit, and say that their models have a queue
	behind   int // seats whose validators are only behind the log
	nextDue  Clock
	awaits   uint64 // see [plan]
}

func (v *survey) expected() int { return v.count[awaited] + v.count[hidden] }

// steer makes the moves that a hearing needs now, and sets its alarm.
func (s *Steering) steer(h *kernel.Hearing) {
	if s.k.Hearing(h.ID()) == nil || !h.Drawn() {
		return
	}
	p := s.plans.of(h)
	s.timeSeats(h, p.Looked.Height)
	excused := max(p.Looked.Clock, p.Entered) // One that is back from the shelf has had no look.
	if p.Queued {
		s.k.NoteQueue(h, excused)
		excused = s.now.Clock
	}
	p.Looked, p.Queued, s.latestTrend = s.now, false, nil
	s.k.Hush(h, kernel.Hush{})
	paced := s.k.Ration(h, excused)
	if s.seeksPassage(h, p) {
		s.plans.keep(h, p)
		return
	}
	s.decide(h, p)
	if h.Awaited() {
		s.waiting = append(s.waiting[:0], h.Waiting()...) // Moves change the kernel's own.
		s.advance(h, p, s.waiting)
		clear(s.waiting)
	}
	if paced && h.Awaited() && h.Waiting()[0].Aside() { // Its turn has come.
		p.Alarm = s.now.Clock + 1
	}
	if !h.Awaited() && s.k.Hearing(h.ID()) != nil {
		s.windDown(h, p)
	}
	if s.k.Hearing(h.ID()) == nil {
		s.dismiss(p)
		s.plans.drop(p)
		return
	}
	s.plans.keep(h, p)
}

// reading returns the gauge for a hearing's kind of work.
func (s *Steering) reading(h *kernel.Hearing) *gauge {
	name := h.Template()
	if s.is.Reading[name] == nil {
		s.is.Reading[name] = newGauge(firstReading)
	}
	return s.is.Reading[name]
}

// timeSeats learns from the commitments and reveals since a height.
func (s *Steering) timeSeats(h *kernel.Hearing, since uint64) {
	for i := range min(h.Seats(), s.k.Roster().Committee) {
		switch seat := h.Seat(i); {
		case seat.Revealed > since:
			s.is.Step.observe(seat.Took)
		case seat.Committed > since && seat.Closed == 0 && !h.OnWordings():
			g := s.reading(h) // A queue may explain a slow seat, but the oldest work passes it by.
			g.observe(max(seat.Took-s.is.Pressure, min(seat.Took, g.Usual)))
		}
	}
}

const leastDeadline = time.Second

func (s *Steering) timeToCommit(h *kernel.Hearing) Clock {
	return max(percent(s.reading(h).Usual+s.is.Pressure, s.settings.Deadline), leastDeadline)
}

func (s *Steering) timeToReveal() Clock {
	return max(percent(s.is.Step.Usual, s.settings.Deadline), leastDeadline)
}

// allSlow is how many deadlines are allowed while most of a hearing's seats have yet to
// commit. That is more likely a slow subject than slow validators, and others would be as slow.
const allSlow = 3

// survey returns one that holds until the next is made.
func (s *Steering) survey(h *kernel.Hearing) *survey {
	v := &s.latest
	*v = survey{Hearing: h, stances: append(v.stances[:0], make([]stance, h.Seats())...), nextDue: never}
	toCommit, toReveal, heard := s.timeToCommit(h), s.timeToReveal(), 0
	for i := range v.stances {
		if seat := h.Seat(i); seat.Committed > 0 || seat.Trouble != record.Well {
			heard++
		}
	}
	for i := range v.stances {
		seat := h.Seat(i)
		due := seat.Since + toCommit
		if s.now.Clock >= due && 3*heard < h.Seats() {
			due = seat.Since + allSlow*toCommit
		}
		if due > seat.Since+record.LongTask { // A past backlog may have stretched the gauge.
			due = min(due, s.lastChanceEnds(seat))
		}
		if s.hasQueue(h, seat) {
			v.queued++
			if !s.pressed() { // Most have none, and can stand in for it.
				due = min(due, seat.Since+s.lastChance())
			}
		}
		switch {
		case seat.Revealed > 0:
			v.stances[i] = answered
			v.mixed += oneIf(h.Mixed(i))
		case s.trouble(h, seat) != record.Well:
			v.stances[i] = away
			v.behind += oneIf(seat.Trouble == record.Well && s.behind(h, seat.Validator))
			v.excuses += oneIf(seat.Trouble != record.Well)
			v.stopped += oneIf(seat.Trouble != record.Well && seat.Trouble != record.Slow)
		case seat.Closed > 0:
			v.stances[i], due = hidden, seat.Since+toReveal
		case seat.Committed > 0:
			v.stances[i], due = hidden, never
		}
		if v.stances[i] <= hidden && s.now.Clock >= due {
			v.stances[i] = silent
		} else if v.stances[i] <= hidden {
			v.nextDue, v.awaits = min(v.nextDue, due), v.awaits|bitOf(seat.Validator)
		}
		v.unclosed += oneIf(seat.Committed > 0 && seat.Closed == 0)
		v.count[v.stances[i]]++
	}
	return v
}

// trouble returns what keeps a seat from its next step, as far as is known. Revealing takes no model.
func (s *Steering) trouble(h *kernel.Hearing, seat kernel.Seat) record.Trouble {
	switch v := &s.is.Validators[seat.Validator]; {
	case s.k.Void(h, seat.Validator):
		return record.Offline
	case seat.Committed > 0 && !v.Absent:
		return record.Well
	case v.Away:
		return v.Trouble()
	}
	return seat.Trouble
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// decide has the kernel act on the counts that have a verdict, unless a split is to be read again.
func (s *Steering) decide(h *kernel.Hearing, p *plan) {
	if h.Appeal() {
		s.k.GiveWay(h)
	}
	decided, again := false, false
	for _, q := range h.Waiting() {
		if s.k.Held(q) || q.Aside() {
			continue
		}
		t := q.Tally()
		again = again || t.State == count.Split && s.deservesAnother(h, p, q)
		decided, p.Passed = decided || t.State.Decided() || t.State == count.Unheard, p.Passed || t.Ended().State.Passes()
		if t.Sure && !h.OnWordings() && s.settings.RecallPayouts > 0 {
			s.is.Paid[h.Subject().Pages] = payout{Vote: h.Vote(t.Leader), At: s.now.Clock}
		}
	}
	if again {
		s.k.Repeat(h)
	}
	if decided {
		s.k.Decide(h)
	}
}

// advance takes a hearing toward a verdict for the questions that still lack one.
func (s *Steering) advance(h *kernel.Hearing, p *plan, waiting []*kernel.Question) {
	waiting = slices.DeleteFunc(waiting, s.k.Held)
	if len(waiting) == 0 {
		s.k.Park(h, s.now.Clock, record.Well)
		return
	}
	if s.now.Clock < h.Due() {
		s.k.Park(h, h.Due(), record.NoPages)
		return
	}
	if !s.takeOn(h, p, waiting) {
		return
	}
	waiting = slices.DeleteFunc(waiting, (*kernel.Question).Aside)
	if len(waiting) == 0 {
		p.Alarm = s.now.Clock + 1
		return
	}
	if rest := s.rest(h, waiting); rest > 0 {
		s.k.Park(h, s.now.Clock+rest, record.Slow)
		return
	}
	if h.Seats() == 0 {
		p.Sure = slices.ContainsFunc(waiting, func(q *kernel.Question) bool { return s.startsSure(h, q) })
	}
	v := s.survey(h)
	want := s.forecast(v, p, waiting)
	want.hopeless = want.hopeless && !(h.Appeal() && s.mayYetPass(v, p, waiting[0]))
	closes, seats := v.unclosed > 0 && (want.covered || v.count[awaited] == 0), h.Seats()
	if closes {
		s.close(h, p)
	}
	switch {
	case s.now.Clock >= s.limit(p, waiting):
		if s.outOfPatience(v, p, waiting) {
			return
		}
	case s.readsAgain(v, p, want, waiting[0]) && s.hasTimeToRepeat(h, p, waiting...):
		if v.expected() <= v.count[answered]/4 {
			s.findWithholders(v, p) // A last chance that has passed in this reading is not given again in the next.
			s.k.Accuse(h, p.Withheld.Union(ballot.SetOf(h.Validators(), h.Accused)))
			s.k.Repeat(h)
		}
	case s.dropsText(v, want, waiting[0]):
		s.k.GiveUp(h, record.Well)
	case want.hopeless:
		s.k.EndHopeless(h)
	case want.seats > h.Seats() && !s.unreadable(v, waiting):
		s.seat(v, p, want, waiting)
	case v.expected() == 0 && s.wait(v, p, waiting):
		return
	}
	// Questions that share the hearing may be left, and need another look.
	if closes || h.Seats() > seats {
		v = s.survey(h)
	}
	if left := h.Waiting(); len(left) == 1 {
		s.k.Hush(h, s.hush(v, p.tally(left[0])))
	}
	if v.nextDue == never && !p.Queued {
		v.nextDue = s.now.Clock + 1
	}
	p.Alarm, p.Awaits, p.Queued = min(v.nextDue, s.limit(p, waiting)), v.awaits, p.Queued || s.inQueue(v)
}

// dropsText reports whether to stop weighing texts that are not finding favour. The first is dropped
// quickly, since others follow. The last are dropped once a call is wide enough to outvote a third of liars nine times in ten.
func (s *Steering) dropsText(v *survey, want want, q *kernel.Question) bool {
	t := q.Tally()
	switch {
	case !v.OnWordings():
		return false
	case v.expected() == 0 && v.Seats() == v.Validators() && t.Revealed >= t.Needs.Top().Bar:
		return true // This is no outage, and a text is not worth a wait for the last few.
	case q.FirstOffer():
		return want.seats > wideCall || 2*t.Agreed.Len() < t.Revealed && v.expected() <= t.Revealed
	case v.WeighsOldText(): // Liars must not have an appeal won by refusing it.
		return false
	}
	return want.seats > v.Seats() && (v.Seats() > wideCall || t.Revealed >= wideCall/2 && 3*t.Agreed.Len() < t.Revealed)
}

// repays is how soon, as a share of its max_age, a second question must come for a small hearing to be worth making sure.
const repays = 4

// windDown lets the last seats of a decided hearing answer, so that the slow can be told from
// the silent. Then it keeps the hearing for as long as it is worth sharing.
func (s *Steering) windDown(h *kernel.Hearing, p *plan) {
	v := s.survey(h)
	if v.unclosed > 0 {
		s.close(h, p)
		v = s.survey(h)
	}
	if p.Passed && !h.WasParked() && v.expected() > 0 {
		p.Alarm, p.Awaits = v.nextDue, v.awaits
		s.k.Hush(h, kernel.Hush{Commits: v.count[awaited], Reveals: v.count[hidden]})
		return
	}
	s.assess(h, p)
	shared, joined := h.Sharing()
	keep := h.Limits().MaxAge
	if joined == 1 && h.Seats() <= 2*s.k.Roster().Committee && !h.OnWordings() {
		keep /= repays
	}
	s.dismiss(p)
	p.Alarm, p.Awaits = h.Called().Clock+keep, 0
	if !shared || s.now.Clock >= p.Alarm || s.plans.len() > 2*s.mostLive() {
		s.k.Retire(h)
	}
}
