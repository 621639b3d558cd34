package order

import (
	"encoding/binary"
	"time"
)

// A block's time is its stamp: its proposer's clock, once the entries are chosen. It is
// the block's first transaction, and no validator prevotes for a block whose stamp is far
// from its own clock. So it takes over a third of the honest clocks to put the log's time wrong.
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
	// a proposer can put it. Readers must then keep time by counting blocks, so a proposer's word is not enough.
	creep = time.Millisecond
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
func (a *app) newStamp() time.Time {
	now := a.cfg.Clock()
	if a.blocks.stamped.Sub(now) > 2*maxSkew {
		return a.afterLast(creep)
	}
	return later(now, a.afterLast(timeStep))
}

// timely reports whether a new block may bear a stamp. It may have been on its way for as long as
// the round allows. That grows with each round, so a slow network, or a slow clock, is heard in the end.
func (a *app) timely(stamp time.Time) bool {
	now, least := a.cfg.Clock(), a.afterLast(timeStep)
	if stamp.Equal(a.afterLast(creep)) {
		return a.blocks.stamped.Sub(now) > maxSkew
	}
	earliest := later(least, now.Add(-maxSkew-a.progress.get().roundLimit))
	return !stamp.Before(earliest) && !stamp.After(later(least, now.Add(maxSkew)))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
