package order

import (
	"bytes"
	"fmt"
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
	for i, v := range votes {
		r := epochs.at(v.Height)
		signed[i] = keyAndMessage{r.set.Validators[v.ValidatorIndex].PubKey.(cmted.PubKey), types.VoteSignBytes(r.chainID, v.ToProto())}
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

func (c *checked) has(key cmted.PubKey, message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	signed, ok := c.good[[ed25519.SignatureSize]byte(signature)]
	if !ok {
		signed, ok = c.older[[ed25519.SignatureSize]byte(signature)]
	}
	return ok && bytes.Equal(signed.key, key) && bytes.Equal(signed.message, message)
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
	return set
}

// A checkedKey gives the same answers as the key in it.
type checkedKey struct {
	cmted.PubKey
	checked *checked
}

func (k checkedKey) VerifySignature(message, signature []byte) bool {
	return k.checked.has(k.PubKey, message, signature) || k.PubKey.VerifySignature(message, signature)
}
