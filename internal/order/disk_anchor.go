package order

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A node whose next block has been pruned everywhere is stranded. Its owner then
// calls the other members for an anchor, and joins the log again from there.

// MaxAnchorBytes bounds the size of an anchor.
const MaxAnchorBytes = maxDecidedBytes

const (
	// strandedAfter leaves time to ask every other peer for a block that one lacks.
	strandedAfter = 2 * time.Second
	// staleAfter is more than the age of an idle log's newest header.
	staleAfter = 2*idleInterval + maxSkew
)

// Stranded reports whether this node has for a while been behind, and below where
// some peer's log begins. Getting blocks meanwhile changes nothing, since a liar could
// hand them over by the drop. It may be a false alarm: only an anchor above the head proves it.
func (c *Comet) Stranded() bool {
	now, newest := c.progress.get(), c.blocks.newest.Load()
	behind := time.Since(now.heightSince) > strandedAfter || newest != nil && c.cfg.Clock().Sub(newest.Time) > staleAfter
	return behind && c.gossip.outrun(now.height)
}

// A pruning is where a member last said that its log begins.
type pruning struct {
	base  int64
	since time.Time // when that was first above this node
}

// outrun reports whether some peer has for a while been saying that it has pruned a height.
func (g *gossip) outrun(height int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, said := range g.pruned {
		if said.base > height && time.Since(said.since) > strandedAfter {
			return true
		}
	}
	return false
}

func (g *gossip) onPruned(p *peer, base int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	said := g.pruned[p.link.Key]
	if said.base <= g.at.height {
		said.since = time.Now()
	}
	g.pruned[p.link.Key] = pruning{base, said.since}
}

// Anchor returns a block with the commit that proves it, which is all that
// another node needs to take up the log from there. See [Join].
func (c *Comet) Anchor(height uint64) ([]byte, error) { return c.disk.block(int64(height)) }

// CheckAnchor returns an error unless the log decided this block at this height.
// It also refuses a true one until this node has learned the epochs up to there,
// which it does by itself while it is stranded.
func (c *Comet) CheckAnchor(height uint64, anchor []byte) error {
	_, err := c.chain.prove(int64(height), anchor)
	return err
}

// prove checks a decided block with no help from the blocks before it.
func (c *chain) prove(height int64, data []byte) (decided, error) {
	d, err := decodeDecided(data)
	if err != nil {
		return d, err
	}
	if d.block.Height != height || !types.NewPartSetFromData(d.raw, types.BlockPartSizeBytes).HasHeader(d.commit.BlockID.PartSetHeader) {
		return d, errors.New("it is not the block that was decided at that height")
	}
	if h, ok := handoverOf(d.block, d.commit); ok && !c.knows(height, h.document()) {
		return d, errUnknownEpoch
	}
	return d, c.vouch(&types.SignedHeader{Header: &d.block.Header, Commit: d.commit})
}

// Join moves a closed log forward to an anchor, in one durable write. A log
// that has reached that height is left alone.
//
// What the node may sign does not change: when the log is opened, it waits for
// a fresh nonce as after any start.
func Join(cfg Config, height uint64, anchor []byte) error {
	return join(cfg, vfs.Default, int64(height), anchor)
}

func join(cfg Config, fs vfs.FS, height int64, anchor []byte) error {
	return withClosed(cfg, fs, func(c closed) error {
		if _, err := c.chain.prove(height, anchor); err != nil {
			return fmt.Errorf("the anchor at height %d: %w", height, err)
		}
		if c.disk.height() >= height {
			return nil
		}
		return c.disk.startAt(height, anchor)
	})
}

// Call opens a link to a member's [Config.Serve]. It is closed when ctx ends.
func (c *Comet) Call(ctx context.Context, member int) (*mesh.Link, error) {
	return c.mesh.Dial(ctx, member, c.callService())
}

func (c *Comet) callService() string { return c.cfg.Service("calls") }

func (c *Comet) serveCall(link *mesh.Link) error { return c.serveBy(c.cfg.Serve, link) }

func (c *Comet) serveBy(serve func(*mesh.Link), link *mesh.Link) error {
	c.callers.RLock()
	defer c.callers.RUnlock()
	if serve != nil && c.Err() == nil {
		serve(link)
	}
	return nil
}
