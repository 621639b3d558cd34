package hall

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A node whose own queue is long refuses new questions. That is not enough: a
// lying node refuses nothing, and a burst is on the log before any queue shows
// it. What follows keeps such a load from holding questions open without end.

// weighLoad finds whether the network is swamped: more validators than could
// be lying have just said that they are far behind with their work.
func (h *Hall) weighLoad() {
	busy := 0
	for v := range h.Members {
		if at := h.Members[v].BusyAt; at > 0 && h.At.Clock-at <= record.UnableEvery {
			busy++
		}
	}
	if busy > ballot.Liars(len(h.Members)) {
		h.Swamped = h.At.Clock
	}
}

func (h *Hall) swamped() bool { return h.Swamped > 0 && h.At.Clock-h.Swamped <= record.UnableEvery }

// queued reports whether a ballot is only waiting its turn in a swamped
// network. Another leader, or more seats, would wait in the same queues.
func (h *Hall) queued(b *Ballot) bool {
	busy := 0
	for i := range b.Seats {
		if b.Seats[i].Trouble == record.Busy {
			busy++
		}
	}
	return h.swamped() && 3*busy > len(b.Seats)
}

// noteReading learns how long a leader took. A reading that may have queued
// stretches deadlines, but says nothing of how fast the models are.
func (h *Hall) noteReading(b *Ballot) {
	q, r := b.question, b.round
	if r.Reading < r.Began.Clock && h.At.Clock-r.Began.Clock <= h.timeToReveal() {
		return // it had its answer ready when it took over, so this is the deadline's own echo
	}
	took := h.At.Clock - r.Reading - q.quiet()
	h.Pace.observe(&q.docket.template.Reading, took)
	for i := range b.Seats {
		if b.Seats[i].Trouble != 0 {
			return
		}
	}
	if len(q.Rounds) == 1 && h.Swamped < q.Asked.Clock {
		h.Pace.observe(&q.docket.template.Unhurried, took)
	}
}

// hasten brings deadlines forward once half of a ballot's latest call has
// committed. They may have been stretched for a load that these seats do not
// show, and silent liars would use every second of them.
func (h *Hall) hasten(b *Ballot) {
	called, committed := b.Seats[b.Newest:], 0
	for i := range called {
		if called[i].Committed > 0 {
			committed++
		}
	}
	if 2*committed < len(called) {
		return
	}
	usual := 4*max(b.question.docket.template.Unhurried.Typical, time.Second) + b.question.quiet()
	for i := range b.Seats {
		seat := &b.Seats[i]
		if due := seat.Since + max(usual, 2*(h.At.Clock-seat.Since)); seat.Committed == 0 && seat.Trouble == 0 && due < seat.Due {
			seat.Due, b.Hastened = due, true
		}
	}
}

// lifetime is how long a question's ballots may take in all. Rounds and
// deadlines bound that too, but they multiply, and both stretch under load.
func (h *Hall) lifetime(q *Question) Clock {
	const readings = 25
	judging := max(3*(h.cfg.OutageLimit+q.quiet()), readings*q.docket.template.Unhurried.Typical)
	return judging + h.cfg.AppealWindow*Clock(h.cfg.MaxAppeals)
}

// age leaves out the time that a question has waited for its turn, on a
// contract that keeps submission order. That was another question's lifetime.
func (h *Hall) age(q *Question) Clock {
	age := h.At.Clock - q.Asked.Clock
	if q.Status == Accepted && q.terms.Template().InOrder {
		first := slices.IndexFunc(q.Rounds, func(r *Round) bool { return !r.Accepted.IsZero() })
		age -= q.Accepted.Clock - q.Rounds[first].Ballots[0].Decided.Clock
	}
	return age
}

// outlived ends a ballot's question if its lifetime is over. Where the network
// has not been swamped and validators are not divided, liars may be the cause,
// so a slow log, a window that censors held open, and an outage all earn more.
func (h *Hall) outlived(b *Ballot) bool {
	const steps = 60
	q := b.question
	switch age := h.age(q); {
	case !h.cfg.Rules.Climb || age < 3*h.cfg.OutageLimit || age < h.lifetime(q):
		return false
	case b.Kind == AppealBallot && !h.swamped() && h.At.Clock-b.Called.Clock < h.cfg.OutageLimit:
		return false // or a late appeal would void an outcome without one vote against it
	case h.Swamped >= q.Asked.Clock:
		h.giveUp(q, record.Busy.String())
	case q.splits() > 0:
		h.giveUp(q, "validators are split on the answer")
	case b.Stalled == 0 && age-h.heldOpen(q) >= max(h.lifetime(q), steps*h.Pace.Step.Typical):
		h.giveUp(q, "no answer was agreed in time")
	default:
		return false
	}
	return true
}

// heldOpen is how far past their windows a question's answers were first appealed.
func (h *Hall) heldOpen(q *Question) (held Clock) {
	for _, r := range q.Rounds {
		if len(r.Appeals) > 0 {
			held += max(r.Appeals[0].Filed.Clock-r.Accepted.Clock-h.cfg.AppealWindow, 0)
		}
	}
	return held
}
