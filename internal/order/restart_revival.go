package order

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// reviveHaltedLog makes the one exception to the clearance's rule, and returns
// once this node needs none.
//
// With a third of the validators waiting for their nonces, no block can come to
// hold them. So a node may sign at a single height if the log has stood still
// there, over two thirds say that they are stuck at that same height, and its
// sign state shows that it would contradict nothing. That is so after any plain restart.
// It is not so for an old disk, unless nothing was decided since: a later block
// was signed by over two thirds, whose sign states all bar them. The log then waits
// for a current disk, or for a [Recovery].
//
// A sign state that was rolled back with its data would pass too. So a node whose sign state
// no [rollbackGuard] confirms needs every member's [stand], since any honest one that
// has gone further would say so, or else [Comet.Vouch].
//
// It too waits for the node's reader: see [Comet.awaitReader].
func (c *Comet) reviveHaltedLog(others *relayedPing) {
	var revived, repeated int64
	moving := time.Now() // when the log last seemed alive
	for !c.clearance.granted() && sleep(c.ctx, 50*time.Millisecond) {
		now := c.progress.get()
		signed, votes := c.signer.signed()
		if signed == now.height && repeated != now.height {
			repeated = now.height
			c.cast(votes) // Everyone may have lost them, and they cannot be signed again.
		}
		if signed == now.height && now.halted() {
			countEarlyPrevotes(c.consensus)
		}

		roster := c.chain.at(now.height)
		from, _ := c.chain.tenure(c.cfg.Self, c.public())
		first := signed == 0 && now.height == from
		// Those who have left may say anything about a height that is long decided.
		open := c.servesIn(roster) && c.chain.after(now.height-1) == c.chain.latest()
		due := first || now.halted() || c.signer.hasRejoined(now.height)
		switch {
		case !open || !due || c.signer.doubt(now.height, from) != nil:
			moving = time.Now()
		case now.height == revived:
		case c.isReplaying(uint64(now.height - 1)):
			moving = time.Now() // What the others say meanwhile may be stale by the end.
		case !c.signer.isConfirmed():
			c.voteInStep(now, later(moving, now.roundSince))
		case 1+others.rollCall(now.height, moving) >= roster.supermajority():
			revived = now.height
			c.cast(c.signer.clearOnly(c.chain.id, now.height))
		}
	}
}

// awaitReader lets the node vote once its reader has come back to a height. Blocks move the reader's
// clock, so a log that ran while all were replaying would close windows in which nobody could appeal.
func (c *Comet) awaitReader(height uint64) {
	for c.isReplaying(height) {
		if !sleep(c.ctx, 10*time.Millisecond) {
			return
		}
	}
	c.clearance.release(&c.clearance.early, int64(c.Head()))
}

func (c *Comet) isReplaying(height uint64) bool {
	return c.cfg.Replaying != nil && c.cfg.Replaying(height)
}

// voteInStep waits for every other member to say that it has reached this node's round.
// It then casts its votes there, or leaves for a round in which it may.
func (c *Comet) voteInStep(now moment, since time.Time) {
	at, rs := now.position, c.consensus.GetRoundState()
	stands := c.txForwarder.rollCall(at, since, func(s stand) bool {
		_, borneOut := boundBy([]stand{s}, rs.Votes, at.round) // If not, its member is asked again.
		return s.firm && s.round >= at.round && borneOut
	})
	if roster := c.chain.at(at.height); 1+len(stands) < roster.size() || !c.isAtItsAddress(roster) || rs.Height != at.height {
		return
	}
	furthest := at.round
	for _, s := range stands {
		furthest = max(furthest, min(s.round, math.MaxInt32-2))
	}
	if fresh := c.signer.rejoin(position{at.height, furthest + 2}); at.round >= fresh && at.round == furthest {
		if block, ok := boundBy(slices.Collect(maps.Values(stands)), rs.Votes, at.round); ok {
			c.cast(c.signer.clearRound(c.chain.id, at, block))
		}
	} else if now.step >= cstypes.RoundStepPrevote && time.Since(now.roundSince) > now.roundLimit { // or a liar could race the rounds
		leaveRound(c.consensus, at)
	}
}

// isAtItsAddress reports whether more members have called this node than could all be liars.
//
// Its sign state may be a copy, whose original still runs and votes. Honest members then call
// that one. While the log stands still they call all round, so the wait is short.
func (c *Comet) isAtItsAddress(r *roster) bool {
	keys, callers := c.mesh.Callers(), 0
	for _, member := range r.turns {
		if member != c.cfg.Self && keys[mesh.Key(r.members[member].Key)] {
			callers++
		}
	}
	return r.size() == 1 || callers > r.size()-r.supermajority()
}

// cast gives consensus votes of this node's that it has not asked for just now.
func (c *Comet) cast(votes []*cmtproto.Vote) {
	for _, v := range votes {
		if vote, err := types.VoteFromProto(v); err == nil {
			_, _ = c.consensus.AddVote(vote, "") // It only queues the vote.
		}
	}
}

// Barred says why this node may not help to restart the log where it has halted,
// or returns nil. If that is so of a third of the members, they need a [Recovery].
func (c *Comet) Barred() error {
	if now := c.progress.get(); now.halted() {
		return c.doubt(now.height)
	}
	return nil
}

// doubt says why this node could not sign at a height, even if all the others were there.
func (c *Comet) doubt(height int64) error {
	if c.clearance.granted() {
		return nil
	}
	from, _ := c.chain.tenure(c.cfg.Self, c.public())
	return c.signer.doubt(height, from)
}

// Unconfirmed reports whether this node waits to restart the log because it cannot
// tell that its disk was not rolled back.
func (c *Comet) Unconfirmed() bool {
	return !c.clearance.granted() && c.progress.get().halted() && !c.signer.isConfirmed() && c.Barred() == nil
}

// Outdated reports whether a node that is [Comet.Unconfirmed] has seen its key go on without its sign state, and so takes no operator's word.
func (c *Comet) Outdated() bool {
	c.signer.mu.Lock()
	defer c.signer.mu.Unlock()
	return c.signer.isOutdated()
}

// Vouch takes an operator's word that the sign state is just as this key last left it.
// It is refused by a node that has reason to doubt that it may sign, or has seen that it is not so.
func (c *Comet) Vouch() error {
	if doubt := c.doubt(c.progress.get().height); doubt != nil {
		return fmt.Errorf("this node may not help to restart the log: %w", doubt)
	}
	return c.signer.vouch()
}
