package hall

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// A Retracing brings a hall from its checkpoint up to the network's last seal, when a replay would not get there.
// It counts no vote. It is given the requests that have receipts and the results that were sealed, so the cause of the divergence does not matter.
//
// The hall's clock all but stands still, as it does while the log has halted. What is still open afterward is heard again, as after an upgrade.
type Retracing struct {
	hall    *Hall
	interim *kernel.Interim
	from    certificate.Moment
	date    int64 // of the question that is being taken
}

// Retrace begins one. The hall must not be used until that has finished.
func (h *Hall) Retrace() *Retracing {
	h.books.KeepAgreed(h.steering.Agreed())
	interim := h.kernel.Dissolve()
	h.view = interim.View()
	return &Retracing{hall: h, interim: interim, from: h.clock.Now}
}

// Reach moves on to a later block, and takes its change of epoch and its greetings.
func (t *Retracing) Reach(block Block) {
	h, height, at, change := t.hall, block.Height, block.Time, block.Change
	h.clock.Now = certificate.Moment{Height: height, Clock: h.clock.Now.Clock + time.Nanosecond, Unix: at.UnixMilli()}
	t.interim.Reach(h.clock.Now)
	// Rations go by the time that had really passed, or they would refuse what they once allowed.
	h.books.Reach(accounts.Now{Height: height, Clock: t.from.Clock + max(at.Sub(time.UnixMilli(t.from.Unix)), 0) + mostTick, Unix: at.UnixMilli()})
	if change != nil {
		h.cfg = change.Config
		h.books.Adopt(h.cfg.accounts())
		t.interim.Change(h.cfg.Roster(), change.NewKeys)
	}
	for _, batch := range block.Batches {
		h.books.Regreet(batch.Batch)
	}
}

// Retake takes a request again if the block has its receipt, which isSealed looks for. A question gets the given date.
func (t *Retracing) Retake(r *record.Request, date time.Time, isSealed func(accounts.Reply) bool) bool {
	t.date = date.UnixMilli()
	return t.hall.books.Retake(r, retaken{t}, func(reply accounts.Reply) bool {
		if r.Kind != record.Ask && r.Kind != record.Appeal {
			reply.Until = r.Until
			return isSealed(reply)
		}
		return t.hasReceipt(r, reply, isSealed)
	})
}

// Answered reports whether the block has the receipt of a question or an appeal that [Retracing.Retake] did not take.
// Such a request repeated a question, or appealed an answer that the checkpoint does not have.
func (t *Retracing) Answered(r *record.Request, isSealed func(accounts.Reply) bool) bool {
	return (r.Kind == record.Ask || r.Kind == record.Appeal) && t.hasReceipt(r, accounts.Reply{Request: r.Digest()}, isSealed)
}

// hasReceipt tries each way in which the question may have stood, since only the votes would tell which it was.
func (t *Retracing) hasReceipt(r *record.Request, reply accounts.Reply, isSealed func(accounts.Reply) bool) bool {
	return isSealed(reply) || slices.ContainsFunc(t.owners(r), func(owner string) bool {
		pending := reply
		pending.Owner, pending.Until = owner, r.Until
		accepted := pending
		accepted.Accepted = true
		return isSealed(pending) || isSealed(accepted)
	})
}

// owners returns those that the contract of a request's question may have.
func (t *Retracing) owners(r *record.Request) []string {
	if r.Kind == record.Appeal {
		return t.hall.books.Applications()
	} else if c := t.hall.books.Peek(r.Subject); c != nil {
		return []string{c.Owner}
	}
	return []string{r.App} // It is a one-off.
}

// Spend keeps a signed request that had no receipt from being taken later. Its sender may have been told of a refusal.
func (t *Retracing) Spend(r *record.Request) {
	books := t.hall.books
	if key, live := books.Key(r.App, r.Signer); live && r.Until != 0 && r.Check() == nil && t.hall.host.Signed(r, key.Public) {
		_ = books.Load(&stream.Untaken{App: r.App, Signer: r.Signer, Request: r.Digest(), Until: r.Until}) // It knows that entry.
	}
}

// End takes the vote record of a sealed result, and has its policy pay just what that says.
func (t *Retracing) End(ended *certificate.Question) error {
	h := t.hall
	if c := h.books.Peek(ended.Contract); c == nil || len(c.History) < ended.Version || len(c.Moves) < ended.Edition.Moves {
		return fmt.Errorf("question %s has a result under terms of %s that could not be taken again", ended.ID, ended.Contract)
	}
	h.books.PlaceThrough(ended.Contract, ended.Position)
	if ended.Status == certificate.Final {
		c, err := ledger{h.books}.TryCase(ended)
		if err != nil {
			return fmt.Errorf("question %s has a result, and no longer fits its policy: %w", ended.ID, err)
		}
		h.tellStanding(ended)
		h.books.SettleAs(new(seenAskOf(ended, c)), ended.Outcome().Ruled(c.Template()), ended.Paid)
	}
	open := t.interim.Record(ended.ID)
	if open == nil { // The network asked it by itself, since the checkpoint.
		h.books.Enter(ended.Contract)
	} else {
		for _, a := range open.Appeals {
			if a.Result == certificate.Undecided {
				h.books.Appealed(a.App, ledger{h.books}.Payer(open), false)
			}
		}
		t.interim.Remove(ended.ID)
		h.books.Closed(askOf(open, nil, 0))
	}
	h.tellOutcome(ended)
	return nil
}

// IsOpen reports whether a question has yet to get its result.
func (t *Retracing) IsOpen(id record.QuestionID) bool { return t.interim.Record(id) != nil }

// Finish leaves the hall whole, at the last block that it has reached. Validators' standing starts afresh.
func (t *Retracing) Finish() {
	h, now := t.hall, t.hall.clock.Now
	h.clock = clock{Now: now, Voted: now.Unix, Tick: firstTick, Beat: firstTick}
	h.books.Reach(h.clock.forBooks())
	h.books.Forgive()
	h.kernel = t.interim.Finish()
	h.steering = steering.New(h.kernel, h.cfg.Steering)
	h.steering.Timesheet = &h.books.Timesheet
}

// retaken is an [intake] for a retracing. It finds room for every question.
type retaken struct{ *Retracing }

func (t retaken) Asked(id record.QuestionID, request record.Digest) (same bool, contract string, ok bool) {
	if q := t.interim.Record(id); q != nil {
		return q.Request == request, q.Contract, true
	}
	same, ok = t.hall.host.Archive.Ended(id, request)
	return same, "", ok
}

func (t retaken) Stands(id record.QuestionID) (owner string, accepted bool) {
	if q := t.interim.Record(id); q != nil {
		return q.Owner, q.Status == certificate.Accepted
	}
	return "", false
}

func (t retaken) RefutesRuling(*accounts.Ask) bool { return false }

func (t retaken) ConsiderAsk(ask *accounts.Ask) (accounts.Action, *accounts.Refusal) {
	h := t.hall
	return func() {
		q := questionOf(ask, h.limits(ask))
		q.Earlier, q.Joint = h.books.Enter(ask.Contract)
		if q.Asked = h.clock.Now; ask.Given == nil {
			q.Asked.Unix = t.date
			h.books.LookBackSoon(askOf(&q, nil, 0))
		}
		t.interim.Ask(q, ask.Case, ask.Given, ask.Size)
	}, nil
}

func (t retaken) ConsiderAppeal(a *accounts.Appeal) (accounts.Action, *accounts.Refusal) {
	q := t.interim.Record(a.Question)
	return t.hall.considerAppeal(q, a, func(appeal certificate.Appeal) {
		t.interim.Appeal(q.ID, appeal)
		t.hall.carryAppeal(q, len(q.Appeals))
	})
}
