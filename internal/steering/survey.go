package steering

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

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
	excuses  int // seats that have trouble with this one subject,
	stopped  int // and those of them that have stopped trying
	queued   int // seats that have yet to commit, and say that their models have a queue
	behind   int // seats whose validators are only behind the log
	nextDue  Clock
	putOff   Clock  // until when this look has put a call off, or 0
	awaits   uint64 // see [plan]
}

func (v *survey) expected() int { return v.count[awaited] + v.count[hidden] }

// mixed counts the answers whose sites were out of step.
func (v *survey) mixed() (n int) {
	for i, stance := range v.stances {
		n += oneIf(stance == answered && v.Mixed(i))
	}
	return n
}

// survey returns one that holds until the next is made.
func (s *Steering) survey(h *kernel.Hearing, p *plan) *survey {
	v, seats := &s.latest, h.Seats()
	*v = survey{Hearing: h, stances: slices.Grow(v.stances[:0], seats)[:seats], nextDue: never}
	toCommit, toReveal := s.timeToCommit(h, p), s.timeToReveal()
	heard := -1 // until it is needed
	for i := range v.stances {
		seat := h.Seat(i)
		if seat.Revealed() {
			v.stances[i] = answered
			v.count[answered]++
			continue
		}
		stance, due := hidden, never
		switch {
		case s.trouble(h, seat) != record.Well:
			stance = away
			v.behind += oneIf(seat.Trouble == record.Well && s.behind(h, seat.Validator))
			v.excuses += oneIf(seat.Trouble != record.Well)
			v.stopped += oneIf(seat.Trouble != record.Well && seat.Trouble != record.Slow)
		case seat.Closed():
			due = s.revealDue(h, i, seat.Since+toReveal)
		case !seat.Committed():
			if heard < 0 && s.now.Clock >= seat.Since+toCommit {
				heard = heardFrom(h)
			}
			stance, due = awaited, s.commitmentDue(h, seat, toCommit, heard)
		}
		if stance != away && s.now.Clock >= due {
			stance = silent
		} else if stance != away {
			v.nextDue, v.awaits = min(v.nextDue, due), v.awaits|bitOf(seat.Validator)
		}
		v.queued += oneIf(s.anyQueue && s.hasQueue(h, seat))
		v.unclosed += oneIf(seat.Committed() && !seat.Closed())
		v.stances[i] = stance
		v.count[stance]++
	}
	return v
}

// heardFrom counts the seats that have committed, or have said why not.
func heardFrom(h *kernel.Hearing) (n int) {
	for i := range h.Seats() {
		seat := h.Seat(i)
		n += oneIf(seat.Committed() || seat.Trouble != record.Well)
	}
	return n
}

// allSlow is how many deadlines are allowed while most of a hearing's seats have yet to
// commit. That is more likely a slow subject than slow validators, and others would be as slow.
const allSlow = 3

func (s *Steering) commitmentDue(h *kernel.Hearing, seat kernel.Seat, toCommit Clock, heard int) Clock {
	due := seat.Since + toCommit
	if s.now.Clock >= due && 3*heard < h.Seats() {
		due = seat.Since + allSlow*toCommit
	}
	if due > seat.Since+record.LongTask { // A past backlog may have stretched the gauge.
		due = min(due, s.lastChanceEnds(seat))
	}
	if s.anyQueue && s.hasQueue(h, seat) && !s.pressed() { // Most have none, and can stand in for it.
		due = min(due, seat.Since+s.lastChance())
	}
	return due
}

// trouble returns what keeps a seat from its next step, as far as is known. Revealing takes no model.
func (s *Steering) trouble(h *kernel.Hearing, seat kernel.Seat) record.Trouble {
	switch v := &s.is.Validators[seat.Validator]; {
	case s.k.Void(h, seat.Validator):
		return record.Offline
	case seat.Committed() && !v.Absent:
		return record.Well
	case v.Away:
		return v.Trouble()
	}
	return seat.Trouble
}
