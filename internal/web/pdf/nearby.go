package pdf

import (
	"iter"
	"math"
)

// An atlas finds things by where their centres lie, so that a page's letters need not each be held against all the others.
type atlas map[[2]int][]int

// squareOf puts what lies beyond any paper at its edge.
func squareOf(x, y float64) [2]int {
	const side, farthest = 16, 1000 // points, and squares
	along := func(length float64) int { return int(math.Floor(max(-farthest, min(length/side, farthest)))) }
	return [2]int{along(x), along(y)}
}

func (a atlas) add(i int, b box) {
	at := squareOf(b.x(), b.y())
	a[at] = append(a[at], i)
}

func atlasOf(shapes []shape) atlas {
	a := atlas{}
	for i, s := range shapes {
		a.add(i, s.room)
	}
	return a
}

// around yields all whose centres are within a box, and some that are near it.
func (a atlas) around(b box) iter.Seq[int] {
	return func(yield func(int) bool) {
		from, to := squareOf(b.left, b.bottom), squareOf(b.right, b.top)
		for x := from[0]; x <= to[0]; x++ {
			for y := from[1]; y <= to[1]; y++ {
				for _, i := range a[[2]int{x, y}] {
					if !yield(i) {
						return
					}
				}
			}
		}
	}
}

// A sheet is a page's upright letters, found by their rooms.
type sheet struct {
	letters []letter
	atlas
}

func sheetOf(letters []letter) sheet {
	s := sheet{letters, atlas{}}
	for i, l := range letters {
		if isInWord(l) && !l.isTurned() {
			s.add(i, l.room)
		}
	}
	return s
}

// near returns the letters whose centres are within some reach of a box.
func (s sheet) near(b box, reach float64) (found []*letter) {
	b = b.grown(reach, reach)
	for i := range s.around(b) {
		if b.covers(s.letters[i].room) {
			found = append(found, &s.letters[i])
		}
	}
	return found
}
