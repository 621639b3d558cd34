package hall

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// assign hands a validator a duty, if this hall serves it.
func (h *Hall) assign(b *Ballot, kind DutyKind, v record.Validator) {
	if !h.host.Serves(v) {
		return
	}
	if b.matter == nil || b.matter.Proposal != b.round.Proposal {
		b.matter = b.describe()
	}
	h.out.Duties = append(h.out.Duties, b.duty(kind, v, b.matter))
}

func (b *Ballot) describe() *Matter {
	q, r := b.question, b.round
	return &Matter{
		Ballot: b.ID, Class: b.Kind, Question: q.ID, App: q.App, Contract: q.Contract, Args: q.Args, Case: q.asCase,
		Leader: r.Leader, Proposal: r.Proposal, Draw: b.Draw, Ladder: b.Ladder,
		Asked: q.Asked.Clock, Began: r.Reading, Tried: q.tried(), Upset: q.upsets(), Docket: len(q.contract.Docket), Urgent: q.urgent(),
	}
}

// tried counts the proposals of a question's earlier rounds.
func (q *Question) tried() (n int) {
	for _, r := range q.Rounds[:len(q.Rounds)-1] {
		if r.Proposal != nil {
			n++
		}
	}
	return n
}

func (b *Ballot) duty(kind DutyKind, v record.Validator, m *Matter) Duty {
	duty := Duty{Kind: kind, To: v, Matter: m}
	if kind == Reveal {
		duty.Commitment = b.seatOf(v).Commitment
	}
	return duty
}

// Duties returns all that a validator still owes, for a judge that is starting.
func (h *Hall) Duties(v record.Validator) []Duty {
	var duties []Duty
	for _, b := range h.live {
		switch seat := b.seatOf(v); {
		case b.Verdict != ballot.Open, seat != nil && h.rekeyedSince(b, v):
		case b.round.Proposal == nil && b.round.Leader == v:
			duties = append(duties, b.duty(Lead, v, b.describe()))
		case seat != nil && seat.Committed == 0:
			duties = append(duties, b.duty(Sit, v, b.describe()))
		case seat != nil && seat.Closed > 0 && seat.Revealed == 0:
			duties = append(duties, b.duty(Reveal, v, b.describe()))
		}
	}
	return duties
}

// alert asks everyone to watch a question's pages, since anyone may be
// called to audit it, or the next like it. It changes nothing about the ballot.
func (h *Hall) alert(b *Ballot, from record.Validator) {
	if b.Alerted {
		return
	}
	b.Alerted = true
	matter := b.describe()
	for v := range record.Validator(len(h.Members)) {
		if h.host.Serves(v) {
			h.out.Duties = append(h.out.Duties, Duty{Kind: Watch, To: v, From: from, Matter: matter})
		}
	}
}
