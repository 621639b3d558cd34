package sim

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/kernel"
)

// A foreseen duty is one that a validator learns of from a flood, before the log calls it.
type foreseen struct {
	duty kernel.Duty
	at   time.Duration
}

// foresee has a flood reach the validators of some duties at a time, or at the next turn if that is later.
// It is for the goroutine that applies blocks, or for the time between turns.
func (sim *simulation) foresee(at time.Duration, duties []kernel.Duty) {
	for _, duty := range duties {
		sim.foreseen = append(sim.foreseen, foreseen{duty, at})
	}
}

// floodAppeals tells their seats of the appeals that reach them before the turn after this one. A demand travels with
// the votes on a block, or else the appeal is first seen in a proposal. So it takes half as long as the way to the log.
func (sim *simulation) floodAppeals(turn int) {
	flooded, turns := &sim.clients.flooded, sim.timetable.turns
	for flooded.next() < turns[min(turn+1, len(turns)-1)] {
		at, appeal := flooded.next(), flooded.take()
		if sim.log.voters != nil {
			duties, _ := sim.hall.ForeseeAppeal(appeal) // Its client has signed it.
			sim.foresee(at, duties)
		}
	}
}

// deliverForeseen comes between turns. A flood reaches only those who are in step with the log, and a liar has no use for it.
func (sim *simulation) deliverForeseen(now time.Duration) {
	for _, f := range sim.foreseen {
		if v := sim.validators[f.duty.To]; v.judge != nil && v.liar == nil && sim.clients.current(v.self) {
			at := max(f.at, now)
			if v.blocks.arrived > 0 { // It must first apply the block that the flood is about.
				at = max(at, v.blocks.next())
			}
			v.results.add(at, result{foreseen: &f.duty})
		}
	}
	sim.foreseen = nil
}
