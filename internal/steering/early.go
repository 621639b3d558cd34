package steering

import (
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// earlySeats is how many of a draw's seats are looked at ahead of its seal. Few first calls have more.
const earlySeats = 48

// ForeseeDraws returns the duties that the first calls of a height's hearings will probably give, once the log has brought its seal.
// It changes nothing. It returns none for a hearing that may have to wait for its turn or for credit.
func (s *Steering) ForeseeDraws(height uint64, seed record.Digest) (duties []kernel.Duty) {
	if !s.callsAtOnce() {
		return nil
	}
	for h := range s.k.Drawing(height, seed, earlySeats) {
		q := h.Waiting()[0]
		if line := s.is.Lanes[s.k.WaitsAs(q)]; line != nil && line.Next != 0 || s.k.Held(q) || s.now.Clock < h.Due() {
			continue
		}
		seats, spare, urgent := s.firstCall(h, q)
		duties = append(duties, s.k.Calling(h, min(seats, earlySeats), spare, urgent)...)
	}
	return duties
}

// callsAtOnce reports whether a new hearing will probably wait neither for its turn, nor for credit, nor in the models' queues.
func (s *Steering) callsAtOnce() bool {
	return s.is.Budget.Short <= 0 && s.is.Budget.Credit > 0 && s.is.Live < s.mostLive() && !s.overworked()
}

// firstCall returns how many seats a hearing that has none would call for a question, from which they are spare, and whether they are urgent.
func (s *Steering) firstCall(h *kernel.Hearing, q *kernel.Question) (seats, spare int, urgent bool) {
	v, p := &survey{Hearing: h, heard: -1}, &plan{Sure: s.startsSure(h, q)}
	t := p.expecting(h.EmptyTally(q))
	needed, seats := s.call(v, &t, s.outlook(v, &t), s.spare(v, q))
	spare, urgent = s.haste(v, p, seats, needed, q)
	return seats, spare, urgent
}
