package node

import (
	"sync"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge/lookout"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/node/replica"
)

// A sharedLookout is locked until the runner has been told, so that no release overtakes the reveal that it stands for.
type sharedLookout struct {
	sync.Mutex
	*lookout.Lookout
}

// lookAhead has the judge reveal on a block that the log has decided, and that the hall has yet to apply.
func (n *node) lookAhead(block *replica.Block) {
	n.lookout.Lock()
	defer n.lookout.Unlock()
	if reveals := n.lookout.See(block.Batches); len(reveals) > 0 {
		n.metrics.earlyReveals.Add(float64(len(reveals)))
		n.runner.Foresee(reveals)
	}
}

// assign gives the judge the duties of a block that the hall has applied.
func (n *node) assign(block *replica.Block, effects *hall.Effects, duties []kernel.Duty) {
	if n.hooks.Duties != nil {
		duties = n.hooks.Duties(effects.Now, duties)
	}
	n.lookout.Lock()
	defer n.lookout.Unlock()
	if n.working.Load() == nil {
		n.lookout.Forget()
	}
	n.runner.Assign(effects.Now.Clock, n.lookout.Follow(block.Batches, duties, effects.Closings))
}
