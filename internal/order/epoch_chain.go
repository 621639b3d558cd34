package order

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cometbft/cometbft/types"
)

// epochDelay is CometBFT's: each block names the validators of the next, so
// those chosen in block H vote from H+2.
const epochDelay = 2

var (
	errUnknownEpoch = errors.New("it is of an epoch that this node does not know")
	// ErrUnfollowable means that the log has truly decided what this node refuses.
	ErrUnfollowable = errors.New("the network has begun an epoch that this node cannot follow")
	// ErrForked means that over two thirds of some epoch have signed two histories.
	ErrForked = errors.New("a block and a handover contradict each other: the keys of a past epoch have forged one")
)

// A chain is the rosters of all the epochs that this node knows to be decided.
//
// It grows by handovers alone, whether from the node's own consensus or from a
// stranger. Each is on the disk before it is used, and before the block that
// decided it. So the chain may run ahead of the blocks but never lags them, and
// neither a crash nor pruning needs any care.
//
// Whatever validators must agree on has to be asked for by height, since they
// do not all know as much. A chain is safe for concurrent use.
type chain struct {
	id     string
	follow func(earlier [][]byte, document []byte) ([]Member, error)
	disk   *disk
	grown  func()

	heeding    sync.Mutex
	recovered  atomic.Pointer[recoveries]
	onRecovery func(givenUp error)

	growing sync.Mutex
	rosters atomic.Pointer[[]*roster] // by epoch
}

// openChain checks the disk's handovers afresh, from the genesis on.
func openChain(cfg Config, d *disk, done recoveries) (*chain, error) {
	genesis := newRoster(cfg)
	c := &chain{id: genesis.chainID, follow: cfg.Follow, disk: d, grown: func() {}, onRecovery: func(error) {}}
	c.rosters.Store(&[]*roster{genesis})
	c.recovered.Store(&done)
	if height := d.height(); height > 0 {
		data, err := d.block(height)
		if err != nil {
			return nil, err
		}
		if newest, err := decodeDecided(data); err == nil { // If it is corrupt, resume says so.
			c.recall(&newest.block.Header)
		}
	}
	for {
		data, err := d.handover(c.latest().epoch + 1)
		if data == nil {
			return c, err
		}
		h, err := decodeHandover(data)
		if err != nil {
			return nil, fmt.Errorf("epoch %d is corrupt: %w", c.latest().epoch+1, err)
		}
		next, err := c.check(h)
		if err != nil {
			return nil, fmt.Errorf("reading epoch %d: %w", c.latest().epoch+1, err)
		}
		c.recall(h.header.Header)
		c.push(next)
	}
}

// apart returns a copy with no disk, in which to check what another tells without believing it.
func (c *chain) apart() *chain {
	told := &chain{id: c.id, follow: c.follow}
	told.rosters.Store(c.rosters.Load())
	told.recovered.Store(c.recovered.Load())
	return told
}

func (c *chain) all() []*roster { return *c.rosters.Load() }

func (c *chain) push(r *roster) { c.rosters.Store(new(append(slices.Clip(c.all()), r))) }

func (c *chain) latest() *roster {
	all := c.all()
	return all[len(all)-1]
}

// at returns the roster that votes at a height, as far as this node knows. That
// is certain up to two heights above its newest block.
func (c *chain) at(height int64) *roster {
	all := c.all()
	i := len(all) - 1
	for i > 0 && all[i].first > height {
		i--
	}
	return all[i]
}

// after returns the newest roster decided at or below a height.
func (c *chain) after(height int64) *roster { return c.at(height + epochDelay) }

// tenure returns the first height at which a member votes with a key, and the
// first at which it no longer does. Each is 0 if it is not known.
func (c *chain) tenure(member int, key ed25519.PublicKey) (from, until int64) {
	for _, r := range c.all() {
		if holds := r.holds(member, key); holds && from == 0 {
			from = r.first
		} else if !holds && from > 0 {
			return from, r.first
		}
	}
	return from, 0
}

// consider returns the members that a document would set, if it may follow r.
func (c *chain) consider(r *roster, document []byte) ([]Member, error) {
	if c.follow == nil {
		return nil, errors.New("this log's members cannot change")
	}
	past := c.all()[:r.epoch+1]
	var earlier [][]byte
	for _, p := range past[1:] {
		earlier = append(earlier, p.document)
	}
	members, err := c.follow(earlier, document)
	if err != nil {
		return nil, err
	}
	return members, checkMembers(members, past)
}

// checkMembers keeps numbers and keys meaning one thing for ever: a number that
// was given up stays a hole, and a key that was given up never comes back.
func checkMembers(members []Member, past []*roster) error {
	seen := map[string]bool{}
	for i, m := range members {
		if len(m.Key) == 0 {
			continue
		} else if len(m.Key) != ed25519.PublicKeySize || seen[string(m.Key)] {
			return fmt.Errorf("member %d needs an Ed25519 key of its own", i)
		}
		seen[string(m.Key)] = true
		if len(past) == 0 || past[len(past)-1].holds(i, m.Key) {
			continue
		}
		if last := past[len(past)-1]; i < len(last.members) && !last.has(i) {
			return fmt.Errorf("member %d has left, and its number cannot be used again", i)
		}
		if slices.ContainsFunc(past, func(r *roster) bool { return r.hasKey(m.Key) }) {
			return fmt.Errorf("the key of member %d has been used before", i)
		}
	}
	if len(seen) == 0 || len(past) > 0 && len(members) < len(past[len(past)-1].members) {
		return errors.New("the list of members is empty, or renumbers them")
	}
	return nil
}

// vouch checks that the log decided a header.
//
// Commits alone would let a node skip an epoch that kept the same keys. So each
// header carries the digest of all the epochs decided before it, and passes only
// if this node knows just those.
func (c *chain) vouch(h *types.SignedHeader) error {
	if err := h.ValidateBasic(c.id); err != nil {
		return err
	}
	if err := c.checkPast(h.Header); err != nil {
		return err
	}
	return c.at(h.Height).verify(h.Commit)
}

// check returns the roster that a handover begins, if it is the very next.
func (c *chain) check(h handover) (*roster, error) {
	last := c.latest()
	if h.header.Height < last.first {
		return nil, errors.New("the handover is not from the latest epoch")
	}
	if err := errors.Join(c.vouch(h.header), h.change.Validate(h.header.DataHash)); err != nil {
		return nil, err
	}
	members, err := c.consider(last, h.document())
	if err != nil {
		return nil, fmt.Errorf("%w, at height %d: %w", ErrUnfollowable, h.header.Height+epochDelay, err)
	}
	return last.next(h.header.Height, h.document(), members), nil
}

// learn adds the epoch that a handover proves, unless it is known already.
func (c *chain) learn(h handover) error {
	c.growing.Lock()
	defer c.growing.Unlock()
	if c.knows(h.header.Height, h.document()) {
		return nil
	}
	next, err := c.check(h)
	if err != nil {
		return err
	}
	if err := c.heed(h.header.Header); err != nil {
		return err
	}
	if h.header.Height <= c.disk.height() {
		return ErrForked
	}
	if err := c.disk.saveHandover(next.epoch, h.encode()); err != nil {
		return err
	}
	c.push(next)
	c.grown()
	return nil
}

// onBlock must see each decided block before the disk does.
func (c *chain) onBlock(block *types.Block, commit *types.Commit) error {
	if err := c.checkPast(&block.Header); errors.Is(err, ErrGivenUp) {
		return fmt.Errorf("block %d: %w", block.Height, err)
	}
	if h, ok := handoverOf(block, commit); ok {
		return c.learn(h)
	}
	if c.after(block.Height) != c.after(block.Height-1) {
		return ErrForked
	}
	return nil
}

// knows reports whether the chain has this document as decided at this height.
func (c *chain) knows(height int64, document []byte) bool {
	r := c.after(height)
	return r.first == height+epochDelay && bytes.Equal(r.document, document)
}

// Epochs returns the epochs that this node knows to be decided, from the genesis
// on. They outlast pruning, and may be far ahead of its blocks.
func (c *Comet) Epochs() (epochs []Epoch) {
	for _, r := range c.chain.all() {
		epochs = append(epochs, Epoch{uint64(r.first), r.document, r.members})
	}
	return epochs
}
