package contract

import (
	"cmp"
	"math"
	"slices"

	"cel.dev/cel-go/common/types/ref"
)

// A Figure is a value in which equivalent answers may differ, and on which a settlement may turn all the same.
// No ruling shows it: it is when an incident began, or something that settle reads.
type Figure struct {
	field     int
	low, high float64
	other     string // in place of those, if it has no tolerance to be measured by
}

// Figures returns an answer's, always in one order, with any beginning first. If it pays nothing, only what goes into the state counts.
func (t *Template) Figures(a Answer, pays bool) (figures []Figure) {
	a, err := t.adopt(a)
	if err != nil || a.Inconclusive() != "" {
		return nil
	}
	if pays && t.pays == oncePerIncident {
		began := float64(t.Beginning(a))
		figures = append(figures, Figure{field: t.began, low: began, high: began})
	}
	for i := range t.rules {
		r, v := &t.rules[i], a.body.checked.values[i]
		reads := func(p *program) bool { return p.reads("answer", r.field.name) }
		switch {
		case !(pays && reads(t.pay)) && !slices.ContainsFunc(t.update, reads):
		case r.kind == toleranceRule:
			figures = append(figures, Figure{field: i, low: spanOf(v).low, high: spanOf(v).high})
		case r.kind == predicateRule:
			figures = append(figures, Figure{field: i, other: string(appendJSON(nil, v))})
		}
	}
	return figures
}

// WithFigures returns a with some figures of another answer, or a itself if the two make no answer.
func (t *Template) WithFigures(a, other Answer, figures []Figure) Answer {
	other, err := t.adopt(other)
	if err != nil || other.Inconclusive() != "" || len(figures) == 0 {
		return a
	}
	return t.rewrite(a, func(_ *rule, i int, v ref.Val) ref.Val {
		if slices.ContainsFunc(figures, func(f Figure) bool { return f.field == i }) {
			return other.body.worded.values[i]
		}
		return v
	})
}

// Leaves reports whether a figure has left an old one, on the same side as another has.
func (f Figure) Leaves(old, as Figure) bool {
	sameWay := func(own, old, other float64) bool {
		return own != old && cmp.Compare(own, old) == cmp.Compare(other, old)
	}
	return f.other != old.other || sameWay(f.low, old.low, as.low) || sameWay(f.high, old.high, as.high)
}

// clearly is how many times nearer one figure must be than another. Readings that only scatter about a value are then too few near any other.
const clearly = 4

// SidesWith reports whether a figure is clearly nearer to a rival than the old one is. Bounds that hold the old one correct nothing,
// unless that was a bound on one side too, which a settlement reads at its end.
func (f Figure) SidesWith(rival, old Figure) bool {
	if rival.other != "" {
		return f == rival && f != old
	}
	leavesOpen := f.low <= old.low && old.high <= f.high && !math.IsInf(old.high-old.low, 0)
	return !leavesOpen && clearly*f.from(rival) <= old.from(rival)
}

func (f Figure) from(o Figure) float64 {
	apart := func(a, b float64) float64 {
		if a == b { // They may be infinite.
			return 0
		}
		return math.Abs(a - b)
	}
	return max(apart(f.low, o.low), apart(f.high, o.high))
}
