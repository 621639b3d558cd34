package sim

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// floodSeals comes between turns. Once the next proposer has a height's shares, it floods their seal, and the seats
// of that height's draws begin to read. A liar floods none that is true, and then they wait for the log.
//
// Proofs gain nothing here. A real node serves them a little before the next block is decided, and these
// serve them as it is decided, without the time that applying it would take.
func (sim *simulation) floodSeals(turn int) {
	l := sim.log
	if l.voters == nil {
		return
	}
	for _, s := range l.unsealed {
		if s.flooded || 2*l.offered(s, turn) <= len(l.cast) {
			continue
		}
		s.flooded = true
		if proposer := l.proposers[l.nextTurn()%len(l.proposers)]; l.liars[proposer] == nil {
			seed, _ := l.seal(s.height)
			sim.foresee(l.timetable.turns[turn]+l.floodTime(), sim.hall.ForeseeDraws(s.height, seed))
		}
	}
}

// offered counts the validators whose shares of a height are on the log, or with the proposer of the block that is being made after a turn.
func (l *log) offered(s *shares, turn int) int {
	from, count := slices.Clone(s.from), s.count
	held := [][]entry{l.waiting}
	if l.carriage.loaded {
		held = append(held, l.carriage.entries)
	} else if l.circuit == nil {
		held = append(held, l.coming[turn+1]) // Only a closed loop gives a block its own time to be made.
	}
	isShare := func(share record.Share) bool { return share.Height == s.height }
	for _, entries := range held {
		for _, e := range entries {
			if !from[e.From] && l.voters[e.From] && slices.ContainsFunc(e.Shares, isShare) {
				from[e.From] = true
				count++
			}
		}
	}
	return count
}

// floodTime is how long it takes to combine a seal, and to pass it on through a few peers.
func (l *log) floodTime() time.Duration {
	const combining = 15 * time.Millisecond
	took := combining + l.timetable.delay/10
	if l.circuit != nil {
		took += l.circuit.Far / 3
	}
	return took
}
