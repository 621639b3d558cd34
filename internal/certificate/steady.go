package certificate

import (
	"errors"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A Reading is what a draw's seats voted in one hearing. A hearing that follows a split keeps
// that split's, so that a question which has joined only the second can still be counted against both.
type Reading struct {
	_     struct{} `cbor:",toarray"`
	Votes []record.Vote
	Seats []uint16 // see [Seat.Vote]
}

// Reading returns the hearing's votes so far.
func (h *Hearing) Reading() *Reading {
	r := &Reading{Votes: slices.Clip(h.Votes), Seats: make([]uint16, len(h.Seats))}
	for i := range h.Seats {
		r.Seats[i] = h.Seats[i].Vote
	}
	return r
}

// Split returns as much of the hearing that this one reads again as a count needs. It must have an earlier reading.
func (h *Hearing) Split(roster *Roster) *Hearing {
	split := &Hearing{ID: h.ID, Draw: h.Draw, Repeat: true, Votes: h.Earlier.Votes, Seats: make(Seats, 0, len(h.Earlier.Seats))}
	for i, v := range roster.Order(h.Draw, len(h.Earlier.Seats)) {
		split.Seats = append(split.Seats, Seat{Validator: v, Vote: h.Earlier.Seats[i]})
	}
	return split
}

// earlierCount is a hearing's earlier reading, as it counts for the same question.
type earlierCount struct {
	*Counter
	isSplit bool
}

// confirmSplit compares a count that has not passed with the split that it follows, if it follows one.
func (k *Counter) confirmSplit(t *count.Tally) {
	if k.h.Earlier == nil || t.Revealed == 0 || !t.MayConfirmSplit() {
		return
	}
	if k.earlier == nil {
		counter := NewCounter(k.q, k.asCase, k.h.Split(k.roster), k.roster)
		k.earlier = &earlierCount{counter, counter.Tally().State == count.Split}
	}
	if k.earlier.isSplit {
		k.input.ConfirmSplit(t, k.compare)
	}
}

// compare says how a seat's vote stands to the one that it gave in the earlier reading.
func (k *Counter) compare(seat int) count.Change {
	if seats := k.h.Earlier.Seats; seat >= len(seats) || seats[seat] == 0 {
		return count.FirstVote
	}
	was, is := k.earlier.voteOf(seat), k.voteOf(seat)
	// Sites that conflict may be passing a correction on, and a link or a site that is down may come back.
	isSettled := !is.Waits && is.lacks == contract.NoLink && is.Answer != contract.SourcesConflict
	if isSettled && !was.Waits && was.Ruling.Agrees(is.Ruling) && k.asCase.Alike(was.resolved, is.resolved) {
		return count.Steady
	}
	return count.Changed
}

// checkEarlier checks the reading that a hearing says it follows. If the question had not yet joined, only the seal vouches for its votes.
func (c Context) checkEarlier(q *Question, h *Hearing, roster *Roster) error {
	r, last := h.Earlier, len(q.Rounds)-1
	if r == nil {
		return nil
	}
	isSound := h.Repeat && len(r.Seats) <= roster.Size()
	var retaken Hearing
	for i, vote := range r.Votes {
		isSound = isSound && retaken.Take(c.Case.Template(), vote) == i+1
	}
	for _, place := range r.Seats {
		isSound = isSound && int(place) <= len(r.Votes)
	}
	if last >= 0 && !q.Rounds[last].Carried {
		isSound = isSound && q.Rounds[last].Count.Verdict == Repeated && same(q.Rounds[last].Hearing.Reading(), r)
	}
	if !isSound {
		return errors.New("the reading that it is compared with is not the one before it")
	}
	return nil
}
