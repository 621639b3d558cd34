package accounts

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

const (
	// never is the end of a cover that has none.
	never = math.MaxInt64

	maxRevisions    = 256
	maxHistoryBytes = 256 << 10
)

// A Revision is one step in the life of a policy. It replaces whatever cover the
// earlier ones gave from its From on. Times are in Unix milliseconds.
//
// Invariant: only the first has a From before its At. So the terms of a moment
// that has passed never change, and neither side can wait for an incident and
// then choose them.
type Revision struct {
	_      struct{}    `cbor:",toarray"`
	Kind   record.Kind // Create, Amend, Renew or Cancel
	At     int64       // when it reached the log
	From   int64
	Until  int64  // the same as From for a cancellation
	Params []byte // nil if they are those of the revision before
	State  []byte // what final outcomes have left in the period that it begins; nil if it begins none
	Limit  int64  // on what its period pays in all
	Paid   int64  // by the results that name it. A ledger that applies the limit takes no notice of this

	Deductible int64 // the policy's share of its period's aggregate deductible

	terms *contract.Terms // its Params, once they have been parsed; no part of what is stored
}

// Open reports whether the cover that r gives has no end.
func (r *Revision) Open() bool { return r.Until == never }

func unixOr(t time.Time, otherwise int64) int64 {
	if t.IsZero() {
		return otherwise
	}
	return t.UnixMilli()
}

// End returns when the policy's cover ends, in Unix milliseconds.
func (c *Contract) End() int64 { return c.History[len(c.History)-1].Until }

// IsCancelled reports whether a cancellation gave the cover its end, or a later one that amendments have only brought forward.
func (c *Contract) IsCancelled() bool {
	last := len(c.History) - 1
	for c.History[last].Kind == record.Amend && c.History[last].Until <= c.History[last-1].Until {
		last--
	}
	return c.History[last].Kind == record.Cancel
}

// Params returns the params of one revision, counted from 0.
func (c *Contract) Params(revision int) []byte {
	for c.History[revision].Params == nil {
		revision--
	}
	return c.History[revision].Params
}

// paramWeight is what it takes to read all of its params again, as [contract.Weight] reckons it.
func (c *Contract) paramWeight() (n int) {
	for i := range c.History {
		n += contract.Weight(c.History[i].Params)
	}
	return n
}

// parent returns the revision that an amendment or a cancellation carries on from.
func (c *Contract) parent(revision int) int {
	if r := &c.History[revision]; r.Kind == record.Cancel {
		return max(c.follows(revision, r.From), 0)
	}
	return revision - 1
}

// RevisionAt returns the revision that governs a moment: the first, if none does yet.
func (c *Contract) RevisionAt(unix int64) int {
	i := len(c.History) - 1
	for i > 0 && c.History[i].From > unix {
		i--
	}
	return i
}

// RevisionFrom returns the revision that judges the first covered moment from some time on.
// If no cover is to come, it returns [Contract.RevisionAt] and false.
func (c *Contract) RevisionFrom(template *Template, unix int64) (revision int, covers bool) {
	for i, span := range c.Covers(template, len(c.History)) {
		if span.Until > max(unix, span.From) {
			return i, true
		}
	}
	return c.RevisionAt(unix), false
}

// A Span is the time in which an incident must begin to be judged by one
// revision. It is empty if Until is not after From.
type Span struct{ From, Until int64 }

// Covers returns the span of each of the first n revisions.
func (c *Contract) Covers(template *Template, n int) []Span {
	return c.spansBy(c.waitingCalendar(template, n), n)
}

// Spans is [Contract.Covers] for a caller that asks when revisions end, or which were replaced. It counts waiting by the clock.
func (c *Contract) Spans(n int) []Span { return c.spansBy(calendar{}, n) }

func (c *Contract) spansBy(days calendar, n int) []Span {
	spans := make([]Span, n)
	pays := make([]int64, n) // when the waiting period of each ends
	for i, r := range c.History[:n] {
		pays[i] = days.afterWaiting(r.From, c.Waiting) // cover begins, or begins again after a gap
		if before := c.follows(i, r.From); before >= 0 && r.From <= days.onADay(c.History[before].Until) {
			pays[i] = pays[before]
		}
		for j := range spans[:i] {
			spans[j].Until = min(spans[j].Until, r.From)
		}
		spans[i] = Span{max(r.From, pays[i]), r.Until}.within(c.edition)
	}
	return spans
}

// follows returns which of the first n revisions governs the moment just before from, or -1 if none
// does. Those after it were only booked. A revision with that From replaces them, and inherits nothing from them.
func (c *Contract) follows(n int, from int64) int {
	for n > 0 && c.History[n-1].From >= from {
		n--
	}
	return n - 1
}

// Start returns when the policy's cover begins: that of the first revision not to have been replaced before its time.
func (c *Contract) Start() int64 {
	start := c.End()
	for i, span := range slices.Backward(c.Spans(len(c.History))) {
		if from := c.History[i].From; from < span.Until {
			start = from
		}
	}
	return start
}

func (b *Books) ownContract(v *requestState) (*Contract, *Refusal) {
	c, refusal := b.findContract(v, v.Subject)
	if refusal != nil {
		return nil, refusal
	}
	if c.Owner != v.App {
		return nil, &Refusal{Code: Forbidden, Field: "application", Detail: "only the application that made a contract may change it"}
	}
	return c, b.mayBuild(v.account)
}

// considerRevise amends, renews or cancels a policy.
func (b *Books) considerRevise(v *requestState) (Action, *Refusal) {
	c, refusal := b.ownContract(v)
	if refusal != nil {
		return nil, refusal
	}
	e, refusal := b.planRevision(v, c, v.Kind, v.Body)
	if refusal != nil {
		return nil, refusal
	}
	return b.considerEdits(v, v.account, e)
}

func (b *Books) planRevision(v *requestState, c *Contract, kind record.Kind, body []byte) (*edit, *Refusal) {
	v.work += policyWork + time.Duration(contract.Weight(body))*byteWork
	var change record.Amendment
	err := strictjson.Unmarshal(body, &change)
	switch {
	case err != nil:
		return nil, refusal(Invalid, "body", "send a JSON object, with times like 2027-01-31T00:00:00Z: %v", err)
	case change.Version < 0:
		return nil, refusal(Invalid, "version", "versions count from 1")
	case change.Version != 0 && change.Version != len(c.History):
		return nil, refusal(Conflict, "version", "the policy is at version %d; read it again", len(c.History))
	case change.Public == nil:
	case kind != record.Amend:
		_, refused := refuseForGood(Invalid, "public", "only an amendment changes that")
		return nil, refused
	case *change.Public && !v.key.Scopes.Has(record.ScopeRead):
		return nil, blindPublisher()
	}
	e, template := b.newEdit(c), b.Template(c.Template)
	v.work += time.Duration(contract.Weight(c.Params(len(c.History)-1))) * byteWork
	days := c.calendar(template, e.now)
	change, refused := days.date(change)
	if refused != nil {
		return nil, refused
	}
	if change.Public != nil {
		c.Public = *change.Public
	}
	if change.Params == nil && change.Until.IsZero() && change.Public != nil && change.From.IsZero() {
		return e, nil // who may read it is no part of its terms
	}
	r, refused := c.revision(template.parsed, kind, change, days)
	if refused == nil && change.Params != nil && c.sharesOneAward(template.parsed, e.now) {
		refused = refusal(Conflict, "params", "the policy pays once and its cover has begun, so the claimant's side must consent; send them as a move, with propose")
	}
	e.store = func() { b.noteReaders(c); b.storeRevised(c) }
	e.work = func() *Refusal {
		refused := b.revise(v, c, template, r, change.Params)
		if refused == nil && c.mayCrowdOut(template.parsed, e.now) {
			return refusal(Conflict, "params", "%s, so the claimant's side must consent; send them as a move, with propose", crowdsOut)
		}
		return refused
	}
	e.watched, e.ends = kind == record.Renew, kind == record.Cancel
	return e, refused
}

// revise adds a revision to the caller's own copy of a policy. It is costly.
func (b *Books) revise(v *requestState, c *Contract, template *Template, r Revision, changed json.RawMessage) *Refusal {
	refused := c.giveTerms(v, template, &r, changed)
	c.History = append(c.History, r)
	if refused != nil {
		return refused
	}
	return b.passBack(v, c)
}

// newestTerms returns the revision that an amendment would change: the latest that no
// cancellation has replaced. It is nil unless those terms last until the policy's end.
func (c *Contract) newestTerms() *Revision {
	latest := len(c.History) - 1
	for latest >= 0 && c.History[latest].Kind == record.Cancel {
		latest = c.follows(latest, c.History[latest].From)
	}
	if latest < 0 || c.Spans(len(c.History))[latest].Until < c.End() {
		return nil
	}
	return &c.History[latest]
}

// revision works out the times of a change.
func (c *Contract) revision(template *contract.Template, kind record.Kind, change record.Amendment, days calendar) (Revision, *Refusal) {
	now, end, newest := days.now.UnixMilli(), c.End(), c.newestTerms()
	r := Revision{Kind: kind, At: now}
	switch kind {
	case record.Amend:
		r.From, r.Until = unixOr(change.From, max(now, c.Start())), unixOr(change.Until, end)
	case record.Renew:
		r.From, r.Until = unixOr(change.From, max(now, end)), unixOr(change.Until, never)
	case record.Cancel:
		r.From = unixOr(change.From, now)
		r.Until = r.From
	}
	backward := r.From < now
	asked := Span{r.From, r.Until} // So cover that goes by days can still be extended on its last day, from its old end.
	days.putOff(&r, end)
	// The notice may put off both ends of an amendment to one moment. It then still ends the cover, but has no time for new terms.
	onlyEnds := change.Params == nil && asked.From < asked.Until
	var refused *Refusal
	switch {
	case backward:
		refused = refusal(Invalid, "from", "a policy cannot be changed backward, and the network's time is %s; leave it out to mean now", timeText(now))
	case kind == record.Cancel && (change.Params != nil || !change.Until.IsZero()):
		refused = refusal(Invalid, "body", "a cancellation has no params and no until; give the time as from")
	case kind == record.Cancel && len(c.History) > maxRevisions && !change.From.IsZero():
		refused = refusal(Forbidden, "from", "the policy's history is as long as one may be; leave this out to cancel it now")
	case kind != record.Renew && asked.From >= end:
		refused = refusal(Conflict, "from", "the cover ends at %s; renew the policy to go on from there", timeText(end))
	case kind == record.Renew && end == never:
		refused = refusal(Conflict, "contract", "its cover has no end; amend it with an until first")
	case kind == record.Renew && r.From < end:
		refused = refusal(Invalid, "from", "the cover runs until %s; a renewal begins then or later", timeText(end))
	case kind == record.Renew && change.Until.IsZero():
		refused = refusal(Invalid, "until", "say when the renewed cover ends")
	case kind == record.Amend && change.Params == nil && change.Until.IsZero():
		refused = refusal(Invalid, "body", "say what changes: params, until or public")
	case kind == record.Amend && newest == nil:
		refused = refusal(Conflict, "contract", "the cover that was booked last has been cancelled; renew the policy to go on")
	case kind == record.Amend && r.From < newest.From:
		refused = refusal(Invalid, "from", "the policy already has terms from %s; amend it from then or later", timeText(newest.From))
	case kind == record.Cancel, r.From < r.Until, onlyEnds:
	case asked.From < asked.Until:
		refused = refusal(Conflict, "params", "the cover would end at %s, and no change takes effect until today is over; give a later until, or renew the policy with them", timeText(r.Until))
	default:
		refused = refusal(Invalid, "until", "it must be after %s", timeText(r.From))
	}
	return r, cmp.Or(refused, c.mayRevise(template, &r, change.Params))
}

func timeText(unix int64) string { return time.UnixMilli(unix).UTC().Format(time.RFC3339) }

// giveTerms gives a new revision its params, and what follows from them.
func (c *Contract) giveTerms(v *requestState, template *Template, r *Revision, changed json.RawMessage) *Refusal {
	if r.Kind == record.Cancel {
		if before := max(c.follows(len(c.History), r.From), 0); !bytes.Equal(c.Params(before), c.Params(len(c.History)-1)) {
			r.Params = c.Params(before)
		}
		return nil
	}
	old := c.Params(len(c.History) - 1)
	params := old
	if changed != nil {
		params = merge(old, changed)
		if params == nil {
			return refusal(Invalid, "params", "send a JSON object of those that change")
		}
		r.Params = params
	}
	before, err := v.bind(template, old)
	if err != nil {
		return refusal(Invalid, "params", "%v", err)
	}
	terms, err := v.bind(template, params)
	if err == nil {
		err = before.MayBecome(terms)
	}
	if err == nil && r.Kind == record.Amend {
		err = before.MayAmend(terms)
	}
	if err == nil {
		err = r.open(terms)
	}
	if err != nil {
		return refusal(Invalid, "params", "%v", err)
	}
	return nil
}

// open gives a revision its limit, and a fresh state if it begins a period.
func (r *Revision) open(terms *contract.Terms) (err error) {
	err = r.setLimit(terms)
	begins := r.Kind == record.Create || r.Kind == record.Renew
	if err == nil && begins {
		r.State, err = terms.InitialState()
	}
	return err
}

// setLimit gives a revision its limit and its deductible. One that fails is 0.
func (r *Revision) setLimit(terms *contract.Terms) (err error) {
	deductible, failure := terms.Deductible()
	r.Deductible = deductible.Share(deductible.Amount)
	r.Limit, err = terms.Limit()
	return cmp.Or(err, failure)
}

// mayRevise holds a policy that pays once to one period, since a fresh state would reopen it. If it dates no incident,
// its terms go by when a question is asked, so after the first a payer could see the outcome and then change them.
func (c *Contract) mayRevise(template *contract.Template, r *Revision, params json.RawMessage) *Refusal {
	extends := r.Kind == record.Amend && params == nil && r.Until >= c.End()
	switch {
	case !template.Sole():
	case r.Kind == record.Renew:
		return refusal(Conflict, "contract", "it pays once, so it cannot be renewed; amend it with a later until before its cover ends")
	case !template.Dated() && c.Questions > 0 && !extends:
		return refusal(Conflict, "contract", "it pays once and has had a question, so its cover can only be extended")
	}
	return nil
}

// sharesOneAward reports whether new params would compete with a claimant's earlier loss for a policy's only award.
// Its payer could then use that up on a trifle.
func (c *Contract) sharesOneAward(template *contract.Template, now int64) bool {
	return template.Sole() && template.Dated() && len(c.claimants()) > 0 && c.Start() <= now
}

const crowdsOut = "new params could use up the state that settle.pay reads for earlier incidents"

// mayCrowdOut reports whether the last revision gives new params to a period that has begun, where settle.pay rations by the state.
// Its payer could then spend the state on trifles, as where only two claims are paid.
func (c *Contract) mayCrowdOut(template *contract.Template, now int64) bool {
	last := len(c.History) - 1
	if c.History[last].Kind != record.Amend || !template.Dated() || !template.RationsByState() || len(c.claimants()) == 0 {
		return false
	}
	return c.History[c.periodOf(last)].From <= now && !bytes.Equal(c.termsOf(template, last-1).JSON(), c.termsOf(template, last).JSON())
}

// merge returns an object with some of its members replaced, or nil if changed is not an object.
func merge(object, changed []byte) []byte {
	var all, some map[string]json.RawMessage
	if json.Unmarshal(object, &all) != nil || json.Unmarshal(changed, &some) != nil || some == nil {
		return nil
	}
	if all == nil { // It is null, which stands for the defaults.
		all = contract.Members{}
	}
	maps.Copy(all, some)
	merged, _ := json.Marshal(all) // it has just been decoded
	return merged
}
