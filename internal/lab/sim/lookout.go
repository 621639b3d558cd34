package sim

import "time"

// lookAhead has the lookout read the next block that has come, and that the hall has yet to apply.
func (v *validator) lookAhead(at time.Duration) {
	v.judge.OnForeseen(epoch.Add(at), v.lookout.See(v.blocks.backlog[v.blocks.seen].batches))
	v.blocks.seen++
}
