package node

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/node/outbox"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

const (
	maxLag   = 30 // blocks; a node further behind than this takes no new duties,
	leastLag = 3  // until it is within this
)

// isStale reports whether the duties of a block have long gone to others. Where blocks are short, that takes up to twice as many.
func (n *node) isStale(block *replica.Block) bool {
	const staleAfter = 10 * time.Second
	if time.Since(block.Time) < staleAfter {
		return n.log.Head() > block.Height+2*maxLag
	}
	return n.log.Head() > block.Height+maxLag
}

// Decided implements [replica.Listener].
func (n *node) Decided(block *replica.Block, applied replica.Applied) error {
	if n.hooks.Applied != nil {
		n.replica.Read(func(h *hall.Hall) { n.hooks.Applied(applied.Block, applied.Effects, h) })
	}
	if err := n.keepPost(); err != nil {
		return err
	}
	for _, reply := range applied.Effects.Replies {
		if reply.Kind == record.Erase && reply.Refusal == nil {
			n.keeper.OnErasure(reply.Question)
		}
	}
	behind := n.isStale(block) || !n.post.held || n.beganAdrift && !n.log.Voting()
	// The share and the reveals are to leave in one batch.
	judged := n.outbox.Hold()
	if applied.Effects.NeedsSeal {
		n.signed = n.outbox.Hold()
	}
	n.outbox.SignFor(block.SignedFor)
	n.outbox.Weigh(block.Entries)
	n.outbox.Applied(block.Height, n.arrivals(block), behind)
	if n.outbox.Greeted() {
		n.work(block, applied, behind || n.working.Load() == nil && n.log.Head() > block.Height+leastLag)
	}
	n.runner.Then(judged)
	n.wantTranscripts(&applied.Effects.Effects)
	return nil
}

// Rooted implements [replica.Listener].
func (n *node) Rooted(link record.Link) {
	if n.working.Load() != nil {
		n.sign(link)
	}
	n.signed()
}

func (n *node) arrivals(block *replica.Block) (own []outbox.Arrival) {
	for i, batch := range block.Batches {
		if batch.From == n.home.Settings.Self {
			own = append(own, outbox.Arrival{Entry: block.Entries[i], Batch: batch.Batch})
		}
	}
	return own
}

// work does this validator's part after a block. While it is far behind, the
// ballots that it reads of are long decided, so it drops the tasks that it had and takes no others;
// once it has caught up, it asks the hall for what is outstanding.
func (n *node) work(block *replica.Block, applied replica.Applied, behind bool) {
	now, duties := applied.Effects.Now, applied.Effects.Duties
	wasWorking := n.working.Load() != nil
	if behind {
		if n.working.Store(nil); wasWorking {
			n.logger.Warn("fell behind the log", "height", now.Height, "log", n.log.Head())
			n.runner.DropTasks()
		}
		n.assign(block, &applied.Effects, releases(duties))
		return
	}

	n.working.Store(new(time.Now()))
	switch {
	case !wasWorking:
		n.logger.Info("caught up", "height", now.Height)
		n.sign(n.replica.Unsealed()...)
		n.replica.Read(func(h *hall.Hall) { duties = append(releases(duties), h.Duties(n.home.Settings.Self)...) })
	case n.post.fresh:
		n.sign(n.replica.Unsealed()...)
	}
	n.post.fresh = false
	n.assign(block, &applied.Effects, duties)
}

func releases(duties []kernel.Duty) []kernel.Duty {
	return slices.DeleteFunc(slices.Clone(duties), func(d kernel.Duty) bool { return d.Kind != kernel.Release })
}

// foresee has the judge begin on seats to which the log is about to call it. Any goroutine may call it.
func (n *node) foresee(duties []kernel.Duty) {
	if len(duties) > 0 && n.working.Load() != nil {
		n.runner.Foresee(duties)
	}
}

func (n *node) sign(roots ...record.Link) {
	if n.post.share == (seal.Secret{}) {
		return
	}
	var shares []record.Share
	for _, link := range roots {
		shares = append(shares, n.post.share.Sign(n.home.Network, link.Height, link.Root))
	}
	n.outbox.Say(record.Records{Shares: shares})
}
