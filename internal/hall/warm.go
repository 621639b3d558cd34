package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// At full size the hall is far larger than a processor's cache, and most of its
// time would go in following pointers, one miss after another. A processor can
// wait for a dozen misses at once if none depends on another. So before the hall
// works through some ballots it reads a little of each, one level of pointers at
// a time. Nothing here has any effect but on speed.

// warmAtOnce is enough ballots to keep the memory busy, and few enough to stay in the cache.
const warmAtOnce = 64

type warmer struct {
	ballots []*Ballot
	seats   []*Seat
	sum     int // of what was read, so that the compiler keeps the reads
}

// warmVotes reads what a batch's commitments and reveals will need.
func (h *Hall) warmVotes(batch *record.Batch) {
	ballots, sum := h.warmer.ballots[:0], 0
	for i := range batch.Reveals {
		ballots = append(ballots, h.ballots.find(batch.Reveals[i].Ballot))
	}
	for i := range batch.Commits {
		ballots = append(ballots, h.ballots.find(batch.Commits[i].Ballot))
	}
	ballots = slices.DeleteFunc(ballots, func(b *Ballot) bool { return b == nil })
	for _, b := range ballots {
		sum += len(b.seated) + len(b.Seats) + int(b.Kind) + int(b.asked)
	}
	for _, b := range ballots {
		for i := 0; i < len(b.seated); i += 32 {
			sum += int(b.seated[i])
		}
		sum += int(b.round.Leader)
	}
	seats := h.warmer.seats[:0]
	for _, b := range ballots { // a search is full of branches, so it must not wait for a miss
		if seat := b.seatOf(batch.From); seat != nil {
			seats = append(seats, seat)
		}
	}
	for _, seat := range seats {
		sum += int(seat.Validator) + int(seat.Vote) + int(seat.Due)
	}
	for _, b := range ballots {
		if p := b.round.Proposal; p != nil {
			sum += int(p.digest[0])
		}
	}
	h.warmer.seats = seats
	h.warmer.ballots, h.warmer.sum = ballots, sum
}

// warmSteering reads what steering will need of these ballots.
func (h *Hall) warmSteering(live []*Ballot) {
	ballots, sum := h.warmer.ballots[:0], 0
	for _, b := range live {
		if b.wakes(h.At.Clock) {
			ballots = append(ballots, b)
		}
	}
	for _, b := range ballots {
		sum += len(b.Seats) + len(b.Ladder) + int(b.Kind) + int(b.Due) + int(b.Called.Clock)
		sum += int(b.round.Leader) + len(b.round.Ballots) + int(b.round.Accepted.Clock)
		sum += int(b.question.Status) + len(b.question.Rounds) + int(b.question.Ended.Clock)
	}
	for _, b := range ballots {
		for i := range b.Seats {
			sum += int(b.Seats[i].Validator) + int(b.Seats[i].Due)
		}
		q := b.question
		sum += len(q.contract.Docket) + b.Ladder[0].Seats + b.Ladder.Top().Seats + q.asCase.Template().Version + int(q.round().End)
	}
	h.warmer.ballots, h.warmer.sum = ballots, sum
}

// warmWindows reads what the first of these windows will need.
func (h *Hall) warmWindows(windows []openWindow) {
	var questions [warmAtOnce]*Question
	found, sum := questions[:0], 0
	for _, w := range windows[:min(len(windows), warmAtOnce)] {
		if q := h.Questions[w.Question]; q != nil {
			found = append(found, q)
		}
	}
	for _, q := range found {
		sum += len(q.Rounds) + len(q.contract.Docket) + q.asCase.Template().Version
	}
	for _, q := range found {
		sum += len(q.round().Ballots) + int(q.round().Leader) + int(q.round().End)
	}
	for _, q := range found {
		if r := q.round(); r.Window != nil {
			sum += int(r.Window.Opened.Height) + int(r.Ballots[0].Verdict) + int(r.Proposal.Award)
		}
	}
	h.warmer.sum = sum
}
