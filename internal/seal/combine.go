package seal

import (
	"bytes"
	"fmt"
	"math"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tallyhall/tallyhall/internal/record"
)

// decompress finds the point on the curve, and leaves out the costlier check
// that it is in the subgroup: one such check of the combined seal is enough.
func decompress(s Signature) (point bls.G1Affine, ok bool) {
	err := bls.NewDecoder(bytes.NewReader(s[:]), bls.NoSubgroupChecks()).Decode(&point)
	return point, err == nil
}

// interpolate combines the signers' shares by Lagrange's formula at zero.
func interpolate(signers []record.Validator, shares []bls.G1Affine) bls.G1Affine {
	product, divisors := fr.One(), make([]fr.Element, len(signers))
	for i, v := range signers {
		x := abscissa(v)
		product.Mul(&product, &x)
		divisors[i] = gaps(v, signers)
		divisors[i].Mul(&divisors[i], &x)
	}
	weights := fr.BatchInvert(divisors)
	for i := range weights {
		weights[i].Mul(&weights[i], &product)
	}
	var sum bls.G1Affine
	mustSum(sum.MultiExp(shares, weights, ecc.MultiExpConfig{}))
	return sum
}

// gaps multiplies together how far each other signer's abscissa lies above one's. They are small, so several share one multiplication in the field.
func gaps(v record.Validator, signers []record.Validator) fr.Element {
	product, small := fr.One(), int64(1)
	take := func() {
		product.Mul(&product, new(fr.Element).SetInt64(small))
		small = 1
	}
	for _, other := range signers {
		if other == v {
			continue
		}
		const room = math.MaxInt64 / math.MaxUint16
		if small *= int64(other) - int64(v); max(small, -small) > room {
			take()
		}
	}
	take()
	return product
}

func mustSum[P any](_ P, err error) {
	if err != nil {
		panic(fmt.Sprintf("seal: every point must have a weight: %v", err))
	}
}

// A lineup finds the false ones among shares of one message, by testing
// weighted sums of them and halving those that fail. The weights are a hash of
// all the shares, so every node finds the same culprits, and liars cannot make
// their errors cancel.
type lineup struct {
	message bls.G1Affine
	signers []record.Validator
	shares  []bls.G1Affine // in the subgroup
	keys    []bls.G2Affine
	weights []fr.Element
}

// fewShares is the number below which halving costs more than it saves.
const fewShares = 16

func (l *lineup) add(signer record.Validator, share bls.G1Affine, key bls.G2Affine) {
	l.signers = append(l.signers, signer)
	l.shares = append(l.shares, share)
	l.keys = append(l.keys, key)
}

func (l *lineup) culprits() []record.Validator {
	if len(l.shares) == 0 {
		return nil
	}
	transcript := l.message.Marshal()
	for i := range l.shares {
		transcript = append(append(transcript, record.Number(l.signers[i])...), l.shares[i].Marshal()...)
	}
	seed := record.Hash("lineup", transcript)
	l.weights = make([]fr.Element, len(l.shares))
	for i := range l.weights {
		weight := record.Hash("weight", seed[:], record.Number(i))
		l.weights[i].SetBytes(weight[:16])
	}
	if all := l.sum(0, len(l.shares)); !l.holds(all) {
		return l.search(0, len(l.shares), all)
	}
	return nil
}

// A pair is a weighted sum of shares, and the same sum of their keys.
type pair struct {
	share bls.G1Affine
	key   bls.G2Affine
}

func (l *lineup) sum(from, to int) (p pair) {
	mustSum(p.share.MultiExp(l.shares[from:to], l.weights[from:to], ecc.MultiExpConfig{}))
	mustSum(p.key.MultiExp(l.keys[from:to], l.weights[from:to], ecc.MultiExpConfig{}))
	return p
}

func (l *lineup) holds(p pair) bool { return signs(&p.share, &l.message, &p.key) }

// search returns the culprits in a range whose sum is known to fail.
func (l *lineup) search(from, to int, whole pair) (culprits []record.Validator) {
	if to-from < fewShares {
		for i := from; i < to; i++ {
			if !l.holds(pair{l.shares[i], l.keys[i]}) {
				culprits = append(culprits, l.signers[i])
			}
		}
		return culprits
	}
	middle := (from + to) / 2
	left, right := l.sum(from, middle), pair{}
	right.share.Sub(&whole.share, &left.share)
	right.key.Sub(&whole.key, &left.key)
	if l.holds(left) {
		return l.search(middle, to, right)
	}
	culprits = l.search(from, middle, left)
	if l.holds(right) {
		return culprits
	}
	return append(culprits, l.search(middle, to, right)...)
}
