package spending

import (
	"math"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// DissentsKept is how many of its latest dissents a validator's month names. All are counted.
const DissentsKept = 100

// A Timesheet is what each validator did in one calendar month of UTC.
type Timesheet struct {
	_     struct{} `cbor:",toarray"`
	Since int64    // the time of its first block, in Unix milliseconds
	Until int64    // the month's end
	Liars int      // the most validators that may have been faulty, in any of its epochs
	Work  []Work   // by validator, as far as any has had a seat

	// Before is nil once the sheet is whole. Until then, Work lacks the votes that agreed in hearings
	// that passed, and this has how many of those each validator had cast before the month.
	Before []uint64
}

// Work is one validator's part of a timesheet. A seat counts once, however many questions shared its hearing.
type Work struct {
	_        struct{} `cbor:",toarray"`
	Votes    uint64
	Dissents uint64 // those of its votes that were unlike the middle one, in a hearing that passed
	Absences uint64 // seats in such hearings, in which it gave no vote
	Reported record.Tokens
	Latest   []Dissent // a ring: dissent n, from 0, is at n modulo DissentsKept
}

// A Dissent says where to find one such vote.
type Dissent struct {
	_        struct{} `cbor:",toarray"`
	Unix     int64
	Hearing  record.HearingID
	Question record.QuestionID // that the hearing was called for
}

// Of returns a validator's work, to be added to. It is good until the next call.
func (t *Timesheet) Of(v record.Validator) *Work {
	if int(v) >= len(t.Work) {
		t.Work = append(t.Work, make([]Work, int(v)+1-len(t.Work))...)
	}
	return &t.Work[v]
}

// With returns the whole sheet so far, given how many agreeing votes each validator has ever cast. It shares the dissents.
func (t *Timesheet) With(agreed []uint64) *Timesheet {
	whole := &Timesheet{Since: t.Since, Until: t.Until, Liars: t.Liars, Work: slices.Clone(t.Work)}
	for v, votes := range agreed {
		if v < len(t.Before) {
			votes -= min(votes, t.Before[v])
		}
		whole.Of(record.Validator(v)).Votes += votes
	}
	return whole
}

// Dissent notes that a vote, which has been counted, was one.
func (w *Work) Dissent(d Dissent) {
	if len(w.Latest) < DissentsKept {
		w.Latest = append(slices.Grow(w.Latest, DissentsKept-len(w.Latest)), d)
	} else {
		w.Latest[w.Dissents%DissentsKept] = d
	}
	w.Dissents++
}

// LatestDissents returns those that are kept, newest first.
func (w *Work) LatestDissents() []Dissent {
	oldest := w.Dissents % DissentsKept
	latest := slices.Concat(w.Latest[oldest:], w.Latest[:oldest])
	slices.Reverse(latest)
	return latest
}

// Credits returns the tokens to pay each validator for: its votes, at the middle of what the others reported for a vote.
// So its own report has no part in its credit, and a third of liars cannot raise each other's above an honest rate.
func (t *Timesheet) Credits() []record.Tokens {
	inputs := t.credits(func(t record.Tokens) uint64 { return t.Input })
	outputs := t.credits(func(t record.Tokens) uint64 { return t.Output })
	credits := make([]record.Tokens, len(t.Work))
	for v := range credits {
		credits[v] = record.Tokens{Input: inputs[v], Output: outputs[v]}
	}
	return credits
}

func (t *Timesheet) credits(kind func(record.Tokens) uint64) []uint64 {
	rateOf := func(w Work) float64 { return float64(kind(w.Reported)) / float64(w.Votes) }
	var rates []float64
	for _, w := range t.Work {
		if w.Votes > 0 {
			rates = append(rates, rateOf(w))
		}
	}
	slices.Sort(rates)

	credits, others := make([]uint64, len(t.Work)), len(rates)-1
	middle := others - 1 - max(others/2, t.Liars) // among the others' rates
	for v, w := range t.Work {
		if w.Votes == 0 || middle < 0 {
			continue
		}
		rate := rates[middle]
		if rateOf(w) <= rate {
			rate = rates[middle+1]
		}
		credits[v] = uint64(math.Round(min(rate*float64(w.Votes), float64(kind(mostOfAMonth)))))
	}
	return credits
}
