package node

import (
	"context"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/node/replica"
)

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
	if err := n.replica.Save(checkpoint); err != nil {
		return err
	}
	n.metrics.checkpointBytes.Set(float64(checkpoint.Size))
	if !n.copying.TryLock() {
		return nil // The next checkpoint will do it.
	}
	defer n.copying.Unlock()
	keepLog, _ := n.home.Settings.Retention()
	if err := n.log.Prune(checkpoint.Height, keepLog); err != nil {
		return fmt.Errorf("prune the log: %w", err)
	}
	return nil
}
