package accounts

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A policy that pays by the incident has one ledger, which all its editions share. Its versions are the policy's revisions.
// The account is in the contract, and the storms are on the shelf by their ends, so a claim reads only those that are near it.

// ledgerOf opens a policy's ledger. Whatever is entered there is forgotten, unless it is given to [Books.keepLedger].
func (b *Books) ledgerOf(c *Contract) *ledger.Ledger {
	if c.edition != (record.Edition{}) {
		c = b.Peek(c.ID)
	}
	template := b.Template(c.Template)
	beginningFrom, isLimited := c.beginnings(template.parsed), !b.paysByThePiece(c)
	terms := make([]ledger.Terms, len(c.History))
	for i, span := range c.Covers(template, len(c.History)) {
		terms[i] = ledger.Terms{From: beginningFrom(span.From), Until: beginningFrom(span.Until), Period: i, Limit: ledger.NoLimit}
		if c.History[i].State == nil {
			terms[i].Period = terms[c.parent(i)].Period
		}
		terms[i].Deductible = c.History[terms[i].Period].Deductible
		if isLimited {
			terms[i].Limit = c.History[i].Limit
		}
	}
	if c.Ledger == nil {
		return ledger.Open(terms, template.parsed.IncidentAt(0).Within, ledger.Account{}, nil)
	}
	return ledger.Open(terms, template.parsed.IncidentAt(0).Within, *c.Ledger, b.stormsOf(c.ID))
}

// beginnings returns a function that gives the earliest beginning which is not before a moment, in Unix milliseconds.
func (c *Contract) beginnings(template *contract.Template) func(unix int64) int64 {
	var zone *contract.Terms
	if template.Zoned() {
		zone = new(c.copy()).termsOf(template, 0)
	}
	return func(unix int64) int64 {
		if unix == never {
			return never
		}
		return template.FirstBeginningFrom(zone, time.UnixMilli(unix))
	}
}

// paysByThePiece reports whether any of a policy's editions has a settle.pay that rations by the state. Its ledger
// then has no limit. That pay, and then the limit, take each sum that the ledger adds, so their total depends on the order of the claims.
func (b *Books) paysByThePiece(c *Contract) bool {
	rations := func(template string) bool { return b.Template(template).parsed.RationsByState() }
	return rations(c.Template) || slices.ContainsFunc(c.Moves, func(m Move) bool { return rations(m.Template) })
}

func (b *Books) stormsOf(policy string) ledger.Shelf {
	shelf := b.host.Shelf // A paused task must not keep books alive that a restore has replaced.
	return func(from int64) iter.Seq2[int64, func() *ledger.Storm] {
		return func(yield func(int64, func() *ledger.Storm) bool) {
			for key, value := range shelving.Under(shelf, stormSection.key(policy), appendTime(nil, from)) {
				if end, _ := cutTime(key); !yield(end, func() *ledger.Storm { return shelving.Decode[ledger.Storm](value) }) {
					return
				}
			}
		}
	}
}

// keepLedger stores what has been entered. Its caller must then store the contract.
func (b *Books) keepLedger(c *Contract, l *ledger.Ledger) {
	gone, made := l.Changes()
	for _, end := range gone {
		b.host.Shelf.Delete(appendTime(stormSection.key(c.ID), end))
	}
	for _, s := range made {
		b.put(appendTime(stormSection.key(c.ID), s.Hull.Hi), s)
	}
	c.Ledger = new(l.Account)
}

// hasAwards reports whether a policy that pays once, or once for each incident, has been awarded anything.
func (c *Contract) hasAwards() bool { return c.Ledger != nil || c.Had != nil }

// begun returns, in order, the beginning of the last loss under each of an edition's terms, if it was under way when those ended.
func (b *Books) begun(v *requestState, c *Contract, template *contract.Template) (beginnings []int64) {
	if c.Ledger == nil || len(c.History) == 1 && c.End() > b.Now.Unix && c.edition.Until == 0 {
		return nil
	}
	l, beginningFrom := b.ledgerOf(c), c.beginnings(template)
	for i, span := range c.Spans(len(c.History)) {
		if span.From >= span.Until || span.Until > b.Now.Unix {
			continue
		}
		end, last := beginningFrom(span.Until), int64(0)
		for _, e := range l.Near(end, end) {
			if e.First == i && !e.Joined && e.Lo < end && e.Lo >= end-template.IncidentAt(0).Within {
				last = max(cmp.Or(last, e.Lo), e.Lo)
			}
		}
		if v.work += shelfWork; last != 0 {
			beginnings = append(beginnings, last)
		}
	}
	v.work += ledgerWork(l)
	return beginnings
}

const (
	stepWork = 150 * time.Nanosecond // of a ledger, with its share of reading and writing the storms

	// heaviestLedger is the most entries that an owner's own questions may leave one claim to go through.
	heaviestLedger = 2048

	// One vague loss can join all storms. A claim then goes through every entry, once for each choice
	// that it follows. widestLedger bounds that product. Reading and storing an entry costs as much as entryChoices do.
	widestLedger, entryChoices = 1 << 20, 16
)

// ledgerWork returns the price of all that a ledger has done since it was opened.
func ledgerWork(l *ledger.Ledger) time.Duration { return time.Duration(l.Steps()) * stepWork }

// chargeLedger has an application pay for the ledger's work on its question. The owner pays for a holder's or
// a watch's from its ration for building, which those do not use. It could otherwise shut them out with a heavy ledger.
func (b *Books) chargeLedger(ask *Ask, work time.Duration) {
	if asker := b.Accounts[ask.App]; asker != nil {
		asker.Asking = asking.charge(asker.Asking, b.Now.Clock, work)
	} else if owner := b.Accounts[ask.Owner]; owner != nil {
		owner.Building = building.charge(owner.Building, b.Now.Clock, work)
	}
}

var (
	ledgerFull = refusal(Forbidden, "contract", "its ledger has too many losses that overlap, or could, so its owner may ask no more; its claimants and its watch still can")
	ledgerBusy = refusal(Full, "contract", "its owner has as many questions open on it as its ledger could take; retry when some have ended")
)

// roomInLedger refuses an owner's question that could make a ledger too dear, since its holder's claims would then wait for many turns. No final finding is ever left out, so that must be
// done now. Under one version, a claim's work only grows as the entries do. Under more it can grow as their square, and a question can add an entry for each version.
func (c *Contract) roomInLedger(ask *Ask) *Refusal {
	var account ledger.Account
	if c.Ledger != nil {
		account = *c.Ledger
	}
	isTooDear := func(more int) bool {
		return account.Weight()+more >= heaviestLedger || account.Entries*(account.Mixed()+more+entryChoices) >= widestLedger
	}
	switch {
	case ask.App != c.Owner:
		return nil
	case isTooDear(0):
		return ledgerFull
	case isTooDear(c.OwnerOpen * len(c.History)):
		return ledgerBusy
	}
	return nil
}

// countOwners follows an owner's question that has opened, or ended, for [Contract.roomInLedger].
func (b *Books) countOwners(ask *Ask, open int) {
	if ask.App == ask.Owner && ask.Version > 1 && b.Template(b.Peek(ask.Contract).Template).parsed.PaysByIncident() {
		b.count(ask.Contract, 0, 0, open)
	}
}
