package order

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// ErrDisplaced means that another node has started with this validator's key.
var ErrDisplaced = errors.New("another node has taken over this validator's key")

const foundedFile = "founded"

// Found marks dir as belonging to a key that has not voted yet, which is what
// tells it from a wiped disk. The mark lets it vote at its first height without
// first proving that it has never done so. That is height 1 for a founder, and
// the first of its epoch for a newcomer, whom it also lets revive a halted log.
func Found(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.Replace(filepath.Join(dir, foundedFile), nil, 0o600)
}

// A clearance decides at which heights a starting node may sign.
//
// An old disk looks intact, so the node assumes that its key has signed at
// every height that exists. It offers a fresh nonce, and signs only above the
// block that holds it: that block was made after any earlier run had ended.
//
// If the earlier run has not ended, it sees the same nonce, and stops at the
// very height above which the new one begins. A nonce names the newest block
// that its maker had seen, and displaces only a run whose own nonce is that old,
// so a stale or replayed one displaces nobody. Nor may it make a waiting node
// start over more than once, or the node would for ever chase its own nonces.
type clearance struct {
	key     ed25519.PrivateKey
	chainID string
	signer  *signer
	pool    *pool

	mu     sync.Mutex
	nonce  []byte // the transaction on offer; nil once it is in a block
	heldAt int64  // the height of that block
	// harmless are the nonces that can clear no other run from now on: this
	// run's own, and those that have been in a block already.
	harmless []string
}

// A nonce is its tag, a height, random bytes, and a signature of those.
const nonceSignedBytes = 1 + 8 + 16

func (c *clearance) message(tx []byte) []byte {
	return fmt.Appendf(nil, "tallyhall log nonce %s %s", c.chainID, tx[:nonceSignedBytes])
}

func isNonce(tx []byte) bool {
	return len(tx) == nonceSignedBytes+ed25519.SignatureSize && tx[0] == tagNonce
}

// offerNonce replaces the nonce on offer by one made at the given height.
func (c *clearance) offerNonce(seen int64) {
	tx := make([]byte, nonceSignedBytes)
	tx[0] = tagNonce
	binary.BigEndian.PutUint64(tx[1:], uint64(seen))
	rand.Read(tx[9:])
	c.nonce = append(tx, ed25519.Sign(c.key, c.message(tx))...)
	c.harmless = append(c.harmless, string(c.nonce))
	c.pool.setNonce(c.nonce)
}

// onBlock must see every block, before anything is signed above it.
func (c *clearance) onBlock(height int64, txs [][]byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	public := c.key.Public().(ed25519.PublicKey)
	for _, tx := range txs {
		if !isNonce(tx) || !ed25519.Verify(public, c.message(tx), tx[nonceSignedBytes:]) {
			continue
		}
		switch seen := int64(binary.BigEndian.Uint64(tx[1:])); {
		case bytes.Equal(tx, c.nonce):
			c.nonce, c.heldAt = nil, height
			c.pool.setNonce(nil)
			c.signer.clearAbove(height)
		case slices.Contains(c.harmless, string(tx)):
		case c.nonce != nil:
			c.harmless = append(c.harmless, string(tx))
			c.offerNonce(height) // Ours is too old to displace this one's maker.
		case seen >= c.heldAt:
			c.signer.revoke()
			return ErrDisplaced
		}
	}
	return nil
}

func (c *clearance) granted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nonce == nil
}

// reviveHaltedLog makes the one exception to the clearance's rule, and returns
// once this node needs none.
//
// With a third of the validators waiting for their nonces, no block can come to
// hold them. So a node may sign at a single height if the log has stood still
// there, over two thirds say that they are stuck at that same height, and its
// disk remembers signing. A rolled-back disk passes that test too: unless a
// peer shows it a vote that it forgot, it counts as faulty for that height.
//
// A newcomer's disk need only bear its mark. Every newcomer starts behind the
// log, and meanwhile a single faulty member could halt that for good.
func (c *Comet) reviveHaltedLog() {
	_, err := os.Stat(filepath.Join(c.cfg.Dir, foundedFile))
	founded := err == nil
	var revived int64
	moving := time.Now() // when the log last seemed alive
	for !c.clearance.granted() && sleep(c.ctx, 50*time.Millisecond) {
		now := c.progress.get()
		roster := c.chain.at(now.height)
		from, _ := c.chain.tenure(c.cfg.Self, c.public())
		first := founded && now.height == from
		intact := c.signer.hasSigned() || founded && from > 1
		// Those who have left may say anything about a height that is long decided.
		open := c.servesIn(roster) && c.chain.after(now.height-1) == c.chain.latest()
		if !open || !first && !(now.halted() && intact) {
			moving = time.Now()
			continue
		}
		if now.height == revived || 1+c.courier.rollCall(now.height, moving) < roster.supermajority() {
			continue
		}
		revived = now.height
		for _, vote := range c.signer.clearOnly(c.chain.id, now.height) {
			if c.stock != nil {
				c.stock.cast(vote)
			} else {
				c.consensus.AddVote(vote, "")
			}
		}
	}
}
