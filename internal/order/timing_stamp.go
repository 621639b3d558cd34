package order

import (
	"encoding/binary"
	"time"

	sm "github.com/cometbft/cometbft/state"
)

// A block's time is its stamp: its proposer's clock, once the entries are chosen. It is
// the block's first transaction, and no validator prevotes for a block whose stamp is far
// from its own clock. So it takes over a third of the honest clocks to put the log's time wrong.
//
// That leaves a faulty proposer a few seconds by which to date its entries back. But no stamp is from
// before the last block was decided, so the next block's time is never earlier than an entry was offered.
//
// CometBFT's own time for a block is the median in the last commit. That cannot serve. A commit
// may be just the liars, one wrong clock and a few others, and after a halt it is as old as the halt.

const (
	// maxSkew is how far two clocks may differ before one refuses the other's blocks.
	maxSkew = 2 * time.Second
	// maxVoteDelay is how long after a block's stamp a vote for it may be dated.
	maxVoteDelay = 10 * time.Second
	// timeStep is the least by which a stamp grows, unless it creeps.
	timeStep = 2 * creep
	// creep is the step of a stamp that says that the log's time is ahead of its voters' clocks, and by more than
	// a proposer can put it. Readers must then keep time by counting such blocks, so a proposer's word is not enough.
	creep = time.Millisecond
	// CreepTime is the least time that has passed for each stamp that creeps. The blocks between those take the least step.
	CreepTime = 800 * time.Millisecond
	// creepMargin is how much longer a proposer waits, for the voters that got the last such block after it did.
	creepMargin = 150 * time.Millisecond
)

func stampTx(t time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte{tagStamp}, uint64(t.UnixMilli()))
}

// stampOf returns the stamp among a block's transactions, or else the time in its header.
func stampOf[Tx ~[]byte](txs []Tx, header time.Time) (_ time.Time, ok bool) {
	if len(txs) == 0 || len(txs[0]) != 1+8 || txs[0][0] != tagStamp {
		return header.UTC(), false
	}
	return time.UnixMilli(int64(binary.BigEndian.Uint64(txs[0][1:]))).UTC(), true
}

// afterLast returns the stamp that is a step after the newest block's.
func (a *app) afterLast(step time.Duration) time.Time {
	return a.blocks.stamped.Truncate(time.Millisecond).Add(step)
}

// newStamp leaves a margin before it creeps, for the voters whose clocks are ahead of this one.
// For their sake too it is not before the last commit's median, if that could be true.
func (a *app) newStamp(median time.Time) time.Time {
	now := a.cfg.Clock()
	if a.blocks.stamped.Sub(now) > 2*maxSkew && time.Since(a.blocks.counted) >= CreepTime+creepMargin {
		return a.afterLast(creep)
	}
	if median.Sub(now) < maxSkew && !a.atBound(median) {
		now = later(now, median)
	}
	return later(now, a.afterLast(timeStep))
}

// atBound reports whether a commit's median is as early or as late as onVoting lets it be. It then tells of no clock.
func (a *app) atBound(median time.Time) bool {
	last := a.blocks.newest.Load()
	return last != nil && (!median.After(last.Time.Add(creep)) || median.Sub(a.blocks.stamped) >= maxVoteDelay)
}

// timely reports whether a new block may bear a stamp. It may have been on its way for as long as
// the round allows. That grows with each round, so a slow network, or a slow clock, is heard in the end.
func (a *app) timely(stamp time.Time) bool {
	now, least := a.cfg.Clock(), a.afterLast(timeStep)
	if stamp.Equal(a.afterLast(creep)) {
		return a.blocks.stamped.Sub(now) > maxSkew && time.Since(a.blocks.counted) >= CreepTime
	}
	earliest := later(least, now.Add(-a.staleness()))
	return !stamp.Before(earliest) && !stamp.After(later(least, now.Add(maxSkew))) && a.followsLastBlock(stamp)
}

// staleness is how far behind this node's clock a new block's stamp may be.
func (a *app) staleness() time.Duration { return maxSkew + a.progress.get().roundLimit }

// followsLastBlock reports whether a stamp is no earlier than a time that some honest clock showed when the last block already existed.
// The median of the proposal's commit is one, and any honest proposer can keep to it. But liars and
// one wrong clock can put that far ahead, so this node's own time of the decision will do too.
func (a *app) followsLastBlock(stamp time.Time) bool {
	follows := func(t time.Time) bool { return !stamp.Before(t.Truncate(time.Millisecond)) }
	if a.blocks.newest.Load() == nil || follows(a.decided.by(a.cfg.Clock())) {
		return true
	}
	// The header's own time may be a legacy median, which liars alone can choose.
	commit := a.proposedCommit()
	median, err := sm.MedianTime(commit, a.chain.at(commit.Height).set)
	return err == nil && follows(median)
}

// A glance is what a node's clock showed when something happened.
type glance struct {
	shown time.Time
	at    time.Time // only to tell how long ago that was
}

func (c *Comet) glance() glance { return glance{c.cfg.Clock().Round(0), time.Now()} }

// by returns the time of the glance by a clock that shows now, and may have been set back since.
func (g glance) by(now time.Time) time.Time {
	if now.Before(g.shown) {
		return now.Add(-time.Since(g.at))
	}
	return g.shown
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
