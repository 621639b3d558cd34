package hall

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// maxJoined bounds the appeals on one answer, those that joined a hearing included.
const maxJoined = 32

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
	case h.Shut():
		return refuse(Full, "network", "its validators are far behind with their work; retry in a few seconds")
	case asking.exhausted(app.Asking, h.At.Clock):
		return nil, rationed
	}
	asCase, err := h.prepared.ask(c, r)
	if err != nil {
		return refuse(Invalid, "args", "%v", err)
	}
	*work += c.template.parsed.Work.Question + Clock(len(r.Body))*byteWork
	return func() {
		app.Open++
		h.begin(&Question{ID: id, Request: digest, App: app.Name, Contract: c.ID, Args: r.Body, Asked: h.At, contract: c, asCase: asCase})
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
	case !q.contract.mayAppeal(app.Name):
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
