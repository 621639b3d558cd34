package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tallyhall/tallyhall/internal/judge/lookout"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
)

const (
	// blocksAhead are inspected while the hall is busy with an earlier one.
	blocksAhead = lookout.Reach
	// inspectorLag is how far the inspector may be behind the log before it takes itself to be catching up.
	inspectorLag = 2
)

// inspectBlocks reads the log from the checkpoint on.
func (n *node) inspectBlocks(ctx context.Context, blocks chan<- *replica.Block) error {
	if n.isBeforeItsRules() || n.divergence.leastSnapshot > 0 {
		return nil // It is for rescue to get the node going.
	}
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
		n.lookAhead(block)
		select {
		case blocks <- block:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// isReplaying implements [order.Config.Replaying]. There may be no snapshot until the log moves,
// so a node that needs one waits only for word of a peer that can take appeals.
func (n *node) isReplaying(head uint64) bool {
	switch {
	case n.donor.Load() == nil:
		return true
	case n.divergence.cause != nil, n.replica.Height() >= head:
		return false
	}
	return n.leastSnapshot() == 0 || !n.peerAtWork.Load()
}

func (n *node) isAtWork() bool {
	return n.divergence.cause == nil && n.leastSnapshot() == 0 && n.checkLag() == nil
}

func (n *node) inspect(raw order.Block) (*replica.Block, error) {
	if n.log.Head() > raw.Height+inspectorLag {
		return n.replica.InspectLate(raw)
	}
	return n.replica.Inspect(raw), nil
}

// previewBlocks inspects proposals while they are being voted on.
func (n *node) previewBlocks(ctx context.Context, previews chan *replica.Block) error {
	for {
		select {
		case raw := <-n.proposals:
			// Or else there are decided blocks to spend the time on, and a later preview would replace this one unused.
			if n.working.Load() != nil && raw.Height > n.log.Head() && raw.Height <= n.replica.Height()+1+blocksAhead {
				began := time.Now()
				block := n.replica.Preview(raw)
				replace(previews, block)
				n.onAppealsProposed(block)
				block.Release()
				n.metrics.previewSeconds.Observe(time.Since(began).Seconds())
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

// A decided block is on its way to the store.
type decided struct {
	block    *replica.Block
	decision *replica.Decision
	took     time.Duration
}

// decideBlocks is the one part of a block's work that cannot begin before the last block's has ended.
func (n *node) decideBlocks(ctx context.Context, blocks, previews <-chan *replica.Block, toKeep chan<- decided) error {
	defer close(toKeep)
	for {
		idle, drawing := previews, n.drawing
		if len(blocks) > 0 {
			idle, drawing = nil, nil
		}
		select {
		case s := <-drawing:
			n.foreseeDraws(s)
		case block := <-idle:
			n.replica.Rehearse(block)
		case block := <-blocks:
			began := time.Now()
			decision, err := n.replica.Decide(block)
			if err != nil {
				return fmt.Errorf("apply block %d: %w", block.Height, err)
			}
			n.moved.Store(&began)
			n.workload.Note(block.Time, time.Since(began))
			n.metrics.laps.onApplied(block.Height, n.log.Head(), n.metrics.responseSeconds)
			toKeep <- decided{block, decision, time.Since(began)}
			n.replica.Rest()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// keepBlocks goes on until nothing more is decided, or readers would wait for ever. Its failure is the store's, which stops the node.
func (n *node) keepBlocks(toKeep <-chan decided) {
	for d := range toKeep {
		_ = n.store.Fail(n.keep(d))
	}
}

func (n *node) keep(d decided) error {
	block, began := d.block, time.Now()
	applied, err := n.replica.Keep(d.decision)
	if err != nil {
		return err
	}
	n.pace.Note(votesIn(block), d.took)
	n.metrics.applied(block, applied, d.took+time.Since(began))
	block.Release()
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
	return nil
}

func votesIn(block *replica.Block) (votes int) {
	for _, batch := range block.Batches {
		votes += len(batch.Commits) + len(batch.Reveals)
	}
	return votes
}
