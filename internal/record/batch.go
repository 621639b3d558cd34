package record

import (
	"crypto/ed25519"
	"errors"
	"fmt"
)

// MaxEntry bounds an encoded batch.
const MaxEntry = 512 << 10

// Why an entry is skipped. Every node skips the same ones.
var (
	ErrMalformed = errors.New("malformed batch")
	ErrForged    = errors.New("batch is not signed by its sender")
)

// Records are what a validator has to say. Each is harmless to repeat, so a
// sender in doubt sends again.
type Records struct {
	Requests []Request
	Commits  []Commit
	Reveals  []Reveal
	Excuses  []Excuse
	Health   []Health
	Shares   []Share
	Nonces   []Nonce
	Spent    []Spent
	Seals    []Share // whole, as a proposer has combined them from the shares in its block

	// These are for its readers, and the hall ignores them.
	Challenges []Digest     // each a [ChallengesDigest], to be sealed
	Looks      []QuestionID // to be entered in the tree of open questions
}

// A Share is a validator's part of the seal of one height.
type Share struct {
	Height    uint64
	Signature []byte
}

// A Nonce that comes back on the log shows its maker that it has applied
// every block that was ordered before it made the nonce.
type Nonce [12]byte

// Len counts the records.
func (r *Records) Len() int {
	return len(r.Requests) + len(r.Commits) + len(r.Reveals) + len(r.Excuses) + len(r.Health) + len(r.Shares) + len(r.Nonces) + len(r.Spent) +
		len(r.Challenges) + len(r.Looks) + len(r.Seals)
}

// Add appends more to r.
func (r *Records) Add(more Records) {
	r.Requests = append(r.Requests, more.Requests...)
	r.Commits = append(r.Commits, more.Commits...)
	r.Reveals = append(r.Reveals, more.Reveals...)
	r.Excuses = append(r.Excuses, more.Excuses...)
	r.Health = append(r.Health, more.Health...)
	r.Shares = append(r.Shares, more.Shares...)
	r.Nonces = append(r.Nonces, more.Nonces...)
	r.Spent = append(r.Spent, more.Spent...)
	r.Seals = append(r.Seals, more.Seals...)
	r.Challenges = append(r.Challenges, more.Challenges...)
	r.Looks = append(r.Looks, more.Looks...)
}

// A Batch is one entry of the log.
type Batch struct {
	From   Validator
	Height uint64 // the last block that the sender had applied

	// Hello is set on the batch that carries a starting node's first nonce.
	Hello bool
	Model string // in that batch: the name of the model that the node will ask

	Records
}

// A Verified batch is known to come from its sender. The requests in it are
// still to be checked, since a validator may carry forged ones.
type Verified struct{ *Batch }

// In returns the name that batches are signed for in one history of the network's log.
// A recovery goes over the same heights and hearings again, so what validators
// signed before one must not count after it. The first history is empty.
func (n Network) In(history string) Network {
	if history == "" {
		return n
	}
	return Network(Hash("history", n[:], []byte(history)))
}

// Sign encodes the batch as an entry: a signature, then the bytes signed. That puts its commitments and reveals in the order of their hearings.
func (b *Batch) Sign(network Network, key ed25519.PrivateKey) []byte {
	entry := b.pack(make([]byte, ed25519.SignatureSize, 1<<10))
	message := Hash("batch", network[:], entry[ed25519.SignatureSize:])
	copy(entry, ed25519.Sign(key, message[:]))
	return entry
}

// Peek decodes an entry without checking who signed it.
func Peek(entry []byte) (*Batch, error) { return (*Room)(nil).Peek(entry) }

// Peek is the package's, but the batch's Commits and Reveals, and its hidden votes, are good only until [Room.Reset].
// Hints, articles and explanations have memory of their own.
func (r *Room) Peek(entry []byte) (*Batch, error) {
	if len(entry) <= ed25519.SignatureSize || len(entry) > MaxEntry {
		return nil, fmt.Errorf("%w: %d bytes", ErrMalformed, len(entry))
	}
	b := r.unpack(entry[ed25519.SignatureSize:])
	if b == nil {
		return nil, ErrMalformed
	}
	return b, nil
}

// PackedSize returns how many bytes of its entry are not the signature.
func (b *Batch) PackedSize() int { return len(b.pack(nil)) }

// Open decodes an entry and checks it against the validators' keys.
func Open(entry []byte, network Network, keys []ed25519.PublicKey) (Verified, error) {
	b, err := Peek(entry)
	if err != nil {
		return Verified{}, err
	}
	if !b.Signing(entry, network, keys).Genuine() {
		return Verified{}, ErrForged
	}
	return Verified{b}, nil
}

// Signing returns what [Open] checks of the entry that b was decoded from.
func (b *Batch) Signing(entry []byte, network Network, keys []ed25519.PublicKey) Signing {
	if int(b.From) >= len(keys) {
		return Signing{}
	}
	return Signing{keys[b.From], Hash("batch", network[:], entry[ed25519.SignatureSize:]), entry[:ed25519.SignatureSize]}
}
