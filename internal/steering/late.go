package steering

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A late seat is replaced by several, since each higher rung has a higher bar, and every node applies their votes. Where validators
// stall for want of processors, that makes more of them late. So the dearer a call, the longer it waits for late seats that would make it needless.
const (
	promptSeats = 3 // are called at once
	waitPerSeat = 300 * time.Millisecond
	// longestStall bounds that wait. A validator that has applied no block for so long is not waited for.
	longestStall = 2 * shortPause
)

// putsOff reports whether a call should wait for late seats, and if so has the survey note until when.
func (s *Steering) putsOff(v *survey, p *plan, seats int, waiting []*kernel.Question) bool {
	wait := min(Clock(seats-v.Seats()-max(promptSeats, kPrompt*oneIf(!s.frugal())))*waitPerSeat, longestStall)
	if wait <= 0 || v.count[away] == 0 || s.holdsUpMany(v, waiting[0]) {
		return false
	}
	for _, q := range waiting {
		if !s.lateWouldDecide(v, p, q) {
			return false
		}
	}
	if p.Wanted == 0 {
		p.Wanted = s.now.Clock
	}
	if until := min(p.Wanted+wait, deadline(waiting)); s.now.Clock < until {
		v.putOff = until
	}
	return v.putOff > 0
}

// lateWouldDecide reports whether a count would probably pass, if the seats that are only late were to answer.
func (s *Steering) lateWouldDecide(v *survey, p *plan, q *kernel.Question) bool {
	t := p.tally(q)
	var c sum
	o, late := s.outlook(v, &t), 0
	for _, r := range t.Needs {
		if r.Seats > v.Seats() {
			break
		}
		for i := c.seats; i < r.Seats; i++ {
			late += oneIf(v.is(i, away) && s.isOnlyLate(v.Hearing, v.Seat(i)))
		}
		c.extend(v, &t, r.Seats)
		if late > 0 && o.expects(c.agreed, c.expected+late, o.agree, r.Bar) {
			return true
		}
	}
	return false
}

// isOnlyLate reports whether a seat that is away has reported no trouble but slowness, and its validator has lately been running.
// One that follows the log is never waited for, so a liar who feigns lateness is drawn last.
func (s *Steering) isOnlyLate(h *kernel.Hearing, seat kernel.Seat) bool {
	v, trying := &s.is.Validators[seat.Validator], seat.Trouble == record.Well || seat.Trouble == record.Slow
	return trying && s.latelyRunning(h, seat.Validator) && s.now.Clock < v.Advanced+longestStall
}

// revealDue puts off a seat's deadline, a block at a time, while its validator has yet to see that commitments have closed.
func (s *Steering) revealDue(h *kernel.Hearing, seat int, due Clock) Clock {
	if s.now.Clock < due {
		return due
	}
	if s.is.Validators[h.Seat(seat).Validator].Heard >= min(h.ClosedAt(seat), s.is.Roll.sealed()) { // Only a seal makes it say how far it has got.
		return due
	}
	return min(s.now.Clock+1, due+shortLag)
}
