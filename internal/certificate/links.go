package certificate

import (
	"math/bits"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// This is what an appeal's count makes of votes that did without a link. See [Hold] for the wait that may follow.

// lacks returns the worst link that a vote did without, if the sites of such links, taken as unheard, could change the payment.
func (k *Counter) lacks(vote contract.Vote, ruled contract.Ruled) contract.Link {
	if k.old == nil || ruled.Waits || vote.Without() == contract.NoLink {
		return contract.NoLink
	}
	for _, link := range []contract.Link{contract.LinkDown, contract.LinkMissing} {
		unheard, _ := k.asCase.RuleVote(vote.LinksUnheard(link), k.against, true) // What the contract fails on is awarded nothing.
		if unheard.Waits || !unheard.Ruling.Agrees(ruled.Ruling) || contract.Clash(rulingsOf(unheard), rulingsOf(ruled)) {
			return link
		}
	}
	return contract.NoLink
}

func (v *ruledVote) noteLinks(vote contract.Vote) {
	v.isMute = !vote.Speaks()
	for site, voice := range vote.Voices {
		if voice.Without != contract.NoLink {
			v.linkless |= 1 << site
		} else if voice.Kind != contract.Unheard {
			v.whole |= 1 << site
		}
	}
}

// without returns the worst link that some agreeing seats lack, unless more of them than liars and slips could be do not lack it.
// So liars can neither prevent a hold nor shorten it. If those who do lack it could all be liars too, doubted is the larger group.
func (k *Counter) without(agreed ballot.Set) (_ contract.Link, doubted ballot.Set) {
	for _, link := range []contract.Link{contract.LinkDown, contract.LinkMissing} {
		lacking := ballot.SetOf(len(k.h.Seats), func(seat int) bool { return agreed.Has(seat) && k.voteOf(seat).lacks >= link })
		others := ballot.SetOf(len(k.h.Seats), func(seat int) bool { return agreed.Has(seat) && !lacking.Has(seat) })
		switch sure := k.input.Ladders.Sure; {
		case lacking.Len() == 0, k.input.Ladders.BeyondSlips(others):
		case k.roster.beyondLiars(lacking, sure):
			return link, nil
		default:
			return link, lacking.Larger(others)
		}
	}
	return contract.NoLink, nil
}

// LeavesAnswer reports whether an answer stands after the round.
func (r *Round) LeavesAnswer() bool { return r.hasAnswer() || r.Count.Upholds }

func (r *Round) hasAnswer() bool { return r.Count.Verdict == Passed || r.Count.Verdict == Adjusted }

// DividedByLink reports whether it leaves none, and might have if all of its seats had read a link.
func (r *Round) DividedByLink() bool { return r.Without != contract.NoLink && !r.LeavesAnswer() }

// Dividing returns the worst link that some of an appeal's seats lack, if the others agree, but for those
// who could be lying. Such a count has failed for a fault, and may pass once the link loads for all.
// One reader is enough, since it may be honest. If it lies, it only delays a question that would have ended with no answer.
func (k *Counter) Dividing(named []Article) (worst contract.Link) {
	k.catchUp()
	giving, lacking, others, most := make([]int, len(k.votes)), 0, 0, 0
	for seat, place := range k.input.Seats {
		if place == 0 {
			continue
		}
		v := k.voteOf(seat)
		worst = max(worst, v.lacks)
		if v.lacks != contract.NoLink {
			lacking++
		} else if !v.Waits {
			giving[place-1]++
			others++
		}
	}
	for i := range giving {
		agreeing := 0
		for j, isNear := range k.near(i) {
			if isNear {
				agreeing += giving[j]
			}
		}
		most = max(most, agreeing)
	}
	liars, mayAgree := ballot.Liars(k.roster.Size()), most+lacking
	if absent := len(k.input.Seats) - k.revealed; absent <= liars { // They may be readers. More would be a fault of their own.
		mayAgree += absent
	}
	isAnotherFault := lacking <= liars && 2*mayAgree <= len(k.input.Seats)
	isReadByFew := func(a Article) bool { return !a.Relied && slices.Contains(k.q.Linked(), a.Address) } // No vote shows that beside a dead link.
	if isAnotherFault || others-most > liars || k.readers(anySeat) == 0 && !slices.ContainsFunc(named, isReadByFew) {
		return contract.NoLink
	}
	return worst
}

// KnowsLink reports whether more seats have read a link that others lack than could be lying.
// Otherwise it may be invented, and then something else divides the honest, which another reading may mend.
func (k *Counter) KnowsLink() bool { return k.readers(anySeat) > ballot.Liars(k.roster.Size()) }

func anySeat(int) bool { return true }

// heedReaders fails an appeal's count that needs seats which lack a link, if more who lack none differ from it than could be lying.
// The link is then known to be there, and to matter, so the count is no answer to fall back on.
func (k *Counter) heedReaders(t *count.Tally) {
	if ended := t.Ended().State; k.old == nil || k.q.Held() != nil || !ended.Passes() && ended != count.BorneOut {
		return
	}
	differs := func(seat int) bool { return !t.Agreed.Has(seat) }
	if link, _ := k.without(t.Agreed); link == contract.NoLink || k.readers(differs) <= ballot.Liars(k.roster.Size()) {
		return
	}
	strict := k.input
	strict.Votes = slices.Clone(strict.Votes)
	for i, v := range k.votes {
		strict.Votes[i].Waits = v.Waits || v.lacks != contract.NoLink
	}
	*t = strict.Count()
	if t.State == count.Unheard && len(k.h.Seats) == k.roster.Size() {
		t.State = count.Hopeless
	}
}

func (k *Counter) seatsWhose(vote func(*ruledVote) bool) ballot.Set {
	return ballot.SetOf(len(k.input.Seats), func(seat int) bool { return k.input.Seats[seat] > 0 && vote(k.voteOf(seat)) })
}

// readers counts the seats that have read a link which others lack, need no other, and differ in some way.
// A seat that only has no need of the link shows nothing of it: it may have misread another site.
func (k *Counter) readers(differs func(seat int) bool) int {
	lacked := k.lackedSites()
	return ballot.SetOf(len(k.input.Seats), func(seat int) bool {
		if k.input.Seats[seat] == 0 {
			return false
		}
		v := k.voteOf(seat)
		return v.whole&lacked != 0 && v.lacks == contract.NoLink && !v.Waits && differs(seat)
	}).Len()
}

// lackedSites has a bit for each site on which the most seats lack a link, or over half as many.
func (k *Counter) lackedSites() (sites uint64) {
	var lacking [64]int
	for seat, place := range k.input.Seats {
		if place > 0 && k.voteOf(seat).lacks != contract.NoLink {
			for left := k.voteOf(seat).linkless; left != 0; left &= left - 1 {
				lacking[bits.TrailingZeros64(left)]++
			}
		}
	}
	most := slices.Max(lacking[:])
	for site, seats := range lacking {
		if 2*seats > most {
			sites |= 1 << site
		}
	}
	return sites
}

// awaitLinks holds an appeal's count open while more seats could show whether a link is down. A few could otherwise cause a hold.
func (k *Counter) awaitLinks(t *count.Tally) {
	if k.old == nil || !t.State.Passes() || k.hasHeardEnough(t) {
		return
	}
	if _, doubted := k.without(t.Agreed); doubted != nil {
		t.Await(count.Naming, doubted)
	}
}

// Without returns a round's [Round.Without], once it has its verdict.
func (k *Counter) Without(r *Round) contract.Link {
	if k.old == nil || r.Count.Verdict == Repeated || k.q.Held() != nil && r.Count.Verdict != Passed && (r.LeavesAnswer() || !k.Refutes(r)) {
		return contract.NoLink
	}
	if !r.LeavesAnswer() {
		return k.Dividing(r.Articles)
	}
	k.catchUp()
	if !r.Count.Upholds && k.voteOf(r.Count.Leader).failure != nil { // That ends the question.
		return contract.NoLink
	}
	link, _ := k.without(r.Count.Agreed)
	return link
}
