package accounts

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// A result shows one ruling, and is paid only what is sure. It must not be called awarded or denied while its loss may be owed more.
//
// Invariant: nothing here changes a sum, a ledger or a policy's state. It decides only a note.

// noteWhatIsOpen leaves a claim that has been paid unresolved, if its policy may owe more for it.
func (b *Books) noteWhatIsOpen(cl *claim, s *Settlement) {
	if !cl.Case.Template().PaysByIncident() {
		return
	}
	c := b.Peek(cl.Contract)
	isOpen, work := b.otherTermsMayOweMore(c, cl)
	isOpen = isOpen || cl.passesOverRuledLoss()
	s.Work += work
	if !isOpen {
		s.AwaitsEdition, work = b.awaitsEarlierEdition(c, cl)
		s.Work += work
	}
	if isOpen || s.AwaitsEdition {
		s.Note, s.Basis.Note = payout.InDoubt, payout.InDoubt
	}
}

// otherTermsMayOweMore reports whether a vague figure could bring more under terms that the result does not show, such as an earlier loss's.
func (b *Books) otherTermsMayOweMore(c *Contract, cl *claim) (may bool, _ time.Duration) {
	isOpen := func(r contract.Ruling) bool { return r.High > r.Award }
	if !slices.ContainsFunc(cl.found.Earlier, isOpen) && !slices.ContainsFunc(cl.found.Each, isOpen) || record.IsUnsettled(cl.found.Shown.JSON(), cl.ruling.Note) {
		return false, 0
	}
	most := cl.found
	most.Earlier, most.Each = slices.Clone(most.Earlier), slices.Clone(most.Each)
	for _, rulings := range [][]contract.Ruling{most.Earlier, most.Each} {
		for i, r := range rulings {
			if isOpen(r) {
				rulings[i] = contract.Ruling{Terms: r.Terms, Award: r.High}
			}
		}
	}
	f, work, err := b.lossOn(c, &cl.Ask, most)
	in := &inquiry{claim: cl, policy: c, losses: []ledger.Finding{f}, cost: requestState{work: work}}
	may = err != nil || b.wouldPayMore(in)
	b.chargeLedger(&cl.Ask, in.cost.work)
	return may, in.cost.work
}

// passesOverRuledLoss reports whether an appeal has replaced a ruling with a lesser report, which began far from the adjuster's own date.
// The adjuster may have misdated that loss, or may know of another, which no site reports.
func (cl *claim) passesOverRuledLoss() bool {
	_, signed := record.CutAdjustment(cl.Args)
	if signed == nil || cl.IsAdjusted {
		return false
	}
	t := cl.Case.Template()
	stated, _ := t.ParseGiven(signed.Answer) // It was taken,
	ruled, _ := cl.Case.Rule(stated)         // and terms that fail award nothing.
	return ruled.Award > cl.ruling.Award && t.AreTwoLosses(cl.found.Began, t.Span(stated))
}
