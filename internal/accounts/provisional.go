package accounts

import (
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A provisional is the sole payment of a policy, while it rests on bounds that leave the award in doubt. Whoever asks
// can pick a moment when only bounds are known, so they are paid what is certain, and a better figure then takes their place.
//
// Invariant: the policy has been paid what one answer earns alone, and its state has counted only that answer.
type provisional struct {
	_             struct{} `cbor:",toarray"`
	Outcome       contract.Provisional
	Before, After []byte // the state
}

// keepProvisional keeps an outcome that is now a policy's sole payment, if it leaves the award in doubt.
func (b *Books) keepProvisional(ask *Ask, ruling contract.Ruling, answer contract.Answer, before, after []byte) {
	if ruling.Notes(contract.AtLeast) {
		b.put(provisionalSection.key(ask.Contract), provisional{Outcome: ask.Case.Provisional(ruling, answer), Before: before, After: after})
	}
}

// refinedBy returns a policy's provisional payment, if it has one whose place an answer may take.
func (b *Books) refinedBy(policy string, asCase *contract.Case, ruling contract.Ruling, answer contract.Answer) *provisional {
	first := shelving.Decode[provisional](b.host.Shelf.Get(provisionalSection.key(policy)))
	if first == nil || !asCase.Refines(first.Outcome, ruling, answer) {
		return nil
	}
	return first
}

// refine settles an answer as if the provisional one had never come, and pays the difference. Nothing is ever taken back.
func (b *Books) refine(ask *Ask, first *provisional, had event, ruling contract.Ruling, answer contract.Answer) (Settlement, error) {
	c, template := b.Contract(ask.Contract), ask.Case.Template()
	settled := Settlement{Note: NoteAlreadyPaid, Work: 2*shelfWork + template.Work.Settle + c.tabWork(template, 1)}
	if ask.Case.MayAdd(ruling, answer, had.Award, had.Paid) {
		state := c.History[c.tabOf(ruling.Terms)].State
		before := template.Carry(state, first.After, first.Before)
		next, earned, err := ask.Case.SettleTabs(ruling, answer, ruling.Award, []contract.Tab{{Terms: ask.Case.Terms(ruling.Terms), State: before}})
		if err != nil {
			return settled, err
		}
		if earned > had.Paid || earned == had.Paid && ruling.Award > had.Award {
			settled.Paid, settled.Note = earned-had.Paid, NoteDifference
			c.carry(template, state, next[0].State)
			b.store(c)
			b.keepProvisional(ask, ruling, answer, before, next[0].State)
		}
		had.Award, had.Paid = ruling.Award, had.Paid+settled.Paid
		b.keepEvent(c.ID, had)
	}
	if !ruling.Notes(contract.AtLeast) {
		b.host.Shelf.Delete(provisionalSection.key(c.ID))
	}
	return settled, nil
}
