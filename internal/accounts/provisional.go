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
	if !c.hasEvents() || !ruling.Decides() {
		return 0
	}
	first := shelving.Decode[provisional](b.host.Shelf.Get(provisionalSection.key(c.ID)))
	if first == nil || !bytes.Equal(c.Params(first.Ruling.Terms), c.Params(ruling.Terms)) || !asCase.Refines(first.Args, first.Answer, answer) {
		return 0
	}
	return first.Ruling.Award
}

// settleOrRefine is [Contract.settle] for a policy that may have a provisional award, or be given one that an upgrade has carried.
func (b *Books) settleOrRefine(c *Contract, ask *Ask, p *placement) (s Settlement, changed bool, err error) {
	if !ask.Case.Template().Sole() {
		return c.settle(ask, p, b.Now.Unix)
	}
	refined := b.refined(c, ask.Case, p.ruling, p.answer)
	if refined > 0 && p.ruling.Award > refined {
		p.afresh, err = ask.Case.Terms(p.ruling.Terms).InitialState()
	}
	if err == nil {
		s, changed, err = c.settle(ask, p, b.Now.Unix)
	}
	if err == nil && refined > 0 {
		b.host.Shelf.Delete(provisionalSection.key(c.ID))
	}
	if err == nil && (refined > 0 || s.Due > 0) {
		b.noteProvisional(c.ID, provisional{Ruling: p.ruling, Args: ask.Args, Answer: p.answer.JSON()})
	}
	return s, changed, err
}
