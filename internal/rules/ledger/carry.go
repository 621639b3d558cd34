package ledger

import (
	"maps"
	"slices"
)

// carried is what a ledger remembers of an upgrade. Its policy may have been paid more than it owes, then or after the move that it needs.
//
// That surplus counts only against the losses that began by Until. The first loss that may be later forgives
// what is left of it. It then comes off the limit of the period that paid it, so that no period passes its limit.
type carried struct {
	_        struct{} `cbor:",toarray"`
	Until    int64
	Forgiven bool
	Periods  []overpaid // the latest first
}

type overpaid struct {
	_       struct{} `cbor:",toarray"`
	Period  int
	Paid    int64 // before the upgrade
	Surplus int64 // of that, once it is forgiven
}

// Carry ends the replay of a policy that earlier rules have paid. The ledger must have had a [Ledger.Claim] for each final
// finding, once and in their order. paid has the money that was really paid under each version. If that is less than is owed, the next claims bring the rest.
func (l *Ledger) Carry(paid []int64, now int64) {
	c := &carried{Until: now + l.hours}
	l.Paid = 0
	for v, sum := range slices.Backward(paid) {
		i := slices.IndexFunc(c.Periods, func(o overpaid) bool { return o.Period == l.terms[v].Period })
		if i < 0 {
			i, c.Periods = len(c.Periods), append(c.Periods, overpaid{Period: l.terms[v].Period})
		}
		l.Paid, c.Periods[i].Paid = plus(l.Paid, sum), plus(c.Periods[i].Paid, sum)
	}
	l.Carried = c
}

// hasSurplusBefore reports whether a loss that began at some time is too late for a surplus, which has yet to be forgiven, to count against.
func (l *Ledger) hasSurplusBefore(began int64) bool {
	return l.Carried != nil && !l.Carried.Forgiven && began > l.Carried.Until
}

// wouldAdd reports whether the policy would owe more with the entries of one finding. It tries them on a copy.
func (l *Ledger) wouldAdd(entries []Entry) bool {
	trial := *l
	trial.Parts, trial.held, trial.stored = slices.Clone(l.Parts), slices.Clone(l.held), maps.Clone(l.stored)
	defer func() { l.steps = trial.steps }()
	trial.Suppose(slices.Clone(entries))
	return trial.hasSupposed && trial.owedWith(0, 0) > l.Owed
}

func (l *Ledger) forgive() {
	forgiven, rest := &carried{Forgiven: true}, l.Paid-l.Owed
	for _, o := range l.Carried.Periods {
		if o.Surplus = min(rest, o.Paid); o.Surplus > 0 {
			o.Surplus = min(o.Surplus, o.Paid-(l.owedBefore(o.Period+1)-l.owedBefore(o.Period)))
		}
		if o.Surplus > 0 {
			forgiven.Periods, rest = append(forgiven.Periods, o), rest-o.Surplus
		}
	}
	l.Carried, l.terms = forgiven, forgiven.cut(l.terms)
	l.sumUp()
	l.Paid = min(l.Paid, l.Owed)
}

// owedBefore returns what the periods before one owe by themselves.
func (l *Ledger) owedBefore(period int) int64 {
	defer func(terms []Terms) { l.terms = terms }(l.terms)
	l.terms = slices.Clone(l.terms)
	for i, v := range l.terms {
		if v.Period >= period {
			l.terms[i].Limit = 0
		}
	}
	return l.owedWith(0, 0)
}

// cut takes each surplus that has been forgiven off its period's limits, but never below what that period already owes.
func (c *carried) cut(terms []Terms) []Terms {
	if c == nil || !c.Forgiven {
		return terms
	}
	terms = slices.Clone(terms)
	for _, o := range c.Periods {
		for i, v := range terms {
			if v.Period == o.Period && v.Limit != NoLimit {
				terms[i].Limit = max(v.Limit-o.Surplus, min(v.Limit, o.Paid-o.Surplus))
			}
		}
	}
	return terms
}
