package order

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	catchUpInterval = 40 * time.Millisecond
	// One block behind is where a node often is, and gossip soon cures it.
	catchUpGrace = 150 * time.Millisecond
	// A peer that serves no block for this long is passed over.
	servePatience = 500 * time.Millisecond

	maxServedBlocks = 64
	maxServedBytes  = 8 << 20
)

// catchUp fetches decided blocks, from one peer at a time, whenever this node
// falls behind. Consensus keeps running meanwhile, so there is no mode to
// leave, and a peer that lies about its height holds nothing up.
func (g *gossip) catchUp() {
	var behindAt int64
	var behindSince time.Time
	for sleep(g.ctx, catchUpInterval) {
		height := g.progress.get().height
		source := g.peerAbove(height + 1)
		if near := g.peerAbove(height); near != nil && behindAt != height {
			behindAt, behindSince = height, time.Now()
		} else if near != nil && time.Since(behindSince) > max(catchUpGrace, g.progress.get().answerLimit) {
			source = near
		}
		for source != nil && g.fetch(source) {
		}
	}
}

// peerAbove picks one of the peers that claim to be above a height, if any does.
func (g *gossip) peerAbove(height int64) *peer {
	g.mu.Lock()
	defer g.mu.Unlock()
	ahead := slices.DeleteFunc(slices.Clone(g.peers), func(p *peer) bool { return p.at.height <= height })
	if len(ahead) == 0 {
		return nil
	}
	return ahead[rand.N(len(ahead))]
}

// fetch asks a peer for blocks, and reports whether it served all that one
// answer can hold, so that it is worth asking again. It must do so twice as fast
// as the log can grow, or it could hold this node's ear and keep it behind for ever.
func (g *gossip) fetch(p *peer) bool {
	g.mu.Lock()
	from := g.at.height
	p.request(newFrame(kindWant, position{height: from}, nil))
	g.mu.Unlock()
	turn := time.After(max(maxServedBlocks*g.cfg.Pace/2, 2*servePatience))
	for reached := from; ; {
		select {
		case <-turn:
			return false
		case <-p.link.Done():
			return false
		case <-p.served:
			return g.progress.get().height >= from+maxServedBlocks
		case <-time.After(servePatience):
			// Demanding several blocks keeps a peer from feeding us by the drop.
			height := g.progress.get().height
			if height < reached+4 {
				return false
			}
			reached = height
		}
	}
}

func (g *gossip) serveBlocks(link *mesh.Link, from int64) error {
	head, bytes := g.disk.height(), 0
	for height := from; height <= head && height < from+maxServedBlocks && bytes < maxServedBytes; height++ {
		data, err := g.disk.block(height)
		if errors.Is(err, ErrPruned) {
			return link.Write(newFrame(kindPruned, position{height: g.disk.base.Load()}, nil))
		} else if err != nil {
			g.fail(err)
			return err
		}
		f := newFrame(kindDecided, position{height: height}, data)
		if err := cmp.Or(g.conduct.chargeServed(link, f), link.Write(f)); err != nil {
			return err
		}
		bytes += len(data)
	}
	return link.Write(newFrame(kindServed, position{}, nil))
}

// ingest gives consensus the next block, if its commit proves it.
func (g *gossip) ingest(f frame) (news bool, err error) {
	if f.at().height != g.progress.get().height {
		return false, nil
	}
	d, err := decodeDecided(f.body())
	if err != nil {
		return false, junk(err)
	}
	if errors.Is(g.chain.checkPast(&d.block.Header), ErrGivenUp) {
		return false, nil // Its sender may have taken no part in the recovery.
	}
	state := g.consensus.GetState()
	if f.at().height != state.LastBlockHeight+1 {
		return false, nil
	}
	if !bytes.Equal(d.block.AppHash, state.AppHash) { // It may come after a recovery that this node missed.
		if err := g.heed(&types.SignedHeader{Header: &d.block.Header, Commit: d.commit}); err != nil {
			return false, junk(err)
		}
		state.AppHash = d.block.AppHash
	}
	if g.isOfAnotherHistory(f, d.block, state.LastBlockID) {
		return false, nil
	}
	return ingestBlock(g.consensus, g.executor, state, d)
}

// isOfAnotherHistory reports whether a block was decided, and yet does not follow
// this node's last. Its sender may be the honest one, and must not be banned: the
// node's owner finds the fork, and proves it to all, by comparing notes with that peer.
func (g *gossip) isOfAnotherHistory(f frame, block *types.Block, last types.BlockID) bool {
	if block.LastBlockID.Equals(last) {
		return false
	}
	_, err := g.chain.prove(f.at().height, f.body())
	if err == nil && !g.sawFork.Swap(true) {
		g.cfg.Logger.Error("a peer has shown a decided block of another history", "height", block.Height)
	}
	return err == nil
}
