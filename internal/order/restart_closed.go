package order

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Tail is the last blocks of a log, with their commits, by height. They prove themselves.
type Tail map[uint64][]byte

// TailOf returns a closed log's blocks, from a height on.
func TailOf(cfg Config, from uint64) (Tail, error) {
	tail := Tail{}
	return tail, withClosed(cfg, vfs.Default, func(c closed) (err error) {
		for height := from; err == nil && height <= uint64(c.disk.height()); height++ {
			tail[height], err = c.disk.block(int64(height))
		}
		return err
	})
}

// FirstBlock returns the lowest height that a closed log has, or 0.
func FirstBlock(cfg Config) (first uint64, err error) {
	err = withClosed(cfg, vfs.Default, func(c closed) error {
		first = uint64(min(c.disk.base.Load(), c.disk.height()))
		return nil
	})
	return first, err
}

// ReadClosed proves and visits some blocks, by the epochs of a closed log. For each, one of the tails must be true.
func ReadClosed(cfg Config, from, through uint64, tails []Tail, visit func(Block)) error {
	return withClosed(cfg, vfs.Default, func(c closed) error {
		for height := from; height <= through; height++ {
			d, err := c.find(height, tails)
			if err != nil {
				return fmt.Errorf("block %d: %w", height, err)
			}
			visit(c.chain.block(int64(height), d.block.Time, d.block.ProposerAddress, d.block.Txs.ToSliceOfBytes()))
		}
		return nil
	})
}

func (c closed) find(height uint64, tails []Tail) (d decided, err error) {
	err = errors.New("nobody has shown it")
	for _, tail := range tails {
		if err != nil && tail[height] != nil {
			d, err = c.chain.prove(int64(height), tail[height])
		}
	}
	return d, err
}

// CheckHistory gives [ErrGivenUp] if a closed log, or a reader that has applied it up to a height, has
// blocks that a history has given up. Those above a planned stop at that history's end were never sealed, and do not count.
func CheckHistory(cfg Config, history []byte, applied uint64) error {
	return withClosed(cfg, vfs.Default, func(c closed) error { return c.checkHistory(history, applied) })
}

func (c closed) checkHistory(history []byte, applied uint64) error {
	all := parseRecoveries(history)
	stop := all.last()
	if stop.Planned {
		all = all.below(stop.Height)
	}
	if err := all.keeps(c.chain.recoveries().below(stop.Height), int64(applied)); err != nil || c.disk.height() == 0 {
		return err
	}
	data, err := c.disk.block(c.disk.height())
	if err != nil {
		return err
	}
	newest, err := decodeDecided(data)
	if err != nil {
		return err
	}
	return all.keeps(listedIn(&newest.block.Header), c.disk.height()) // The sign state may have heard of recoveries that the blocks have not.
}

// HeedHistory notes in a stopped node's sign state the recoveries of a history that has been proved, as a decided header would.
func HeedHistory(cfg Config, history []byte) error {
	if err := cfg.complete(); err != nil {
		return err
	}
	m, err := readSignState(cfg)
	if err != nil || m.Lost {
		return err
	}
	next, _ := m.heeding(m.Recoveries.told(parseRecoveries(history)))
	w := rollbackGuardOf(cfg.SignStateFile)
	heard := w.hear()
	if !heard.confirms(m) {
		return next.unconfirmed().save(vfs.Default, cfg.SignStateFile)
	}
	next.Follows = heard.sum
	if err := next.save(vfs.Default, cfg.SignStateFile); err != nil {
		return err
	}
	return w.note(guardNoteOf(cfg.LogID(), next))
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
