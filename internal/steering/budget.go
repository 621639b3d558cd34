package steering

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/prefetch"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A budget is what seats are called from. Every node applies every vote, so to replace late seats without
// limit would make more of them late.
//
// Invariant: a call needs some credit, and credit grows by [Steering.seatRate], up to one [burst] of it. So in T seconds at
// most rate × (T + burst) seats are called, and one call more. No deadline, absence or lag is in that bound.
type budget struct {
	Pace   int    // the middle validator's statement, or 0 until enough have made one
	Credit int64  // in thousandths of a seat
	Called uint64 // seats, in all
	Lately int64  // and in about the last [spendingMemory], in thousandths
	Short  int    // how many lanes the last block left waiting
	// Delay is about how long the credit for those would take. A late seat is waited for so much longer, since to replace it would lengthen that.
	Delay Clock

	turn *kernel.Hearing // that is being served from its queue
}

const (
	burst      = time.Second
	creditUnit = int64(time.Second / time.Millisecond)
	quantum    = 8 // seats that a lane is given in each turn
)

// allows reports whether a hearing may call seats now. While any are left waiting, all take turns.
func (b *budget) allows(h *kernel.Hearing) bool {
	hasTurn := b.Short == 0 || b.turn == h
	return hasTurn && b.Credit > 0
}

func (b *budget) spend(seats int) {
	b.Credit -= int64(seats) * creditUnit
	b.Called += uint64(seats)
	b.Lately += int64(seats) * creditUnit
}

// A callQueue is one lane's hearings that wait for credit. Some may since have stopped waiting.
// Its lists are never written in place, since a snapshot may hold them.
type callQueue struct {
	_            struct{}           `cbor:",toarray"`
	Begun, Fresh []record.HearingID // what has begun goes first
	Ahead        int                // by how many seats it has overrun its turns
	// Seats is how many the lane has lately called in all, and Starts for how many new questions' hearings.
	Seats, Starts int
}

// startsMemory is about how many hearings a lane's cost is averaged over, for each validator.
const startsMemory = 128

func (q *callQueue) len() int { return len(q.Begun) + len(q.Fresh) }

func isFresh(h *kernel.Hearing) bool { return h.Seats() == 0 && !isSequel(h) }

// note counts a call that is about to be made.
func (q *callQueue) note(h *kernel.Hearing, seats int) {
	q.Seats, q.Starts = q.Seats+seats, q.Starts+oneIf(isFresh(h))
	if q.Starts > startsMemory*h.Validators() {
		q.Seats, q.Starts = q.Seats*3/4, q.Starts*3/4
	}
}

func (q *callQueue) push(h *kernel.Hearing) {
	if isFresh(h) {
		q.Fresh = append(q.Fresh, h.ID())
	} else {
		q.Begun = append(q.Begun, h.ID())
	}
}

// first returns the list that is served next.
func (q *callQueue) first() *[]record.HearingID {
	if len(q.Begun) > 0 {
		return &q.Begun
	}
	return &q.Fresh
}

func (q *callQueue) pop() (id record.HearingID) {
	list := q.first()
	id, *list = (*list)[0], (*list)[1:]
	if len(*list) == 0 {
		*list = nil
	}
	return id
}

// filled returns the settings with the budget's usual ones in place of any that are zero.
func (s Settings) filled() Settings {
	s.MostSeats, s.PaceShare = cmp.Or(s.MostSeats, usualMostSeats), cmp.Or(s.PaceShare, usualPaceShare)
	return s
}

// seatRate is how many seats may be called a second.
func (s *Steering) seatRate() int {
	ceiling := s.settings.MostSeats
	if s.is.Budget.Pace == 0 {
		return ceiling
	}
	return min(max(s.is.Budget.Pace*s.settings.PaceShare/100, 1), ceiling)
}

const (
	spendingMemory = 4 * time.Second
	frugalShare    = 80 // percent
	frugalLeeway   = 2 * time.Second
)

// frugal reports whether so much of the budget is being spent that processors are short. More seats then slow every
// step of every question, and make others late.
func (s *Steering) frugal() bool {
	return 100*s.is.Budget.Lately > int64(frugalShare*s.seatRate())*spendingMemory.Milliseconds()
}

// leeway is how much longer than usual a late seat is waited for.
func (s *Steering) leeway() Clock {
	return max(s.is.Budget.Delay, Clock(oneIf(s.frugal()))*frugalLeeway)
}

// middleStatement returns the median of what validators have said of themselves, or 0 if liars could be half of those who have.
// So it lies within what the honest say.
func (s *Steering) middleStatement(of func(*Validator) int) int {
	said := make([]int, 0, len(s.is.Validators))
	for _, v := range s.members {
		if n := of(v); n > 0 {
			said = append(said, n)
		}
	}
	if len(said) <= 2*ballot.Liars(s.k.Roster().Size()) {
		return 0
	}
	slices.Sort(said)
	return said[len(said)/2]
}

// earnCredit begins a block.
func (s *Steering) earnCredit(elapsed Clock) {
	b := &s.is.Budget
	b.Pace = s.middleStatement(func(v *Validator) int { return v.Pace })
	rate := int64(s.seatRate())
	b.Lately -= b.Lately * elapsed.Milliseconds() / spendingMemory.Milliseconds()
	b.Credit = min(b.Credit+rate*elapsed.Milliseconds(), rate*burst.Milliseconds())
}

// awaitCredit has a hearing wait in its lane. That uses up no patience, and needs no alarm.
func (s *Steering) awaitCredit(h *kernel.Hearing, p *plan) {
	if !p.InLine {
		s.lane(p.Payer).Calls.push(h)
	}
	p.InLine, p.Queued = true, true
}

// callWaiting shares the credit that is left equally among the lanes that wait for some.
func (s *Steering) callWaiting() {
	b, payers := &s.is.Budget, []string(nil)
	for payer, l := range s.is.Lanes {
		if l.Calls.len() > 0 || l.Calls.Ahead > 0 {
			payers = append(payers, payer)
		}
	}
	slices.SortFunc(payers, func(x, y string) int { return cmp.Or(s.lane(x).Calls.Ahead-s.lane(y).Calls.Ahead, cmp.Compare(x, y)) })
	waiting, level := slices.Clone(payers), 0
	for b.Credit > 0 && len(waiting) > 0 {
		for _, payer := range waiting {
			s.callFor(payer, level+quantum)
		}
		waiting = slices.DeleteFunc(waiting, func(payer string) bool { return s.lane(payer).Calls.len() == 0 })
		level += quantum * oneIf(b.Credit > 0) // A turn that was cut short goes on in the next block.
	}
	b.Short, b.Delay = 0, 0
	for _, payer := range payers {
		q := &s.lane(payer).Calls
		q.Ahead = max(q.Ahead-level, 0) * oneIf(len(waiting) > 0)
		b.Short += oneIf(q.len() > 0)
		b.Delay = min(b.Delay+s.creditTime(s.lane(payer))*Clock(q.len()), shortPause)
	}
}

// callFor serves a lane until it has had so many seats.
func (s *Steering) callFor(payer string, level int) {
	b, q := &s.is.Budget, &s.lane(payer).Calls
	for b.Credit > 0 && q.Ahead < level && q.len() > 0 {
		if next := *q.first(); len(next)%prefetch.Group == 0 {
			kernel.LookAt(s.find(next[:prefetch.Group]), s.plans.prefetch, func(*kernel.Hearing) {})
		}
		h := s.k.Hearing(q.pop())
		if h == nil {
			continue
		}
		p := s.plans.of(h)
		if !p.InLine || p.Payer != payer {
			continue
		}
		before := b.Credit
		p.InLine, b.turn = false, h
		s.steer(b.turn)
		b.turn = nil
		q.Ahead += int((before - b.Credit) / creditUnit)
	}
}

// creditTime is how long the whole budget takes to pay for one of a lane's hearings, with all that follows from it.
func (s *Steering) creditTime(l *lane) Clock {
	seats, starts := l.Calls.Seats+min(dearSeats, s.k.Roster().Size()), l.Calls.Starts+1
	return max(time.Second*Clock(seats)/Clock(starts*s.seatRate()), 1)
}

// creditWait is how long a payer's new question would wait for credit.
func (s *Steering) creditWait(payer string, l *lane) Clock {
	if l.Calls.len() == 0 {
		return 0
	}
	ahead := l.Calls.len() + s.k.Queued(payer) + s.k.Undrawn(payer)
	return min(s.creditTime(l)*Clock(s.is.Budget.Short), longestQueue) * Clock(ahead)
}

// longestCreditWait is short, since a queue for credit means that processors are short, and it drains only by what they have to spare.
func longestCreditWait(patience Clock) Clock { return min(patience/5, longestQueue) }

// NearlyCrowded reports whether a payer's new question would wait for credit for over half as long as [Steering.Crowded] allows.
func (s *Steering) NearlyCrowded(payer string, patience Clock) bool {
	l := s.is.Lanes[payer]
	return l != nil && s.creditWait(payer, l) > longestCreditWait(patience)/2
}
