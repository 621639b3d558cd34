package certificate

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Hold is an appeal's wait for a link that its seats could not read, and that could change the payment.
// The appeal has been counted without the link, and that count is kept. The same draw then tries again, at growing pauses.
// A try that fails leaves no round. The zero Hold is none.
//
// Invariant: a hold ends in the kept count, once its time is over or another appeal takes it on, or else in a sure
// count that has read the link. So an unread link can delay an answer, and can never leave a question without one.
// Another fault can, as in any appeal, if it outlasts the last try's patience: see [Counter.Leaves].
//
// A link that only some seats could read may leave no count that passes. That round is kept and held in the same way, but it has
// no answer to fall back on, since the old one is what its readers saw corrected. A try that fails for another reason may replace it.
// If a try fails, and [Counter.Refutes], the hold ends in that try, and not in the kept count. So it does in a try that
// passes another award while it still lacks some link. Either is dropped if a later one hears as much, and goes back.
type Hold struct {
	_       struct{} `cbor:",toarray"`
	Since   Moment
	Until   Clock
	Untried Clock  // it lasts so much longer, since its tries could not be made. Only the seal vouches for that.
	Kept    *Round // nil once it stands, since it is then among the question's rounds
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
			left -= a.Decided.Clock - a.Hold.Since.Clock - a.Hold.Untried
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

// Unread returns the links that a round did without. A vote names only their sites, so
// of the links on such a site it returns those that an agreeing seat has explained, or else all. That seat may be a liar, so its address must be one that the record has.
func (q *Question) Unread(r *Round, c *contract.Case) (unread []record.Gap) {
	if r.Without == contract.NoLink {
		return nil
	}
	links := q.linkedBy(r.Appeal)
	known := slices.Clone(links)
	for _, round := range q.Counted() {
		for _, article := range round.Articles {
			if round.Hearing.ID != r.Hearing.ID {
				known = append(known, article.Address)
			}
		}
	}
	brief, _ := c.Brief() // It had a subject.
	for site, link := range r.linksBySite(c.Template()) {
		if link == contract.NoLink || site >= len(brief.Voices) {
			continue
		}
		gap := r.Explained(record.Gap{Site: uint8(site)}, r.Count.Agreed.First())
		if slices.ContainsFunc(known, gap.IsAt) && brief.VoiceOf(contract.SiteOf(gap.Address)) == brief.Voices[site] {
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
	if isHeld {
		q.Held().Untried = max(said.Untried, 0)
	}
	isEarly := isHeld && r.Decided.Clock < q.Held().Until && !q.GivesWay(r.Decided)
	switch {
	case isHeld == said.Since.IsZero():
		return errors.New("whether it was held for a link does not follow from its answers")
	case !isHeld:
		return nil
	case (said.Kept == nil || r.Count.Verdict == Passed && r.Without != contract.NoLink) && isEarly:
		return errors.New("it stood without a link before its hold was over")
	case said.Kept == nil:
		q.Held().Release(r.Decided)
		return nil
	case r.Carried && !first.Carried, r.Count.Verdict != Passed && first.LeavesAnswer() && !r.DividedByLink() && (isEarly || r.LeavesAnswer()):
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
