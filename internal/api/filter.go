package api

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// A Filter picks questions for a list, among those that the reader may see.
type Filter struct {
	Template string `query:"template" maxLength:"128" doc:"Only those on contracts made from this."`
	Owner    string `query:"owner" maxLength:"128" doc:"Only those on this application's contracts, or * for all that you may read. Without it or a contract, you get those on your own contracts and those that you asked."`
	App      string `query:"app" maxLength:"128" doc:"Only those that this application or holder asked."`
	Key      string `query:"key" maxLength:"300" doc:"Only those asked under this idempotency key, by anyone."`
	Status   string `query:"status" enum:"open,pending,accepted,ended,final,undetermined" doc:"open is pending or accepted; ended is final or undetermined."`
	Outcome  string `query:"outcome" enum:"awarded,denied,unresolved,inconclusive" doc:"Only those with this outcome. An accepted question counts by its answer so far. inconclusive picks the unresolved ones that were too early, or whose sources conflict."`
	Cause    string `query:"cause" enum:"disagreement,contract_failed,fault,needs_move,beginning_in_doubt,refuted" doc:"Only those that are undetermined for this cause."`

	ExceptOwners string `query:"except_owners" maxLength:"2048" doc:"None on these applications' contracts. Part the names with commas."`
	ExceptApp    string `query:"except_app" maxLength:"128" doc:"None that this application or holder asked."`

	Named    bool `query:"named" doc:"Without an owner or a contract: also those on any contract that names you, as its holder, an asker, an appellant or its adjuster. Anyone can make one that does."`
	Disputed bool `query:"disputed" doc:"Only those in dispute now."`
	Parked   bool `query:"parked" doc:"Only those that wait for pages, models or votes."`
	Paid     bool `query:"paid" doc:"Only those that have paid something."`
	ToRetry  bool `query:"to_retry" doc:"Only the unresolved claims that neither you nor their asker has asked again under the key ID/retry, and that have had no ruling."`
	ToRule   bool `query:"to_rule" doc:"Only the unresolved claims that await the ruling of their policy's adjuster. It implies named."`

	AskedAfter       time.Time `query:"asked_after" doc:"Only those asked at or after this time, in RFC 3339."`
	AskedBefore      time.Time `query:"asked_before" doc:"Only those asked before this time."`
	EndedAfter       time.Time `query:"ended_after" doc:"Only those that ended at or after this time."`
	EndedBefore      time.Time `query:"ended_before" doc:"Only those that ended before this time."`
	AppealableBefore time.Time `query:"appealable_before" doc:"Only those that can be appealed now, and not after this time."`
	WindowEndsBefore time.Time `query:"window_ends_before" doc:"Only those that one side or the other can appeal now, and not after this time."`
}

func (f *Filter) wantsOpen() bool {
	return !f.Paid && !f.ToRetry && !f.ToRule && f.Cause == "" && f.EndedAfter.IsZero() && f.EndedBefore.IsZero() && f.Status != "ended" && !client.Status(f.Status).Ended()
}

func (f *Filter) wantsEnded() bool {
	return !f.Disputed && !f.Parked && f.AppealableBefore.IsZero() && f.WindowEndsBefore.IsZero() && (f.Status == "" || f.Status == "ended" || client.Status(f.Status).Ended())
}

func (f *Filter) passes(q *client.Question) bool {
	times := within(q.AskedAt, f.AskedAfter, f.AskedBefore) && within(q.EndedAt, f.EndedAfter, f.EndedBefore) &&
		within(q.AppealableUntil, time.Time{}, f.AppealableBefore) && f.windowEnds(q.Windows)
	return times && matches(f.Key, q.Key) && f.picks(classOf(q)) != sums.None
}

// picks applies all of the filter that a class can be held to.
func (f *Filter) picks(c class) sums.Match {
	status := matches(f.Status, string(c.status)) || f.Status == "ended" && c.status.Ended() || f.Status == "open" && !c.status.Ended()
	names := matches(contract.CanonicalRef(f.Template), c.template) && matches(f.Owner, c.owner) && !f.leavesOut(c.owner, c.asker)
	outcome := matches(f.Outcome, string(c.outcome)) || client.Outcome(f.Outcome) == client.OutcomeInconclusive && c.inconclusive
	flags := (!f.Disputed || c.disputed) && (!f.Parked || c.parked) && (!f.Paid || c.paid) && (!f.ToRetry && !f.ToRule || c.outcome == client.OutcomeUnresolved)
	switch {
	case !status || !names || !outcome || !flags || !matches(f.Cause, c.cause):
		return sums.None
	case c.asker == sums.Holders && (record.IsHolder(f.App) || f.App == "" && record.IsHolder(f.ExceptApp)):
		return sums.Some
	case !matches(f.App, c.asker):
		return sums.None
	}
	return sums.All
}

func (f *Filter) leavesOut(owner, asker string) bool {
	return f.ExceptOwners != "" && slices.Contains(strings.Split(f.ExceptOwners, ","), owner) || f.ExceptApp != "" && f.ExceptApp == asker
}

func (f *Filter) windowEnds(both *client.Windows) bool {
	ends := func(w client.Window) bool { return within(w.Until, time.Time{}, f.WindowEndsBefore) }
	return f.WindowEndsBefore.IsZero() || both != nil && (ends(both.Payer) || ends(both.Claimant))
}

// mayPass rules out most open questions that do not pass, before the work of showing them.
func (f *Filter) mayPass(q *certificate.Question) bool {
	status := f.Status == "open" || matches(f.Status, q.Status.String())
	return status && matches(f.Owner, q.Owner) && (!f.Disputed || q.Disputed()) && !f.leavesOut(q.Owner, q.Submission.App)
}

// tooOld reports whether a question that ended at this time cannot pass, nor any that ended before it.
func (f *Filter) tooOld(ended time.Time) bool {
	return ended.Before(f.EndedAfter) || ended.Before(f.AskedAfter)
}

// matches reports whether a name passes a filter, which may be unset.
func matches(wanted, name string) bool { return wanted == "" || wanted == name }

// within reports whether a time is in a span. No time is only in a span with no bounds.
func within(at, from, until time.Time) bool {
	if at.IsZero() {
		return from.IsZero() && until.IsZero()
	}
	return !at.Before(from) && (until.IsZero() || at.Before(until))
}

// spanWithin is [within] for some times, given the first and the last of them.
func spanWithin(s sums.Span, from, until time.Time) sums.Match {
	first, last := time.UnixMilli(s.First), time.UnixMilli(s.Last)
	if within(first, from, until) && within(last, from, until) {
		return sums.All
	}
	return someIf(!last.Before(from) && (until.IsZero() || first.Before(until)))
}
