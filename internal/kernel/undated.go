package kernel

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/prefetch"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A faulty proposer can date its own block a few seconds back, so a question takes its date from the block after the one that carries it.
// Its draw need not wait for that. But the next proposer has the seal, and so knows the draw as it chooses the date.
//
// Invariant: the date has no say in whether a question is taken, or in a draw that is known when the date is chosen. A question that
// has a hearing before its date would have had that very hearing on any date. Any other gets its hearing with its date, as if it had
// been asked then: a draw that nobody knows yet, or else an earlier hearing, on which it needs a sure count.

// AskUndated is [Kernel.Ask] for a question that came in this very block. No reader sees it until [Kernel.Date].
func (k *Kernel) AskUndated(asked certificate.Question, c *contract.Case, size int, headStart certificate.Clock, forOwner bool) {
	q := k.enrol(asked, c, size, headStart, forOwner)
	q.undated, k.state.Undated = true, append(k.state.Undated, asked.ID)
	if c.IsTimeless() && !q.isPlacedAsAsked() {
		k.hear(q)
	}
}

// awaitsDate reports whether a question may not join a hearing yet. Whether an earlier block's is recent enough turns on the date.
func (q *Question) awaitsDate(h *Hearing) bool {
	return q.undated && h != nil && h.Called().Height < q.state.Record.Asked.Height
}

// Date gives this block's date to the questions that the last one carried. It must come before any other question is asked by a request.
func (k *Kernel) Date() {
	k.out.Dated, k.state.Undated = k.state.Undated, roomLike(k.state.Undated)
	dated := make([]*Question, len(k.out.Dated))
	prefetch.Each(len(dated),
		func(i int) { dated[i] = k.questions[k.out.Dated[i]]; dated[i].fetchPatience() },
		func(i int) { dated[i].fetchDating() },
		func(i int) { k.date(dated[i]) })
}

func (k *Kernel) date(q *Question) {
	r, date := &q.state.Record, time.UnixMilli(k.state.Now.Unix)
	q.undated, r.Asked.Unix, k.out.NeedsSeal = false, k.state.Now.Unix, true
	if q.asked.IsTimeless() {
		q.asked.Date(date)
	} else {
		q.asked = k.host.Books.Case(r)
	}
	if h := q.hearing; h == nil {
		r.Asked = k.state.Now
		k.begin(q)
	} else if asker := h.state.Origin.Asker; asker.ID == r.ID {
		asker.Asked = r.Asked
		h.asked.Date(date)
	}
}

// IsUndated reports whether a question came in the latest block, and so has yet to get its date.
func (k *View) IsUndated(id record.QuestionID) bool {
	q := k.questions[id]
	return q != nil && q.undated
}
