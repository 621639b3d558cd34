package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// Findings are what one checker hands on.
type Findings struct {
	Verdict  Verdict
	Outcomes []Outcome
	Ledgers  []Ledger
	Received int // results of watches' claims, which are not among the outcomes
}

// An Outcome is what the checks across questions need of one.
type Outcome struct {
	Question, Contract string
	Position           uint64
	Final              bool
	Award, Paid        int64
	Began              world.Span // of its loss; zero if its answer does not say
	Captured           bool       // liars passed its first answer by themselves
	Falls              Falls
	Ruled              Ruled

	AcceptedAt, EndedAt uint64 // heights
	ReadAt              uint64 // if it has not ended, a height that the log had passed when its record was read

	Unaccepted, Open Sighting // the last requests that found it so; its submission is one
	Accepted, Ended  Sighting // the first replies that showed it so

	clock int // which checker's
}

func (o *Outcome) String() string { return fmt.Sprintf("position %d (%s)", o.Position, o.Question) }

// Conclude puts together the findings on all the questions of a run, and
// checks each contract's docket and each honest node's ledger.
//
// Each checker read its records as of one moment, but not the same one as the others. So a
// record that had not ended is held only against what had happened by the height of its reading.
func Conclude(setup Setup, findings ...Findings) Verdict {
	var verdict Verdict
	var ledgers []Ledger
	dockets, recorded := map[string][]*Outcome{}, 0
	unplaced := map[string]uint64{} // by contract, the earliest reading that found a question open and without a position
	for clock, f := range findings {
		verdict.merge(f.Verdict)
		ledgers, recorded = append(ledgers, f.Ledgers...), recorded+len(f.Outcomes)+f.Received
		var moment uint64
		for i := range f.Outcomes {
			moment = max(moment, f.Outcomes[i].AcceptedAt, f.Outcomes[i].EndedAt)
		}
		for i := range f.Outcomes {
			o := &f.Outcomes[i]
			o.clock, o.ReadAt = clock, max(o.ReadAt, moment)
			if o.Position == 0 && o.EndedAt == 0 {
				unplaced[o.Contract] = min(cmp.Or(unplaced[o.Contract], o.ReadAt), o.ReadAt)
			}
			if o.Position > 0 {
				dockets[o.Contract] = append(dockets[o.Contract], o)
			} else if o.Paid != 0 {
				verdict.add(Payouts, "question "+o.Question, fmt.Sprintf("it was never accepted, and was paid %d", o.Paid))
			}
		}
	}
	find := finder(findings)
	for _, contract := range slices.Sorted(maps.Keys(dockets)) {
		docket, subject := dockets[contract], "contract "+contract
		slices.SortStableFunc(docket, func(a, b *Outcome) int { return cmp.Compare(a.Position, b.Position) })
		whole := checkPositions(&verdict, subject, docket, unplaced[contract])
		checkRealTime(&verdict, subject, docket, setup.ClockAllowance)
		checkRefuted(&verdict, subject, docket)
		if policy, known := setup.policy(contract); known {
			checkRulings(&verdict, subject, docket, policy, find)
			replay(&verdict, subject, docket[:whole], policy)
		}
	}
	checkCaptures(&verdict, findings)
	compareLedgers(&verdict, ledgers, recorded)
	return verdict
}

// checkPositions checks the order on the log, and returns how many positions from the first are known
// well enough to work out their payments. After the height unplaced, if any, one may be missing.
func checkPositions(verdict *Verdict, subject string, docket []*Outcome, unplaced uint64) (whole int) {
	whole = len(docket)
	var slowest *Outcome // of those ahead
	before := &Outcome{}
	earliestOpen := uint64(math.MaxUint64) // of their readings
	for i, o := range docket {
		skips := o.Position != before.Position+1
		switch {
		case skips && o.Position > before.Position && unplaced > 0 && o.AcceptedAt > unplaced:
			whole = min(whole, i)
		case skips && i > 0:
			verdict.add(InOrder, subject, fmt.Sprintf("%v follows %v", o, before))
			return 0
		case skips:
			verdict.add(InOrder, subject, fmt.Sprintf("%v is the first", o))
			return 0
		}
		switch {
		case o.AcceptedAt < before.AcceptedAt:
			verdict.add(InOrder, subject, fmt.Sprintf("%v was accepted at height %d, and %v at %d", before, before.AcceptedAt, o, o.AcceptedAt))
		case i > 0 && o.Final && slowest.openUntil() >= o.EndedAt:
			verdict.add(InOrder, subject, fmt.Sprintf("%v was final at height %d, when %v had not ended", o, o.EndedAt, slowest))
		case o.Final && o.EndedAt > earliestOpen:
			whole = min(whole, i) // one ahead has ended since it was read, and may have been paid
		}
		if i == 0 || o.openUntil() > slowest.openUntil() {
			slowest = o
		}
		if o.EndedAt == 0 {
			earliestOpen = min(earliestOpen, o.ReadAt)
		}
		before = o
	}
	return whole
}

// openUntil returns the last height after which it is known not to have ended.
func (o *Outcome) openUntil() uint64 {
	if o.EndedAt == 0 {
		return o.ReadAt
	}
	return o.EndedAt - 1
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
