package contract

import (
	"cmp"
	"sync/atomic"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// A ranking is what package ruling made of one vote, with the sums that it asked for on the way.
//
// That package only compares sums, with each other and with 0 and [Unbounded], and picks among them. So terms
// that put the same answers in the same order get the same ranking, with their own sums in the same places.
// A vote keeps its first few rankings, since thousands of policies may share its hearing, and they seldom have over three.
//
// Invariant: it never changes once it is kept, and what it shows is among what it asked. A zero answer stands for a vote's lone statement.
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

// A ranked is a ranking as it applies to one vote, under one policy's terms.
type ranked struct {
	ruling.Sums
	note          ruling.Note
	answer, shown Answer
	worth         worth // of shown
}

// rank rules on a vote that fits the panel, under the terms of one period, or under [anyTerms].
func (c *Case) rank(vote Vote, p panel, old *Ruled, period int, patient bool) (found ranked) {
	shelf, lone := c.template.rankingsOf(vote)
	var newest *ranking
	if shelf != nil && old == nil {
		newest = shelf.Load()
	}
	kept := 0
	for r := newest; r != nil; r, kept = r.older, kept+1 {
		if r.panel == p && r.patient == patient && r.applies(c, period, lone, &found) {
			return found
		}
	}
	r := &ranking{panel: p, patient: patient, older: newest}
	r.weigh(c, vote, old, period)
	found = ranked{Sums: r.owed, note: r.note, answer: r.answer, shown: r.shown}
	if !r.shown.IsZero() {
		found.worth = c.worthIn(period, r.shown)
	}
	if shelf == nil || old != nil || kept == rankingsKept || len(r.asked) > mostValued {
		return found
	}
	if !lone.IsZero() {
		r.answer, r.shown, r.room[0].Answer = Answer{}, Answer{}, Answer{}
	}
	shelf.Store(r)
	return found
}

// loneSites is the most sites in a vote whose rankings its template keeps. Each takes two bits of an index.
const loneSites = 4

// rankingsOf returns where a vote's are kept, or nil. Most votes have a lone statement, which is then all that a ranking can
// value or give, unless numbers are combined. Those share theirs with every vote whose sites are of the same kinds.
func (t *Template) rankingsOf(vote Vote) (_ *atomic.Pointer[ranking], lone Answer) {
	known := vote.unpacked
	switch {
	case known == nil || known.template != t:
		return nil, lone
	case len(known.statements) == 1 && len(vote.Voices) <= loneSites && !t.combines:
		return &t.loneRankings[known.kinds], known.statements[0]
	case t.hasPredicates: // They may read the terms.
		return nil, lone
	}
	return &known.rankings, lone
}

// applies reports whether some terms put the answers in the same order, and if so fills in what they come to.
func (r *ranking) applies(c *Case, period int, lone Answer, found *ranked) bool {
	type change struct{ was, is int64 }
	changes := append(make([]change, 0, 2+2*mostValued), change{0, 0}, change{Unbounded, Unbounded})
	for _, v := range r.asked {
		a, own := cmp.Or(v.Answer, lone), found.worth
		if a != found.shown { // Otherwise a ranking that did not apply has valued it.
			own = c.worthIn(period, a)
		}
		if v.Answer == r.shown {
			found.shown, found.worth = a, own
		}
		changes = append(changes, change{v.Least, own.Least}, change{v.Most, own.Most})
	}
	for i, a := range changes {
		for _, b := range changes[:i] {
			if cmp.Compare(a.was, b.was) != cmp.Compare(a.is, b.is) {
				return false
			}
		}
		if a.was == r.owed.Least {
			found.Least = a.is
		}
		if a.was == r.owed.Most {
			found.Most = a.is
		}
	}
	found.note, found.answer = r.note, cmp.Or(r.answer, lone)
	return true
}

// worded returns the ruling, and the contract's error.
func (r *ranked) worded() (Ruling, error) {
	return r.worth.within(ruling.Ruling{Low: r.Least, High: r.Most, Note: r.note})
}

// anyTerms stands for those of an answer's own beginning.
const anyTerms = -1

func (c *Case) worthIn(period int, a Answer) worth {
	if period == anyTerms {
		return c.worth(a)
	}
	return c.worthUnder(period, a)
}
