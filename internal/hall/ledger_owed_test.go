package hall_test

import (
	"cmp"
	"slices"
	"time"
)

// What a policy owes in the histories of ledger_model_test.go, by trying every choice of losses. It follows "What a policy pays" in docs/POLICIES.md.

// A ledgerWay is one way to count a loss: by itself, or as one incident with an earlier loss, under that one's terms.
type ledgerWay struct {
	first, last  time.Duration // the beginnings that any other loss must be over the hours from
	award, limit int64
	period       int
}

// addWays takes in a final result. Only a loss that was awarded before it can lend it other terms.
func (r *ledgerRun) addWays(n ledgerResult) {
	add := func(first time.Duration, p *ledgerPiece) {
		way := ledgerWay{first, n.began, p.terms.award(n.hours), p.terms.Cover, p.period}
		if way.award > 0 && !slices.Contains(r.ways, way) {
			r.ways = append(r.ways, way)
		}
	}
	if n.own != nil {
		add(n.began, n.own)
	}
	for _, e := range r.results {
		if e.own != nil && e.own.terms.award(e.hours) > 0 && e.began < n.began && n.began-e.began <= ledgerWithin {
			add(e.began, e.own)
		}
	}
	slices.SortFunc(r.ways, func(a, b ledgerWay) int { return cmp.Compare(a.first, b.first) })
}

// ledgerOwed returns the most that any choice of ways comes to. Each is paid in order, until its period's total reaches the limit in its own terms.
func ledgerOwed(ways []ledgerWay, isLimited bool) int64 {
	var best func(after ledgerWay, inPeriod int64) int64
	best = func(after ledgerWay, inPeriod int64) (most int64) {
		for _, w := range ways {
			if w.first-after.last <= ledgerWithin {
				continue
			}
			before, gain := inPeriod, w.award
			if w.period != after.period {
				before = 0
			}
			if isLimited {
				gain = max(min(gain, w.limit-before), 0)
			}
			most = max(most, gain+best(w, before+gain))
		}
		return most
	}
	return best(ledgerWay{last: -ledgerForever}, 0)
}

// ledgerLimits adds up the highest limit under which each period has had a loss.
func ledgerLimits(ways []ledgerWay) (sum int64) {
	highest := map[int]int64{}
	for _, w := range ways {
		highest[w.period] = max(highest[w.period], w.limit)
	}
	for _, limit := range highest {
		sum += limit
	}
	return sum
}
