package accounts

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// driftRun is how many checks running make a drift. Noise alone gives such a run about once in 250 checks.
const driftRun = 10

// A drift tells a small correction from the noise of models that read another figure at each check. Noise falls on both
// sides of an earlier check's reading, and a correction on one side. It never asks for more checks, however long the noise has lasted.
//
// The mark is a check's and not the finding, since a sure hearing reads afresh, and so may differ from every check in the same way.
type drift struct {
	_    struct{}  `cbor:",toarray"`
	Mark []float64 // the figures of the first check, or of the one that ended the last run
	Runs []int     // for each, how many checks running have been above the mark; negative if below
}

// follow takes the figures of a check, and reports whether they end a run.
func (d *drift) follow(figures []float64) (hasMoved bool) {
	for i := 0; len(figures) == len(d.Mark) && i < len(figures); i++ {
		side := cmp.Compare(figures[i], d.Mark[i])
		if d.Runs[i]*side <= 0 {
			d.Runs[i] = 0
		}
		d.Runs[i] += side
		hasMoved = hasMoved || d.Runs[i]*side >= driftRun
	}
	if hasMoved || len(figures) != len(d.Mark) {
		*d = drift{Mark: figures, Runs: make([]int, len(figures))}
	}
	return hasMoved
}

// figures returns the middle of what its seats have read for each of an answer's figures, which a third that lie cannot hold still.
func (s sample) figures(c *contract.Case) (middle []float64) {
	var seats [][]float64
	for _, v := range s {
		ruled, _ := c.RuleVote(v.unpack(c.Template()), nil, false) // One that fails has no figures.
		if own := c.Template().Figures(ruled.Answer); len(own) > 0 {
			seats = append(seats, slices.Repeat([][]float64{own}, v.Seats)...)
		}
	}
	for i := 0; len(seats) > 0 && i < len(seats[0]); i++ {
		slices.SortFunc(seats, func(a, b []float64) int { return cmp.Compare(a[i], b[i]) })
		middle = append(middle, seats[len(seats)/2][i])
	}
	return middle
}
