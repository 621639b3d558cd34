package order

import (
	"crypto/sha256"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// This file tells the reader that a block is all but decided: see [Config.Backed]. It counts prevotes as gossip checks
// them, since consensus shows its lock only after two syncs, and what the reader says by then would miss the next block.

// A candidate is a block in one round.
type candidate struct {
	round int32
	hash  [sha256.Size]byte
}

// notePrevote takes a validator's first vote in a step of the open height. The caller holds mu.
func (g *gossip) notePrevote(v *types.Vote) {
	if v.Type == cmtproto.PrevoteType && len(v.BlockID.Hash) == sha256.Size {
		g.open.backers[candidate{v.Round, [sha256.Size]byte(v.BlockID.Hash)}]++
		g.tellBacked()
	}
}

// onShown takes the block that [Config.Proposed] has just seen.
func (g *gossip) onShown(block *promising) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shown = block
	g.tellBacked()
}

// The caller holds mu.
func (g *gossip) tellBacked() {
	b := g.shown
	if g.cfg.Backed == nil || b == nil || b.at != g.at {
		return
	}
	if g.open.backers[candidate{b.at.round, [sha256.Size]byte(b.hash)}] >= g.chain.at(b.at.height).supermajority() {
		g.shown = nil
		g.cfg.Backed(uint64(b.at.height))
	}
}
