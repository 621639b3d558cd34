package hall

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"regexp"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// maxParties bounds the applications named on one contract.
const maxParties = 2_048

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// A Template is one published version of a template. Its name, which is a
// [contract.Template.Ref], stands for its source for good.
type Template struct {
	Name, Owner string
	Source      []byte
	Reading     gauge // from a leader's call to its proposal
	Unhurried   gauge // the same, when there is no queue

	parsed *contract.Template
}

// Parsed returns the template, ready to run.
func (t *Template) Parsed() *contract.Template { return t.parsed }

func (h *Hall) considerPublish(app *account, r *record.Request, work *Clock) (action, *Refusal) {
	for _, earlier := range h.Templates { // a repeat needs no parsing
		if bytes.Equal(earlier.Source, r.Body) {
			return nil, nil
		}
	}
	if building.exhausted(app.Building, h.At.Clock) {
		return nil, rationed
	}
	*work += contract.ParseWork(r.Body)
	parsed, err := contract.Parse(r.Body)
	if err != nil {
		return refuse(Invalid, "source", "%v", err)
	}
	name := parsed.Ref()
	switch versions := h.Versions(parsed.Name); {
	case len(versions) > 0 && versions[0].Owner != app.Name:
		return refuse(Conflict, "name", "%q belongs to %s; publish this template under a new name", parsed.Name, versions[0].Owner)
	case h.Templates[name] != nil:
		return refuse(Conflict, "version", "%s is published, and never changes; give this one version: %d", name, versions[len(versions)-1].parsed.Version+1)
	case app.Kept+templateBytes(r.Body) > maxKept:
		return nil, hoarding
	}
	return func() {
		app.Kept += templateBytes(r.Body)
		h.Templates[name] = &Template{Name: name, Owner: app.Name, Source: r.Body, Reading: firstReading, Unhurried: firstReading, parsed: parsed}
	}, nil
}

func (h *Hall) considerCreate(app *account, r *record.Request, work *Clock) (action, *Refusal) {
	template := h.Template(r.Subject)
	if template == nil {
		return refuse(NotFound, "template", "none is named %q; publish it first", r.Subject)
	}
	if building.exhausted(app.Building, h.At.Clock) {
		return nil, rationed
	}
	*work += Clock(len(r.Body)) * byteWork
	var policies []record.Policy
	if err := json.Unmarshal(r.Body, &policies); err != nil {
		return refuse(Invalid, "contracts", "send a JSON array of objects, each with an id and params")
	}
	made, kept := make(map[string]*Contract, len(policies)), 0
	for i, p := range policies {
		field := func(name string) string { return fmt.Sprintf("contracts[%d].%s", i, name) }
		if !validName.MatchString(p.ID) {
			return refuse(Invalid, field("id"), "use up to 128 letters, digits, dots, dashes and underscores")
		}
		if len(p.Askers)+len(p.Appellants) > maxParties {
			return refuse(Invalid, field("askers"), "name at most %d applications", maxParties)
		}
		c := &Contract{ID: p.ID, Template: template.Name, Owner: app.Name, Params: p.Params, Askers: p.Askers, Appellants: p.Appellants, template: template}
		earlier := h.Contracts[p.ID]
		if earlier == nil {
			earlier = made[p.ID]
		}
		if earlier != nil {
			if !earlier.sameTerms(c) {
				return refuse(Conflict, field("id"), "another contract is named %q; choose a new id", p.ID)
			}
			continue
		}
		if *work += policyWork + template.parsed.Work.Policy; *work > maxCreateWork {
			return refuse(Invalid, "contracts", "this template's are costly to make; send at most %d at a time", len(made))
		}
		var err error
		if c.terms, err = template.parsed.Bind(c.Params); err == nil {
			c.State, err = c.terms.InitialState()
		}
		if err != nil {
			return refuse(Invalid, field("params"), "%v", err)
		}
		made[p.ID], kept = c, kept+c.bytes()
	}
	switch {
	case len(made) == 0:
		return nil, nil
	case app.Kept+kept > maxKept:
		return nil, hoarding
	}
	return func() {
		app.Kept += kept
		for id, c := range made {
			h.Contracts[id] = c
		}
	}, nil
}

func (h *Hall) considerEnrol(admin *account, r *record.Request) (action, *Refusal) {
	var app record.Application
	switch err := json.Unmarshal(r.Body, &app); {
	case !admin.Admin:
		return refuse(Forbidden, "application", "only an administrator may enrol others")
	case err != nil:
		return refuse(Invalid, "body", "send a JSON object with a name, a key and an allowance")
	case !validName.MatchString(app.Name):
		return refuse(Invalid, "name", "use up to 128 letters, digits, dots, dashes and underscores")
	case !record.SoundKey(app.Key):
		return refuse(Invalid, "key", "send the %d bytes of an Ed25519 public key, in base64", ed25519.PublicKeySize)
	}
	if earlier := h.Accounts[app.Name]; earlier != nil {
		if !earlier.Dropped && earlier.Key.Equal(app.Key) && earlier.Allowance == app.Allowance && earlier.Admin == app.Admin {
			return nil, nil
		}
		return refuse(Conflict, "name", "another application is named %q; choose a new name", app.Name)
	}
	return func() { h.Accounts[app.Name] = &account{Application: app} }, nil
}
