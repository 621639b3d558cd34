package signatures

import (
	"encoding/binary"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tallyhall/tallyhall/internal/signatures/lanes"
)

// Each of the two ways reports, of a group that has been weighed, whether all its commitments are points and eight times its sum is zero.

func (g *group) sumsInLanes() bool {
	var ok bool
	if g.points, ok = lanes.Decompress(g.points[:0], g.commitments); !ok {
		return false
	}
	g.terms = g.terms[:0]
	for i, w := range g.weights {
		g.addTerm(&g.points[i], w)
	}
	readyForLanes(g.keys)
	for i, key := range g.keys {
		factor, points := g.ofKeys[i].reduced(), key.inLanes.Load()
		word := func(n int) uint64 { return binary.LittleEndian.Uint64(factor[8*n:]) }
		g.addTerm(&points[0], weight{word(0), word(1) << 1 >> 1}) // The factor is cut after 127 bits.
		g.addTerm(&points[1], weight{word(1)>>63 | word(2)<<1, word(2)>>63 | word(3)<<1})
	}
	return lanes.SumIsSmall(g.terms)
}

func (g *group) addTerm(p *lanes.Point, w weight) {
	term := lanes.Term{Point: p}
	putWords(term.Factor[:], w[:])
	g.terms = append(g.terms, term)
}

// readyForLanes works out the points of the keys that lack them.
func readyForLanes(keys []*soundKey) {
	var lacking []*soundKey
	var encoded [][32]byte
	for _, key := range keys {
		if key.inLanes.Load() == nil {
			lacking, encoded = append(lacking, key), append(encoded, key.encoded)
		}
	}
	plain, _ := lanes.Decompress(nil, encoded) // A sound key is a point.
	shifted, _ := lanes.DecompressShifted(nil, encoded)
	for i, key := range lacking {
		key.inLanes.Store(&[2]lanes.Point{plain[i], shifted[i]})
	}
}

func (g *group) sumsInLibrary() bool {
	var factors []*scalar.Scalar
	var points []*curve.EdwardsPoint
	for i, w := range g.weights {
		point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&g.commitments[i]))
		if err != nil {
			return false
		}
		var factor [scalar.ScalarSize]byte
		putWords(factor[:], w[:])
		factors, points = append(factors, must(scalar.NewFromBits(factor[:]))), append(points, point)
	}
	for i, key := range g.keys {
		factor := g.ofKeys[i].reduced()
		factors, points = append(factors, must(scalar.NewFromBits(factor[:]))), append(points, &key.point)
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(factors, points).IsSmallOrder()
}
