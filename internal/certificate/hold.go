package certificate

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A Hold is an appeal's wait for a link that its seats could not read, and that could change the payment.
// The appeal has been counted without the link, and that count is kept. The same draw then tries again, at growing pauses.
// A try that fails leaves no round. The zero Hold is none.
//
// Invariant: a hold ends in the kept count, once its time is over or another appeal takes it on, or else in a sure
// count that has read the link. So an unread link can delay an answer, and can never leave a question without one.
//
// A link that only some seats could read may leave no count that passes. That round is kept and held in the same way, but it has
// no answer to fall back on, since the old one is what its readers saw corrected. A try that fails for another reason may replace it.
// If it is a try that such a link divides, and [Counter.Refutes], the hold ends in that try, and not in the kept count.
// So it does in a try that passes another award while it still lacks some link, unless a later one has gone back.
type Hold struct {
	_     struct{} `cbor:",toarray"`
	Since Moment
	Until Clock
	Kept  *Round // nil once it stands, since it is then among the question's rounds
}

const (
	// LongestHold is for how long a question's appeals may be held, from the last that brought a new link, unless its network has chosen otherwise.
	LongestHold = 72 * time.Hour
	// MissingFor is for how long an appeal doubts that a page does not exist, if nobody is known to have read it.
	MissingFor = 30 * time.Second
)

// Held returns the hold that the question is in, or nil.
func (q *Question) Held() *Hold {
	if stage := q.Stage(); stage > 0 && q.Appeals[stage-1].Hold.Kept != nil {
		return &q.Appeals[stage-1].Hold
	}
	return nil
}

// Keep begins a hold, if a round that is over calls for one. It reports whether it does.
func (q *Question) Keep(r Round) bool {
	lasts := q.holdFor(r.Without)
	if r.DividedByLink() { // As for any fault.
		lasts = max(lasts, q.Began().Clock+q.Limits.Patience-r.Decided.Clock)
	}
	if lasts <= 0 || q.GivesWay(r.Decided) {
		return false
	}
	q.Appeals[r.Appeal-1].Hold = Hold{Since: r.Decided, Until: r.Decided.Clock + lasts, Kept: new(r)}
	return true
}

// GivesWay reports whether another appeal had been filed behind the present one by some moment. That one reads
// the same links, and has the rest of the hold. If it had to wait, its correction might leave a feed unread.
func (q *Question) GivesWay(at Moment) bool {
	stage := q.Stage()
	return stage < len(q.Appeals) && q.Appeals[stage].Filed.Height <= at.Height
}

// Release ends a hold, and returns the kept round, to be concluded.
func (h *Hold) Release(at Moment) Round {
	r := *h.Kept
	r.Decided, h.Kept = at, nil
	return r
}

func (q *Question) holdFor(link contract.Link) Clock {
	whole, links := cmp.Or(q.Limits.Hold, LongestHold), slices.Clip(q.Submission.Links)
	left := whole
	for _, a := range q.Appeals[:q.Stage()] {
		for _, link := range a.Links {
			left = max(left, min(whole, q.Limits.Patience)) // The other side may have given its address before there was such a page.
			if !slices.Contains(links, link) {
				left, links = whole, append(links, link)
			}
		}
		if !a.Hold.Since.IsZero() {
			left -= a.Decided.Clock - a.Hold.Since.Clock
		}
	}
	switch {
	case link == contract.NoLink:
		return 0
	case link == contract.LinkMissing:
		return min(left, MissingFor)
	case len(links) == 0: // Only seats have named it, and they may all be liars.
		return min(left, q.Limits.Patience)
	}
	return left
}

// Counted returns the question's rounds, and then the kept ones that are not among them.
func (q *Question) Counted() []Round {
	rounds := slices.Clip(q.Rounds)
	for _, a := range q.Appeals {
		if a.Hold.Kept != nil {
			rounds = append(rounds, *a.Hold.Kept)
		}
	}
	return rounds
}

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

// without returns the worst link that some agreeing seats lack, unless more of them than could be liars do not lack it.
// So liars can neither prevent a hold nor shorten it. If those who do lack it could all be liars too, doubted is the larger group.
func (k *Counter) without(agreed ballot.Set) (_ contract.Link, doubted ballot.Set) {
	for _, link := range []contract.Link{contract.LinkDown, contract.LinkMissing} {
		lacking := ballot.SetOf(len(k.h.Seats), func(seat int) bool { return agreed.Has(seat) && k.voteOf(seat).lacks >= link })
		others := ballot.SetOf(len(k.h.Seats), func(seat int) bool { return agreed.Has(seat) && !lacking.Has(seat) })
		switch sure := k.input.Ladders.Sure; {
		case lacking.Len() == 0, k.roster.beyondLiars(others, sure):
		case k.roster.beyondLiars(lacking, sure):
			return link, nil
		default:
			return link, lacking.Larger(others)
		}
	}
	return contract.NoLink, nil
}

// LeavesAnswer reports whether an answer stands after the round.
func (r *Round) LeavesAnswer() bool { return r.Count.Verdict == Passed || r.Count.Upholds }

// DividedByLink reports whether it leaves none, and might have if all of its seats had read a link.
func (r *Round) DividedByLink() bool { return r.Without != contract.NoLink && !r.LeavesAnswer() }

// Dividing returns the worst link that some of an appeal's seats lack, if the others agree, but for those
// who could be lying. Such a count has failed for a fault, and may pass once the link loads for all.
func (k *Counter) Dividing() (worst contract.Link) {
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
	liars := ballot.Liars(k.roster.Size())
	if isAnotherFault := lacking <= liars && 2*(most+lacking) <= len(k.input.Seats); isAnotherFault || others-most > liars {
		return contract.NoLink
	}
	return worst
}

// heedReaders fails an appeal's count that needs seats which lack a link, if more who lack none differ from it than could be lying.
// The link is then known to be there, and to matter, so the count is no answer to fall back on.
func (k *Counter) heedReaders(t *count.Tally) {
	if ended := t.Ended().State; k.old == nil || k.q.Held() != nil || !ended.Passes() && ended != count.BorneOut {
		return
	}
	readers := k.readers(func(seat int) bool { return !t.Agreed.Has(seat) })
	if link, _ := k.without(t.Agreed); link == contract.NoLink || readers <= ballot.Liars(k.roster.Size()) {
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

// Refutes reports whether a try that a link divides shows the kept count to be wrong: more seats have read the link, and give another award, than could be lying.
func (k *Counter) Refutes() bool {
	held := k.q.Held()
	if held == nil || !held.Kept.LeavesAnswer() || k.Dividing() == contract.NoLink {
		return false
	}
	return k.readers(func(seat int) bool { return k.voteOf(seat).Ruling.Award != k.q.keptAward() }) > ballot.Liars(k.roster.Size())
}

// isNews reports whether a try may give an award without a link. The count that gave the kept one
// has been made, and pages that have gone since could bring back the old one.
func (k *Counter) isNews(vote contract.Vote, award int64) bool {
	kept := k.q.Held().Kept
	hasGone := func(site int) bool { return site >= len(vote.Voices) || vote.Voices[site].Kind != contract.Speaks }
	switch award {
	case k.q.keptAward():
		return false
	case k.q.Outcome().ownAward():
		spoke := kept.speaking(k.asCase.Template())
		return len(spoke) > 0 && !slices.ContainsFunc(spoke, hasGone)
	}
	return true
}

func (r *Round) speaking(t *contract.Template) (sites []int) {
	return r.mostly(t, r.Hearing.Revealed(), contract.Speaks)
}

// HearsAllOf reports whether every site that spoke in an earlier round speaks in this one.
func (r *Round) HearsAllOf(earlier *Round, t *contract.Template) bool {
	speaking := r.speaking(t)
	return !slices.ContainsFunc(earlier.speaking(t), func(site int) bool { return !slices.Contains(speaking, site) })
}

func (r *Round) ownAward() int64 { return r.RuledAs(contract.Answer{}).Ruling.Award }

// keptAward returns that of the count which a question is held with, or of the old answer if that count gave no other.
func (q *Question) keptAward() int64 {
	kept := q.Held().Kept
	if kept.Count.Verdict != Passed || kept.Count.Upholds {
		kept = q.Outcome()
	}
	return kept.ownAward()
}

// RepeatsKept reports whether most of a try's seats, and more than could be lying, have done without a link, and come to the kept award again.
func (k *Counter) RepeatsKept() bool {
	repeating := ballot.SetOf(len(k.input.Seats), func(seat int) bool {
		return k.input.Seats[seat] > 0 && k.voteOf(seat).lacks != contract.NoLink && k.voteOf(seat).Waits
	})
	return k.roster.beyondLiars(repeating, k.input.Ladders.Sure) && 2*repeating.Len() > len(k.input.Seats)
}

// readers counts the seats that lack no link, and differ in some way.
func (k *Counter) readers(differs func(seat int) bool) int {
	return ballot.SetOf(len(k.input.Seats), func(seat int) bool {
		return k.input.Seats[seat] > 0 && k.voteOf(seat).lacks == contract.NoLink && !k.voteOf(seat).Waits && differs(seat)
	}).Len()
}

// awaitLinks holds an appeal's count open while more seats could show whether a link is down. A few could otherwise cause a hold.
func (k *Counter) awaitLinks(t *count.Tally) {
	if k.old == nil || !t.State.Passes() || t.Revealed > 2*ballot.Liars(k.roster.Size()) {
		return
	}
	if _, doubted := k.without(t.Agreed); doubted != nil {
		t.Await(count.Naming, doubted)
	}
}

// Without returns a round's [Round.Without], once it has its verdict.
func (k *Counter) Without(r *Round) contract.Link {
	if k.old == nil || r.Count.Verdict == Repeated || k.q.Held() != nil && r.Count.Verdict != Passed && (r.LeavesAnswer() || !k.Refutes()) {
		return contract.NoLink
	}
	if !r.LeavesAnswer() {
		return k.Dividing()
	}
	k.catchUp()
	if !r.Count.Upholds && k.voteOf(r.Count.Leader).failure != nil { // That ends the question.
		return contract.NoLink
	}
	link, _ := k.without(r.Count.Agreed)
	return link
}

// Unread returns the links that a round did without. A vote names only their sites, so
// of the links on such a site it returns those that an agreeing seat has explained, or else all.
func (q *Question) Unread(r *Round, c *contract.Case) (unread []record.Gap) {
	if r.Without == contract.NoLink {
		return nil
	}
	links := q.linkedBy(r.Appeal)
	brief, _ := c.Brief() // It had a subject.
	for site, link := range r.linksBySite(c.Template()) {
		if link == contract.NoLink || site >= len(brief.Voices) {
			continue
		}
		gap := r.Explained(record.Gap{Site: uint8(site)}, r.Count.Agreed.First())
		if gap.Address != "" {
			unread = append(unread, gap)
			continue
		}
		gap.Cause = [...]record.Cause{contract.LinkMissing: record.PageMissing, contract.LinkDown: record.PageDown}[link]
		for _, gap.Address = range links {
			if brief.VoiceOf(contract.SiteOf(gap.Address)) == brief.Voices[site] {
				unread = append(unread, gap)
			}
		}
	}
	return unread
}

// linksBySite returns, for each site, the worst link that over a third of the agreeing seats did without. If a link divided them, any one seat is enough.
func (r *Round) linksBySite(t *contract.Template) (worst []contract.Link) {
	votes, lacking := r.Hearing.Said(t), map[int]int{} // One that lacks a link has no twin.
	seats, tooFew := r.Count.Agreed, r.Count.Agreed.Len()/3
	if r.DividedByLink() {
		seats, tooFew = r.Hearing.Revealed(), 0
	}
	for seat := range seats.All {
		for site, voice := range votes[r.Hearing.Seats[seat].Vote-1].Voices {
			if site == len(worst) {
				worst = append(worst, contract.NoLink)
			}
			if voice.Without != contract.NoLink {
				lacking[site]++
			}
			if lacking[site] > tooFew {
				worst[site] = max(worst[site], voice.Without)
			}
		}
	}
	return worst
}

// checkHeld is [Context.checkRound] for any round, given the hold that its appeal is said to have had.
func (c Context) checkHeld(q *Question, r *Round, said Hold) error {
	first := *r
	switch {
	case said.Since.IsZero() || r.Count.Verdict == Repeated:
		said = Hold{}
	case said.Kept != nil:
		first = *said.Kept
	default:
		first.Decided = said.Since
	}
	if err := c.checkRound(q, &first); err != nil {
		return err
	}
	isHeld := q.Keep(first)
	switch {
	case isHeld == said.Since.IsZero():
		return errors.New("whether it was held for a link does not follow from its answers")
	case !isHeld:
		return nil
	case (said.Kept == nil || r.Count.Verdict == Passed && r.Without != contract.NoLink) && r.Decided.Clock < q.Held().Until && !q.GivesWay(r.Decided):
		return errors.New("it stood without a link before its hold was over")
	case said.Kept == nil:
		q.Held().Release(r.Decided)
		return nil
	case r.Carried && !first.Carried, r.Count.Verdict != Passed && first.LeavesAnswer() && !r.DividedByLink():
		return errors.New("it replaced a kept count, and did not pass")
	}
	return c.checkRound(q, r)
}

// checkTry checks that a hearing is by the kept count's draw, or by one that a change of epoch called for.
func (h *Hold) checkTry(try *Hearing) error {
	kept := h.Kept.Hearing.Draw
	redrawn := try.Draw.Epoch > kept.Epoch && try.Draw.Height >= h.Since.Height
	isDue := try.Repeat && try.Called.Height >= h.Since.Height
	isDrawn := redrawn || same(try.Draw, kept)
	if !isDue || !isDrawn {
		return errors.New("trying a link again must not draw afresh")
	}
	return nil
}
