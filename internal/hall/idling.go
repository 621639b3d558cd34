package hall

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A validator may keep up with the log, and do no work. Deadlines find that out
// slowly, since they must allow for a slow network, and meanwhile every ballot
// that draws it waits. Its fellow seats show it sooner: time after time most of
// them commit, while it commits to nothing and gives no reason. That cannot
// happen to many just because all are slow.
//
// Such an idler is not waited for, and is drawn last. A few at a time are let
// back into the draw: one commitment clears it, and idling again benches it.

// idleAfter is how many times in a row a validator may be outrun.
const idleAfter = 6

// longestTrial is how long an idler that is let back keeps the next from its turn.
// A liar could otherwise dodge its verdict for ever, and leave the honest drawn last.
const longestTrial = 4 * hiccup

// idling is a validator's record since it last committed, or said why it could not.
type idling struct {
	Outrun int   // by that many calls
	Since  Clock // the first of them
	Idle   bool
	Rests  bool  // it is idle, and not yet let back into the draw
	Tried  Clock // when it was let back
}

// noteOutrun marks the seats that have yet to commit, once over half of their call has.
func (h *Hall) noteOutrun(b *Ballot) {
	if b.Compared == len(b.Seats) || !h.cfg.Rules.Bench {
		return
	}
	called, committed, running := b.Seats[b.Compared:], 0, 0
	for i := range called {
		if called[i].Committed > 0 {
			committed++
		}
		if !h.writtenOff(called[i].Validator) {
			running++
		}
	}
	if 2*committed <= running {
		return
	}
	b.Compared = len(b.Seats)
	for i := range called {
		seat := &called[i]
		// One that has restarted, or been away, began later than the others.
		if s := &h.Members[seat.Validator]; seat.Committed == 0 && seat.Trouble == 0 && s.Life <= b.Called.Height && s.Returned <= seat.Since {
			if s.Idling.Outrun++; s.Idling.Outrun == 1 {
				s.Idling.Since = h.At.Clock
			}
		}
	}
}

// idles reports whether a seat is silent by choice, so that a split need not wait for it.
func (h *Hall) idles(seat *Seat) bool {
	s := &h.Members[seat.Validator]
	return s.Idling.Idle && !s.Absent && seat.Committed == 0
}

// noteWork clears a validator that has committed, or said why it cannot.
func (h *Hall) noteWork(v record.Validator) { h.Members[v].Idling = idling{} }

// findIdlers runs once a block, before the ballots are steered.
func (h *Hall) findIdlers() {
	room, trials := ballot.Liars(h.validators()), 1+h.validators()/50
	for v := range h.Members {
		if s := &h.Members[v]; s.Idling.Idle && !s.Absent {
			if room--; !s.Idling.Rests && !s.Benched && s.Streak < badReviews && h.At.Clock < s.Idling.Tried+longestTrial {
				trials--
			}
		}
	}
	found, patience := false, max(h.Pace.Step.Typical, record.UnableEvery)
	for v := range h.Members {
		s := &h.Members[v]
		i := &s.Idling
		// One slow reading may hold up many claims, so it also gets the time to say so.
		outrun := i.Outrun >= idleAfter && h.clockAt(s.Heard) >= i.Since+patience
		switch {
		case s.Absent || s.UnheardIn >= 3 || s.TrailedIn > 0:
			i.Outrun = 0 // it is paused or behind, which is another matter
		case s.Benched:
			i.Outrun, i.Rests = 0, false
		case i.Rests:
			if trials > 0 && h.At.Clock >= i.Since+hiccup {
				i.Outrun, i.Rests, i.Tried, trials = 0, false, h.At.Clock, trials-1
			}
		case outrun && i.Idle:
			s.Streak, s.Good, s.Bad = badReviews, 0, 0
		case outrun && room > 0:
			i.Idle, i.Rests, i.Since, found = true, true, h.At.Clock, true
			room--
		}
	}
	if found {
		h.stopWaiting()
	}
}
