package accounts

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Case rebuilds a question's case exactly as it was when it was asked.
func (b *Books) Case(ask *Ask) (*contract.Case, error) {
	c := b.Contract(ask.Contract)
	return c.caseOf(b.Template(c.Template), ask)
}

func (c *Contract) caseOf(template *Template, ask *Ask) (*contract.Case, error) {
	terms, err := template.parsed.Rebind(c.Params(ask.Version - 1))
	if err != nil {
		return nil, err
	}
	asCase, err := terms.Ask(ask.Args)
	if err != nil {
		return nil, err
	}
	return asCase.WithLinks(ask.Links), nil
}

func caseBytes(c *Contract, ask *Ask, _ *contract.Case) int {
	return 8 * (len(ask.Args) + len(c.Params(ask.Version-1)))
}

// bind checks params, and charges for that.
func (v *visit) bind(template *Template, params []byte) (*contract.Terms, error) {
	v.work += time.Duration(len(params)) * byteWork
	return template.parsed.Bind(params)
}

// Binding names the template and the params of one revision of a question's contract.
func (b *Books) Binding(ask *Ask, revision int) record.Binding {
	c := b.Contract(ask.Contract)
	return c.binding(b.Template(c.Template), revision)
}

func (c *Contract) binding(template *Template, revision int) record.Binding {
	return record.Binding{Template: template.Name, Terms: record.TermsDigest(template.digest, c.Params(revision))}
}

// A Settlement is what a final outcome comes to.
type Settlement struct {
	Paid int64
	Note string // "", or a short code for why it is less than the award
}

// Settle applies a final outcome to its policy. An error means that the contract
// failed, and nothing has changed.
func (b *Books) Settle(ask *Ask, answer contract.Answer) (Settlement, error) {
	ruling, err := ask.Case.Rule(answer)
	if err != nil {
		return Settlement{}, err
	}
	c := b.Contract(ask.Contract)
	term := c.term(ruling.Terms)
	state, paid, err := ask.Case.Settle(term.State, ask.Case.Resolve(answer), ruling.Award)
	if err != nil {
		return Settlement{}, err
	}
	term.State = state
	b.store(c)
	return Settlement{Paid: paid}, nil
}
