package accounts

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A loss reaches a policy's ledger only when it is final, and a window may outlast the reports. So a watch goes on
// from each answer as soon as that is accepted. This only chooses what it asks. Payments go by the final answers alone.

// A standing answer is an accepted one that would add to a watched policy's ledger. It lives on the shelf until its question ends.
type standing struct {
	_       struct{}       `cbor:",toarray"`
	Entries []ledger.Entry // They are worth nothing unless the network asked. A party's answer spares the watch no claim, since that party need not defend it.
}

func standingKey(ask *Ask, began int64) []byte {
	return append(appendTime(standingSection.key(ask.Contract), began), ask.ID[:]...)
}

// An outlook is a policy's ledger as it will be, around some time, if its standing answers all become final. It is never stored.
type outlook struct {
	*ledger.Ledger
	within, tolerance int64 // the template's, in seconds
	rows              int   // that it has read from the shelf
}

func (b *Books) outlookOf(c *Contract, around contract.Span) *outlook {
	in := b.Template(c.Template).parsed.IncidentAt(0)
	o := &outlook{Ledger: b.ledgerOf(c), within: in.Within, tolerance: in.Tolerance, rows: 1}
	reach := in.Reach() + int64(contract.HidesFor/time.Second) // Answers are in the order of their first moments, and some are a month wide.
	var rest []ledger.Entry                                    // Each that is entered by itself takes a pass over its storm.
	for key, value := range shelving.Under(b.host.Shelf, standingSection.key(c.ID), appendTime(nil, around.First-reach)) {
		if began, _ := cutTime(key); began > around.Last+in.Reach() {
			break
		}
		if entries := shelving.Decode[standing](value).Entries; o.Steps() < mostSifting {
			o.Suppose(entries)
		} else {
			rest = append(rest, entries...)
		}
		o.rows++
	}
	o.SupposeAll(rest)
	return o
}

func (o *outlook) work() time.Duration { return time.Duration(o.rows)*shelfWork + ledgerWork(o.Ledger) }

// has reports whether it has a loss that serves for an entry: one that is as great, under the same terms,
// whose time passes a test, and that is apart from every loss that the entry is apart from.
func (o *outlook) has(e ledger.Entry, isInTime func(known ledger.Entry) bool) bool {
	return slices.ContainsFunc(o.Near(e.Lo, e.Hi), func(known ledger.Entry) bool {
		isAsGreat := known.Value.Award >= e.Value.Award && known.Value.Worth >= e.Value.Worth
		isApart := func(other ledger.Entry) bool { return other.Hi+o.within < e.Lo || e.Hi+o.within < other.Lo }
		return isAsGreat && known.First == e.First && known.Last == e.Last && isInTime(known) && !slices.ContainsFunc(o.Near(known.Lo, known.Hi), isApart)
	})
}

// lacks allows for the tolerance on a beginning. Two hearings date one loss a little differently, and a watch must not chase that.
func (o *outlook) lacks(e ledger.Entry) bool {
	return !o.has(e, func(known ledger.Entry) bool { return known.Lo >= e.Lo-o.tolerance && known.Hi <= e.Hi+o.tolerance })
}

// wants reports whether a loss is worth a claim: it is new, even if it pays nothing yet, or it would be paid. That uses the outlook up.
// Where the ledger is too heavy to tell, it errs toward a claim, whose sum is then worked out in turns.
func (o *outlook) wants(loss ledger.Finding) bool {
	mayPay, pays := true, false
	isSure := o.Within(mostSifting, func() {
		if pays = slices.ContainsFunc(o.EntriesOf(loss), o.lacks); !pays {
			mayPay = o.Carried != nil || len(o.Lacks(loss)) > 0 // Only an upgrade leaves a policy owed more than it has paid.
			pays = o.Claim(loss).Paid > 0
		}
	})
	return pays || !isSure && mayPay
}

// IsWatched reports whether a policy asks for a watch.
func (b *Books) IsWatched(policy string) bool { return b.Peek(policy).Watch != nil }

// Stands takes an answer on a watched policy that has been accepted, or has overturned another. The ask must have its case.
func (b *Books) Stands(ask *Ask, found contract.Ruled) {
	c := b.Peek(ask.Contract)
	if b.member(c.asNewest()) == nil {
		return
	}
	entries := b.newEntries(ask, found)
	if len(entries) > 0 {
		b.put(standingKey(ask, found.Began.First), standing{Entries: entries})
	}
	if own, m := b.claimant(ask); m != nil && !m.isContent(ask.Case, found) {
		if m.IsBehind {
			m.followBehind(ask.Case, found, len(entries) > 0)
		}
		b.endClaim(own, m, answered)
	}
	if len(entries) > 0 {
		b.reconsiderWhere(c, (*member).mayBeDueMore)
	}
}

// newEntries returns what an answer that has come to stand adds to its policy's outlook.
func (b *Books) newEntries(ask *Ask, found contract.Ruled) []ledger.Entry {
	if !ask.Case.Template().PaysByIncident() || !found.Pays() {
		return nil
	}
	c := b.Peek(ask.Contract)
	loss, work, _ := b.lossOf(ask, found) // Terms that fail add nothing.
	for _, values := range []map[int]ledger.Value{loss.Values, loss.Throughout} {
		for version := range values {
			if ask.App != Watcher {
				values[version] = ledger.Value{}
			}
		}
	}
	o := b.outlookOf(c, found.Began)
	entries := o.Lacks(loss)
	b.chargeLedger(ask, work+ledgerWork(o.Ledger))
	return entries
}

// isContent reports whether the answer to a member's claim leaves nothing more to ask while it stands.
func (m *member) isContent(asCase *contract.Case, found contract.Ruled) bool {
	template, award := asCase.Template(), found.Ruling.Award
	if template.Sole() { // One that awards nothing may have been opened to close a market.
		return award > 0 || m.Award == 0 && !template.Spans() && found.Ruling.Decides() && asCase.Resolve(found.Answer).Inconclusive() == ""
	}
	return m.Plain && award >= m.Award && m.isFor(template.IncidentOf(found), found.Began)
}

// Fell takes the news that an answer which gave some beginning stands no longer: its question has ended, or has another.
func (b *Books) Fell(ask *Ask, began int64) {
	key := standingKey(ask, began)
	if b.host.Shelf.Get(key) == nil {
		return
	}
	b.host.Shelf.Delete(key)
	b.reconsiderWhere(b.Peek(ask.Contract), (*member).mayBeDueMore)
}
