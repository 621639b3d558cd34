package seal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tallyhall/tallyhall/internal/record"
)

// ErrDiverged means that more validators seem to sign false shares than can be
// faulty. The fault is then this node's: its root is not the network's.
var ErrDiverged = errors.New("this node's state differs from the network's")

// disgrace is the number of blocks for which a validator's shares are ignored
// once one proved false. It bounds how often liars can force a search, and yet
// lets a validator that was repaired count again.
const disgrace = 10_000

// A Seal is the network's signature of one height.
type Seal struct {
	Height    uint64
	Signature Signature
}

// A Collector turns the shares on the log into seals.
//
// It is deterministic: given the same calls, every node completes the same
// seals in the same block and blames the same validators, so both may feed the
// hall. Heights are sealed in order. A share is not checked when it arrives;
// the first majority is combined and the result checked once, and only if that
// fails are the shares examined.
//
// A Collector is not safe for concurrent use.
type Collector struct {
	*Verifier // whose checks of flooded seals spare those of the same seals in blocks
	group     *holders
	state     collected
	brought   []record.Share // by this block
}

// collected is all that a collector remembers.
type collected struct {
	Waiting []*waiting                  // lowest height first
	Blamed  map[record.Validator]uint64 // until which block
}

type waiting struct {
	Height  uint64
	Root    record.Digest
	Signers []record.Validator // in log order
	Shares  []Signature
	False   []record.Validator // whose shares were thrown out, once each however often
}

// NewCollector returns a collector that awaits no height yet.
func NewCollector(network record.Network, group Group) (*Collector, error) {
	verifier, err := NewVerifier(network, group.Key)
	if err != nil {
		return nil, err
	}
	c := &Collector{Verifier: verifier}
	if err := c.Rekey(group); err != nil {
		return nil, err
	}
	return c, nil
}

// Expect says that a height, above all earlier ones, needs a seal of this root.
func (c *Collector) Expect(height uint64, root record.Digest) {
	c.state.Waiting = append(c.state.Waiting, &waiting{Height: height, Root: root})
}

// Unsealed returns the heights that still await their seals, lowest first.
func (c *Collector) Unsealed() []record.Link {
	links := make([]record.Link, len(c.state.Waiting))
	for i, w := range c.state.Waiting {
		links[i] = record.Link{Height: w.Height, Root: w.Root}
	}
	return links
}

// Waiting counts the heights that still await their seals.
func (c *Collector) Waiting() int { return len(c.state.Waiting) }

// Add takes a share. It ignores all but a validator's first for an awaited height.
func (c *Collector) Add(from record.Validator, share record.Share) {
	i, awaited := slices.BinarySearchFunc(c.state.Waiting, share.Height, func(w *waiting, height uint64) int {
		return cmp.Compare(w.Height, height)
	})
	_, blamed := c.state.Blamed[from]
	if awaited && !blamed && c.group.Holds(from) {
		c.state.Waiting[i].add(from, share)
	}
}

// Bring takes what a block's proposer says that the shares come to. A true seal spares combining
// and examining them, but counts no sooner than they make a majority. A false one is ignored.
func (c *Collector) Bring(seals []record.Share) { c.brought = seals }

func (w *waiting) add(from record.Validator, share record.Share) {
	if slices.Contains(w.Signers, from) {
		return
	}
	w.Signers, w.Shares = append(w.Signers, from), append(w.Shares, signatureIn(share))
}

// signatureIn returns zero, which is no point, for one of the wrong length.
func signatureIn(share record.Share) (signature Signature) {
	if len(share.Signature) == len(signature) {
		signature = Signature(share.Signature)
	}
	return signature
}

// Combine ends a block. It returns the seals that are now complete, lowest
// first, and the validators whose shares proved false. Known seals are
// taken on trust, and must be those that it would find with nobody to blame.
func (c *Collector) Combine(block uint64, known ...Seal) (seals []Seal, blamed []record.Validator, err error) {
	defer c.Bring(nil)
	maps.DeleteFunc(c.state.Blamed, func(_ record.Validator, until uint64) bool { return until <= block })
	for len(c.state.Waiting) > 0 {
		w, group := c.state.Waiting[0], c.group
		if len(w.Signers) < Threshold(group.size) {
			break
		}
		var signature Signature
		ok := len(known) > 0 && known[0].Height == w.Height
		if ok {
			signature, known = known[0].Signature, known[1:]
		} else {
			signature, ok = c.trySeal(w, group)
		}
		if ok {
			seals = append(seals, Seal{w.Height, signature})
			c.state.Waiting = slices.Delete(c.state.Waiting, 0, 1)
			continue
		}
		culprits := c.examine(w, group)
		if len(culprits) == 0 {
			return nil, nil, errors.New("true shares do not make a seal: the validators' seal keys do not belong together")
		}
		if w.False = slices.Compact(slices.Sorted(slices.Values(append(w.False, culprits...)))); 3*len(w.False) > group.size {
			return nil, nil, fmt.Errorf("%w: %d validators signed another root for height %d", ErrDiverged, len(w.False), w.Height)
		}
		for _, v := range culprits {
			c.blame(v, block+disgrace)
		}
		blamed = append(blamed, culprits...)
	}
	return seals, blamed, nil
}

// trySeal takes the seal that was brought, or else combines the first majority of shares.
func (c *Collector) trySeal(w *waiting, group *holders) (_ Signature, ok bool) {
	if i := slices.IndexFunc(c.brought, func(s record.Share) bool { return s.Height == w.Height }); i >= 0 {
		if brought := signatureIn(c.brought[i]); c.sealed(SignedRoot{w.Height, w.Root, brought}) {
			return brought, true
		}
	}
	signature, ok := w.combine(Threshold(group.size), nil)
	return signature.Bytes(), ok && c.sealed(SignedRoot{w.Height, w.Root, signature.Bytes()})
}

// combine interpolates the first so many shares, if they are points. Some may have been decompressed already.
func (w *waiting) combine(count int, points map[Signature]bls.G1Affine) (_ bls.G1Affine, ok bool) {
	shares := make([]bls.G1Affine, count)
	for i := range shares {
		if shares[i], ok = points[w.Shares[i]]; ok {
			continue
		}
		if shares[i], ok = decompress(w.Shares[i]); !ok {
			return bls.G1Affine{}, false
		}
	}
	return interpolate(w.Signers[:count], shares), true
}

// examine returns all who sent a false share of this height.
func (c *Collector) examine(w *waiting, group *holders) (culprits []record.Validator) {
	suspects := lineup{message: message(c.network, w.Height, w.Root)}
	for i, v := range w.Signers {
		if share, ok := decompress(w.Shares[i]); ok && share.IsInSubGroup() {
			suspects.add(v, share, group.points[v])
		} else {
			culprits = append(culprits, v)
		}
	}
	return append(culprits, suspects.culprits()...)
}

func (c *Collector) blame(v record.Validator, until uint64) {
	c.state.Blamed[v] = until
	for _, w := range c.state.Waiting {
		if i := slices.Index(w.Signers, v); i >= 0 {
			w.Signers, w.Shares = slices.Delete(w.Signers, i, i+1), slices.Delete(w.Shares, i, i+1)
		}
	}
}

// Snapshot encodes what the collector remembers, alike on every node.
func (c *Collector) Snapshot() []byte {
	state := c.state
	state.Waiting = append([]*waiting{}, state.Waiting...) // nil and empty encode differently
	return record.Encode(state)
}

// Restore replaces what the collector remembers with a snapshot, which was
// taken with the group that it has now.
func (c *Collector) Restore(snapshot []byte) error {
	var state collected
	if err := record.Decode(snapshot, &state); err != nil {
		return fmt.Errorf("restore the seal shares: %w", err)
	}
	c.state = state
	return nil
}
