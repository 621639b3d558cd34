package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/outbox"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

const (
	blocksAhead = 2  // inspected while the hall is busy with an earlier one
	maxLag      = 30 // blocks; a node further behind than this takes no new duties,
	leastLag    = 3  // until it is within this
	submitLag   = 12 // past this, a client does better to try another node at once
)

// inspectBlocks reads the log from the checkpoint on.
func (n *node) inspectBlocks(ctx context.Context, blocks chan<- *replica.Block) error {
	lookout := lookout{n.home.Network, n.replica.Term().Keys(), map[record.Validator]bool{}}
	for height := n.replica.Now().Height + 1; ; height++ {
		raw, err := n.log.Block(ctx, height)
		if errors.Is(err, order.ErrPruned) {
			return nil // It is for rescue to get the node going.
		} else if err != nil {
			return fmt.Errorf("read block %d of the log: %w", height, err)
		}
		if raw.Epoch != nil {
			if err := n.replica.Begin(raw.Epoch, height); err != nil {
				return fmt.Errorf("at block %d of the log: %w", height, err)
			}
		}
		block, err := n.inspect(raw)
		if err != nil {
			return err
		}
		if raw.Epoch != nil {
			lookout.begin(block.Term.Keys())
		}
		if err := lookout.watch(raw.Entries); err != nil {
			return err
		}
		select {
		case blocks <- block:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *node) inspect(raw order.Block) (*replica.Block, error) {
	if n.log.Head() > raw.Height+blocksAhead {
		return n.replica.Review(raw)
	}
	return n.replica.Inspect(raw), nil
}

// gather lets the answers to one block catch the next.
func (n *node) gather(ctx context.Context, height uint64) {
	began := time.Now()
	if n.working.Load() != nil { // or else it does not know whom to expect
		n.replica.AwaitAnswers(ctx, height-1, n.home.Settings.Self)
	}
	n.metrics.gatherSeconds.Observe(time.Since(began).Seconds())
}

// previewBlocks inspects proposals while they are being voted on.
func (n *node) previewBlocks(ctx context.Context, previews chan *replica.Block) error {
	for {
		select {
		case raw := <-n.proposals:
			if n.working.Load() != nil { // or else there are decided blocks to spend the time on
				replace(previews, n.replica.Preview(raw))
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// replace puts the latest news in a channel of one, which has no other sender.
func replace[News any](latest chan News, news News) {
	select {
	case <-latest:
	default:
	}
	latest <- news
}

func (n *node) applyBlocks(ctx context.Context, blocks, previews <-chan *replica.Block) error {
	for {
		idle := previews
		if len(blocks) > 0 {
			idle = nil
		}
		select {
		case block := <-idle:
			n.replica.Rehearse(block)
		case block := <-blocks:
			if err := n.apply(block); err != nil {
				return fmt.Errorf("apply block %d: %w", block.Height, err)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *node) apply(block *replica.Block) error {
	began := time.Now()
	applied, err := n.replica.Apply(block)
	if err != nil {
		return err
	}
	n.metrics.applied(block, applied, time.Since(began))
	for _, v := range applied.Block.BadShares {
		n.logger.Warn("false seal share", "from", v, "height", block.Height)
	}
	if n.logger.Enabled(context.Background(), slog.LevelDebug) {
		for _, q := range applied.Effects.Ended {
			n.logger.Debug("question ended", "question", q.ID.String(), "contract", q.Contract, "status", q.Status.String(),
				"reason", q.Reason, "paid", q.Paid, "rounds", len(q.Rounds), "wait_s", (q.Ended.Clock - q.Asked.Clock).Seconds())
		}
	}
	if applied.Checkpoint != nil {
		select {
		case n.checkpoints <- applied.Checkpoint:
		default: // the disk is still busy with earlier ones
		}
	}
	n.replica.Rest()
	return nil
}

// Decided implements [replica.Listener].
func (n *node) Decided(block *replica.Block, applied replica.Applied) error {
	if n.hooks.Applied != nil {
		n.replica.Read(func(h *hall.Hall) { n.hooks.Applied(applied.Block, applied.Effects, h) })
	}
	if err := n.keepPost(); err != nil {
		return err
	}
	behind := n.log.Head() > block.Height+maxLag || !n.post.held
	// The share and the reveals are to leave in one batch.
	judged := n.outbox.Hold()
	if applied.Effects.NeedsSeal {
		n.signed = n.outbox.Hold()
	}
	n.outbox.Applied(block.Height, n.arrivals(block), behind)
	if n.outbox.Greeted() {
		n.work(applied, behind || n.working.Load() == nil && n.log.Head() > block.Height+leastLag)
	}
	n.desk.Then(judged)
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
// ballots that it reads of are long decided, so it only lets go of old duties;
// once it has caught up, it asks the hall for what is outstanding.
func (n *node) work(applied replica.Applied, behind bool) {
	now, duties := applied.Effects.Now, applied.Effects.Duties
	wasWorking := n.working.Load() != nil
	if behind {
		if n.working.Store(nil); wasWorking {
			n.logger.Warn("fell behind the log", "height", now.Height, "log", n.log.Head())
		}
		n.assign(now, releases(duties))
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
	n.assign(now, duties)
}

func releases(duties []hall.Duty) []hall.Duty {
	return slices.DeleteFunc(slices.Clone(duties), func(d hall.Duty) bool { return d.Kind != hall.Release })
}

func (n *node) assign(now hall.Moment, duties []hall.Duty) {
	if n.hooks.Duties != nil {
		duties = n.hooks.Duties(now, duties)
	}
	n.desk.Assign(now.Clock, duties)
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

// saveCheckpoints keeps the disk's slowness away from the blocks, and stops the
// node when the disk fails.
func (n *node) saveCheckpoints(ctx context.Context) error {
	for {
		select {
		case checkpoint := <-n.checkpoints:
			if err := n.save(checkpoint); err != nil {
				return err
			}
		case <-n.log.Done():
			return n.log.Err()
		case <-n.store.Done():
			return n.store.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// save makes a checkpoint durable, and only then lets go of what is old.
func (n *node) save(checkpoint *replica.Checkpoint) error {
	if err := n.store.SaveCheckpoint(checkpoint.Pieces()...); err != nil {
		return err
	}
	n.metrics.checkpointBytes.Set(float64(checkpoint.Size))
	keepLog, keepRecords := n.home.Settings.Retention()
	if err := n.log.Prune(checkpoint.Height, keepLog); err != nil {
		return fmt.Errorf("prune the log: %w", err)
	}
	return n.store.ExpireRecords(time.UnixMilli(n.replica.Now().Unix).Add(-keepRecords))
}
