package contract

import (
	"cmp"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// A ranking is what package ruling made of one vote, with the sums that it asked for on the way.
//
// That package only compares sums, with each other and with 0 and [Unbounded], and picks among them. So terms
// that put the same answers in the same order get the same ranking, with their own sums in the same places.
// A vote keeps its first few rankings, since thousands of policies may share its hearing, and they seldom have over three.
//
// Invariant: it never changes once a vote has it.
type ranking struct {
	panel   panel
	patient bool
	note    ruling.Note
	owed    ruling.Sums

	answer, shown Answer
	asked         []valued
	room          [2]valued // for asked
	older         *ranking
}

type valued struct {
	Answer
	ruling.Sums
}

const (
	rankingsKept = 8 // by one vote
	mostValued   = 6 // answers, in a ranking that is kept
)

// rank rules on a vote under the terms of one period, or under [anyTerms].
func (c *Case) rank(vote Vote, p panel, old *Ruled, period int, patient bool) (_ *ranking, _ ruling.Ruling) {
	keeps := vote.unpacked != nil && old == nil && vote.unpacked.template == c.template && !c.template.hasPredicates
	var newest *ranking
	if keeps {
		newest = vote.unpacked.rankings.Load()
	}
	kept := 0
	for r := newest; r != nil; r, kept = r.older, kept+1 {
		if r.panel != p || r.patient != patient {
			continue
		}
		if owed, holds := r.under(c, period); holds {
			return r, ruling.Ruling{Low: owed.Least, High: owed.Most, Note: r.note}
		}
	}
	r := &ranking{panel: p, patient: patient, older: newest}
	r.weigh(c, vote, old, period)
	if keeps && kept < rankingsKept && len(r.asked) <= mostValued {
		vote.unpacked.rankings.Store(r)
	}
	return r, ruling.Ruling{Low: r.owed.Least, High: r.owed.Most, Note: r.note}
}

// under returns what is owed under other terms, if those put the answers in the same order.
func (r *ranking) under(c *Case, period int) (owed ruling.Sums, holds bool) {
	type change struct{ was, is int64 }
	changes := append(make([]change, 0, 2+2*mostValued), change{0, 0}, change{Unbounded, Unbounded})
	for _, v := range r.asked {
		own := c.worthIn(period, v.Answer)
		changes = append(changes, change{v.Least, own.Least}, change{v.Most, own.Most})
	}
	for i, a := range changes {
		for _, b := range changes[:i] {
			if cmp.Compare(a.was, b.was) != cmp.Compare(a.is, b.is) {
				return owed, false
			}
		}
		if a.was == r.owed.Least {
			owed.Least = a.is
		}
		if a.was == r.owed.Most {
			owed.Most = a.is
		}
	}
	return owed, true
}

// anyTerms stands for those of an answer's own beginning.
const anyTerms = -1

func (c *Case) worthIn(period int, a Answer) worth {
	if period == anyTerms {
		return c.worth(a)
	}
	return c.worthUnder(period, a)
}
