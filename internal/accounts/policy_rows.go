package accounts

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A row states how one policy should now be, in the form in which a policy is made. The books work out which amendment
// or renewal that takes. So its owner signs only its own rows, and sending them twice changes nothing more.
//
// A row whose cover begins at or after the policy's end renews it. A row that gives the start of the latest period,
// or no start, amends that period. Whatever a row leaves out stays as it is.

// checkRows refuses a list of rows as a whole.
func (ch *change) checkRows() *Refusal {
	seen := map[string]bool{}
	for _, row := range ch.Rows {
		if seen[row.ID] {
			return refusal(Invalid, "rows", "two of them have the id %.128q", row.ID)
		}
		seen[row.ID] = true
	}
	switch f := ch.Filter; {
	case ch.Contracts != nil, f.Template == "", f.ID != "", f.Prefix != "", f.Params != nil:
		return refusal(Invalid, "filter", "rows name their own policies, so give only the filter's template")
	case len(ch.Rows) > MaxChanged:
		return tooManyChanges
	}
	return nil
}

func (b *Books) considerRows(v *requestState, ch *change) (Action, *Refusal) {
	edits := make([]*edit, len(ch.Rows))
	for i := range ch.Rows {
		edits[i] = b.planRow(v, ch, i)
		if edits[i] == nil {
			return Refuse(NotFound, "rows", "none of your policies is named %.128q; create it first", ch.Rows[i].ID)
		} else if v.work > maxCreateWork {
			return nil, tooManyChanges
		}
	}
	return b.considerEdits(v, v.account, edits...)
}

// planRow returns nil if the application has no policy with the row's id.
func (b *Books) planRow(v *requestState, ch *change, i int) *edit {
	row := &ch.Rows[i]
	c, _ := b.findContract(v, row.ID)
	if c == nil || c.Owner != v.App {
		return nil
	}
	v.work += policyWork + time.Duration(contract.Weight(c.Params(len(c.History)-1))+contract.Weight(row.Params))*byteWork
	one := &change{Change: record.Change{Filter: ch.Filter}}
	refused := cmp.Or(c.differsForGood(row, ch.Filter.Template), one.bringTo(row, c, b.Template(c.Template), b.Now.Unix))
	if one.body != nil && c.IsCancelled() {
		refused = cmp.Or(refused, refusal(Conflict, "id", "it has been cancelled; leave its row out, or renew it by its id"))
	}
	if refused == nil && one.body != nil {
		e := b.planChange(v, one, c)
		e.renews = one.kind == record.Renew
		return e
	}
	e := b.newEdit(c)
	e.label, e.work = fmt.Sprintf("policy %q", c.ID), func() *Refusal { return refused }
	return e
}

// differsForGood refuses a row that differs from its policy in something that no amendment or renewal changes.
func (c *Contract) differsForGood(row *record.Policy, template string) *Refusal {
	// It does not say what the policy has, since the key that sent the row may have no right to read that.
	const never = "it differs from the policy's, and never changes; leave it out, or make a policy with a new id"
	currency, metadata := c.Label.Parts()
	if metadata == nil {
		metadata = []byte("{}")
	}
	isDuration := func(text string, d time.Duration) bool {
		given, ok := contract.ParseDuration(text)
		return ok && given == d
	}
	switch {
	case contract.CanonicalRef(template) != c.Template:
		return refusal(Conflict, "id", "it has the template %s; give that one, or move it first", c.Template)
	case row.Currency != "" && row.Currency != currency:
		return refusal(Conflict, "currency", never)
	case row.Metadata != nil && !bytes.Equal(merge(metadata, row.Metadata), merge(metadata, metadata)):
		return refusal(Conflict, "metadata", never)
	case row.Cover.Waiting != "" && !isDuration(row.Cover.Waiting, c.Waiting):
		return refusal(Conflict, "cover.waiting", never)
	case row.Askers != nil && !slices.Equal(row.Askers, c.Askers):
		return refusal(Conflict, "askers", never)
	case row.Appellants != nil && !slices.Equal(row.Appellants, c.Appellants):
		return refusal(Conflict, "appellants", never)
	case row.Holder != "" && row.Holder != hex.EncodeToString(c.Holder):
		return refusal(Conflict, "holder", "the policy has another holder or none; a holder's key changes only by a move")
	case row.Adjuster != "" && row.Adjuster != c.Adjuster:
		return refusal(Conflict, "adjuster", "the policy has another adjuster or none; that changes only by a move")
	case row.Public != c.Public:
		return refusal(Conflict, "public", "it differs from the policy's; say in the row whether the policy is public, or amend the policy first")
	case row.Watch != nil && (c.Watch == nil || !isDuration(row.Watch.Every, c.Watch.Every)):
		return refusal(Conflict, "watch.every", "the policy has another watch or none; leave this out, or set its watch first")
	}
	return nil
}

// bringTo makes ch the amendment or the renewal that brings a policy to a row. It leaves the body nil if none is needed.
func (ch *change) bringTo(row *record.Policy, c *Contract, template *Template, now int64) *Refusal {
	cover, last := row.Cover, len(c.History)-1
	if last == 0 && len(c.Moves) == 0 && originOf(c.Owner, c.Template, *row) == c.Origin {
		return nil
	} else if isFromNow(cover.Starts) || isFromNow(cover.Ends) {
		return refusal(Invalid, "cover", "give dates, since a time from now would change the policy again at each run")
	}
	days := c.calendar(template, now)
	from, until, refused := days.resolve(edge{cover.From, cover.Starts}, edge{cover.Until, cover.Ends})
	if refused != nil {
		return refused
	}
	wanted := &ch.revision
	wanted.Params, refused = differing(c.Params(last), row.Params)
	began, begins := c.History[c.periodOf(last)].From, days.onADay(from.UnixMilli())
	if cover.Starts != "" && days.zone == nil {
		begins = c.afterLastDay(begins)
	}
	switch {
	case refused != nil:
		return refused
	case from.IsZero() || begins == began:
		ch.kind = record.Amend
		if !from.IsZero() && began > now { // The row names a period that is only booked.
			wanted.From = time.UnixMilli(began).UTC()
		}
		start := Revision{From: unixOr(wanted.From, now)}
		days.putOff(&start, c.End())
		if c.differsBeforeLast(start.From, row.Params) { // The amendment is then refused, unless the policy has its values in another spelling.
			wanted.Params = row.Params
		}
		if !until.IsZero() && days.onADay(until.UnixMilli()) != c.End() {
			wanted.Until = until
		} else if wanted.Params == nil {
			return nil
		}
	case begins < c.End():
		return refusal(Conflict, "from", "its latest period began at %s; give that start to amend it, or a start after its end to renew it", timeText(began))
	case begins < now:
		return refusal(Invalid, "from", "its cover ended at %s, and a renewal cannot begin in the past; give a start after %s", timeText(c.End()), timeText(now))
	default:
		ch.kind, wanted.From, wanted.Until = record.Renew, time.UnixMilli(begins).UTC(), until
	}
	body, err := json.Marshal(wanted)
	if err != nil {
		return refusal(Invalid, "cover", "give times between the years 1 and %d", lastYear)
	}
	ch.body = body
	return nil
}

// afterLastDay takes the start of a day in UTC. If that is the last day of a period, which a row's renewal starts on,
// it returns when that period ends. Many books give an anniversary both as one period's end and as the next one's start.
func (c *Contract) afterLastDay(unix int64) int64 {
	next, period := unix+(24*time.Hour).Milliseconds(), c.periodOf(len(c.History)-1)
	if began := c.History[period].From; unix != began && (next == c.End() || next == began && period > 0) {
		return next
	}
	return unix
}

// differsBeforeLast reports whether any terms but the last to be booked govern some time from a moment on, and differ from some params.
func (c *Contract) differsBeforeLast(unix int64, params []byte) bool {
	for i, span := range c.Spans(len(c.History))[:len(c.History)-1] {
		if span.Until <= max(unix, c.History[i].From) {
			continue
		}
		if changed, _ := differing(c.Params(i), params); changed != nil {
			return true
		}
	}
	return false
}

// differing returns those of some params that a policy lacks or has otherwise, or nil if there are none.
func differing(had, given []byte) ([]byte, *Refusal) {
	var before, changed map[string]json.RawMessage
	_ = json.Unmarshal(had, &before) // They have been bound.
	if given != nil && json.Unmarshal(given, &changed) != nil {
		return nil, refusal(Invalid, "params", "send a JSON object")
	}
	maps.DeleteFunc(changed, func(name string, value json.RawMessage) bool { return bytes.Equal(before[name], value) })
	if len(changed) == 0 {
		return nil, nil
	}
	encoded, _ := json.Marshal(changed) // It has just been decoded.
	return encoded, nil
}

// HasRows reports whether the change is a list of rows. Those are planned by [DryRun.PlanRows].
func (d *DryRun) HasRows() bool { return d.change.Rows != nil }

// PlanRows is [DryRun.Plan] for every row, and returns the ids of those that name none of the application's policies.
func (d *DryRun) PlanRows(b *Books) (missing []string, _ *Refusal) {
	for i, row := range d.change.Rows {
		v := d.newRequest()
		if e := b.planRow(v, d.change, i); e != nil {
			v.work += time.Duration(d.bytes/len(d.change.Rows)) * byteWork
			d.add(v, e)
		} else {
			missing = append(missing, row.ID)
		}
		if d.work > maxCreateWork {
			return nil, tooManyChanges
		}
	}
	return missing, nil
}

// TooManyRows is the refusal of rows that one request could not hold.
func TooManyRows() *Refusal { return tooManyChanges }
