package order

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrDisplaced means that another node has started with this validator's key.
var ErrDisplaced = errors.New("another node has taken over this validator's key")

// A clearance decides at which heights a starting node may sign.
//
// An old copy of the sign state looks intact, so the node assumes that its key has signed at
// every height that exists. It offers a fresh nonce, and signs only above the
// block that holds it: that block was made after any earlier run had ended.
//
// If the earlier run has not ended, it sees the same nonce, and stops at the
// very height above which the new one begins. A nonce names the newest block
// that its maker had seen, and displaces only a run whose own nonce is that old,
// so a stale or replayed one displaces nobody. Nor may it make a waiting node
// start over more than once, or the node would for ever chase its own nonces.
type clearance struct {
	key    ed25519.PrivateKey
	line   uint64 // of the sign state
	chain  *chain
	signer *signer
	pool   *pool

	mu      sync.Mutex
	nonce   []byte // the transaction on offer; nil once it is in a block
	adrift  bool   // the nonce is held back. See [Config.Adrift].
	early   bool   // likewise. See [Config.Replaying].
	history []byte // the latest that this node knows of, in which alone nonces count
	heldAt  int64  // the height of that block
	// harmless are the nonces that can clear no other run from now on: this
	// run's own, and those that have been in a block already.
	harmless []string
}

// A nonce is its tag, a height, its sign state's line, random bytes, and a signature of those.
const nonceSignedBytes = 1 + 8 + 8 + 8

// nonceSays returns the newest block that a nonce's maker had seen, and the line of its sign state.
func nonceSays(tx []byte) (seen int64, line uint64) {
	return int64(binary.BigEndian.Uint64(tx[1:])), binary.BigEndian.Uint64(tx[9:])
}

// nonceMessage names the history, or a nonce that a recovery gave up could displace its maker's next run.
func nonceMessage(log string, tx, history []byte) []byte {
	return fmt.Appendf(nil, "tallyhall log nonce %s %s%s", log, tx[:nonceSignedBytes], history)
}

func (c *clearance) message(tx []byte) []byte { return nonceMessage(c.chain.id, tx, c.history) }

func isNonce(tx []byte) bool {
	return len(tx) == nonceSignedBytes+ed25519.SignatureSize && tx[0] == tagNonce
}

// offerNonce replaces the nonce on offer by one made at the given height.
func (c *clearance) offerNonce(seen int64) {
	tx := make([]byte, nonceSignedBytes)
	tx[0] = tagNonce
	binary.BigEndian.PutUint64(tx[1:], uint64(seen))
	binary.BigEndian.PutUint64(tx[9:], c.line)
	rand.Read(tx[17:])
	c.nonce = append(tx, ed25519.Sign(c.key, c.message(tx))...)
	c.harmless = append(c.harmless, string(c.nonce))
	if !c.adrift && !c.early {
		c.pool.setNonce(c.nonce)
	}
}

// release ends one of the reasons for which a nonce may have been held back.
func (c *clearance) release(reason *bool, seen int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if *reason {
		*reason = false
		c.offerNonce(seen)
	}
}

// onBlock must see every block, before anything is signed above it.
func (c *clearance) onBlock(height int64, txs [][]byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if latest := c.chain.recoveries().list(); !bytes.Equal(latest, c.history) {
		if c.history = latest; c.nonce != nil {
			c.offerNonce(height)
		}
	}
	public := c.key.Public().(ed25519.PublicKey)
	for _, tx := range txs {
		if !isNonce(tx) || !ed25519.Verify(public, c.message(tx), tx[nonceSignedBytes:]) {
			continue
		}
		switch seen, _ := nonceSays(tx); {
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
