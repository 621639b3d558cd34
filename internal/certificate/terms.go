package certificate

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// A policy's terms may change between two honest readings of an incident's beginning. If both give one award, there is no
// dispute about that. But the terms also give the limit, and judge the incident's later parts, so liars must not choose them.

// sameAward reports whether an answer under other terms bears out this one's award, whichever of the two sets judges this one in the end.
func (p *position) sameAward(o *position) bool {
	otherwise := func(r contract.Ruling) bool { return r.Terms == o.ruling.Terms && r.Award != o.ruling.Award }
	return p.ruling.Terms != o.ruling.Terms && p.ruling.Award == o.ruling.Award && p.ruling.Note == o.ruling.Note &&
		p.failure == nil && o.failure == nil && !contract.Clash(p.earlier, o.earlier) && !slices.ContainsFunc(p.earlier, otherwise)
}

// acrossTerms counts a first hearing again, with those who give an answer's award under other terms. That passes only once more seats
// have the answer's own terms than liars and slips could fill. An appeal needs no such count: as many bear the answer out.
func (k *Counter) acrossTerms(t Tally, centre *position) Tally {
	if t.Verdict == Passed || k.appealed != nil {
		return t
	}
	bears := make([]bool, 1+len(k.votes))
	for i := range k.votes {
		bears[1+i] = centre.sameAward(&k.votes[i]) && k.asCase.Alike(centre.answer, k.votes[i].answer)
	}
	if !slices.Contains(bears, true) {
		return t
	}
	all := ballot.SetOf(len(k.h.Seats), func(seat int) bool { return t.Agreed.Has(seat) || bears[k.h.Seats[seat].Vote] })
	across := k.hold(centre, all, t.NeedsSure)
	if across.Verdict == Passed && t.Agreed.Len() < k.ladders.Backing {
		across.Count = Count{Agreed: t.Agreed}
	}
	return across
}
