package order

import (
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// Once over a third have prevoted for nothing, no block can have a majority in that round. Consensus does not draw that conclusion.
// It goes on to a second wave of votes, and if a late proposal has split the first, it also waits for an aggregator and for a timeout.
//
// So in a height's first round that many prevotes for nothing make a tally. A node that has checked one casts its two votes at once, and
// leaves the round. It sends them to no aggregator, since the tally takes the others along. They are flooded if the next round stalls.
//
// A node may leave a round at any time without harm to safety. Liars gain nothing either: they could fail such a round anyway.
// Later rounds end only as consensus has it, which is what a [stand] relies on.

// enough returns how many votes for a choice make a tally.
func (r *roster) enough(h voteHead) int {
	if h.blocksFirstRound() {
		return r.size() - r.supermajority() + 1
	}
	return r.supermajority()
}

func (h voteHead) blocksFirstRound() bool {
	return h.at.round == 0 && h.step().Step == cmtproto.PrevoteType && h.isForNothing()
}

// noteTallied takes the choice of a tally that holds enough votes. The caller holds mu.
func (g *gossip) noteTallied(h voteHead) {
	g.open.tallied[h.step()] = true
	if h.blocksFirstRound() && h.at == g.at {
		g.open.blocked = true
		timeOut(g.consensus, h.at, cstypes.RoundStepPropose) // Without its prevote, those who miss the tally might never leave.
		leaveRound(g.consensus, h.at)
	}
}

// isMoot reports whether nobody is waiting for the votes of a step.
func (t *aggregation) isMoot(step slot) bool { return t.blocked && step.Round == 0 }
