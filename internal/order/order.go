// Package order is the log: one sequence of opaque entries on which all
// honest validators agree while fewer than a third of them are faulty.
//
// It embeds CometBFT's consensus, with every validator voting, and is the only
// package of a node that knows so. See Comet for the parts around it.
//
// The log holds no application state. A reader takes blocks at its own pace and
// may read old ones again, so consensus never waits for it. It also says when
// old blocks may go: see [Comet.Prune].
//
// The files are grouped by prefix. Callers need only order.go and config.go.
//
//	comet*.go     running CometBFT's consensus on our own disk and network
//	timing_*.go   a block's time, and how long a proposer or a round waits
//	pool*.go      transactions that await a block, and forwarding them to the next proposers
//	gossip*.go    spreading proposals and blocks, and fetching those that a node has missed
//	votes*.go     packing votes, aggregating them, and checking their signatures in groups
//	peers_*.go    choosing peers, the frames on their links, and punishing faulty ones; package mesh has the links
//	sign*.go      never signing twice for one step, even after a disk has been rolled back
//	restart_*.go  starting a halted log again, by itself or by its operators' recovery
//	epoch_*.go    changing the validators, and proving each change to a node that missed it
//	disk*.go      storing and pruning blocks
package order

import (
	"errors"
	"time"
)

const (
	// MaxEntryBytes is the size of the largest entry.
	MaxEntryBytes = 1 << 20
	// MaxBlockBytes bounds the total size of a block's entries.
	MaxBlockBytes = 4 << 20
)

var (
	// ErrFull means that too many entries are waiting. Try again later.
	ErrFull = errors.New("the log's queue is full")
	// ErrEntrySize means that an entry is empty or above MaxEntryBytes.
	ErrEntrySize = errors.New("entry is empty or too large")
	// ErrPruned means that this node no longer has a block, or never had it.
	ErrPruned = errors.New("the block has been pruned")
	// ErrClosed means that the log was closed.
	ErrClosed = errors.New("the log is closed")
)

// A Block is one step of the log. Heights count from 1 without gaps.
type Block struct {
	Height uint64
	// Time is the proposer's clock, after it chose the entries, and grows strictly.
	// A faulty proposer can put it off by a few seconds, but not back to before the last
	// block's entries were offered. It grows by a single millisecond only if the voters find it far ahead,
	// and [CreepTime] has passed since it last grew by anything but two.
	Time time.Time
	// Lag is how far the median of the voters' clocks at the previous block is behind
	// Time. No proposer chooses that median, so it is the one to measure short spans by.
	Lag time.Duration
	// Proposer is the number of the validator that chose the entries.
	Proposer int
	// Entries are shared among readers, who must not modify them. A faulty
	// member can put anything here, repeats of old entries included.
	Entries [][]byte
	// Epoch is set on the first block that a new epoch's members decide, and is
	// the document that made them so. See [Comet.Change].
	Epoch []byte
	// History differs between the blocks that a [Recovery] gave up and those that took
	// their place, and is empty before any. A reader whose entries are signed must have
	// them name it, or a liar can put those of the one history into the other.
	History string
}

// An Epoch is a stretch of the log with one set of members. Do not modify it.
type Epoch struct {
	First    uint64 // the first height at which they vote
	Document []byte // nil for the genesis
	Members  []Member
}
