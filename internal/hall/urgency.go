package hall

import "github.com/tallyhall/tallyhall/internal/ballot"

// Most ballots are sized for thrift: a second call of seats is rare, and costs
// one question a few seconds. The longest waits come where those seconds are
// added to others, so that is where spare seats and spare model calls go.

// busyDocket is how many outcomes a contract has open when, as a rule, one of them is in dispute.
const busyDocket = 32

// urgent reports whether a question's wait will be long even if all goes well.
// On a busy contract it will wait behind others, and others behind it. And where
// a model compares the answers, every seat needs two calls, one after the other.
func (q *Question) urgent() bool {
	return len(q.contract.Docket) > busyDocket || q.asCase.Template().Judged()
}

// spendsOn reports whether a ballot gets spare seats. None does while the network
// is short of processors or models: dockets grow then, and seats are the cause.
func (h *Hall) spendsOn(b *Ballot) bool {
	sealsLate := len(h.Unsealed) > 0 && h.At.Height-h.Unsealed[0].Height > usualSealing
	return b.question.urgent() && !sealsLate && !h.Pace.strained() && !h.swamped()
}

// firstCall returns how many seats a ballot starts with.
func (h *Hall) firstCall(b *Ballot) int {
	forecast := h.forecast()
	if b.Kind == CommitteeBallot {
		forecast.Caution = 0
	}
	seats := forecast.Next(b.Ladder, nil)
	if h.spendsOn(b) && b.Kind != AppealBallot { // an appeal has seats to spare already
		seats = b.Ladder.Roomier(seats)
	}
	if b.Kind == CommitteeBallot {
		// Every question pays for this call, so it is kept small even when many
		// seats are failing: that is when the models can least afford it.
		return min(seats, b.Ladder.Beyond(h.cfg.Committee).Passable()[0].Seats)
	}
	return seats
}

// nextCall returns how many seats a ballot climbs to.
func (h *Hall) nextCall(b *Ballot, tally ballot.Tally) int {
	forecast := h.forecast()
	if h.spendsOn(b) {
		forecast.Caution = ballot.Careful
	}
	return forecast.Next(b.Ladder, tally)
}
