package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A docket holds the open questions of one contract.
//
// Invariant: the contract's state changes only when the first question on the docket
// becomes final. An outcome that is past all challenge therefore still waits for
// those ahead of it: what it is paid depends on the cover that they leave.
type docket struct {
	_        struct{} `cbor:",toarray"`
	Template string
	Open     int
	Docket   []record.QuestionID // accepted and not ended, by position
	Line     []record.QuestionID // not yet accepted, by submission; only if the template asks for that order

	template *readings
}

// readings are how long a template's questions take to read.
type readings struct {
	Reading   gauge // from a leader's call to its proposal
	Unhurried gauge // the same, when there is no queue
}

func (h *Hall) docketOf(q *Question) *docket {
	name := q.asCase.Template().Ref()
	if h.Readings[name] == nil {
		h.Readings[name] = &readings{firstReading, firstReading}
	}
	if h.Dockets[q.Contract] == nil {
		h.Dockets[q.Contract] = &docket{Template: name}
	}
	d := h.Dockets[q.Contract]
	d.template = h.Readings[name]
	return d
}

func (h *Hall) place(q *Question) {
	q.Position = h.books.Place(q.Contract)
	q.contract.Docket = append(q.contract.Docket, q.ID)
	q.contract.Line = without(q.contract.Line, q.ID)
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

func (h *Hall) advanceLine(c *docket) {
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
func (h *Hall) settle(c *docket) {
	for len(c.Docket) > 0 {
		q := h.Questions[c.Docket[0]]
		if !q.ripe() {
			return
		}
		settled, err := h.books.Settle(&q.Ask, q.Outcome().parsed)
		if err != nil {
			q.Reason = "the contract failed: " + err.Error()
			h.end(q, Undetermined)
			continue
		}
		q.Paid = settled.Paid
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
	q.Bound = h.books.Binding(&q.Ask, 0)
	h.books.Ended(&q.Ask)
	q.contract.Open--
	if q.contract.Open == 0 {
		delete(h.Dockets, q.Contract)
	}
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
