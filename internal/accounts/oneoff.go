package accounts

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A one-off question has a contract to itself, so that it waits behind no other and has the whole of its risk.
//
// Invariant: that contract follows from the question alone. The books store it only while the question
// is open, and publish no template for it, so one that has ended leaves nothing but its result.

const maxOneOffAppellants = 16

// OneOffOf returns the contract of a one-off question that has been taken.
func OneOffOf(id, owner string, args []byte, unix int64) *Contract {
	var asked record.OneOff
	_ = json.Unmarshal(args, &asked) // It was read when it was taken.
	return newOneOff(id, owner, &asked, unix)
}

func newOneOff(id, owner string, asked *record.OneOff, unix int64) *Contract {
	var params strings.Builder
	encoder := json.NewEncoder(&params)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(map[string]any{"question": asked.Question, "sources": append([]string{}, asked.Sources...)}) // Texts always encode.
	return &Contract{
		ID: id, Template: formName(*asked), Owner: owner, Appellants: asked.Appellants, Public: asked.Public,
		History: []Revision{{Kind: record.Create, At: unix, From: unix, Until: never, Params: []byte(strings.TrimSpace(params.String())), State: []byte("{}")}},
	}
}

// ContractOf returns a copy of the contract of a question, open or ended, under the edition that it was asked on.
func (b *Books) ContractOf(ask *Ask) *Contract {
	if record.IsOneOff(ask.Contract) {
		return OneOffOf(ask.Contract, ask.Owner, ask.Args, ask.Unix)
	}
	return b.Contract(ask.Contract).Under(ask.Edition)
}

func (b *Books) considerOneOff(v *visit) (Action, *Refusal) {
	switch {
	case v.Subject != record.OneOffContract(v.question):
		return Refuse(Invalid, "contract", "a one-off question takes no other; ask a new one, whose contract is @ and its own id")
	case v.account == nil:
		return refuseForGood(Forbidden, "application", "a holder may ask only on its policies; have an administrator enrol an application")
	case len(v.Text) > 0 || len(v.Links) > 0:
		return Refuse(Invalid, "request", "a one-off question has no statement and no links; name all its pages under sources")
	case asking.exhausted(v.account.Asking, b.Now.Clock): // before its template is parsed
		return nil, rationed
	case v.account.Kept > maxKept:
		return nil, hoarding
	}
	if refusal := b.withinCap(v.account); refusal != nil {
		return nil, refusal
	}
	c, template, refusal := v.readOneOff(b.Now.Unix)
	if refusal != nil {
		return nil, refusal
	}
	ask := &Ask{ID: v.question, Request: v.digest, Contract: c.ID, Owner: c.Owner, Submission: v.Submission()}
	open, refusal := b.considerOpening(v, c, ask)
	if open == nil {
		return nil, refusal
	}
	return func() {
		if !isPlainForm(c.Template) {
			ask.Size += template.parsed.Size()
		}
		b.store(c)
		open()
	}, nil
}

func (v *visit) readOneOff(now int64) (*Contract, *Template, *Refusal) {
	v.work += policyWork + 2*shelfWork + time.Duration(contract.Weight(v.Body))*byteWork
	var asked record.OneOff
	if err := strictjson.Unmarshal(v.Body, &asked); err != nil {
		return nil, nil, refusal(Invalid, "body", "send an object with question, sources and answer: %v", err)
	}
	isBadName := func(name string) bool { return !validName.MatchString(name) }
	switch {
	case strings.TrimSpace(asked.Question) == "":
		return nil, nil, refusal(Invalid, "question", "it is empty; write it in plain words")
	case len(asked.Appellants) > maxOneOffAppellants || slices.ContainsFunc(asked.Appellants, isBadName):
		return nil, nil, refusal(Invalid, "appellants", "give the names of at most %d applications", maxOneOffAppellants)
	}
	if refusal := checkForm(asked); refusal != nil {
		return nil, nil, refusal
	}
	c := newOneOff(strings.Clone(v.Subject), v.account.Name, &asked, now)
	if !isPlainForm(c.Template) { // The price cannot depend on what this node has parsed before.
		v.work += contract.ParseWork(formSource(asked))
	}
	template, err := formTemplate(c.Template)
	if err == nil {
		err = v.tryOneOff(template, c.History[0].Params)
	}
	if bad, ok := errors.AsType[*contract.Error](err); ok {
		return nil, nil, refusal(Invalid, oneOffField(bad.Field), "%s", strings.TrimSuffix(bad.Problem+"; "+bad.Fix, "; "))
	} else if err != nil {
		return nil, nil, refusal(Invalid, "body", "%v", err)
	}
	return c, template, nil
}

// tryOneOff finds what would end the question as soon as it was asked.
func (v *visit) tryOneOff(template *Template, params []byte) error {
	terms, err := v.bind(template, params)
	if err != nil {
		return err
	}
	asCase, err := terms.Ask(nil)
	if err == nil {
		_, err = asCase.Brief()
	}
	return err
}

// dropOneOff forgets the contract of a one-off question, a block or more after that has ended and its result has been made.
func (b *Books) dropOneOff(c *Contract) {
	b.Accounts[c.Owner].Kept -= c.Charged
	if d := b.recent.find(c.ID); d != nil {
		b.recent.remove(d)
	}
	b.host.Shelf.Delete(contractSection.key(c.ID))
}
