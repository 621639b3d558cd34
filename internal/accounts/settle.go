package accounts

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// Notes say why a final outcome is not simply paid its award.
const (
	NoteAlreadyPaid = payout.AlreadyPaid
	NoteDifference  = payout.Difference
)

// Case rebuilds a question's case exactly as it was when it was asked.
func (b *Books) Case(ask *Ask) (*contract.Case, error) {
	c := b.Contract(ask.Contract).Under(ask.Edition)
	asCase, _, err := c.caseOf(b.Template(c.Template), ask)
	return asCase, err
}

// Case is [Books.Case] for one who has only a policy's history and its template.
func (c *Contract) Case(parsed *contract.Template, ask *Ask) (*contract.Case, error) {
	own := c.Under(ask.Edition).copy()
	asCase, _, err := own.caseOf(&Template{parsed: parsed}, ask)
	return asCase, err
}

// stand gives a contract the footing of its first so many revisions.
func (c *Contract) stand(template *Template, version int) (err error) {
	const periodBytes = 56
	if len(c.footing.cover) == version {
		return nil
	}
	c.footing = footing{weight: c.paramWeight()}
	cover := make(contract.Cover, version)
	var terms *contract.Terms
	for i, span := range c.Covers(template, version) {
		if r := &c.History[i]; r.Params != nil {
			if r.terms == nil || r.terms.Template() != template.parsed {
				r.terms, err = template.parsed.Rebind(r.Params)
			}
			if err != nil {
				return err
			}
			terms = r.terms
			c.footing.size += terms.Size()
		}
		cover[i] = span.period(terms)
		c.footing.size += periodBytes
	}
	c.footing.cover, c.footing.bound = cover, c.Binding(template, version-1)
	return nil
}

// caseOf also returns the bytes of memory that the case holds. The contract must be the caller's own, or borrowed.
func (c *Contract) caseOf(template *Template, ask *Ask) (asCase *contract.Case, size int, err error) {
	if err := c.stand(template, ask.Version); err != nil {
		return nil, c.footing.size, err
	}
	cover, size := c.footing.cover, c.footing.size
	if ask.Check { // it finds facts for many policies, so no one policy's threshold may divide it
		cover = slices.Clone(cover)
		for i := range cover {
			cover[i] = Span{}.period(cover[i].Terms)
		}
	}
	args, _ := cutEdition(ask.Args)
	asCase, err = cover.AskDrafted(ask.draft, args, time.UnixMilli(ask.Unix))
	ask.draft = nil
	if err != nil {
		return nil, size, err
	}
	asCase = asCase.WithLinks(ask.Links).WithBegun(ask.Begun)
	return asCase, size + asCase.Size(), nil
}

func (s Span) period(terms *contract.Terms) contract.Period {
	p := contract.Period{From: time.UnixMilli(s.From).UTC(), Terms: terms}
	if s.Until != never {
		p.Until = time.UnixMilli(max(s.Until, s.From)).UTC()
	}
	return p
}

// bind checks params, and charges for that.
func (v *visit) bind(template *Template, params []byte) (*contract.Terms, error) {
	v.work += template.parsed.Work.Policy + time.Duration(contract.Weight(params))*byteWork
	terms, err := template.parsed.Bind(params)
	if err == nil {
		v.work += time.Duration(terms.Size()) * heldByteWork
	}
	return terms, err
}

// Binding names the template and the params of one revision of a question's contract.
func (b *Books) Binding(ask *Ask, revision int) record.Binding {
	c := b.Peek(ask.Contract).Under(ask.Edition)
	if c.footing.bound.Version == revision+1 {
		return c.footing.bound
	}
	return c.Binding(b.Template(c.Template), revision)
}

// Binding is [Books.Binding], given the contract's template.
func (c *Contract) Binding(template *Template, revision int) record.Binding {
	return record.Binding{
		Template: template.Name, Terms: record.TermsDigest(template.digest, c.Params(revision)),
		Version: revision + 1, MadeAt: c.History[0].At, CoverFrom: c.History[0].From,
	}
}

// A Settlement is what a final outcome comes to.
type Settlement struct {
	payout.Payment
	Basis payout.Basis
	Work  time.Duration // that it took, beyond its template's price

	InDoubt bool // nothing was settled, since what is owed depends on a beginning that is in doubt
}

// Settle applies a final outcome to its policy. An error means that the contract
// failed, and the policy has not changed.
//
// An incident pays once. It is matched here, as each outcome becomes final, and
// not when it is asked or accepted, so claims in flight together cannot each be the first.
func (b *Books) Settle(ask *Ask, found contract.Ruled) (Settlement, error) {
	defer b.claimEnded(ask, answered)
	b.recent.add(b.borrow(ask.Contract)) // After a long window it has left.
	if err := b.checkSettles(ask); err != nil {
		return Settlement{}, err
	}
	present, err := b.presentCase(ask, found)
	if err != nil {
		return Settlement{}, err
	}
	p := b.place(ask, present, found)
	if p.certainty == inDoubt {
		return Settlement{InDoubt: true, Work: p.work}, nil
	}
	c, _ := b.borrow(ask.Contract)
	if err := cmp.Or(p.checkTraced(), b.checkDenies(c, ask, &p)); err != nil {
		return Settlement{Work: p.work}, err
	}
	settled, changed, err := b.settleOrRefine(c, ask, &p)
	settled.Work += p.work
	if err != nil {
		return settled, err
	}
	if p.elsewhere == "" && ask.Case.Template().PaysOnce() && p.ruling.Award > 0 {
		changed = b.keepDrawn(c, &p) || changed
		if p.retaken != nil {
			b.host.Shelf.Delete(eventKey(c.ID, p.retaken.Anchor))
		}
		if p.event.left != nil {
			changed = b.keepEvent(c, *p.event.left) || changed
		}
		changed = b.keepEvent(c, b.noteAward(ask, p, settled.Payment)) || changed
	}
	if changed {
		b.store(c)
	}
	return settled, nil
}
