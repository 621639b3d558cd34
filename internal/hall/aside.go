package hall

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Under [Rules.Aside], proposals, commitments and reveals pass among a ballot's
// seats, and only its result goes on the log.
//
// This is for the simulator only. The one hall stands in for every ballot's
// coordinator, so it shows the best case: all seats see the same exchange, and
// no coordinator is slow or lies. Deadlines still fall at blocks.

// A Result is a ballot's verdict on its way to the log, with the signed votes.
type Result struct {
	Votes int

	ballot  *Ballot
	verdict ballot.Verdict
	rung    int
	posted  Clock
}

// Overhear takes what seats have said to each other since it was last called.
// It returns their duties, and the results to put on the log.
func (h *Hall) Overhear(batches []record.Verified) ([]Duty, []*Result) {
	for _, batch := range batches {
		h.onBatch(batch)
	}
	h.steerBallots()
	duties, results := h.out.Duties, h.out.Results
	h.out.Duties, h.out.Results = nil, nil // the other effects wait for the next block
	return duties, results
}

// post ends a ballot's exchange. Nothing follows from it until it is on the log.
func (h *Hall) post(b *Ballot, verdict ballot.Verdict, rung int) {
	agree, differs, moved := b.votes()
	b.posted = true
	delete(h.ballots, b.ID)
	for _, seat := range b.Seats {
		if seat.Closed == 0 {
			h.assign(b, Release, seat.Validator)
		}
	}
	h.out.Results = append(h.out.Results, &Result{agree + differs + moved, b, verdict, rung, h.At.Clock})
}

func (h *Hall) onResult(r *Result) {
	h.Pace.observe(&h.Pace.Step, h.At.Clock-r.posted)
	if r.ballot.Verdict == ballot.Open {
		h.conclude(r.ballot, r.verdict, r.rung)
	}
}
