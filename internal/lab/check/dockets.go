package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Findings are what one checker hands on.
type Findings struct {
	Verdict  Verdict
	Outcomes []Outcome
	Ledgers  []Ledger
}

// An Outcome is what the checks across questions need of one.
type Outcome struct {
	Question, Contract string
	Position           uint64
	Final              bool
	Award, Paid        int64
	Began              int64 // of its incident, in Unix seconds; 0 if its answer does not say
	Captured           bool  // liars passed its first answer by themselves

	AcceptedAt, EndedAt uint64 // heights

	Unaccepted, Open Sighting // the last requests that found it so; its submission is one
	Accepted, Ended  Sighting // the first replies that showed it so

	clock int // which checker's
}

func (o *Outcome) String() string { return fmt.Sprintf("position %d (%s)", o.Position, o.Question) }

// Conclude puts together the findings on all the questions of a run, and
// checks each contract's docket and each honest node's ledger.
func Conclude(setup Setup, findings ...Findings) Verdict {
	var verdict Verdict
	var ledgers []Ledger
	dockets, recorded := map[string][]*Outcome{}, 0
	for clock, f := range findings {
		verdict.merge(f.Verdict)
		ledgers, recorded = append(ledgers, f.Ledgers...), recorded+len(f.Outcomes)
		for i := range f.Outcomes {
			o := &f.Outcomes[i]
			if o.clock = clock; o.Position > 0 {
				dockets[o.Contract] = append(dockets[o.Contract], o)
			} else if o.Paid != 0 {
				verdict.add(Payouts, "question "+o.Question, fmt.Sprintf("it was never accepted, and was paid %d", o.Paid))
			}
		}
	}
	for _, contract := range slices.Sorted(maps.Keys(dockets)) {
		docket, subject := dockets[contract], "contract "+contract
		slices.SortStableFunc(docket, func(a, b *Outcome) int { return cmp.Compare(a.Position, b.Position) })
		whole := checkPositions(&verdict, subject, docket)
		checkRealTime(&verdict, subject, docket, setup.ClockAllowance)
		if policy, known := setup.policy(contract); known && whole {
			replay(&verdict, subject, docket, policy)
		}
	}
	checkCaptures(&verdict, findings)
	compareLedgers(&verdict, ledgers, recorded)
	return verdict
}

// checkPositions checks the order on the log, and reports whether the docket is whole.
func checkPositions(verdict *Verdict, subject string, docket []*Outcome) bool {
	var slowest *Outcome // of those ahead
	for i, o := range docket {
		switch {
		case o.Position != uint64(i+1) && i > 0:
			verdict.add(InOrder, subject, fmt.Sprintf("%v follows %v", o, docket[i-1]))
			return false
		case o.Position != uint64(i+1):
			verdict.add(InOrder, subject, fmt.Sprintf("%v is the first", o))
			return false
		case i > 0 && o.AcceptedAt < docket[i-1].AcceptedAt:
			verdict.add(InOrder, subject, fmt.Sprintf("%v was accepted at height %d, and %v at %d", docket[i-1], docket[i-1].AcceptedAt, o, o.AcceptedAt))
		case i > 0 && o.Final && (slowest.EndedAt == 0 || slowest.EndedAt > o.EndedAt):
			verdict.add(InOrder, subject, fmt.Sprintf("%v was final at height %d, when %v had not ended", o, o.EndedAt, slowest))
		}
		if i == 0 || slowest.EndedAt != 0 && (o.EndedAt == 0 || o.EndedAt > slowest.EndedAt) {
			slowest = o
		}
	}
	return true
}

// checkRealTime checks the order that clients saw. Once a position has been
// shown as accepted or final, no later request may find an earlier one short of that.
func checkRealTime(verdict *Verdict, subject string, docket []*Outcome, allowance time.Duration) {
	sweep := func(short string, last func(*Outcome) Sighting, reached string, first func(*Outcome) Sighting) {
		// The laggard is the outcome ahead that was last found short, by any clock and by each.
		var laggard *Outcome
		laggards := map[int]*Outcome{}
		for _, o := range docket {
			ahead := laggards[o.clock]
			if ahead == nil || !first(o).before(last(ahead), 0) {
				if ahead = laggard; ahead != nil && !first(o).before(last(ahead), allowance) {
					ahead = nil
				}
			}
			if ahead != nil {
				verdict.add(InOrder, subject, first(o).replied(fmt.Sprintf("%v is %s", o, reached)), last(ahead).asked(fmt.Sprintf("%v is %s", ahead, short)))
			}
			if laggard == nil || last(o).At > last(laggard).At {
				laggard = o
			}
			if own := laggards[o.clock]; own == nil || last(o).At > last(own).At {
				laggards[o.clock] = o
			}
		}
	}
	sweep("not yet accepted", func(o *Outcome) Sighting { return o.Unaccepted }, "accepted", func(o *Outcome) Sighting { return o.Accepted })
	sweep("still open", func(o *Outcome) Sighting { return o.Open }, "final", func(o *Outcome) Sighting {
		if !o.Final {
			return Sighting{} // an undetermined outcome pays nothing, so it need not wait its turn
		}
		return o.Ended
	})
}
