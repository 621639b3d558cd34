package signatures

import (
	"unsafe"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tallyhall/tallyhall/internal/signatures/lanes"
)

// sumIsSmall is [lanes.SumIsSmall] for any processor. All but the first so many terms are those of keys.
func sumIsSmall(terms []lanes.Term, fresh int) bool {
	points := decompress(terms[:fresh])
	if points == nil {
		return false
	}
	for _, term := range terms[fresh:] {
		points = append(points, &expand(term.Point[:]).point)
	}
	factors, room := make([]*scalar.Scalar, len(terms)), make([]scalar.Scalar, len(terms))
	for i := range terms {
		factors[i] = must(room[i].SetBits(terms[i].Factor[:]))
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(factors, points).IsSmallOrder()
}

// decompress returns the points of some terms, or nil unless all are on the curve.
func decompress(terms []lanes.Term) []*curve.EdwardsPoint {
	const leastInLanes = 4 // Fewer would leave too many idle.
	points := make([]*curve.EdwardsPoint, len(terms), 2*len(terms)+1)
	if takesCoordinates && len(terms) >= leastInLanes {
		all := lanes.Decompress(terms)
		if all == nil {
			return nil
		}
		for i := range all {
			points[i] = asPoint(&all[i])
		}
		return points
	}
	for i := range terms {
		points[i] = new(curve.EdwardsPoint)
		if _, err := points[i].SetCompressedY((*curve.CompressedEdwardsY)(&terms[i].Point)); err != nil {
			return nil
		}
	}
	return points
}

// The library makes a point only from its compressed form, and decompressing is half the cost of a signature in a
// group. But it keeps a point just as [lanes.Coordinates] do. If a release or a build of it does not, the lanes go unused.
var takesCoordinates = lanes.CanDecompress && unsafe.Sizeof(curve.EdwardsPoint{}) == unsafe.Sizeof(lanes.Coordinates{}) && isLaidOutAlike()

func asPoint(c *lanes.Coordinates) *curve.EdwardsPoint {
	return (*curve.EdwardsPoint)(unsafe.Pointer(c))
}

// isLaidOutAlike adds a point, since that reads all of its coordinates.
func isLaidOutAlike() bool {
	base := curve.ED25519_BASEPOINT_POINT
	twice := curve.NewEdwardsPoint().Add(base, base)
	read := lanes.Decompress([]lanes.Term{{Point: minusBase}})
	return read != nil && twice.Add(twice, asPoint(&read[0])).Equal(base) == 1
}
