package order

import (
	"sync"
)

// The log's reader signs each block that it has applied, and the signatures come to a seal. The next proposer has
// that seal well before its block is decided, so gossip also floods it beside the log.
//
// A seal proves itself, whoever passes it on. A node checks one for each height, and then ignores the rest. A false
// one costs its sender the link. So liars can cause one check for each ban, and those who pass none on cost only time.

const (
	// MaxSealBytes is the size of the largest seal.
	MaxSealBytes = 128
	// sealReach is how far from the open height a seal is still of use.
	sealReach = 8
)

// flooded are the latest heights whose seals this node has passed on.
type flooded struct {
	mu      sync.Mutex           // held during a check, so that links which bring the same seal do not each make one
	heights [2 * sealReach]int64 // by their remainders
}

// Flood gives every node's [Config.CheckSeal] a seal, unless this one has already passed one on for that height.
// The caller must know it to be true, or its peers will ban this node.
func (c *Comet) Flood(height uint64, seal []byte) {
	_, _ = c.gossip.admitSeal(nil, newFrame(kindSeal, position{height: int64(height)}, seal)) // Only a peer's can fail.
}

// admitSeal takes one from a peer, or from this node's reader if that is nil.
func (g *gossip) admitSeal(from *peer, f frame) (news bool, err error) {
	height, open := f.at().height, g.progress.get().height
	if g.cfg.CheckSeal == nil || height < max(open-sealReach, 1) || height >= open+sealReach {
		return false, nil
	}
	g.flooded.mu.Lock()
	defer g.flooded.mu.Unlock()
	last := &g.flooded.heights[height%int64(len(g.flooded.heights))]
	if *last >= height {
		return false, nil
	}
	if from != nil {
		if err := g.cfg.CheckSeal(uint64(height), f.body()); err != nil {
			return false, junk(err)
		}
	}
	*last = height
	if g.cfg.PassSeal != nil {
		seal := g.cfg.PassSeal(f.body())
		if seal == nil {
			return true, nil
		}
		f = newFrame(kindSeal, f.at(), seal)
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.peers {
		if p != from {
			p.request(f)
		}
	}
	return true, nil
}
