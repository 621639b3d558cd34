package order

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// checked remembers the votes' signatures that have proved good at the open height and the last, so that consensus need not check them again.
//
// Invariant: each is its key's signature of its message. Forgetting one costs only time.
type checked struct {
	mu          sync.Mutex
	good, older signatures
}

type signatures map[[ed25519.SignatureSize]byte]keyAndMessage

type keyAndMessage struct {
	key     cmted.PubKey
	message []byte
}

// check reports of each vote whether it is that of the validator in its place. All must be well formed, and of known epochs.
// A group passes only if each of its signatures would, by the rules of ZIP 215. If it fails, they are checked one by one.
func (c *checked) check(epochs *chain, votes ...*types.Vote) (genuine []bool) {
	group, signed := cmted.BatchVerifier{BatchVerifier: ed25519.NewBatchVerifierWithCapacity(len(votes))}, make([]keyAndMessage, len(votes))
	const usualBytes = 170
	messages := make([]byte, 0, len(votes)*usualBytes)
	for i, v := range votes {
		r, start := epochs.at(v.Height), len(messages)
		messages = appendSignedVote(messages, r.chainID, v)
		signed[i] = keyAndMessage{r.set.Validators[v.ValidatorIndex].PubKey.(cmted.PubKey), messages[start:]}
		if err := group.Add(signed[i].key, signed[i].message, v.Signature); err != nil {
			panic(fmt.Sprintf("a well-formed vote must have a key and a signature of the right sizes: %v", err))
		}
	}
	_, genuine = group.Verify()

	c.mu.Lock()
	defer c.mu.Unlock()
	for i, v := range votes {
		if genuine[i] {
			c.good[[ed25519.SignatureSize]byte(v.Signature)] = signed[i]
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
	return &checked{good: signatures{}, older: signatures{}}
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
