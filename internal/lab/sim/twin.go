package sim

import (
	"errors"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/twin"
)

// ErrSplit says that the hall and its twin have differed, or that a record has not verified.
var ErrSplit = errors.New("the twin disagrees")

// apply gives a block to the hall. If that has a twin, it first does ahead all that a node's would, and the twin must agree.
func (sim *simulation) apply(block hall.Block) hall.Effects {
	if sim.twin == nil {
		return sim.hall.Apply(block)
	}
	block.Read()
	defer block.Votes.Release()
	sim.hall.Rehearse(block.Votes, sim.spread)
	twin.ReadAhead(sim.hall, block, sim.spread)
	effects := sim.hall.Apply(block)
	err := sim.twin.Apply(block, effects)
	if err == nil && sim.roll.For("restarts").Nth(int(block.Height)).Stream().IntN(sim.restartOneIn) == 0 {
		err = sim.twin.Restart()
	}
	if err != nil {
		sim.twin, sim.split = nil, err
	}
	return effects
}

// spread shares out the jobs of a rehearsal.
func (sim *simulation) spread(jobs int, do func(job int)) {
	all := make([]job, jobs)
	for i := range all {
		all[i] = func() { do(i) }
	}
	sim.parallel(all)
}

// checkTwin returns the first way in which the twin has differed, if there is one, once the run is over.
func (sim *simulation) checkTwin() error {
	if sim.twin != nil {
		sim.split = sim.twin.Compare()
	}
	if sim.split != nil {
		return fmt.Errorf("%w: %w", ErrSplit, sim.split)
	}
	return nil
}
