package seal

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyhall/tallyhall/internal/record"
)

// ErrBadProof means that a proof does not show what it claims.
var ErrBadProof = errors.New("the proof is not valid on this network")

const (
	maxDepth    = 52   // so that an index is exact in any JSON
	recentSeals = 4096 // how many checked seals a verifier remembers
)

// A Proof shows that a majority of a network vouched for a statement.
// In JSON its byte strings are base64.
type Proof struct {
	Height    uint64 `json:"height"`
	Index     int    `json:"index"`     // of the statement among that height's leaves
	Path      []byte `json:"path"`      // the 32-byte siblings, from the leaf up
	Signature []byte `json:"signature"` // the seal of that height
	Statement []byte `json:"statement"` // an encoded [record.Statement]
}

// Prove returns the proof of the statement at index, given the tree's seal.
func (t *Tree) Prove(height uint64, signature Signature, index int, statement []byte) Proof {
	path := make([]byte, 0, len(t.levels)*len(record.Digest{}))
	for _, step := range t.Path(index) {
		path = append(path, step[:]...)
	}
	return Proof{Height: height, Index: index, Path: path, Signature: signature[:], Statement: statement}
}

// Under returns the proof of p's statement, given that p leads to the leaf from which top starts.
func (p Proof) Under(top Proof) Proof {
	depth := len(p.Path) / len(record.Digest{})
	top.Index, top.Path, top.Statement = top.Index<<depth|p.Index, slices.Concat(p.Path, top.Path), p.Statement
	return top
}

// Root returns the root that the path leads to. Only a [Verifier] can tell
// whether the network signed it.
func (p Proof) Root() (record.Digest, error) {
	const size = len(record.Digest{})
	depth := len(p.Path) / size
	if len(p.Path)%size != 0 || depth > maxDepth || p.Index < 0 || p.Index >= 1<<depth {
		return record.Digest{}, fmt.Errorf("%w: its path does not fit its index", ErrBadProof)
	}
	node := Leaf(p.Statement)
	for i := range depth {
		if step := record.Digest(p.Path[i*size:]); p.Index>>i&1 == 0 {
			node = Branch(node, step)
		} else {
			node = Branch(step, node)
		}
	}
	return node, nil
}

// A Verifier checks proofs offline. It remembers recent seals, so that all the
// proofs of one height cost one pairing. It is safe for concurrent use.
type Verifier struct {
	network record.Network
	key     bls.G2Affine
	checked *lru.Cache[SignedRoot, func() bool]
}

// NewVerifier returns a verifier for the network that has this key.
func NewVerifier(network record.Network, key PublicKey) (*Verifier, error) {
	point, err := key.point()
	if err != nil {
		return nil, err
	}
	checked, err := lru.New[SignedRoot, func() bool](recentSeals)
	return &Verifier{network, point, checked}, err
}

// Verify returns the statement that p proves. The caller must still see that
// it is about the request or question in hand.
func (v *Verifier) Verify(p Proof) (record.Statement, error) {
	root, err := p.Root()
	if err != nil {
		return record.Statement{}, err
	}
	if len(p.Signature) != len(Signature{}) || !v.sealed(SignedRoot{p.Height, root, Signature(p.Signature)}) {
		return record.Statement{}, fmt.Errorf("%w: its seal does not cover its statement", ErrBadProof)
	}
	var statement record.Statement
	if err := record.Decode(p.Statement, &statement); err != nil {
		return record.Statement{}, fmt.Errorf("%w: %v", ErrBadProof, err)
	}
	return statement, nil
}

// sealed shares one check among callers, since a height's proofs arrive together.
func (v *Verifier) sealed(s SignedRoot) bool {
	if check, ok := v.checked.Get(s); ok {
		return check()
	}
	check := sync.OnceValue(func() bool {
		signature, ok := decompress(s.Signature)
		signed := message(v.network, s.Height, s.Root)
		return ok && signature.Bytes() == s.Signature && signs(&signature, &signed, &v.key) // A second encoding would be a second seed.
	})
	if earlier, ok, _ := v.checked.PeekOrAdd(s, check); ok {
		return earlier()
	}
	return check()
}
