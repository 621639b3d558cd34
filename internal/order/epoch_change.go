package order

import (
	"bytes"
	"slices"
)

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
	signal(c.txForwarder.wake)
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
