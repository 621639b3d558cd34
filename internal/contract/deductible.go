package contract

import (
	"math"
	"slices"

	"cel.dev/cel-go/common/types"
)

// A template does not declare an aggregate deductible. It is known by what settle does: some loss
// is paid nothing, and the same loss is paid once that one has been counted.

// deductibleBits is how often settle.pay is run to find the largest such loss. Each run finds one bit of it.
const deductibleBits = 61

// countsLosses reports whether settle.pay reads any state that an unpaid loss may change. If not, there is no deductible.
func (t *Template) countsLosses() bool {
	return slices.ContainsFunc(t.counters(), func(p *program) bool { return p.reads("award", "") || p != nil && !p.reads("paid", "") })
}

// largestLoss returns the largest that would be paid no more than so much.
func (t *Template) largestLoss(s *scope, most int64) (loss int64) {
	for step := int64(1) << (deductibleBits - 1); step > 0; step /= 2 {
		if paid, err := t.payIn(s.owed(loss+step), loss+step); err == nil && paid <= most {
			loss += step
		}
	}
	return loss
}

// meetDeductible returns the largest loss that would be paid nothing, and the scope as that loss would leave it.
func (t *Template) meetDeductible(s *scope) (loss int64, met *scope) {
	loss = t.largestLoss(s, 0)
	next, err := advance(s.state, t.counters(), s.owed(loss))
	if loss == 0 || err != nil {
		return 0, s
	}
	met = s.under(s.terms, 0)
	met.state, _ = decode(t.state, next, MaxState) // it has just been written
	return loss, met
}

// deductible returns bounds on how much of the first loss is paid nothing only because it is the first. That is how much larger
// it must be than a later one, to be paid as much. They are compared above all that takes from every loss alike: rounding, a
// deductible for each claim, or a franchise. If no two payments differ there, it is known only to be no more than what is paid nothing.
// Terms that pay no loss at all have none that is lower or higher than another's.
func (t *Template) deductible(s *scope) (least, most int64) {
	first, met := t.meetDeductible(s)
	later := t.largestLoss(met, 0)
	smallest, _ := t.payIn(met.owed(later+1), later+1) // terms that fail allow nothing
	if smallest == 0 {
		return math.MaxInt64, 0
	}
	alike := t.largestLoss(met, smallest)
	if more, _ := t.payIn(met.owed(alike+1), alike+1); more <= smallest {
		return max(first-later, 0), first
	}
	exact := max(t.largestLoss(s, smallest)-alike, 0)
	return exact, exact
}

// owed returns a fresh scope for settling, with another award.
func (s *scope) owed(award int64) *scope {
	other := s.under(s.terms, 0)
	other.award = types.Int(award)
	return other
}

// counters returns the updates of those fields of the state that settle.pay reads, and nil for the others.
func (t *Template) counters() []*program {
	counters := slices.Clone(t.update)
	for i := range counters {
		if !t.pay.reads("state", t.state.fields[i].name) {
			counters[i] = nil
		}
	}
	return counters
}

// borne returns how much more an award would have been paid, had the deductible been met.
func (t *Template) borne(s *scope, award, paid int64) int64 {
	if paid == award || !t.countsLosses() {
		return 0
	}
	_, met := t.meetDeductible(s)
	full, _ := t.payIn(met.owed(award), award) // terms that fail allow nothing
	return max(full-paid, 0)
}

// MayFollow checks an amendment's limits against earlier ones of its period. It refuses a higher aggregate deductible. An earlier loss could
// then both be paid itself and meet the later deductible. Claimed last, it would be worth more than its award, which no claim is paid.
func (t *Terms) MayFollow(earlier []*Terms) error {
	template := t.template
	if !template.countsLosses() {
		return nil
	}
	const fix = "end the period of cover, and renew the policy with these"
	if slices.ContainsFunc(append(template.counters(), template.pay), (*program).readsClaim) {
		return &Error{Field: "params", Problem: "may raise a deductible, which cannot be told without a claim", Fix: fix}
	}
	initial, err := t.InitialState()
	if err != nil {
		return err
	}
	s := &scope{terms: t}
	s.state, _ = decode(template.state, initial, MaxState) // it has just been written
	_, own := template.deductible(s)
	isLower := func(terms *Terms) bool {
		theirs, _ := template.deductible(s.under(terms, 0))
		return theirs < own
	}
	if slices.ContainsFunc(earlier, isLower) {
		return &Error{Field: "params", Problem: "raises the deductible, so what is paid would depend on the order of claims", Fix: fix}
	}
	return nil
}

func (p *program) readsClaim() bool {
	return p != nil && (p.readsClock || p.reads("answer", "") || p.reads("args", ""))
}
