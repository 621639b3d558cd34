package accounts

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A one-off question has a contract to itself, so that it waits behind no other and has the whole of its risk.
//
// Invariant: that contract follows from the question's owner and args alone. It has no date, since a question gets its own
// a block after it is taken. The books store it only while the question is open, and publish no template for it.

const maxOneOffAppellants = 16

var oneOffIsNoPolicy = refusal(NotFound, "contract", "it is that of a one-off question, and no policy")

// OneOffOf returns the contract of a one-off question that has been taken.
func OneOffOf(id, owner string, args []byte) *Contract {
	var asked record.OneOff
	_ = json.Unmarshal(args, &asked) // It was read when it was taken.
	return newOneOff(id, owner, &asked)
}

func newOneOff(id, owner string, asked *record.OneOff) *Contract {
	form, params := splitOneOff(asked)
	return &Contract{
		ID: id, Template: form.name(), Owner: owner, Appellants: asked.Appellants, Public: asked.Public,
		History: []Revision{{Kind: record.Create, Until: never, Params: record.PlainJSON(params), State: []byte("{}")}},
	}
}

// ContractOf returns a copy of the contract of a question, open or ended, under the edition that it was asked on.
func (b *Books) ContractOf(ask *Ask) *Contract {
	if record.IsOneOff(ask.Contract) {
		return OneOffOf(ask.Contract, ask.Owner, ask.Args)
	}
	return b.Contract(ask.Contract).Under(ask.Edition)
}

// TemplateName returns the name of a contract's template, as results show it.
func (c *Contract) TemplateName() string {
	if record.IsOneOff(c.Template) {
		return record.OneOffTemplate
	}
	return c.Template
}

// contractKey keeps one-offs apart, so that no list of policies has to pass over them.
func contractKey(id string) []byte {
	if record.IsOneOff(id) {
		return oneOffSection.key(id)
	}
	return contractSection.key(id)
}

func (b *Books) considerOneOff(v *requestState) (Action, *Refusal) {
	switch {
	case v.Subject != record.OneOffContract(v.question):
		return Refuse(Invalid, "contract", "a one-off question takes no other; ask a new one, whose contract is @ and its own id")
	case v.account == nil:
		return refuseForGood(Forbidden, "application", "a holder may ask only on its policies; have an administrator enrol an application")
	case !v.key.Scopes.Has(record.ScopeManage): // It brings a template. A sponsored holder's key could otherwise ask anything, at its sponsor's cost.
		return nil, v.lacks(record.ScopeManage)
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
	owner := v.account.Name
	return v.costly(func() (Action, *Refusal) {
		c, template, refusal := b.readOneOff(v, owner)
		if refusal != nil {
			return nil, refusal
		}
		ask := &Ask{ID: v.question, Request: v.digest, Contract: c.ID, Owner: owner, Submission: v.Submission()}
		var open Action
		v.lastly = func() (refusal *Refusal) { // Its room and its line depend on its template.
			v.lastly = nil
			open, refusal = b.considerOpening(v, c, ask)
			return refusal
		}
		return func() {
			ask.Size += template.parsed.Size() // It may be the only one to keep that in memory.
			b.noteReaders(c)
			b.store(c)
			open()
		}, nil
	})
}

// readOneOff refuses whatever would end the question as soon as it was asked.
func (b *Books) readOneOff(v *requestState, owner string) (*Contract, *Template, *Refusal) {
	v.work += policyWork + 2*shelfWork + time.Duration(contract.Weight(v.Body))*byteWork
	var asked record.OneOff
	if err := strictjson.Unmarshal(v.Body, &asked); err != nil {
		return nil, nil, refusal(Invalid, "body", "send an object with question, sources and answer: %v", err)
	}
	if refusal := checkOneOff(&asked); refusal != nil {
		return nil, nil, refusal
	}
	c := newOneOff(strings.Clone(v.Subject), owner, &asked)
	form := formNamed(c.Template)
	if refusal := form.check(); refusal != nil {
		return nil, nil, refusal
	}
	v.work += contract.ParseWork(form.source()) // The price cannot depend on what this node has parsed before.
	template, err := b.formTemplate(c.Template)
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

// checkOneOff looks at the parts of a question that are not its form.
func checkOneOff(asked *record.OneOff) *Refusal {
	isBadName := func(name string) bool { return !validName.MatchString(name) }
	switch {
	case strings.TrimSpace(asked.Question) == "":
		return refusal(Invalid, "question", "it is empty; write it in plain words")
	case len(asked.Sources) == 0 || len(asked.Sources) > record.MaxSources:
		return refusal(Invalid, "sources", "there are %d; give 1 to %d", len(asked.Sources), record.MaxSources)
	case len(asked.Appellants) > maxOneOffAppellants || slices.ContainsFunc(asked.Appellants, isBadName):
		return refusal(Invalid, "appellants", "give the names of at most %d applications", maxOneOffAppellants)
	}
	seen := map[string]bool{}
	for i, source := range asked.Sources {
		address, digest, isPinned := cutPin(source)
		page, _, _ := strings.Cut(address, "#")
		switch field := fmt.Sprintf("sources[%d]", i); {
		case isPinned && !wholeDigest.MatchString(digest):
			return refusal(Invalid, field, "its pin is no SHA-256; end the address with #sha256= and the 64 digits that sha256sum prints")
		case seen[page]: // Or a copy with no pin could speak for a file that has one.
			return refusal(Invalid, field, "that page is named twice; leave one out")
		}
		seen[page] = true
	}
	return nil
}

func (v *requestState) tryOneOff(template *Template, params []byte) error {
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

// dropOneOff forgets the contract of a one-off question. It is a chore of a later block than the question's end, since its result is made in between.
func (b *Books) dropOneOff(s *shift, c *Contract) {
	s.work += shelfWork
	b.Accounts[c.Owner].Kept -= c.Charged
	if d := b.recent.find(c.ID); d != nil {
		b.recent.remove(d)
	}
	b.host.Shelf.Delete(contractKey(c.ID))
}

// oneOffToErase stands in for a contract whose parties the books may have forgotten. So each may erase only what it wrote itself.
func (v *requestState) oneOffToErase(id record.QuestionID) (*Contract, *Refusal) {
	if v.Subject != record.OneOffContract(id) || v.account == nil {
		return nil, oneOffIsNoPolicy
	}
	return &Contract{ID: v.Subject, Appellants: []string{v.App}}, nil
}
