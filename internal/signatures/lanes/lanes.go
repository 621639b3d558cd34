// Package lanes does the arithmetic of Ed25519's curve on eight points at a time, with a processor's vector instructions.
// That is nearly all the work of checking signatures in a group. Its time depends on its input, so it must be given no secret.
//
// With AVX-512 IFMA it adds up multiples of points. With only AVX2 a library does that faster, but it can still decompress them.
package lanes

import "slices"

// A Term is a point times a factor.
type Term struct {
	Point  [32]byte // compressed; as under ZIP 215, it need not be canonical
	Factor [32]byte // little-endian, and under 2^255
}

// Coordinates are one point's extended ones. Each is reduced, and in five limbs of 51 bits, the lowest first.
type Coordinates struct{ X, Y, Z, T [5]uint64 }

// Decompress returns the points of some terms, or nil unless all are on the curve.
func Decompress(terms []Term) []Coordinates {
	w := new(struct {
		scratch
		point
	})
	points := make([]Coordinates, 0, len(terms))
	for group := range slices.Chunk(terms, width) {
		if !w.solve(&w.point, group) {
			return nil
		}
		minusX, minusT := &w.a, &w.b
		addAndSubtract(&w.c, minusX, &zero, &w.x)
		addAndSubtract(&w.c, minusT, &zero, &w.t)
		for lane := range group {
			x, t := &w.x, &w.t
			if w.isOpposite(lane, &group[lane]) {
				x, t = minusX, minusT
			}
			points = append(points, Coordinates{x.get(lane), w.y.get(lane), limbs{1}, t.get(lane)})
		}
	}
	return points
}
