package order

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// recentBlocks is how many blocks are served from memory.
const recentBlocks = 16

func entryTx(entry []byte) []byte {
	return append(append(make([]byte, 0, 1+len(entry)), tagEntry), entry...)
}

func isEntry(tx []byte) bool { return len(tx) > 1 && len(tx) <= 1+MaxEntryBytes && tx[0] == tagEntry }

func entriesOf(txs [][]byte) (entries [][]byte) {
	for _, tx := range txs {
		if isEntry(tx) {
			entries = append(entries, tx[1:len(tx):len(tx)])
		}
	}
	return entries
}

func (c *chain) block(height int64, median time.Time, proposer []byte, txs [][]byte) Block {
	r := c.at(height)
	stamp, _ := stampOf(txs, median)
	b := Block{Height: uint64(height), Time: stamp, Lag: stamp.Sub(median), Proposer: r.index[string(proposer)], Entries: entriesOf(txs), History: string(c.history(height))}
	if height == r.first {
		b.Epoch = r.document
	}
	return b
}

// recent holds the newest blocks, and wakes the readers who wait for the next.
type recent struct {
	mu     sync.Mutex
	head   uint64
	blocks [recentBlocks]Block
	grown  chan struct{} // closed and replaced at each block
}

func (r *recent) add(b Block) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.head, r.blocks[b.Height%recentBlocks] = b.Height, b
	close(r.grown)
	r.grown = make(chan struct{})
}

// Head is the height of the newest block that this node has, or 0.
func (c *Comet) Head() uint64 {
	c.recent.mu.Lock()
	defer c.recent.mu.Unlock()
	return c.recent.head
}

// Block returns the block at a height, and waits for it if need be.
func (c *Comet) Block(ctx context.Context, height uint64) (Block, error) {
	if height == 0 {
		return Block{}, errors.New("heights count from 1")
	}
	for {
		c.recent.mu.Lock()
		head, block, grown := c.recent.head, c.recent.blocks[height%recentBlocks], c.recent.grown
		c.recent.mu.Unlock()
		if block.Height == height {
			return block, nil
		} else if height <= head {
			return c.readBlock(int64(height))
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return Block{}, ctx.Err()
		case <-c.Done():
			return Block{}, c.Err()
		}
	}
}

// readBlock trusts the disk's checksums: the block was verified when written.
func (c *Comet) readBlock(height int64) (Block, error) {
	data, err := c.disk.block(height)
	if errors.Is(err, pebble.ErrNotFound) {
		c.disk.blow(durable.Corrupt(err)) // the height is neither pruned nor yet to come
		return Block{}, context.Cause(c.disk.fate)
	} else if err != nil {
		return Block{}, err
	}
	var b cmtproto.Block
	if _, data, err = splitPair(data); err == nil {
		err = b.Unmarshal(data)
	}
	if err != nil {
		return Block{}, fmt.Errorf("block %d is corrupt: %w", height, err)
	}
	return c.chain.block(height, b.Header.Time, b.Header.ProposerAddress, b.Data.Txs), nil
}

// keptPerSecond is how fast the log grows at the peak, by which operators size their disks.
const keptPerSecond = 3_600_000

// Prune drops the blocks that are more than keep older than the one at height, and
// more of them if the rest are larger than that long at the peak: a proposer can fill its blocks with junk.
// The caller must be able to restart from that height, even after a power loss,
// and must not call Prune twice at once.
func (c *Comet) Prune(height uint64, keep time.Duration) error {
	base, newest := c.disk.base.Load(), min(int64(height), c.disk.height())
	if newest <= base {
		return nil
	}
	last, err := c.readBlock(newest)
	if err != nil {
		return err
	}
	old := sort.Search(int(newest-base), func(i int) bool {
		b, failed := c.readBlock(base + int64(i))
		err = errors.Join(err, failed)
		return last.Time.Sub(b.Time) <= keep
	})
	fitting, failed := c.disk.fitting(int64(keep.Seconds() * keptPerSecond))
	from := min(max(base+int64(old), fitting), newest)
	if err = errors.Join(err, failed); err != nil || from == base {
		return err
	}
	if err := c.disk.prune(from); err != nil || fitting <= base {
		return err
	}
	return c.disk.reclaim()
}

// Base returns the height below which blocks have been pruned.
func (c *Comet) Base() uint64 { return uint64(c.disk.base.Load()) }

// Scrub reads every block on the disk once, and fails the log if any is damaged or
// missing. It calls rest between blocks, and stops at its error.
func (c *Comet) Scrub(ctx context.Context, rest func(context.Context) error) error {
	for height, head := int64(1), c.disk.height(); height <= head; height++ {
		height = max(height, c.disk.base.Load())
		if _, err := c.readBlock(height); err != nil && !errors.Is(err, ErrPruned) {
			return err
		}
		if err := rest(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Backup makes dir a copy of the log, as a crash just now might have left it.
// If there is no room for that, the log goes on.
func (c *Comet) Backup(dir string) error { return c.disk.backup(dir) }
