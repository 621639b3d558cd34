package order

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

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
func (c *Comet) admitted() bool { return slices.ContainsFunc(c.company(), c.servesIn) }

func (c *Comet) servesIn(r *roster) bool { return r.holds(c.cfg.Self, c.public()) }

func (c *Comet) public() ed25519.PublicKey { return c.cfg.Key.Public().(ed25519.PublicKey) }

// regroup fits the pool, the forwarder and the mesh to the company. It is called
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
	c.txForwarder.grow(numbers, company[0].size())
	c.mesh.SetMembers(members)
	signal(c.regrouped)
}

func (c *Comet) onEpoch() {
	r := c.chain.latest()
	c.cfg.Logger.Info("the log has decided an epoch", "epoch", r.epoch, "height", r.first, "members", r.size(), "member", c.servesIn(r))
	c.regroup()
}

// ErrRemoved means that the network goes on without this validator's key.
var ErrRemoved = errors.New("this validator has been removed from the network, or its key replaced")

// leaveIfPast stops this node if a block decided at a height shows that the log
// has gone on without it.
func (c *Comet) leaveIfPast(height int64) {
	if _, until := c.chain.tenure(c.cfg.Self, c.public()); until > 0 && height >= until {
		c.fail(fmt.Errorf("%w, since height %d (epoch %d)", ErrRemoved, until, c.chain.at(until).epoch))
	}
}

// CallAsLeaver opens a link to a present member's [Config.ServeLeaver]. It works after
// the log has ended with [ErrRemoved]. The link is closed when ctx ends.
func (c *Comet) CallAsLeaver(ctx context.Context, member int) (*mesh.Link, error) {
	latest := c.chain.latest()
	if !latest.has(member) {
		return nil, fmt.Errorf("there is no member %d", member)
	}
	link, err := c.mesh.DialAnyone(ctx, latest.members[member].Addr, c.leaverService())
	if err == nil && !latest.holds(member, link.Key[:]) {
		link.Close()
		return nil, fmt.Errorf("another key answers at the address of member %d", member)
	}
	return link, err
}

func (c *Comet) leaverService() string { return c.cfg.Service("leavers") }

func (c *Comet) serveLeaver(link *mesh.Link) error {
	if !slices.ContainsFunc(c.chain.all(), func(r *roster) bool { return r.hasKey(link.Key[:]) }) {
		return nil
	}
	return c.serveBy(c.cfg.ServeLeaver, link)
}
