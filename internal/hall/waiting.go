package hall

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// expire stops expecting the seats that have fallen due. If many are late, here
// or across the network, more seats would only add to the trouble. They get
// longer instead: once if they are just slow, and for as long as they say why.
func (h *Hall) expire(b *Ballot) {
	due, slow, stuck := 0, 0, 0
	for i := range b.Seats {
		switch seat := &b.Seats[i]; {
		case seat.dueBy(h.At.Clock) && h.yetToSeeClose(seat):
			seat.Due = h.At.Clock + h.Pace.Tick
		case seat.dueBy(h.At.Clock):
			due, stuck = due+1, stuck+1
			if h.sawClose(seat) {
				continue
			}
			if slow++; h.typical(b, i) && !b.Extended {
				h.Pace.Late.note(true)
			}
		case seat.Overdue:
			stuck++
			h.watch(b, seat)
		}
	}
	switch {
	case due == 0:
		return
	case !h.cfg.Rules.Climb:
	case h.outage(b):
		h.waitOut(b)
		return
	case slow > 0 && !b.Extended && (b.beyondLiars(stuck) || h.Pace.strained() && !b.Hastened):
		b.Extended = true
		h.extend(b, min(h.timeToCatchUp(b.question), h.At.Clock-b.Called.Clock))
		return
	}
	b.Stalled = 0
	for i := range b.Seats {
		if seat := &b.Seats[i]; seat.dueBy(h.At.Clock) {
			seat.Due, seat.Overdue = 0, true
			if h.nodeBehind(seat) {
				continue
			}
			if h.typical(b, i) && seat.Committed > 0 {
				h.Pace.Withheld.note(true)
			}
			if 2*stuck < len(b.Seats) && !h.Pace.congested() {
				h.noteMissed(seat.Validator, seat.Since, seat.Trouble == 0)
			}
		}
	}
}

// yetToSeeClose reports whether a seat has not revealed only because its node is
// a little behind the log. It will, sooner than another could do its work.
func (h *Hall) yetToSeeClose(seat *Seat) bool {
	s := &h.Members[seat.Validator]
	return h.cfg.Rules.Climb && seat.Closed > 0 && s.Heard <= seat.Closed+1 && !s.Absent && s.UnheardIn < 3 && h.At.Clock < seat.Since+3*h.timeToReveal()
}

// nodeBehind reports whether a late seat's node is behind the log. That is no sign of
// liars, and it is already being drawn last if it goes on.
func (h *Hall) nodeBehind(seat *Seat) bool {
	s := &h.Members[seat.Validator]
	return h.cfg.Rules.Climb && (s.TrailedIn > 0 || s.Heard <= seat.Closed+1 || h.since(s.Heard) > h.timeToReveal())
}

// sawClose reports whether a seat that is overdue to reveal has been heard from
// since it could have. Revealing takes no work, so more time would not help.
func (h *Hall) sawClose(seat *Seat) bool {
	s := &h.Members[seat.Validator]
	return seat.Closed > 0 && s.Heard > seat.Closed && s.Returned <= seat.Since
}

// withholds reports whether a seat's node has been at work for all of the time
// that a reveal may take, counting afresh from any absence or restart. No crash
// explains that, so a split need not wait for it. Only a share shows it: a node
// that is catching up may carry requests, but neither signs nor reveals.
func (h *Hall) withholds(seat *Seat) bool {
	s := &h.Members[seat.Validator]
	able := max(seat.Since, s.Returned, s.Signing, h.clockAt(s.Life))
	return seat.Closed > 0 && !h.nodeBehind(seat) && h.clockAt(s.Signed) >= able+h.timeToReveal()
}

// mayHaveBeenDown reports whether a crash could be why a seat has not committed.
// On a quiet log nobody is found absent, so that is not enough to go by.
func (h *Hall) mayHaveBeenDown(seat *Seat) bool {
	s := &h.Members[seat.Validator]
	return max(s.Returned, h.clockAt(s.Life)) > seat.Since || !h.recent(s.Signed)
}

// watch finds out whether a seat is overdue by choice.
func (h *Hall) watch(b *Ballot, seat *Seat) {
	if seat.Withheld = seat.Withheld || h.withholds(seat); !seat.Withheld && b.Stalled > 0 && !h.writtenOff(seat.Validator) {
		h.out.NeedsSeal = true // or a quiet log would never show it
	}
}

func (s *Seat) dueBy(now Clock) bool { return s.Due > 0 && s.Due <= now }

// outage reports whether too many seats are unable to work for it to be a lie.
func (h *Hall) outage(b *Ballot) bool {
	unable, missing := 0, 0
	for i := range b.Seats {
		if seat := &b.Seats[i]; seat.Trouble != 0 {
			unable++
		} else if h.writtenOff(seat.Validator) {
			missing++
		}
	}
	return unable > missing && b.beyondLiars(unable+missing) || h.queued(b)
}

func (b *Ballot) beyondLiars(seats int) bool {
	rung := b.Ladder.At(len(b.Seats))
	return seats >= max(rung.Pass, rung.Fall, len(b.Seats)*2/3+1)
}

// waitOut backs off during an outage, unless it has lasted too long.
func (h *Hall) waitOut(b *Ballot) {
	if h.stall(b); b.Verdict == ballot.Open {
		h.extend(b, h.timeToRecover(b.question))
	}
}

// extend gives everyone longer. Those in trouble must say so again.
func (h *Hall) extend(b *Ballot, by Clock) {
	due := h.At.Clock + by
	if b.Due > 0 {
		b.Due = due
	}
	for i := range b.Seats {
		seat := &b.Seats[i]
		seat.Trouble = 0
		if seat.Due > 0 || seat.Overdue {
			seat.Due, seat.Overdue, seat.Withheld = max(seat.Due, due), false, false
		}
	}
}

// stall notes that a ballot can only wait, and ends it if it has waited enough.
func (h *Hall) stall(b *Ballot) {
	if b.Stalled == 0 {
		b.Stalled = h.At.Clock
	}
	if h.At.Clock >= b.Stalled+h.cfg.OutageLimit+b.question.quiet() {
		h.conclude(b, ballot.Lapsed, 0)
	}
}

// alarmFor returns a ballot's next deadline, or 0. It follows from the state
// alone, so a hall restored from a snapshot wakes at the same blocks.
func (h *Hall) alarmFor(b *Ballot) Clock {
	alarm := b.Due
	earlier := func(due Clock) {
		if due > 0 && (alarm == 0 || due < alarm) {
			alarm = due
		}
	}
	for i := range b.Seats {
		earlier(b.Seats[i].Due)
	}
	if b.Stalled > 0 && alarm == 0 {
		return b.Stalled // any block may show that a seat withholds
	}
	return alarm
}

// hasten brings deadlines forward once half of a ballot's latest call has
// committed. They may have been stretched for a load that these seats do not
// show, and silent liars would use every second of them.
func (h *Hall) hasten(b *Ballot) {
	called, committed := b.Seats[b.Newest:], 0
	for i := range called {
		if called[i].Committed > 0 {
			committed++
		}
	}
	if 2*committed < len(called) {
		return
	}
	usual := 4*max(b.question.contract.template.Unhurried.Typical, time.Second) + b.question.quiet()
	for i := range b.Seats {
		seat := &b.Seats[i]
		if due := seat.Since + max(usual, 2*(h.At.Clock-seat.Since)); seat.Committed == 0 && seat.Trouble == 0 && due < seat.Due {
			seat.Due, b.Hastened = due, true
		}
	}
}
