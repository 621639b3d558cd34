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
// Invariant: it never changes once it is kept, and what it shows is among what it asked.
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
	if c.rankByMajority(vote, p, old, period, &found) {
		return found
	}
	shelf := c.template.rankingsOf(vote)
	var newest *ranking
	if shelf != nil && old == nil {
		newest = shelf.Load()
	}
	kept := 0
	for r := newest; r != nil; r, kept = r.older, kept+1 {
		if r.panel == p && r.patient == patient && r.applies(c, period, &found) {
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
	shelf.Store(r)
	return found
}

// rankingsOf returns where a vote's are kept, or nil.
func (t *Template) rankingsOf(vote Vote) *atomic.Pointer[ranking] {
	if known := vote.unpacked; known != nil && known.template == t && !t.hasPredicates { // Predicates may read the terms.
		return &known.rankings
	}
	return nil
}

// applies reports whether some terms put the answers in the same order, and if so fills in what they come to.
func (r *ranking) applies(c *Case, period int, found *ranked) bool {
	type change struct{ was, is int64 }
	changes := append(make([]change, 0, 2+2*mostValued), change{0, 0}, change{Unbounded, Unbounded})
	for _, v := range r.asked {
		a, own := v.Answer, found.worth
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
	found.note, found.answer = r.note, r.answer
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
