package order

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/signatures"
)

// checked remembers the votes' signatures that have proved good at the open height and the last, so that consensus need not check them again.
//
// Invariant: each is its key's signature of its message. Forgetting one costs only time.
type checked struct {
	mu          sync.Mutex
	good, older bySignature
}

type bySignature map[[ed25519.SignatureSize]byte]keyAndMessage

type keyAndMessage struct {
	key     cmted.PubKey
	message []byte
}

// check reports of each vote whether it is that of the validator in its place. All must be well formed, and of known epochs.
func (c *checked) check(epochs *chain, votes ...*types.Vote) (genuine []bool) {
	const usualBytes = 170
	claims, messages := make([]signatures.Claim, len(votes)), make([]byte, 0, len(votes)*usualBytes)
	for i, v := range votes {
		r, start := epochs.at(v.Height), len(messages)
		messages = appendSignedVote(messages, r.chainID, v)
		claims[i] = signatures.Claim{Key: r.set.Validators[v.ValidatorIndex].PubKey.Bytes(), Message: messages[start:], Signature: v.Signature}
	}
	genuine = signatures.Genuine(claims)

	c.mu.Lock()
	defer c.mu.Unlock()
	for i, v := range votes {
		if genuine[i] {
			c.good[[ed25519.SignatureSize]byte(v.Signature)] = keyAndMessage{cmted.PubKey(claims[i].Key), claims[i].Message}
		}
	}
	return genuine
}

// checkAhead checks together those of a commit's signatures that this node has not seen. Consensus judges the commit.
func (c *checked) checkAhead(epochs *chain, commit *types.Commit) {
	var unseen []*types.Vote
	for i, s := range commit.Signatures[:min(len(commit.Signatures), epochs.at(commit.Height).size())] {
		if _, seen := c.find(s.Signature); !seen {
			unseen = append(unseen, commit.GetVote(int32(i)))
		}
	}
	c.check(epochs, slices.DeleteFunc(unseen, func(v *types.Vote) bool { return !wellFormed(v) })...)
}

func (c *checked) find(signature []byte) (signed keyAndMessage, ok bool) {
	if len(signature) != ed25519.SignatureSize {
		return signed, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	signed, ok = c.good[[ed25519.SignatureSize]byte(signature)]
	if !ok {
		signed, ok = c.older[[ed25519.SignatureSize]byte(signature)]
	}
	return signed, ok
}

// age begins a new height.
func (c *checked) age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.good, c.older = c.older, c.good
	clear(c.good)
}

func newChecked() *checked {
	return &checked{good: bySignature{}, older: bySignature{}}
}

// lend returns a copy of some validators, with keys that consult c.
func (c *checked) lend(validators *types.ValidatorSet) *types.ValidatorSet {
	set := validators.Copy()
	for _, v := range set.Validators {
		v.PubKey = checkedKey{v.PubKey.(cmted.PubKey), c}
	}
	set.Proposer = set.Validators[0] // CometBFT asks it for the type of all keys. Nothing else asks this set for one.
	return set
}

// A checkedKey gives the same answers as the key in it.
type checkedKey struct {
	cmted.PubKey
	checked *checked
}

// Type is none that CometBFT knows, or it would check a commit's signatures by itself, and not ask.
func (checkedKey) Type() string { return "checked ed25519" }

func (k checkedKey) VerifySignature(message, signature []byte) bool {
	if signed, ok := k.checked.find(signature); ok && bytes.Equal(signed.key, k.PubKey) && bytes.Equal(signed.message, message) {
		return true
	}
	return k.PubKey.VerifySignature(message, signature)
}
