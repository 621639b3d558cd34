package certificate

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// This is what a try in a [Hold] shows of the count that is kept.

// Refutes reports whether a try shows the kept count to be wrong, whatever it has failed for:
// more seats have read a link, and give another award, than could be lying.
func (k *Counter) Refutes(try *Round) bool {
	held := k.q.Held()
	if held == nil || !held.Kept.LeavesAnswer() {
		return false
	}
	k.catchUp()
	return k.haveRead(try, k.seatsWhose(func(v *ruledVote) bool { return !v.Waits && v.Ruling.Award != k.q.keptAward() }))
}

// haveRead reports whether more of some seats than could be lying have read a link that the kept count lacks.
// A vote does not say which of a site's links it lacks, so the try's articles may show that one has loaded.
func (k *Counter) haveRead(try *Round, seats ballot.Set) bool {
	lacked, kept := k.lackedSites()|k.heldSites(), k.q.Held().Kept
	hasLoaded := slices.ContainsFunc(k.q.Linked(), func(link string) bool { return try.heard(link) && !kept.heard(link) })
	readers := ballot.SetOf(len(k.input.Seats), func(seat int) bool {
		return seats.Has(seat) && (hasLoaded || k.voteOf(seat).whole&lacked != 0)
	})
	return readers.Len() > ballot.Liars(k.roster.Size())
}

// Leaves reports whether a try shows that nothing is new since the count in which its hold would end. A link that is still down
// does not show that, since other pages may have changed. Nor do seats that a fault keeps from voting.
func (k *Counter) Leaves(fallback, try *Round) bool {
	k.catchUp()
	leaving, others := k.byNews(fallback)
	if others.Len() > ballot.Liars(k.roster.Size()) {
		return k.input.Ladders.BeyondSlips(leaving) && !k.haveRead(try, others)
	}
	return k.roster.beyondLiars(leaving, k.input.Ladders.Sure) || 2*leaving.Len() > len(k.input.Seats)
}

// byNews divides the seats that have voted into those that find nothing new, and the others.
func (k *Counter) byNews(fallback *Round) (leaving, others ballot.Set) {
	seats := len(k.input.Seats)
	leaving = ballot.SetOf(seats, func(seat int) bool { return k.input.Seats[seat] > 0 && k.findsNothingNew(seat, fallback) })
	return leaving, ballot.SetOf(seats, func(seat int) bool { return k.input.Seats[seat] > 0 && !leaving.Has(seat) })
}

// findsNothingNew reports whether a seat comes to an award that has been counted, or finds that the pages have gone.
// One that waits for a site has no award, so it is compared with its own earlier vote, which no liar can have chosen.
func (k *Counter) findsNothingNew(seat int, fallback *Round) bool {
	v := k.voteOf(seat)
	if !v.waitsForSite() {
		return v.isMute || v.repeatsKept() || v.Ruling.Award == k.q.keptAward() || v.Ruling.Award == k.q.awardAfter(fallback)
	}
	earlier, t := fallback.Hearing, k.asCase.Template()
	own := slices.IndexFunc(earlier.Seats, func(s Seat) bool { return s.Validator == k.h.Seats[seat].Validator && s.Vote > 0 })
	if own < 0 || fallback.Carried || v.linkless == 0 {
		return false
	}
	was, _ := t.UnpackVote(earlier.Vote(own)) // Both were taken.
	is, _ := t.UnpackVote(k.h.Vote(seat))
	return !is.AddsTo(was)
}

func (v *ruledVote) repeatsKept() bool  { return v.Waits && v.lacks != contract.NoLink }
func (v *ruledVote) waitsForSite() bool { return v.Waits && v.lacks == contract.NoLink }

// awaitTry holds open one whose seats wait, until it shows whether that is for the link or for another site. Liars could otherwise choose.
func (k *Counter) awaitTry(t *count.Tally) {
	if t.State != count.Unheard || k.q.Held() == nil || k.hasHeardEnough(t) {
		return
	}
	most := k.seatsWhose((*ruledVote).repeatsKept).Larger(k.seatsWhose((*ruledVote).waitsForSite))
	if !k.roster.beyondLiars(most, t.Ladders.Sure) {
		t.Await(count.Open, most)
	}
}

// awaitReaders holds open one that would leave the kept count, while the missing could show that to be wrong. Seats that lack
// the link have nothing new for their models, so they vote first. Liars alone are too few to cause the wait.
func (k *Counter) awaitReaders(t *count.Tally) {
	held := k.q.Held()
	if held == nil || !held.Kept.LeavesAnswer() || t.Ended().State.Passes() {
		return
	}
	leaving, others := k.byNews(held.Kept)
	seats, liars := k.roster.Size(), ballot.Liars(k.roster.Size())
	if others.Len() == 0 && t.Revealed == len(k.h.Seats) || k.lacksSites() { // In that case, new seats would have no earlier votes to go by.
		seats = len(k.h.Seats)
	}
	wouldLeave := others.Len() <= liars || t.Ladders.BeyondSlips(leaving)
	if wouldLeave && t.Revealed < seats && seats-leaving.Len() > liars {
		t.AwaitNews(leaving, max(liars+1-others.Len(), 1))
	}
}

// lacksSites reports whether a try waits for some site, apart from any link.
func (k *Counter) lacksSites() bool {
	return k.roster.beyondLiars(k.seatsWhose((*ruledVote).waitsForSite), k.input.Ladders.Sure)
}

// heldSites has a bit for each site on which the kept count lacks a link.
func (k *Counter) heldSites() (sites uint64) {
	for site, link := range k.q.Held().Kept.linksBySite(k.asCase.Template()) {
		if link != contract.NoLink {
			sites |= 1 << site
		}
	}
	return sites
}

func (r *Round) heard(address string) bool {
	return slices.ContainsFunc(r.Articles, func(a Article) bool { return a.Spoke && a.Address == address })
}

// isNews reports whether a try may give an award without a link. The count that gave the kept one
// has been made, and pages that have gone since could bring back the old one.
func (k *Counter) isNews(vote contract.Vote, award int64) bool {
	kept := k.q.Held().Kept
	hasGone := func(site int) bool { return site >= len(vote.Voices) || !speaks(vote.Voices[site]) }
	switch award {
	case k.q.keptAward():
		return false
	case k.q.Outcome().ownAward():
		spoke := kept.Speaking(k.asCase.Template())
		return len(spoke) > 0 && !slices.ContainsFunc(spoke, hasGone)
	}
	return true
}

// HearsAllOf is [Round.HearsSitesOf] for a try that would undo an earlier round and pass nothing.
// If that left no answer, only some of its seats may have read what divided it, so each of its articles must speak too.
func (r *Round) HearsAllOf(earlier *Round, t *contract.Template) bool {
	if !earlier.LeavesAnswer() && slices.ContainsFunc(earlier.Articles, func(a Article) bool { return a.Relied && !r.heard(a.Address) }) {
		return false
	}
	return r.HearsSitesOf(earlier, t)
}

// HearsSitesOf reports whether every site that spoke in an earlier round speaks in this one.
func (r *Round) HearsSitesOf(earlier *Round, t *contract.Template) bool {
	speaking := r.Speaking(t)
	return !slices.ContainsFunc(earlier.Speaking(t), func(site int) bool { return !slices.Contains(speaking, site) })
}

func (r *Round) ownAward() int64 { return r.RuledAs(contract.Answer{}).Ruling.Award }

func (q *Question) keptAward() int64 { return q.awardAfter(q.Held().Kept) }

// awardAfter returns that of an appeal's count, or of the old answer if the count gave no other.
func (q *Question) awardAfter(r *Round) int64 {
	if r.Count.Verdict != Passed || r.Count.Upholds {
		r = q.Outcome()
	}
	return r.ownAward()
}

// Unsettles reports whether an appeal's round leaves an answer with another award than that which stands.
func (q *Question) Unsettles(r *Round) bool { return q.awardAfter(r) != q.Outcome().ownAward() }

// MayUnsettle reports whether any seat of a held question gives another award than that which stands, or waits for a site and so shows none.
func (k *Counter) MayUnsettle() bool {
	k.catchUp()
	differs := func(v *ruledVote) bool {
		return v.waitsForSite() || !v.Waits && v.Ruling.Award != k.q.Outcome().ownAward()
	}
	return k.seatsWhose(differs).Len() > 0
}

// RepeatsKept reports whether most of a try's seats, and more than could be lying, have done without a link, and come to the kept award again.
func (k *Counter) RepeatsKept() bool {
	repeating := k.seatsWhose((*ruledVote).repeatsKept)
	return k.roster.beyondLiars(repeating, k.input.Ladders.Sure) && 2*repeating.Len() > len(k.input.Seats)
}
