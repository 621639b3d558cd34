package certificate

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A ledger needs a loss's award under each version of the terms that may count: see [contract.Ruled.Each]. A payer may have written
// some of those after it saw the loss, so they must not divide the seats. The count settles each of them apart, once an answer has passed.

// each returns the rulings that a sure bar of some agreeing seats reach, under the versions that began by some time. old is
// what stood, if they have upheld it. If more seats could change any, it also returns those that are nearest to settling that.
func (k *Counter) each(agreed ballot.Set, began int64, old contract.Ruled) (rulings []contract.Ruling, unsettled ballot.Set) {
	for _, version := range k.versions(agreed, began, old) {
		under := func(vote int) contract.Ruling { return k.votes[vote].Under(version) }
		ruling := old.Under(version)
		sum, open := k.input.Sum(agreed, func(vote int) int64 { return under(vote).Award }, ruling.Award)
		for seat := range agreed.All {
			if ruling.Award != sum {
				ruling = under(int(k.input.Seats[seat]) - 1)
			}
		}
		rulings, unsettled = append(rulings, ruling), unsettled.Larger(open)
	}
	return rulings, unsettled
}

// versions returns, in order, those that [Counter.each] settles.
func (k *Counter) versions(agreed ballot.Set, began int64, old contract.Ruled) (versions []int) {
	add := func(rulings []contract.Ruling) {
		for _, r := range rulings {
			if !slices.Contains(versions, r.Terms) && k.asCase.InForceBy(r.Terms, began) {
				versions = append(versions, r.Terms)
			}
		}
	}
	add(old.Each)
	for seat := range agreed.All {
		add(k.voteOf(seat).Each)
	}
	slices.Sort(versions)
	return versions
}

// awaitEach holds open a count that passes, until its award is settled under each version.
func (k *Counter) awaitEach(t *count.Tally) {
	if !t.State.Passes() || !k.hasEach {
		return
	}
	var old contract.Ruled
	if t.State == count.Upheld {
		old = k.old.Ruled
	}
	if _, unsettled := k.each(t.Agreed, t.Began.Last, old); unsettled != nil {
		k.input.AwaitSum(t, unsettled)
	}
}

// findEach fills in those rulings for a round that has its own. If an appeal has changed any, its answer counts as a new one.
func (k *Counter) findEach(r *Round) {
	if !k.hasEach {
		return
	}
	var old contract.Ruled
	if r.Count.Upholds {
		old = k.old.Ruled
	}
	r.Each, _ = k.each(r.Count.Agreed, r.Began.Last, old)
	if slices.ContainsFunc(r.Each, func(found contract.Ruling) bool { return found.Award != old.Under(found.Terms).Award }) {
		r.Count.Upholds = false
	}
	if r.Each != nil && r.Rulings == nil {
		r.Rulings = []contract.Ruling{r.Ruling}
	}
}
