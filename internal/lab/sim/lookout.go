package sim

import "time"

// lookAhead has the lookout read the blocks that have come, however far behind the hall is. A paused validator reads them later.
func (v *validator) lookAhead(at time.Duration) {
	for _, b := range v.blocks.backlog[v.blocks.seen:v.blocks.arrived] {
		v.judge.OnForeseen(epoch.Add(at), v.lookout.See(b.batches))
	}
	v.blocks.seen = v.blocks.arrived
}
