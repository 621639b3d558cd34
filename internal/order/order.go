// Package order is the log: one sequence of opaque entries on which all
// honest validators agree while fewer than a third of them are faulty.
//
// It embeds CometBFT's consensus, with every validator voting, and is the only
// package that knows so. See Comet for the parts around it.
//
// The log holds no application state. A reader takes blocks at its own pace and
// may read old ones again, so consensus never waits for it. It also says when
// old blocks may go: see [Comet.Prune].
//
//	changing members   chain.go change.go handover.go inquiry.go
//	running consensus  comet.go app.go stores.go progress.go seam.go
//	signing once       signer.go clearance.go
//	entries            pool.go courier.go
//	peers              roster.go scout.go route.go frame.go, and package mesh
//	votes and blocks   gossip.go peer.go intake.go catchup.go decided.go
//	keeping blocks     disk.go fuse.go blocks.go prune.go
package order

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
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
	// Time is the median of the voters' clocks at the previous block, and
	// grows strictly. The first block carries the genesis time.
	Time time.Time
	// Proposer is the number of the validator that chose the entries.
	Proposer int
	// Entries are shared among readers, who must not modify them. A faulty
	// proposer can put anything here, repeats of old entries included.
	Entries [][]byte
	// Epoch is set on the first block that a new epoch's members decide, and is
	// the document that made them so. See [Comet.Change].
	Epoch []byte
}

// A Log is one validator's view of the log. It is safe for concurrent use.
type Log interface {
	// Append offers an entry and returns at once. The caller must not modify
	// it afterwards. The log keeps offering the entry until it is in a block,
	// but forgets it in a restart, so only Block can tell that it arrived.
	Append(entry []byte) error
	// Block returns the block at a height, and waits for it if need be.
	Block(ctx context.Context, height uint64) (Block, error)
	// Head is the height of the newest block that this node has, or 0.
	Head() uint64
	// Done is closed once the log has failed or was closed.
	Done() <-chan struct{}
	// Err says why Done is closed: ErrClosed or the failure. It is nil before.
	Err() error
	// Close stops the log and releases its files and sockets.
	Close() error
}

// A Member is one validator, as all the others know it.
type Member struct {
	Key  ed25519.PublicKey
	Addr string // host:port at which its peers reach it
}

// A Watcher hears what it takes to explain slow blocks. Consensus waits for it.
type Watcher interface {
	// Wrote reports a write that consensus waited for.
	Wrote(took time.Duration, synced bool)
	// RoundFailed reports that this node left a round with no block.
	RoundFailed()
	// Decided reports a block, and how long it came after the last.
	Decided(b Block, after time.Duration)
}

type unwatched struct{}

func (unwatched) Wrote(time.Duration, bool)    {}
func (unwatched) RoundFailed()                 {}
func (unwatched) Decided(Block, time.Duration) {}

// Config describes one validator's part in the log. Network, Genesis, Pace
// and the members' keys must be the same on every validator. Choose Network and
// Genesis after the members: they shuffle the proposers and the peer graph.
type Config struct {
	// Dir holds everything that the log writes. It may be lost or rolled back.
	// Call Found on it once, when the key is new.
	Dir     string
	Network string
	Genesis time.Time
	Members []Member // at the genesis, by number

	// Follow, if set, lets the members change. It is given the documents of all
	// epochs since the genesis, and says what the next one would bring or why it
	// is refused. It is called concurrently, and must answer alike on every node,
	// but for addresses. A node that refuses what the others decide stops.
	Follow func(earlier [][]byte, document []byte) (Terms, error)
	// Contacts are more addresses at which to ask for the epochs, in case all
	// the members that this node knows have gone. They need not be trusted.
	Contacts []string

	// Self is this validator's number. Key signs its votes and identifies it to
	// its peers. If no epoch has seated the two yet, the node waits for one.
	Self int
	Key  ed25519.PrivateKey
	// Listen is the host:port to listen at. A founder's default is its Addr.
	Listen string

	// Peers is how many peers a node keeps when all is well. The default is 6.
	Peers int
	// Pace is the least time between blocks. The default is 100 ms. An idle
	// log adds an empty block about once a second.
	Pace time.Duration
	// Logger may be nil.
	Logger *slog.Logger

	// Check, if set, decides whether to propose an entry that a
	// peer offered. It is called concurrently, and does not filter blocks.
	Check func(entry []byte) error

	// Gather, if set, is called before this node chooses the entries for a height,
	// and may wait for more to be offered. It must return when ctx ends.
	Gather func(ctx context.Context, height uint64)

	// Proposed, if set, sees a block that is about to be voted on, and so will
	// probably be next. Consensus waits for it.
	Proposed func(Block)

	// Serve, if set, handles a link that a member opened with [Comet.Call]. It
	// must return once the link is closed.
	Serve func(*mesh.Link)

	// Watch, if set, is told how the log is faring.
	Watch Watcher

	// Clock, if set, stamps this validator's votes in place of time.Now.
	Clock func() time.Time
	// Select, if set, turns the entries that this validator is about to
	// propose into those that it does propose.
	Select func(entries [][]byte) [][]byte
}
