// Package ballot is the arithmetic of agreement: who is seated, how many of
// them must be of one mind, and how many more to call when they are not.
//
// It knows nothing of questions, and uses only integers, since every node
// must reach the same numbers.
//
//	draw.go      the order in which validators are seated
//	ladder.go    the sizes at which a ballot can be decided
//	tally.go     the verdict, from the votes
//	table.go     the bars that keep liars within a risk
//	odds.go      their exact chances
//	half.go      rungs between rungs
//	forecast.go  how many seats will probably be enough
package ballot

import "slices"

const (
	// OrdinaryRisk is the chance that liars may decide a ballot that moves no
	// money by itself, and for which the remedy is an appeal.
	OrdinaryRisk = 0.02
	// splitRisk is the chance that liars may make a clear question look split.
	splitRisk = 0.002
)

// A Rung is one size at which a ballot can be decided. Its bars count among
// the first Seats seats, silent or not, so silence helps neither side. A bar
// of 0 cannot be reached.
type Rung struct {
	_     struct{} `cbor:",toarray"`
	Seats int
	Pass  int  // agreeing seats that pass the proposal
	Fall  int  // dissenting seats that reject it
	Rare  int  // if both sides have this many, honest validators really differ
	Half  bool // it lies between two whole rungs; see half.go
}

// showsSplits reports whether an even split would more often than not
// give both sides a rare count.
func (r Rung) showsSplits() bool { return r.Rare > 0 && 40*r.Rare <= 19*r.Seats }

// forgives returns how many seats a proposal can pass without.
func (r Rung) forgives() int { return r.Seats - r.Pass }

// A Ladder is a ballot's rungs, smallest first. Ladders are shared: copy one
// before changing it.
type Ladder []Rung

// Above returns the rungs with more than that many seats, or else the last.
func (l Ladder) Above(seats int) Ladder {
	for len(l) > 1 && l[0].Seats <= seats {
		l = l[1:]
	}
	return l
}

// Beyond returns the rungs from the first whole one with more than that many
// seats, or else the last.
func (l Ladder) Beyond(seats int) Ladder {
	if l = l.Above(seats); l[0].Half {
		return l[1:]
	}
	return l
}

// Roomier returns the seats of the next rung that forgives more seats than that
// one does, or its own if that would more than double them.
func (l Ladder) Roomier(seats int) int {
	for _, r := range l.Above(seats) {
		if r.Seats <= 2*seats+1 && r.Pass > 0 && r.forgives() > l.At(seats).forgives() {
			return r.Seats
		}
	}
	return seats
}

// Passable returns the rungs from the first that can pass.
func (l Ladder) Passable() Ladder {
	return l[slices.IndexFunc(l, func(r Rung) bool { return r.Pass > 0 }):]
}

// Wide returns the rungs from the first that can show a split, or else the last.
func (l Ladder) Wide() Ladder {
	for len(l) > 1 && !l[0].showsSplits() {
		l = l[1:]
	}
	return l
}

// At returns the highest rung that so many seats fill, or else the first.
func (l Ladder) At(seats int) Rung {
	for len(l) > 1 && l[1].Seats <= seats {
		l = l[1:]
	}
	return l[0]
}

// Top returns the last rung.
func (l Ladder) Top() Rung { return l[len(l)-1] }

// Majority returns the plain ladder: one rung, decided by over half of it.
func Majority(seats int) Ladder {
	return Ladder{{Seats: seats, Pass: seats/2 + 1, Fall: seats/2 + 1}}
}
