package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// maxJoined bounds the appeals on one answer, those that joined a hearing included.
const maxJoined = 32

// Vet returns what the next block would say to a request, its signature aside.
func (h *Hall) Vet(r *record.Request) *Refusal { return h.books.Vet(r, intake{h}) }

// VetApart is [Hall.Vet] in two steps, of which the second may run beside Apply.
func (h *Hall) VetApart(r *record.Request) (finish func(locked func(look func())) *Refusal) {
	return h.books.VetApart(r, intake{h})
}

// An intake is the hall, as its books see it.
type intake struct{ *Hall }

// Asked must allow for a node that replays the log, whose archive also holds
// endings that have yet to happen.
func (h intake) Asked(id record.QuestionID, height uint64) (request record.Digest, contract string, ok bool) {
	if q := h.Questions[id]; q != nil {
		return q.Request, q.Contract, true
	}
	if height == h.At.Height {
		if i := slices.IndexFunc(h.out.Ended, func(q *Question) bool { return q.ID == id }); i >= 0 {
			return h.out.Ended[i].Request, "", true
		}
	}
	request, ended, ok := h.host.Archive.Ended(id)
	return request, "", ok && ended < height
}

func (h intake) ConsiderAsk(ask *accounts.Ask) (accounts.Action, *Refusal) {
	if h.Shut() {
		return accounts.Refuse(Full, "network", "its validators are far behind with their work; retry in a few seconds")
	}
	return func() {
		q := &Question{ID: ask.ID, Request: ask.Request, App: ask.App, Contract: ask.Contract, Args: ask.Args, Ask: *ask, Asked: h.At, asCase: ask.Case}
		q.contract = h.docketOf(q)
		q.contract.Open++
		h.begin(q)
	}, nil
}

func (h intake) ConsiderAppeal(a *accounts.Appeal) (accounts.Action, *Refusal) {
	q := h.Questions[a.Question]
	for _, round := range q.Rounds {
		if slices.ContainsFunc(round.Appeals, func(earlier Appeal) bool { return earlier.Request == a.Request }) {
			return nil, nil
		}
	}
	joins := q.round().open(AppealBallot) != nil
	switch {
	case q.OutcomeRound != len(q.Rounds):
		return accounts.Refuse(TooLate, "id", "no answer stands yet; appeal once one is accepted")
	case !q.Appealable():
		return accounts.Refuse(TooLate, "id", "the appeal window has closed")
	case joins && len(q.round().Appeals) >= maxJoined:
		return accounts.Refuse(TooLate, "id", "an appeal is being heard already; wait for its verdict")
	}
	return func() {
		if joins {
			h.books.Refund(a.App)
		}
		h.appeal(q, Appeal{Request: a.Request, App: a.App, Text: a.Text, Filed: h.At})
	}, nil
}
