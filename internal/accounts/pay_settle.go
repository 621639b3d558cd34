package accounts

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// Notes say why a final outcome is not simply paid its award.
const (
	NoteAlreadyPaid = payout.AlreadyPaid
	NoteDifference  = payout.Difference
	NoteInDoubt     = payout.InDoubt
)

// Case rebuilds a question's case exactly as it was when it was asked.
func (b *Books) Case(ask *Ask) (*contract.Case, error) {
	c := b.ContractOf(ask)
	asCase, _, err := c.caseOf(b.Template(c.Template), ask)
	return asCase, err
}

// Case is [Books.Case] for one who has only a policy's history and its template.
func (c *Contract) Case(parsed *contract.Template, ask *Ask) (*contract.Case, error) {
	own := c.Under(ask.Edition).copy()
	asCase, _, err := own.caseOf(&Template{parsed: parsed}, ask)
	return asCase, err
}

// stand fills a contract's [termsCache] from its first so many revisions.
func (c *Contract) stand(template *Template, version int) (err error) {
	const periodBytes = 56
	if len(c.termsCache.cover) == version {
		return nil
	}
	c.termsCache = termsCache{weight: c.paramWeight()}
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
			c.termsCache.size += terms.Size()
		}
		cover[i] = span.period(terms)
		c.termsCache.size += periodBytes
	}
	c.termsCache.cover, c.termsCache.bound = cover, c.Binding(template, version-1)
	return nil
}

// caseOf also returns the bytes of memory that the case holds. The contract must be the caller's own, or borrowed.
func (c *Contract) caseOf(template *Template, ask *Ask) (asCase *contract.Case, size int, err error) {
	if err := c.stand(template, ask.Version); err != nil {
		return nil, c.termsCache.size, err
	}
	cover, size := c.termsCache.cover, c.termsCache.size
	if ask.Check { // it finds facts for many policies, so no one policy's threshold may divide it
		cover = slices.Clone(cover)
		for i := range cover {
			cover[i] = Span{}.period(cover[i].Terms)
		}
	}
	args, unix := ask.judged()
	if record.IsOneOff(ask.Contract) { // Its args have become its terms.
		args = nil
	}
	asCase, err = cover.AskDrafted(ask.draft, args, time.UnixMilli(unix))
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
func (v *requestState) bind(template *Template, params []byte) (*contract.Terms, error) {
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
	if c.termsCache.bound.Version == revision+1 {
		return c.termsCache.bound
	}
	return c.Binding(b.Template(c.Template), revision)
}

// Binding is [Books.Binding], given the contract's template.
func (c *Contract) Binding(template *Template, revision int) record.Binding {
	if record.IsOneOff(c.ID) { // It has no cover, and no revisions.
		return record.Binding{Template: record.OneOffTemplate, Terms: record.TermsDigest(template.digest, c.Params(revision))}
	}
	return record.Binding{
		Template: template.Name, Terms: record.TermsDigest(template.digest, c.Params(revision)),
		Version: revision + 1, MadeAt: c.History[0].At, CoverFrom: c.History[0].From, Label: c.Label,
	}
}

// A Settlement is what a final outcome comes to.
type Settlement struct {
	payout.Payment
	Basis payout.Basis
	Work  time.Duration // that it took, beyond its template's price
	Wait  time.Duration // if it is not 0, the policy has not changed, and the outcome must come again after so long: see pay_reckoning.go

	AwaitsEdition bool // it is in doubt only because an earlier edition may owe more
}

// A claim is a final answer, while it is being settled.
type claim struct {
	Ask
	found  contract.Ruled
	ruling contract.Ruling // that its result shows
	basis  payout.Basis
	ledger *ledger.Ledger // with the claim entered, if it counts there
	isNews bool           // to its policy, whose watch may therefore have more to claim
	work   time.Duration
	wait   time.Duration // until its next turn, if its ledger has yet to work it out
}

// Settle applies a final outcome to its policy. An error means that the contract
// failed, and the policy has not changed.
//
// A loss is entered here, as each outcome becomes final, and not when it is
// asked or accepted, so claims in flight together cannot each be the first.
func (b *Books) Settle(ask *Ask, found contract.Ruled) (Settlement, error) {
	if wait := b.waitInLine(ask); wait > 0 {
		return Settlement{Wait: wait}, nil
	}
	settled, err := b.settle(ask, found)
	if settled.Wait == 0 {
		// Whatever else is in line on this policy has lost its place on the docket, and its storms may have changed.
		b.leaveLine(ask.Owner, func(r reckoning) bool { return r.Policy == ask.Contract })
		b.claimEnded(ask, answered)
	}
	return settled, err
}

func (b *Books) settle(ask *Ask, found contract.Ruled) (Settlement, error) {
	b.recent.add(b.borrow(ask.Contract)) // After a long window it has left.
	if err := b.checkSettles(ask); err != nil {
		return Settlement{}, err
	}
	c, _ := b.borrow(ask.Contract)
	cl, template := &claim{Ask: *ask, found: found, ruling: found.Ruling}, ask.Case.Template()
	err := b.weighClaim(c, cl)
	if cl.wait > 0 {
		return Settlement{Work: cl.work, Wait: cl.wait}, nil
	}
	if err = cmp.Or(err, b.checkDenies(c, cl)); err != nil {
		return Settlement{Work: cl.work}, err
	}
	if cl.basis.Note == "" && b.leavesAnEditionOpen(c, ask) { // That changes no sum: a ledger pays whatever the note is.
		cl.basis.Note = payout.InDoubt
	}
	settled, changed, err := b.payOrRefine(c, cl)
	settled.Work += cl.work
	if err != nil {
		return settled, err
	}
	if cl.ledger != nil {
		b.keepLedger(c, cl.ledger)
	} else if template.Sole() && cl.ruling.Award > 0 && cl.basis.Note == "" {
		c.Had, cl.isNews = new(cmp.Or(c.Had, new(payout.Tally)).With(settled.Payment)), true
	}
	if changed || cl.isNews || cl.ledger != nil {
		b.store(c)
	}
	if cl.basis.Note == "" { // Only now, since a denial with a note would leave the policy's state as it was.
		b.noteWhatIsOpen(cl, &settled)
	}
	if (cl.isNews || cl.ledger != nil) && !b.fulfil(ask, found.Began, cl.ruling.Award) && cl.isNews {
		b.reconsider(b.Peek(ask.Contract))
	}
	return settled, nil
}

// weighInLedger finds the basis of a claim on a policy that pays by the incident, if any terms award it something.
func (b *Books) weighInLedger(c *Contract, cl *claim) error {
	f, work, err := b.lossOn(c, &cl.Ask, cl.found)
	if cl.work = work; err != nil {
		return err
	}
	entered := b.enterLoss(c, cl, f)
	b.chargeLedger(&cl.Ask, cl.work)
	if cl.wait > 0 {
		return nil
	}
	l, entries, p := entered.ledger, entered.entries, entered.payment
	cl.ruling = rulingFor(entries, cl.found)
	if b.paysByThePiece(c) {
		cl.basis = c.basisOf(cl.ruling.Terms)
	}
	switch {
	case len(entries) > 0:
		cl.ledger, cl.isNews = l, p.IsNew
		cl.basis.Ledger = &payout.Sums{Owed: p.Owed, Paid: p.Before, Worth: p.Worth, Due: p.Due}
	case cl.ruling.Decides() && c.isAfterKeep(&cl.Ask, f.Lo):
		cl.basis.Note = payout.NewEdition
	case cl.ruling.Award > 0, b.spansTerms(c, cl):
		p.InDoubt = true
	}
	if p.InDoubt {
		cl.basis.Note = payout.InDoubt
	}
	return nil
}

// weighClaim finds a claim's basis. One that no ledger takes can get no difference later. So if it is in doubt it gets nothing, and changes nothing.
func (b *Books) weighClaim(c *Contract, cl *claim) error {
	if cl.Case.Template().PaysByIncident() && cl.found.Pays() {
		return b.weighInLedger(c, cl)
	}
	if cl.ruling.Award > 0 {
		cl.basis = c.basisOf(cl.ruling.Terms)
		cl.basis.Had = c.Had
	}
	if began := cl.found.Began; began.First != 0 && cl.ruling.Decides() && c.isAfterKeep(&cl.Ask, began.First) {
		cl.basis.Note = payout.NewEdition
	} else if b.spansTerms(c, cl) {
		cl.basis.Note = payout.InDoubt
	}
	return nil
}

// InDoubt reports whether an answer would be paid otherwise in some part of its span, on a policy that does not pay by the incident.
func (b *Books) InDoubt(policy string, asCase *contract.Case, found contract.Ruled) bool {
	return found.Pays() && b.spansTerms(b.Peek(policy), &claim{Ask: Ask{Contract: policy, Case: asCase}, found: found, ruling: found.Ruling})
}

// spansTerms reports whether the parts of a claim's span would be awarded different sums, or their limits would pay different sums.
func (b *Books) spansTerms(c *Contract, cl *claim) bool {
	if cl.found.Began.First == cl.found.Began.Last || cl.ruling.Award == 0 && cl.ruling.High == 0 {
		return false
	} else if cl.found.Began.Undated() && cl.ruling.Award == 0 {
		return true
	}
	present, err := b.presentCase(c, &cl.Ask, cl.found)
	if err != nil {
		return true
	}
	parts := present.Throughout(cl.found, b.begunBy(&cl.Ask))
	paid := func(r contract.Ruling) int64 {
		basis := c.basisOf(r.Terms)
		basis.Had, cl.work = c.Had, cl.work+present.Template().Work.Settle
		payment, _ := present.Pay(basis, r, cl.found.Shown) // Terms that fail pay nothing.
		return payment.Paid
	}
	return slices.ContainsFunc(parts, func(r contract.Ruling) bool {
		return !r.Agrees(parts[0]) || cl.ruling.Award > 0 && paid(r) != paid(parts[0])
	})
}

// pay applies a claim to a contract that is borrowed, and reports whether that has changed.
func (c *Contract) pay(cl *claim, now int64) (s Settlement, changed bool, _ error) {
	asCase, template, ruling, basis := cl.Case, cl.Case.Template(), cl.ruling, cl.basis
	period, newest := &c.History[c.periodOf(ruling.Terms)], c.newestBy(ruling.Terms, now)
	if !basis.Replaces {
		basis.State = period.State
	}
	terms := asCase.Terms(ruling.Terms)
	if newest != ruling.Terms {
		edition := c.Under(cl.Edition)
		s.Work = laterTermsWork(template, edition.History)
		if slices.ContainsFunc(edition.History[ruling.Terms+1:newest+1], func(r Revision) bool { return r.Params != nil }) {
			terms = edition.termsOf(template, newest) // Its own would be other terms only at a node that has bound them again.
		}
	}
	payment, state, err := asCase.SettleOn(basis, ruling, cl.found.Shown, terms)
	if err != nil && (basis.Ledger != nil || cl.Edition.Moves < len(c.Moves)) && !template.RationsByState() {
		// The state has no say in this payment, and must not void it. A ledger may pay a claim for a loss
		// of another period, which this one's state cannot hold. Or a later edition may have filled it to the brim.
		state = basis.State
		payment, err = asCase.Pay(basis, ruling, cl.found.Shown)
	}
	if err != nil {
		return s, false, err
	}
	changed = payment.Paid > 0 || !bytes.Equal(state, period.State)
	period.State = state
	c.History[ruling.Terms].Paid = plus(c.History[ruling.Terms].Paid, payment.Paid)
	if !template.RationsByState() {
		basis.State = nil
	}
	s.Payment, s.Basis = payment, basis
	return s, changed, nil
}
