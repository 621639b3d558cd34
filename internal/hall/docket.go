package hall

import (
	"bytes"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Contract is a template with fixed terms, and the state that its final
// outcomes have left.
//
// Invariant: State changes only when the first question on the docket becomes
// final. An outcome that is past all challenge therefore still waits for those
// ahead of it: what it is paid depends on the cover that they leave. It never
// has to be judged again, since judging does not look at State.
type Contract struct {
	_                   struct{} `cbor:",toarray"`
	ID, Template, Owner string
	Params              []byte
	Askers, Appellants  []string

	State     []byte
	Positions uint64              // handed out so far
	Docket    []record.QuestionID // accepted and not ended, by position
	Line      []record.QuestionID // not yet accepted, by submission; only if the template asks for that order

	template *Template
	terms    *contract.Terms
}

func (c *Contract) bind(t *Template) (err error) {
	c.template = t
	c.terms, err = t.parsed.Rebind(c.Params)
	return err
}

func (c *Contract) sameTerms(d *Contract) bool {
	return c.Template == d.Template && c.Owner == d.Owner && bytes.Equal(c.Params, d.Params) &&
		slices.Equal(c.Askers, d.Askers) && slices.Equal(c.Appellants, d.Appellants)
}

func (c *Contract) mayAsk(app string) bool { return app == c.Owner || slices.Contains(c.Askers, app) }

func (c *Contract) mayAppeal(app string) bool {
	return c.mayAsk(app) || slices.Contains(c.Appellants, app)
}

func (c *Contract) place(q *Question) {
	c.Positions++
	q.Position = c.Positions
	c.Docket = append(c.Docket, q.ID)
	c.Line = without(c.Line, q.ID)
}

// without removes id. An emptied list is nil, as it is after a restore.
func without(ids []record.QuestionID, id record.QuestionID) []record.QuestionID {
	switch i := slices.Index(ids, id); {
	case i < 0:
		return ids
	case len(ids) == 1:
		return nil
	case i == 0:
		return ids[1:]
	default:
		return slices.Delete(ids, i, i+1)
	}
}

// acceptInTurn accepts a proposal that its committee has passed, unless its
// contract keeps submission order and an earlier question is still pending.
func (h *Hall) acceptInTurn(q *Question) {
	if q.Status == Pending && q.asCase.Template().InOrder {
		h.advanceLine(q.contract)
	} else {
		h.accept(q)
	}
}

func (h *Hall) advanceLine(c *Contract) {
	for len(c.Line) > 0 {
		q := h.Questions[c.Line[0]]
		if q.round().Ballots[0].Verdict != ballot.Passed {
			return
		}
		h.accept(q)
	}
}

// ripe reports whether an outcome is past all challenge. Only votes can end a
// ballot in its favour, so a window that merely runs out finalizes no payout.
func (q *Question) ripe() bool {
	r := q.round()
	return q.OutcomeRound == len(q.Rounds) && r.Window == nil &&
		!slices.ContainsFunc(r.Ballots, func(b *Ballot) bool { return b.Verdict == ballot.Open })
}

// settle makes outcomes final, in position order, for as long as they are ripe.
func (h *Hall) settle(c *Contract) {
	for len(c.Docket) > 0 {
		q := h.Questions[c.Docket[0]]
		if !q.ripe() {
			return
		}
		outcome := q.Outcome()
		state, paid, err := q.asCase.Settle(c.State, outcome.parsed, outcome.Award)
		if err != nil {
			q.Reason = "the contract failed: " + err.Error()
			h.end(q, Undetermined)
			continue
		}
		c.State, q.Paid = state, paid
		h.end(q, Final)
	}
}

// giveUp ends a question as undetermined, and lets those behind it go on.
func (h *Hall) giveUp(q *Question, reason string) {
	if len(q.Rounds) > 0 {
		h.closeRound(q.round())
	}
	q.Reason = reason
	h.end(q, Undetermined)
	h.advanceLine(q.contract)
	h.settle(q.contract)
}

func (h *Hall) end(q *Question, status Status) {
	q.Status, q.Ended = status, h.At
	q.contract.Docket = without(q.contract.Docket, q.ID)
	q.contract.Line = without(q.contract.Line, q.ID)
	h.Accounts[q.App].Open--
	delete(h.Questions, q.ID)
	h.out.Ended = append(h.out.Ended, q)
	h.out.NeedsSeal = true
}

// WaitsBehind returns the first dispute ahead of q on its contract or, if
// there is none, the first question ahead of it; nil if it is first.
func (h *Hall) WaitsBehind(q *Question) *Question {
	ahead := q.contract.Docket
	if q.Status == Pending {
		ahead = q.contract.Line
	}
	ahead = ahead[:max(slices.Index(ahead, q.ID), 0)]
	for _, id := range ahead {
		if other := h.Questions[id]; other.Disputed() {
			return other
		}
	}
	if len(ahead) > 0 {
		return h.Questions[ahead[0]]
	}
	return nil
}
