package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// IsPassedOver reports whether the draw of a question's next appeal is known, and gives none of the first so many seats to a validator that this kernel serves.
func (k *Kernel) IsPassedOver(id record.QuestionID, seats int) bool {
	draw, known := k.NextDraw(id)
	return known && !slices.ContainsFunc(k.Roster().AppendOrder(make([]record.Validator, 0, seats), draw, seats), k.host.Serves)
}

// Foresee returns the hearing that an appeal would have if it were filed now, or nil if its draw is not known. The hearing has no
// number, and a copy of the question waits on it. Nothing changes, since nodes hear of an appeal at different moments, or not at all.
func (k *Kernel) Foresee(id record.QuestionID, a certificate.Appeal, payer string) *Hearing {
	draw, known := k.NextDraw(id)
	if !known {
		return nil
	}
	q := new(*k.questions[id])
	r := &q.state.Record
	a.Filed, r.Appeals = k.state.Now, slices.Clip(r.Appeals)
	r.File(a)
	subject, err := q.asked.WithLinks(r.Cited()).MarkedSubject()
	if err != nil || k.host.Books.NeedsMove(r) != "" {
		return nil
	}
	q.folder = new(*q.folder)
	(&Kernel{View: k.View}).recall(q, &subject) // It needs room of its own to work in, and notes in the folder what it has read.

	h := &Hearing{caller: payer}
	h.state.Record, h.state.Origin = certificate.Hearing{Subject: subject.Key, Called: k.state.Now, Draw: draw}, q.origin()
	h.state.Origin.Subject, h.state.Origin.LinksDue, h.waiting = subject.Subject, q.LinksDue(), []*Question{q}
	h.noteOrigin()
	h.furnish(k.Roster(), q.asked)
	return h
}
