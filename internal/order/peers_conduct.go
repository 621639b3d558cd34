package order

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	// banTerm is how long a member that sent junk gets no link.
	banTerm = time.Minute

	// What one member may cost a node each second, in bytes, without telling it
	// anything new. An honest peer's repeats come to about a tenth of it.
	idleRate = 8 << 20
	// servedRate is how fast one member may fetch old blocks.
	servedRate = 32 << 20
)

// errJunk marks what no honest peer sends, however late, slow or misled it is.
var errJunk = errors.New("junk")

func junk(reason error) error { return fmt.Errorf("%w: %w", errJunk, reason) }

// blamePanic runs what handles a peer's frames. A panic there is that peer's
// doing, and costs it its link, where it would have cost this node its life.
func blamePanic(handle func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = junk(fmt.Errorf("a frame caused a panic: %v\n%s", cause, debug.Stack()))
		}
	}()
	return handle()
}

// guard is blamePanic for a service, whose peers are judged by what it returns.
func (c *conduct) guard(serve func(*mesh.Link) error) func(*mesh.Link) {
	return func(link *mesh.Link) { c.judge(link, blamePanic(func() error { return serve(link) })) }
}

// conduct answers what other members do wrong. One that sends junk is named and
// banned. One that sends too much that is merely useless is read more slowly.
// One that signs two messages for one step leaves evidence.
//
// A ban saves work and guards nothing, so none holds while the log stands still:
// the log may need that member's vote.
type conduct struct {
	cfg    Config
	mesh   *mesh.Mesh
	halted func() bool

	mu       sync.Mutex
	accounts map[mesh.Key]*account
}

// An account is kept by key, so that calling again does not clear it.
type account struct {
	idle, served *rate.Limiter
	summonses    *rate.Limiter // that are passed on for it, each of which takes a handshake
	signedTwice  bool
}

func newConduct(cfg Config, m *mesh.Mesh, halted func() bool) *conduct {
	return &conduct{cfg: cfg, mesh: m, halted: halted, accounts: map[mesh.Key]*account{}}
}

func (c *conduct) account(key mesh.Key) *account {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.accounts[key] == nil {
		const burst = 2 * maxDecidedBytes
		c.accounts[key] = &account{idle: rate.NewLimiter(idleRate, burst), served: rate.NewLimiter(servedRate, burst), summonses: rate.NewLimiter(mostSummoned, mostSummoned)}
	}
	return c.accounts[key]
}

// charge waits until a peer has paid for a frame that brought nothing new.
func (c *conduct) charge(link *mesh.Link, f frame) error {
	handling := 4 << 10 // A signature check, or a pass over the cache.
	if f.kind() == kindVote || f.kind() == kindVotes || f.kind() == kindDemand {
		handling = 128 // A repeated one costs a hash.
	}
	return c.account(link.Key).idle.WaitN(link.Context(), len(f)+handling)
}

// chargeServed waits until a peer has paid for a block that it asked for.
func (c *conduct) chargeServed(link *mesh.Link, f frame) error {
	return c.account(link.Key).served.WaitN(link.Context(), len(f))
}

// judge bans a member if its link ended for junk.
func (c *conduct) judge(link *mesh.Link, reason error) {
	if !errors.Is(reason, errJunk) || link.Member == mesh.Stranger || c.halted() {
		return
	}
	fresh := c.mesh.Ban(link.Key, banTerm)
	if fresh {
		c.cfg.Logger.Warn("banned a peer", "member", link.Member, "for", banTerm, "reason", reason)
		c.cfg.Watch.Banned(link.Member)
	}
}

// signedTwice reports two messages, both checked, that a member signed for one step.
func (c *conduct) signedTwice(r *roster, member int, first, second SignedMessage) {
	evidence := DoubleSignature{Log: r.chainID, Member: member, Key: r.members[member].Key, Messages: [2]SignedMessage{first, second}}
	guilty := c.account(mesh.Key(evidence.Key))
	c.mu.Lock()
	defer c.mu.Unlock()
	if guilty.signedTwice {
		return
	}
	step, err := evidence.Verify()
	if err != nil {
		return // They differ only in their times, which harms nobody.
	}
	guilty.signedTwice = true
	c.cfg.Logger.Warn("a validator signed twice", "member", member, "step", step)
	if c.cfg.SignedTwice != nil {
		c.cfg.SignedTwice(evidence)
	}
}
