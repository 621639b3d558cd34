package accounts

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// MaxChanged is how many policies one request may change.
const MaxChanged = 1000

var tooManyChanges = refusal(Invalid, "contracts", "this takes too much work for one request; change fewer at a time")

// An edit is a change to one policy that has been planned. Planning only looks things up.
type edit struct {
	*Contract        // a copy, which the edit changes
	was       []byte // as it is stored
	now       int64
	label     string // that names it, in a request for many

	work     func() *Refusal // the costly part; see [requestState.costly]
	store    func()
	watched  bool // its watch may need more room
	proposes bool // a move, and does not make it
	renews   bool // it is the renewal that a row asks for
	ends     bool // it is a cancellation, which is always possible

	isElsewhere bool // it changes something of the policy's that is stored apart
}

func (b *Books) newEdit(c *Contract) *edit {
	return &edit{
		Contract: c, was: record.Encode(c), now: b.Now.Unix,
		work: func() *Refusal { return nil }, store: func() { b.noteReaders(c); b.store(c) },
	}
}

// finish does an edit's work. It returns the policy's size, or 0 if it has not changed.
func (e *edit) finish() (size int, _ *Refusal) {
	if refused := e.work(); refused != nil {
		return 0, refused
	}
	encoded := record.Encode(e.Contract)
	if bytes.Equal(encoded, e.was) && !e.isElsewhere {
		return 0, nil
	}
	size = contractBytes(e.ID, encoded)
	tooLong := len(e.History) > maxRevisions || size > maxHistoryBytes
	if tooLong && !e.ends {
		return 0, refusal(Forbidden, "contract", "its history is as long as one may be, so it can only be cancelled")
	}
	return size, nil
}

// considerEdits takes some edits of one owner's policies, all or none.
func (b *Books) considerEdits(v *requestState, owner *account, edits ...*edit) (Action, *Refusal) {
	room := maxKept - owner.Kept
	templates := make([]*Template, len(edits))
	for i, e := range edits {
		templates[i] = b.Template(e.Template) // A move keeps the size of the state.
	}
	return v.costly(func() (Action, *Refusal) {
		var changed []*edit
		var watched []*Contract
		for i, e := range edits {
			size, refused := e.finish()
			switch {
			case refused != nil:
				return nil, refused.of(e.label)
			case v.work > maxCreateWork:
				return nil, tooManyChanges
			case size == 0:
				continue
			}
			growth := size + e.toReserve(templates[i]) - e.Charged
			changed, room = append(changed, e), room-growth
			if room < 0 && growth > 0 && !e.ends {
				return nil, hoarding
			}
			if e.watched {
				watched = append(watched, e.Contract)
			}
		}
		v.lastly = func() *Refusal { return b.roomToWatch(owner, watched...) }
		return func() {
			for _, e := range changed {
				b.chargeLaterTerms(owner, e)
				e.store()
			}
		}, nil
	})
}

// chargeLaterTerms charges for what an edit adds to settling. Any earlier question may still be open, and that cannot be put off.
func (b *Books) chargeLaterTerms(owner *account, e *edit) {
	before := b.Peek(e.ID)
	template := b.Template(before.Template).parsed
	added := max(laterTermsWork(template, e.History)-laterTermsWork(template, before.History), 0)
	owner.Building = building.charge(owner.Building, b.Now.Clock, time.Duration(e.Questions)*added)
}

// of says which of many policies a refusal is about, unless that is "".
func (r *Refusal) of(policy string) *Refusal {
	if policy == "" {
		return r
	}
	return refusal(r.Code, r.Field, "%s: %s", policy, r.Detail)
}

// A change is what is to be done to each of many policies.
type change struct {
	record.Change
	kind     record.Kind
	body     []byte
	revision record.Amendment // the same, unless it is a move
}

func readChange(body []byte) (*change, *Refusal) {
	ch := new(change)
	if err := strictjson.Unmarshal(body, &ch.Change); err != nil {
		return nil, refusal(Invalid, "body", "send a JSON object with a filter and a change: %v", err)
	}
	given := 0
	kinds := []record.Kind{record.Move, record.Amend, record.Renew, record.Cancel}
	for i, body := range [][]byte{ch.Move, ch.Amend, ch.Renew, ch.Cancel} {
		if body != nil {
			ch.kind, ch.body, given = kinds[i], body, given+1
		}
	}
	switch f := ch.Filter; {
	case given == 0 && ch.Rows != nil:
		return ch, ch.checkRows()
	case given != 1 || ch.Rows != nil || ch.body[0] != '{':
		return nil, refusal(Invalid, "body", "give exactly one of move, amend, renew and cancel, as an object, or else rows")
	case f.ID == "" && f.Template == "" && f.Prefix == "" && len(f.Params) == 0:
		return nil, refusal(Invalid, "filter", "give a template, a prefix, params or an id")
	case ch.kind == record.Move:
		return ch, nil
	}
	if err := strictjson.Unmarshal(ch.body, &ch.revision); err != nil {
		return nil, refusal(Invalid, ch.kind.String(), "%v", err)
	} else if ch.kind != record.Cancel && isFromNow(ch.revision.Ends) {
		return nil, refusal(Invalid, ch.kind.String()+".ends", "give a date or a moment, since a time from now would %s the policies again at each run", ch.kind)
	}
	return ch, nil
}

// mayPick is the cheap part of a filter.
func (ch *change) mayPick(owner string, c *Contract) bool {
	f := ch.Filter
	return c.Owner == owner && cmp.Or(f.ID, c.ID) == c.ID && strings.HasPrefix(c.ID, f.Prefix) && cmp.Or(contract.CanonicalRef(f.Template), c.Template) == c.Template
}

var notPicked = refusal(Conflict, "filter", "it is not one of this application's that meet the filter; list them again")

func (b *Books) planChange(v *requestState, ch *change, c *Contract) (e *edit) {
	var refused *Refusal
	hasAudience := *cmp.Or(ch.revision.Public, &c.Public) == c.Public // Planning changes it.
	if ch.kind == record.Move {
		e, refused = b.planMove(v, c, ch.body)
	} else {
		e, refused = b.planRevision(v, c, ch.kind, ch.body)
	}
	refused = cmp.Or(refused, ch.mayRevive(c, b.Template(c.Template), b.Now.Unix))
	if refused != nil { // It counts only if the filter picks the policy, and the change is still to be made.
		e = b.newEdit(c)
		e.work = func() *Refusal { return refused }
	}
	template, work := b.Template(c.Template), e.work
	e.label, e.work = fmt.Sprintf("policy %q", c.ID), func() *Refusal {
		for _, value := range ch.Filter.Params {
			v.work += time.Duration(contract.Weight(value)+c.paramWeight()) * byteWork
		}
		if !c.newestHas(template, ch.Filter.Params) {
			return notPicked
		} else if hasAudience && ch.isMade(v, c, template, e.now) {
			return nil
		}
		return work()
	}
	return e
}

// mayRevive keeps the renewal or extension of a book from bringing back a policy that has left it, unless the filter names that one.
func (ch *change) mayRevive(c *Contract, template *Template, now int64) *Refusal {
	wanted, _ := c.calendar(template, now).date(ch.revision) // If that fails, so does the change.
	switch {
	case ch.kind != record.Renew && unixOr(wanted.Until, c.End()) <= c.End(), ch.Filter.ID != "":
	case c.IsCancelled():
		return refusal(Conflict, "contract", "it has been cancelled; skip it, or %s it by its id", ch.kind)
	case c.endedLongBefore(now):
		return refusal(Conflict, "contract", "its cover ended long ago, at %s; skip it, or renew it by its id", timeText(c.End()))
	}
	return nil
}

func (c *Contract) endedLongBefore(now int64) bool {
	return c.End() < now-sweepsReachBack.Milliseconds()
}

// isMade reports whether a revision would change no moment's terms. So a change of many can be run again after any failure.
func (ch *change) isMade(v *requestState, c *Contract, template *Template, now int64) bool {
	days := c.calendar(template, now)
	wanted, refused := days.date(ch.revision)
	if refused != nil || ch.kind == record.Move { // A move that has been made begins no edition.
		return false
	}
	r, _ := c.revision(template.parsed, ch.kind, wanted, days) // One that has been made is often refused, and has its times all the same.
	var params contract.Members
	switch {
	case ch.kind == record.Cancel: // Cover that merely ends by then would be renewed with its book.
		return c.End() <= r.From && (c.IsCancelled() || c.endedLongBefore(now))
	case ch.kind == record.Renew && wanted.Until.IsZero(), wanted.Params == nil && wanted.Until.IsZero():
		return false
	case wanted.Params != nil && strictjson.Unmarshal(wanted.Params, &params) != nil, c.End() != r.Until:
		return false
	case ch.kind == record.Renew && c.hasGapFrom(days, days.onADay(unixOr(wanted.From, max(now, c.Start())))):
		return false
	}
	return c.hasFrom(v, r.From, template, params)
}

// hasGapFrom reports whether some time between a moment and the end of cover has no revision in force.
func (c *Contract) hasGapFrom(days calendar, unix int64) bool {
	for i, span := range c.Spans(len(c.History)) {
		if c.History[i].From <= unix {
			unix = max(unix, days.onADay(span.Until))
		}
	}
	return unix < c.End()
}

func (b *Books) considerChangeAll(v *requestState) (Action, *Refusal) {
	if refused := b.mayBuild(v.account); refused != nil {
		return nil, refused
	}
	v.work += time.Duration(len(v.Body)) * byteWork
	ch, refused := readChange(v.Body)
	if refused != nil {
		return nil, refused
	} else if ch.Rows != nil {
		return b.considerRows(v, ch)
	}
	ids := slices.Compact(slices.Sorted(slices.Values(ch.Contracts)))
	if len(ids) == 0 || len(ids) > MaxChanged {
		return Refuse(Invalid, "contracts", "list from 1 to %d, as a check of the same change gives them", MaxChanged)
	}
	edits := make([]*edit, len(ids))
	for i, id := range ids {
		c, refused := b.findContract(v, id)
		if refused == nil && !ch.mayPick(v.App, c) {
			refused = notPicked
		}
		if refused != nil {
			return nil, refused.of(fmt.Sprintf("policy %.128q", id))
		} else if v.work > maxCreateWork {
			return nil, tooManyChanges
		}
		edits[i] = b.planChange(v, ch, c)
	}
	return b.considerEdits(v, v.account, edits...)
}
