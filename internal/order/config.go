package order

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A Member is one validator, as all the others know it.
type Member struct {
	Key  ed25519.PublicKey
	Addr string // host:port at which its peers reach it
}

// Config describes one validator's part in the log. Network, Genesis, Pace
// and the members' keys must be the same on every validator. Choose Network and
// Genesis after the members: they shuffle the proposers and the peer graph.
type Config struct {
	// Dir holds the log's data. It may be lost or rolled back.
	Dir string
	// SignStateFile is the file that says how far Key has signed. Keep it with that key, and
	// never restore it from a copy. Call Found on it once, when the key is new.
	SignStateFile string

	Network string
	Genesis time.Time
	Members []Member // at the genesis, by number

	// Rules names what the log's reader makes of its entries. A node has no link with a peer that names others.
	Rules string

	// Follow, if set, lets the members change. It is given the documents of all
	// epochs since the genesis, and says why the next is refused, or else lists its
	// members by number; one who has left has no key. It is called concurrently, and
	// must answer alike on every node, but for addresses. A node that refuses what
	// the others decide stops.
	Follow func(earlier [][]byte, document []byte) ([]Member, error)
	// Contacts are more addresses at which to ask for the epochs, in case all
	// the members that this node knows have gone. They need not be trusted.
	Contacts []string

	// Self is this validator's number. Key signs its votes and identifies it to
	// its peers. If no epoch has admitted the two yet, the node waits for one.
	Self int
	Key  ed25519.PrivateKey
	// Listen is the host:port to listen at. A founder's default is its Addr.
	Listen string
	// Adrift says that this validator's address is not known yet. Until [Comet.Move] the node only follows
	// the log: it offers no nonce, so it displaces no other. That needs a sign state that is lost, and cannot vote without one.
	Adrift bool

	// Peers is how many peers a node keeps when all is well. The default is 6.
	Peers int
	// Pace is the least time between blocks. The default is 100 ms. An idle
	// log adds an empty block about once a second.
	Pace time.Duration
	// Logger may be nil.
	Logger *slog.Logger

	// Check, if set, decides whether to propose an entry that a
	// peer offered. It is called concurrently, and filters neither blocks nor demands.
	Check func(entry []byte) error

	// Lifetime, if set, is the number of blocks after which an entry that is in none is given up.
	Lifetime int64

	// Replaying, if set, reports whether the log's reader is still on its way to a height.
	// Until it has the newest block, a node that has started does not vote.
	Replaying func(head uint64) bool

	// Gather, if set, is called before this node chooses the entries for a height,
	// and may wait for more to be offered. It must return when ctx ends.
	Gather func(ctx context.Context, height uint64)
	// GatherEach is how long that may last for each member; 2 ms if it is 0. A benchmark raises it to wait as a larger network does.
	GatherEach time.Duration

	// Made, if set, hears that a round's block has been made. LastCall hears that the round's last
	// votes have begun, and so that the next block soon will be. Gossip waits for both, and neither may call the log.
	Made, LastCall func()
	// Flush, if set, follows LastCall where the network spans regions. What is appended then reaches the next proposer along with those votes.
	Flush func()

	// Demanded, if set, sees each entry that a member has demanded, and that will therefore soon be in a block.
	// Nothing has checked what it says. It may be called again for the same one. Gossip waits for it, and it may not call the log.
	Demanded func(entry []byte)

	// Proposed, if set, sees a block that is about to be voted on, and so will
	// probably be next. Consensus waits for it.
	Proposed func(Block)

	// CheckSeal, if set, takes what a peer has passed on from [Comet.Flood], or says why that is false. It must answer alike on every node.
	CheckSeal func(height uint64, seal []byte) error
	// Lasts, if set, hears that over two thirds have voted for the block after a height. So they have that
	// height on their disks, and no [Recovery] gives it up. Consensus waits for it.
	Lasts func(height uint64)

	// Serve, if set, handles a link that a member opened with [Comet.Call]. It
	// must return once the link is closed.
	Serve func(*mesh.Link)

	// ServeLeaver, if set, is Serve for a link from [Comet.CallAsLeaver]. The key at its far
	// end was once a member's, and may be a thief's now.
	ServeLeaver func(*mesh.Link)

	// SignedTwice, if set, is given the first evidence against each key that this
	// run sees. Consensus waits for it.
	SignedTwice func(DoubleSignature)

	// Watch, if set, is told how the log is faring.
	Watch Watcher

	// Sockets, if set, takes the place of the machine's network.
	Sockets mesh.Sockets
	// Clock, if set, takes the place of time.Now in dating blocks and votes, and in judging others' dates.
	Clock func() time.Time
	// Select, if set, turns the entries that this validator is about to
	// propose into those that it does propose.
	Select func(entries [][]byte) [][]byte
	// PassSeal, if set, turns a seal that this validator is about to pass on into what it does pass on, if anything.
	PassSeal func(seal []byte) []byte
}

// A Watcher hears what it takes to explain slow blocks. Consensus waits for it.
type Watcher interface {
	// Wrote reports a write that consensus waited for: to sign something, or else to store a block.
	Wrote(took time.Duration, toSign bool)
	// RoundFailed reports that this node left a round with no block.
	RoundFailed()
	// AggregatorLate reports that this node flooded votes, since their step did not end in time.
	AggregatorLate()
	// Rebuilt reports a block that this node put together from its proposer's stream. It may be called concurrently.
	Rebuilt()
	// Decided reports a block, and how long it came after the last.
	Decided(b Block, after time.Duration)
	// Banned reports a member that sent junk. It may be called concurrently.
	Banned(member int)
}

type unwatched struct{}

func (unwatched) Wrote(time.Duration, bool)    {}
func (unwatched) RoundFailed()                 {}
func (unwatched) AggregatorLate()              {}
func (unwatched) Rebuilt()                     {}
func (unwatched) Decided(Block, time.Duration) {}
func (unwatched) Banned(int)                   {}

// LogID names the log in all that its members sign.
func (cfg *Config) LogID() string {
	seed := cfg.seed()
	return hex.EncodeToString(seed[:12])
}

// Service names one use of links, as both ends must in their handshake.
func (cfg *Config) Service(use string) string { return path.Join(use, cfg.LogID(), cfg.Rules) }

func (cfg *Config) seed() [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "tallyhall log %q %d", cfg.Network, cfg.Genesis.UnixNano()))
}

const usualPeers = 6

// complete checks the configuration and fills in the defaults.
func (cfg *Config) complete() error {
	if err := checkMembers(cfg.Members, nil); err != nil {
		return err
	}
	switch {
	case cfg.Dir == "" || cfg.SignStateFile == "" || cfg.Network == "" || cfg.Genesis.IsZero():
		return errors.New("the log needs a directory, a mark, a network and a genesis time")
	case cfg.Self < 0 || len(cfg.Key) != ed25519.PrivateKeySize:
		return errors.New("the log needs a member's number and private key")
	case cfg.Self < len(cfg.Members) && cfg.Members[cfg.Self].Key.Equal(cfg.Key.Public()):
		cfg.Listen = cmp.Or(cfg.Listen, cfg.Members[cfg.Self].Addr)
	case cfg.Follow == nil:
		return fmt.Errorf("the private key is not that of member %d", cfg.Self)
	case cfg.Listen == "":
		return errors.New("a member that is not a founder needs an address to listen at")
	}
	cfg.Peers = cmp.Or(cfg.Peers, usualPeers)
	cfg.Pace = cmp.Or(cfg.Pace, 100*time.Millisecond)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.Watch = cmp.Or[Watcher](cfg.Watch, unwatched{})
	cfg.Sockets = cmp.Or[mesh.Sockets](cfg.Sockets, mesh.TCP{})
	if cfg.Demanded == nil {
		cfg.Demanded = func([]byte) {}
	}
	if cfg.Made == nil {
		cfg.Made = func() {}
	}
	if cfg.LastCall == nil {
		cfg.LastCall = func() {}
	}
	if cfg.Flush == nil {
		cfg.Flush = func() {}
	}
	if cfg.Clock == nil {
		cfg.Clock = time.Now
	}
	return nil
}
