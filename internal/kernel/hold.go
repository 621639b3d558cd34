package kernel

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// soonestTry is the shortest pause in a hold. Later ones are half of its age, so three days take about thirty tries.
const soonestTry = 2 * time.Second

// hold has an appeal wait for a link, now that its count has been kept. See [certificate.Hold].
func (k *Kernel) hold(q *Question, counted *Hearing, kept *certificate.Round) {
	q.state.TryDivided, q.state.Refuting, q.state.Lapse = false, nil, nil
	k.callTry(q, counted, kept)
	k.notify(Parked, q, kept.Appeal)
}

// holdEnds returns when a hold's time is over. That in which nobody could look, as in a quarantine or an outage, is no part of it.
func (q *Question) holdEnds() certificate.Clock {
	held := q.state.Record.Held()
	return held.Until + held.Untried
}

// noteUntried adds a stay on the shelf to such time: the part for which a try was overdue, or all of it if it lacked the models.
// Liars can say that they do, so that at most doubles a hold. Before the last try there is no time left to give back.
func (q *Question) noteUntried(now certificate.Clock, parkedFor record.Trouble) {
	held, since := q.state.Record.Held(), q.state.Stay.Due
	if held == nil || q.state.TryDue >= q.holdEnds() {
		return
	}
	if parkedFor == record.NoModel && held.Untried < held.Until-held.Since.Clock {
		since = q.state.Stay.Since
	}
	if now > since {
		q.state.Record.Appeals = slices.Clone(q.state.Record.Appeals) // copies of the record share them
		q.state.Record.Held().Untried += now - since
	}
}

// A lapse is why a try has left no answer.
type lapse struct {
	_      struct{} `cbor:",toarray"`
	Cause  certificate.Cause
	Reason string
}

// afterFailedTry follows one that has not passed. It is kept if its seats show the kept count to be wrong, and the hold goes
// on, since a later one may pass. So is the last of all, if it cannot show that nothing is new.
func (k *Kernel) afterFailedTry(q *Question, try *Hearing, r certificate.Round, t count.Tally, c *counter, trouble record.Trouble) {
	r.Count.Verdict = cmp.Or(certificate.CountOf(t).Verdict, certificate.Short)
	r.Without = c.Without(&r)
	isBlind := !r.LeavesAnswer() && q.fallback().LeavesAnswer() && !c.Leaves(q.fallback(), &r)
	isLast := k.state.Now.Clock >= q.holdEnds()+q.state.Record.Limits.Patience && !q.state.Record.GivesWay(k.state.Now)
	if t.Ended().State == count.Unheard {
		trouble = record.NoPages
	}
	switch {
	case !r.LeavesAnswer() && c.Refutes(&r), isBlind && isLast:
		cause, reason := whyNoAnswer(try, t, trouble)
		q.state.Refuting, q.state.Lapse = &r, &lapse{Cause: cause, Reason: reason}
		k.memoriseArticles(q, try, &r)
	case q.state.Refuting != nil && c.RepeatsKept() && r.HearsAllOf(q.state.Refuting, q.asked.Template()):
		q.state.Refuting, q.state.Lapse = nil, nil
	}
	k.afterTry(q, try, &r, t.State == count.Unheard && !isBlind)
}

// fallback returns the round in which a hold would end now.
func (q *Question) fallback() *certificate.Round {
	return cmp.Or(q.state.Refuting, q.state.Record.Held().Kept)
}

// afterTry follows a try that has replaced nothing. One is always made at the hold's end or later, so a link that is back
// by then is read, even if the network was not working then. If that fails for anything but the link, more follow for a patience.
func (k *Kernel) afterTry(q *Question, try *Hearing, r *certificate.Round, lacksLink bool) {
	held, now := q.state.Record.Held(), k.state.Now.Clock
	mayBeBack := !lacksLink && now < q.holdEnds()+q.state.Record.Limits.Patience
	hasTime := min(q.state.TryDue, now) < q.holdEnds() || mayBeBack || q.state.Refuting != nil && now < q.state.Record.Began().Clock+q.state.Record.Limits.Patience
	if hasTime && !q.state.Record.GivesWay(k.state.Now) {
		k.callTry(q, try, r)
		return
	}
	last := q.state.Refuting
	if last == nil {
		last = new(held.Release(k.state.Now))
	}
	ending, why := *last, q.state.Lapse
	ending.Decided, q.state.Refuting, q.state.Lapse = k.state.Now, nil, nil
	k.noteOverturn(q, try, &ending)
	switch hopeless := q.state.Record.Conclude(ending); {
	case !hopeless:
		k.afterAppeal(q, r.Appeal)
	case ending.DividedByLink():
		k.endDivided(q)
	default:
		q.state.Record.Cause, q.state.Record.Reason = why.Cause, why.Reason
		k.end(q, certificate.Undetermined)
	}
}

// missesCorrection reports whether a site has fallen silent, of those that gave an earlier try another answer
// than the kept one, or left the kept count with no report. A kept report needs no such care, since silence upholds it.
// After a count that left no answer, silence must only not bring the old one back, and only if a seat has told against that.
func (q *Question) missesCorrection(h *Hearing, try *certificate.Round) bool {
	if q.state.Record.Held() == nil {
		return false
	}
	last := q.fallback()
	needsSites := q.state.Refuting != nil || !last.Count.Upholds && !last.Reported
	if !last.LeavesAnswer() {
		needsSites = try.Count.Upholds && h.state.Origin.Unsettled
	}
	return needsSites && !try.HearsSitesOf(last, q.asked.Template())
}

// noteTry reports whether a try that has not passed ends its hold. It does if no answer
// is kept, and this is the second in a row whose seats disagree though they have read the link.
func (q *Question) noteTry(r *certificate.Round, t count.Tally, c *counter) (ends bool) {
	wasDivided, isHopeless := q.state.TryDivided, t.State.Lapsed() && c.Dividing(r.Articles) == contract.NoLink
	q.state.TryDivided = t.State == count.Split || isHopeless
	return wasDivided && q.state.TryDivided && q.state.Record.Held().Kept.DividedByLink()
}

// isDividedByLink reports whether an appeal's count has failed, and might have passed if all of its seats had read a link that is known to exist.
func (q *Question) isDividedByLink() bool {
	state := q.Tally().State
	return (state == count.Hopeless || state == count.Split) && q.counting().KnowsLink() && q.counting().Dividing(nil) != contract.NoLink
}

// endDivided ends a question whose link has never loaded for enough seats. Too many have read it for the old answer to stand.
func (k *Kernel) endDivided(q *Question) {
	r := &q.state.Record
	r.Cause = certificate.Fault
	r.Reason = "some validators could not read the pages at a link, for as long as an appeal may wait" + inWords(r.Unread(&r.Rounds[len(r.Rounds)-1], q.asked))
	k.end(q, certificate.Undetermined)
}

// wake brings a held question's try to steering's notice, from the shelf if need be.
func (k *Kernel) wake(q *Question) {
	if q.state.Waits == 0 { // An upgrade broke its try off, and [Kernel.Rehear] has yet to reach it.
		return
	}
	if q.hearing == nil {
		t := shelving.Decode[ticket](k.host.Shelf.Get(ticketKey(*q.state.Stay.Ticket)))
		h := k.parked(t.Hearing).restore(k.slabs)
		k.rejoin(h, t, new(work))
		k.resume(h)
	}
	k.touch(q.hearing)
}

// GiveWay is a move: it ends the hold of an appeal that another has been filed behind.
func (k *Kernel) GiveWay(h *Hearing) {
	givesWay := func(q *Question) bool { return q.state.Record.Held() != nil && q.state.Record.GivesWay(k.state.Now) }
	for _, q := range k.take(h, givesWay) {
		k.conclude(q, certificate.Repeated, record.Well)
	}
}

// callTry has the same draw read the subject again, after a pause. It is given the articles
// that the last reading named, or a link that is down could outwait a correction in a feed.
func (k *Kernel) callTry(q *Question, last *Hearing, r *certificate.Round) {
	o, draw := q.origin(), r.Hearing.Draw
	o.Subject, o.LinksDue, o.Seen = last.Subject(), last.state.Origin.LinksDue, last.state.Origin.Seen
	if !q.state.Record.Held().Kept.LeavesAnswer() { // No try can refute such a count, so each is looked at here.
		roster := k.RosterOf(draw.Epoch)
		o.Unsettled = last.state.Origin.Unsettled || r.Carried || certificate.NewCounter(&q.state.Record, q.asked, r.Hearing, roster).MayUnsettle()
	}
	if k.Deserted(last) {
		draw = k.draw()
	}
	k.tryAfterPause(q, o, draw, r)
}

func (k *Kernel) tryAfterPause(q *Question, o origin, draw certificate.Draw, r *certificate.Round) {
	held, now := q.state.Record.Held(), k.state.Now.Clock
	after := func(since certificate.Clock) certificate.Clock { return now + max((now-since)/2, soonestTry) }
	q.state.TryDue = min(after(held.Since.Clock), q.holdEnds())
	if now >= q.holdEnds() {
		q.state.TryDue = after(q.holdEnds())
	}
	q.state.KeptWaiting, q.state.Queued, q.state.Extended = 0, 0, 0

	named := certificate.Naming{Articles: r.Articles}
	o.Seen, o.Due = named.Seen(o.Seen), q.state.TryDue
	o.Unsettled = o.Unsettled || q.state.Refuting != nil || q.state.Record.Unsettles(held.Kept)
	if report := q.state.Record.SureReport(q.asked.Template()); report != nil && !o.Unsettled && held.Kept.Count.Verdict == certificate.Passed {
		o.Harmless = held.Kept.BearingOut(q.asked, report.Answer)
	}
	h := k.call(certificate.Hearing{Subject: o.Subject.Key, Draw: draw, Repeat: true}, o, q.asked, false)
	h.state.Parked, h.state.Trouble = held.Since, record.NoPages
	k.wait(q, h)
}

// isHarmless reports whether an article only repeated the standing answer to a hold's kept count, and no seat is known to have read
// another text there since. It may expire, as the answer's own may. Any other that has spoken may be a correction, and is waited for to the end.
func (o *origin) isHarmless(seen certificate.Article) bool {
	return slices.ContainsFunc(o.Harmless, func(a certificate.Article) bool { return a.Address == seen.Address && a.Text.IsSameAs(seen.Text) })
}

// Due returns when a hearing's seats may first be called. Only a try in a hold has to wait for that.
func (h *Hearing) Due() certificate.Clock { return h.due }

// unreadLinks names those that a question's last appeal did without, if they could have changed the payment.
func (q *Question) unreadLinks() string {
	r := &q.state.Record
	unread := r.Unread(&r.Rounds[len(r.Rounds)-1], q.asked)
	if unread == nil {
		return ""
	}
	return "its appeal was decided without a link that could not be read" + inWords(unread)
}
