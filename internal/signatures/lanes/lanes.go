// Package lanes does the arithmetic of Ed25519's curve in eight lanes at once, with AVX-512 IFMA or else with AVX2.
// That is nearly all the work of checking signatures in a group. Its time depends on its input, so it must be given no secret.
package lanes

import (
	"slices"
	"sync"
)

// A Point is one of the curve, in the form in which it is added: (y+x)/2, (y-x)/2, and d·x·y and its negative.
type Point struct{ plus, minus, dxy, minusDXY limbs }

// A workspace is large, so it begins on a page, and each element on a cache line.
type workspace struct {
	scratch
	running, total, other point
	addend                addend
	atBucket              [mostBuckets]point // see [workspace.sumColumns]

	columns [width]column
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// Decompress appends the points that some encodings stand for, and reports whether all are on the curve. As under ZIP 215, they need not be canonical.
func Decompress(points []Point, encoded [][32]byte) (_ []Point, ok bool) {
	return convert(points, encoded, func(*workspace) {})
}

// DecompressShifted is [Decompress], but gives each point times 2^[FactorBits]. A factor of twice that length can then be split in two.
func DecompressShifted(points []Point, encoded [][32]byte) (_ []Point, ok bool) {
	return convert(points, encoded, func(w *workspace) {
		w.double(&w.running, FactorBits)
		w.makeAffine(&w.running)
	})
}

func convert(points []Point, encoded [][32]byte, change func(*workspace)) (_ []Point, ok bool) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for group := range slices.Chunk(encoded, width) {
		p := &w.running
		if !w.decompress(p, group) {
			return points, false
		}
		change(w)
		addAndSubtract(&w.a, &w.b, &p.y, &p.x)
		multiply(&w.a, &w.a, &half)
		multiply(&w.b, &w.b, &half)
		multiply(&w.c, &p.t, &curveD)
		addAndSubtract(&p.t, &w.d, &zero, &w.c)
		for lane := range group {
			points = append(points, Point{w.a.raw(lane), w.b.raw(lane), w.c.raw(lane), w.d.raw(lane)})
		}
	}
	return points, true
}

func (w *workspace) double(p *point, times int) {
	for range times {
		w.add(p, p, &w.addend)
	}
}
