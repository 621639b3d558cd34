package hall

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	maxParties = 2_048 // named on one contract
	maxJoined  = 32    // appeals on one answer, those that joined a hearing included
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// An account is an application and what it has used.
type account struct {
	record.Application
	budget
	Dropped bool // by a change of settings
	Open    int
	// Owed is when its lost appeals will have been forgiven. Each adds its
	// share of an hour, and an appeal that would pass the hour is refused.
	Owed Clock
}

func (a *account) appealCost() Clock { return time.Hour / Clock(max(a.Allowance, 1)) }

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

// An action is what taking a request does; nil if it has all been done before.
// Working it out alters nothing, so a refusal never leaves half of one behind.
type action func()

func refuse(code RefusalCode, field, format string, args ...any) (action, *Refusal) {
	return nil, &Refusal{Code: code, Field: field, Detail: fmt.Sprintf(format, args...)}
}

var (
	forged   = &Refusal{Unsigned, "signature", "it was not made by this application's key, for this network"}
	unheeded = &Refusal{Unsigned, "signature", "it was not checked, since this validator has carried too much to no effect; send it to another"}
	rationed = &Refusal{Full, "application", "it has used its share of the network's time; retry in a few seconds"}
	hoarding = &Refusal{Forbidden, "application", "its templates and contracts take all the room that one application may have"}
)

func (h *Hall) onRequest(carrier record.Validator, r *record.Request) {
	reply := Reply{Request: r.Digest()}
	switch r.Kind {
	case record.Ask:
		reply.Question = record.QuestionFor(r.App, r.Key)
	case record.Appeal:
		reply.Question, _ = record.ParseQuestionID(r.Subject)
	}
	var apply action
	var work Clock
	switch app := h.Accounts[r.App]; {
	case app == nil:
		_, reply.Refusal = h.consider(r, reply.Request, h.At.Height, &work)
	case !h.heeds(carrier, app, r, reply.Request):
		reply.Refusal = unheeded
	case !h.host.Signed(r, app.Key):
		reply.Refusal = forged
		h.charge(carrier, app, r.Kind, 0, true)
		app.Forged = h.debit(app.Forged, carrier, signatureWork)
	default:
		apply, reply.Refusal = h.consider(r, reply.Request, h.At.Height, &work)
		h.charge(carrier, app, r.Kind, work, apply == nil)
	}
	if apply != nil {
		apply()
	}
	h.out.NeedsSeal = h.out.NeedsSeal || reply.Refusal == nil
	h.out.Replies = append(h.out.Replies, reply)
}

// Vet returns what the next block would say to a request, its signature aside.
func (h *Hall) Vet(r *record.Request) *Refusal {
	_, refusal := h.consider(r, r.Digest(), h.At.Height+1, new(Clock))
	return refusal
}

// consider adds to work the price of what it does, and of what the action would do.
func (h *Hall) consider(r *record.Request, digest record.Digest, height uint64, work *Clock) (action, *Refusal) {
	if err := r.Check(); err != nil {
		return refuse(Invalid, "body", "%v", err)
	}
	app := h.Accounts[r.App]
	if app == nil {
		return refuse(Forbidden, "application", "none is named %q; have an administrator enrol it", r.App)
	} else if app.Dropped {
		return refuse(Forbidden, "application", "the validators have dropped %q from the network", r.App)
	}
	switch r.Kind {
	case record.Ask:
		return h.considerAsk(app, r, digest, height, work)
	case record.Appeal:
		return h.considerAppeal(app, r, digest, height)
	case record.Publish:
		return h.considerPublish(app, r, work)
	case record.Create:
		return h.considerCreate(app, r, work)
	default:
		return h.considerEnrol(app, r)
	}
}

// askedBy returns the request that asked a question, open or ended, as the
// block at height must see it. While a node replays the log, its archive also
// holds endings that have yet to happen.
func (h *Hall) askedBy(id record.QuestionID, height uint64) (record.Digest, bool) {
	if q := h.Questions[id]; q != nil {
		return q.Request, true
	}
	if height == h.At.Height {
		if i := slices.IndexFunc(h.out.Ended, func(q *Question) bool { return q.ID == id }); i >= 0 {
			return h.out.Ended[i].Request, true
		}
	}
	request, ended, ok := h.host.Archive.Ended(id)
	return request, ok && ended < height
}

func (h *Hall) considerAsk(app *account, r *record.Request, digest record.Digest, height uint64, work *Clock) (action, *Refusal) {
	id := record.QuestionFor(r.App, r.Key)
	if earlier, ok := h.askedBy(id, height); ok {
		if earlier != digest {
			return refuse(Conflict, "Idempotency-Key", "it was used for another question; send the same body, or use a new key")
		}
		return nil, nil
	}
	c := h.Contracts[r.Subject]
	switch {
	case c == nil:
		return refuse(NotFound, "contract", "none is named %q; create it first", r.Subject)
	case !c.mayAsk(app.Name):
		return refuse(Forbidden, "application", "the contract does not name %q among those who may ask", app.Name)
	case app.Open >= 4*(h.cfg.MaxOpen-len(h.Questions)):
		// Its limit shrinks with the room left, so one application can fill
		// four fifths of the hall and no more.
		return refuse(Full, "application", "it has %d questions open; retry when some have ended", app.Open)
	case h.swamped() || h.sealsFarBehind():
		return refuse(Full, "network", "its validators are far behind with their work; retry in a few seconds")
	case asking.exhausted(app.Asking, h.At.Clock):
		return nil, rationed
	}
	terms, err := h.prepared.ask(c, r)
	if err != nil {
		return refuse(Invalid, "args", "%v", err)
	}
	*work += c.template.parsed.Work.Question + Clock(len(r.Body))*byteWork
	return func() {
		app.Open++
		h.begin(&Question{ID: id, Request: digest, App: app.Name, Contract: c.ID, Args: r.Body, Asked: h.At, docket: c, terms: terms})
	}, nil
}

func (h *Hall) considerAppeal(app *account, r *record.Request, digest record.Digest, height uint64) (action, *Refusal) {
	id, err := record.ParseQuestionID(r.Subject)
	if err != nil {
		return refuse(NotFound, "id", "%v", err)
	}
	q := h.Questions[id]
	if q == nil {
		if _, ended := h.askedBy(id, height); ended {
			return refuse(TooLate, "id", "the question has ended; appeal while it is accepted")
		}
		return refuse(NotFound, "id", "no question has it")
	}
	for _, round := range q.Rounds {
		if slices.ContainsFunc(round.Appeals, func(a Appeal) bool { return a.Request == digest }) {
			return nil, nil
		}
	}
	joins := q.round().open(AppealBallot) != nil
	switch {
	case !q.docket.mayAppeal(app.Name):
		return refuse(Forbidden, "application", "the contract does not name %q among those who may appeal", app.Name)
	case q.OutcomeRound != len(q.Rounds):
		return refuse(TooLate, "id", "no answer stands yet; appeal once one is accepted")
	case !q.Appealable():
		return refuse(TooLate, "id", "the appeal window has closed")
	case joins && len(q.round().Appeals) >= maxJoined:
		return refuse(TooLate, "id", "an appeal is being heard already; wait for its verdict")
	case !joins && (app.Allowance < 1 || app.Owed+app.appealCost() > h.At.Clock+time.Hour):
		return refuse(NoAllowance, "application", "it may lose %d appeals an hour, and has used them; retry later", app.Allowance)
	}
	return func() {
		if !joins {
			app.Owed = max(app.Owed, h.At.Clock) + app.appealCost()
		}
		h.appeal(q, Appeal{Request: digest, App: app.Name, Reason: string(r.Body), Filed: h.At})
	}, nil
}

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
