package order

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadClosed proves and visits the blocks of a closed log, from a height on. It returns the height of the last.
func ReadClosed(cfg Config, from uint64, visit func(Block)) (head uint64, err error) {
	err = withClosed(cfg, vfs.Default, func(c closed) error {
		head = uint64(c.disk.height())
		for height := int64(from); height <= int64(head); height++ {
			data, err := c.disk.block(height)
			if err != nil {
				return err
			}
			d, err := c.chain.prove(height, data)
			if err != nil {
				return fmt.Errorf("block %d: %w", height, err)
			}
			visit(c.chain.block(height, d.block.Time, d.block.ProposerAddress, d.block.Txs.ToSliceOfBytes()))
		}
		return nil
	})
	return head, err
}

// KeepOnlyLast leaves a closed log with its epochs and a recovery's block, which one of the holdings must have.
// Peers that lack that block then need a snapshot.
func KeepOnlyLast(cfg Config, r Recovery, holdings []Holding) error {
	return withClosed(cfg, vfs.Default, func(c closed) error {
		for _, h := range holdings {
			if _, err := c.chain.prove(r.Height, h.Anchor); err == nil {
				return c.disk.startAt(r.Height, h.Anchor)
			}
		}
		return errors.New("no holding has the block that the log is to go on from")
	})
}
