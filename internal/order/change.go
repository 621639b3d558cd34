package order

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// ErrRemoved means that the network goes on without this validator's key.
var ErrRemoved = errors.New("this validator has been removed from the network, or its key replaced")

// Terms are what the log needs to know of an epoch.
type Terms struct {
	Members []Member      // by number; one who has left has no key
	Pace    time.Duration // 0 keeps the pace as it was
}

// An Epoch is a stretch of the log with one set of members. Do not modify it.
type Epoch struct {
	First    uint64 // the first height at which they vote
	Document []byte // nil for the genesis
	Members  []Member
}

// Epochs returns the epochs that this node knows to be decided, from the genesis
// on. They outlast pruning, and may be far ahead of its blocks.
func (c *Comet) Epochs() (epochs []Epoch) {
	for _, r := range c.chain.all() {
		epochs = append(epochs, Epoch{uint64(r.first), r.document, r.members})
	}
	return epochs
}

// A motion is a change that has passed [Config.Follow], and awaits a block.
type motion struct {
	follows *roster
	waiting
	own bool // It was handed to this node, which therefore carries it to the proposers.
}

func isChange(tx []byte) bool { return len(tx) > 1 && len(tx) <= 1+MaxEntryBytes && tx[0] == tagChange }

// Change offers the document of the next epoch, or says why it cannot be that.
// The log keeps offering it until it or a rival is decided, but forgets it in a
// restart, or when given another. One that is decided already is no error.
func (c *Comet) Change(document []byte) error {
	if err := c.Err(); err != nil {
		return err
	}
	if len(document) == 0 || len(document) > MaxEntryBytes {
		return ErrEntrySize
	}
	all := c.chain.all()
	if slices.ContainsFunc(all, func(r *roster) bool { return bytes.Equal(r.document, document) }) {
		return nil
	}
	err := c.move(all[len(all)-1], append([]byte{tagChange}, document...), true)
	signal(c.courier.wake)
	signal(c.work)
	return err
}

func (c *Comet) move(follows *roster, tx []byte, own bool) error {
	held := c.motion.Load()
	if _, err := c.chain.consider(follows, tx[1:]); err != nil {
		return err
	}
	m := &motion{follows, waiting{id: idOf(tx), tx: tx}, own}
	if own {
		c.motion.Store(m)
	} else {
		c.motion.CompareAndSwap(held, m) // A guest's must not push out our own.
	}
	return nil
}

// openMotion returns the change that this node would see decided, or nil.
func (c *Comet) openMotion() *motion {
	if m := c.motion.Load(); m != nil && m.follows == c.chain.latest() {
		return m
	}
	return nil
}

// ownMotion returns what Change was given, for as long as it may still win.
func (c *Comet) ownMotion() []waiting {
	if m := c.openMotion(); m != nil && m.own {
		return []waiting{m.waiting}
	}
	return nil
}

// allowsChanges reports whether a block at a height may hold these
// transactions' changes: one at most, which follows the epoch of that height,
// while no other is decided and waiting to begin.
func (c *Comet) allowsChanges(height int64, txs [][]byte) bool {
	i := slices.IndexFunc(txs, isChange)
	if i < 0 {
		return true
	}
	r := c.chain.at(height)
	if c.chain.after(height-1) != r || slices.ContainsFunc(txs[i+1:], isChange) {
		return false
	}
	_, err := c.chain.consider(r, txs[i][1:])
	return err == nil
}

// company returns the rosters whose members this node deals with, the one that
// it needs sooner first.
//
// Those who leave are kept until the new set has decided a block. They vote up
// to the boundary, and may be the only ones who hold the last block before it.
func (c *Comet) company() []*roster {
	all, open := c.chain.all(), c.disk.height()+1
	latest := all[len(all)-1]
	switch {
	case latest.epoch == 0 || open > latest.first:
		return []*roster{latest}
	case open == latest.first:
		return []*roster{latest, all[latest.epoch-1]}
	}
	return []*roster{all[latest.epoch-1], latest}
}

// admitted reports whether the members, as this node knows them, would let it in.
func (c *Comet) admitted() bool { return slices.ContainsFunc(c.company(), c.seatedIn) }

func (c *Comet) seatedIn(r *roster) bool { return r.holds(c.cfg.Self, c.public()) }

func (c *Comet) public() ed25519.PublicKey { return c.cfg.Key.Public().(ed25519.PublicKey) }

// regroup fits the pool, the courier and the mesh to the company. It is called
// when the chain grows, and at the blocks on either side of a boundary.
func (c *Comet) regroup() {
	c.regrouping.Lock()
	defer c.regrouping.Unlock()
	company, numbers := c.company(), 0
	var members []mesh.Member
	for _, r := range company {
		numbers = max(numbers, len(r.members))
		for _, member := range r.turns {
			members = append(members, mesh.Member{Number: member, Key: r.members[member].Key, Addr: r.members[member].Addr})
		}
	}
	c.pool.grow(numbers)
	c.courier.grow(numbers, company[0].size())
	c.mesh.SetMembers(members)
	signal(c.regrouped)
}

func (c *Comet) onEpoch() {
	r := c.chain.latest()
	c.cfg.Logger.Info("the log has decided an epoch", "epoch", r.epoch, "height", r.first, "members", r.size(), "seated", c.seatedIn(r))
	c.regroup()
}

// leaveIfPast stops this node if a block decided at a height shows that the log
// has gone on without it.
func (c *Comet) leaveIfPast(height int64) {
	if _, until := c.chain.tenure(c.cfg.Self, c.public()); until > 0 && height >= until {
		c.fail(fmt.Errorf("%w, since height %d (epoch %d)", ErrRemoved, until, c.chain.at(until).epoch))
	}
}
