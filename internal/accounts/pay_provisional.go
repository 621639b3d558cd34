package accounts

import (
	"bytes"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A provisional is the award of a policy that pays once, which rules 2 gave on bounds with the promise of the rest. Today's rules
// wait for the figure instead. An answer that gives it takes the provisional's place, and is paid the difference. It lives on the shelf.
type provisional struct {
	_            struct{} `cbor:",toarray"`
	Ruling       contract.Ruling
	Args, Answer []byte
}

// noteProvisional takes the award that a policy has had, if it pays once.
func (b *Books) noteProvisional(policy string, award provisional) {
	if award.Ruling.Notes(contract.AtLeast) {
		b.put(provisionalSection.key(policy), award)
	}
}

// refined returns a policy's provisional award if an answer gives the figure for it, under the same params, and otherwise 0.
func (b *Books) refined(c *Contract, asCase *contract.Case, ruling contract.Ruling, answer contract.Answer) int64 {
	if !c.hasAwards() || !ruling.Decides() {
		return 0
	}
	first := shelving.Decode[provisional](b.host.Shelf.Get(provisionalSection.key(c.ID)))
	if first == nil || !bytes.Equal(c.Params(first.Ruling.Terms), c.Params(ruling.Terms)) || !asCase.Refines(first.Args, first.Answer, answer) {
		return 0
	}
	return first.Ruling.Award
}

// payOrRefine is [Contract.pay] for a policy that may have a provisional award, or be given one that an upgrade has carried.
func (b *Books) payOrRefine(c *Contract, cl *claim) (s Settlement, changed bool, err error) {
	if !cl.Case.Template().Sole() || cl.basis.Note != "" {
		return c.pay(cl, b.Now.Unix)
	}
	refined := b.refined(c, cl.Case, cl.ruling, cl.found.Shown)
	if refined > 0 && cl.ruling.Award > refined {
		cl.basis.Replaces = true
		cl.basis.State, err = cl.Case.Terms(cl.ruling.Terms).InitialState()
	}
	if err == nil {
		s, changed, err = c.pay(cl, b.Now.Unix)
	}
	if err == nil && refined > 0 {
		b.host.Shelf.Delete(provisionalSection.key(c.ID))
	}
	if err == nil && (refined > 0 || s.Due > 0) {
		b.noteProvisional(c.ID, provisional{Ruling: cl.ruling, Args: cl.Args, Answer: cl.found.Shown.JSON()})
	}
	return s, changed, err
}
