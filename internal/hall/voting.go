package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// seatIn returns a validator's seat in an open ballot. Records for any other
// are late or junk, and are skipped.
func (h *Hall) seatIn(id record.BallotID, v record.Validator) (*Ballot, *Seat) {
	if b := h.ballots.find(id); b != nil && !h.rekeyedSince(b, v) {
		return b, b.seatOf(v)
	}
	return nil, nil
}

// expectCommit shows a seat the proposal, and starts waiting for its commitment.
func (h *Hall) expectCommit(b *Ballot, seat *Seat) {
	if !h.rekeyedSince(b, seat.Validator) {
		seat.Due = h.commitDue(b, seat)
		h.assign(b, Sit, seat.Validator)
	}
}

// onCommit takes a seat's first commitment.
func (h *Hall) onCommit(from record.Validator, c record.Commit) {
	b, seat := h.seatIn(c.Ballot, from)
	switch {
	case seat == nil || b.round.Proposal == nil:
	case seat.Committed == 0:
		seat.Committed, seat.Commitment = h.At.Height, c.Commitment
		seat.Due, seat.Overdue, seat.Trouble = 0, false, 0
		h.noteWork(from)
		b.touched = true
	case seat.Commitment != c.Commitment:
		h.convict(from, "two commitments", b.ID, seat.Committed, c)
	}
}

// closeCommitments lets the seats that have committed reveal.
func (h *Hall) closeCommitments(b *Ballot) {
	for i := range b.Seats {
		if seat := &b.Seats[i]; seat.unclosed() {
			seat.Closed, seat.Since, seat.Due = h.At.Height, h.At.Clock, h.At.Clock+h.timeToReveal()
			h.assign(b, Reveal, seat.Validator)
		}
	}
}

func (s Seat) unclosed() bool { return s.Committed > 0 && s.Closed == 0 }

// onReveal counts a vote if it opens its sender's commitment.
func (h *Hall) onReveal(from record.Validator, r record.Reveal) {
	b, seat := h.seatIn(r.Ballot, from)
	if seat == nil || seat.Closed == 0 || seat.Revealed > 0 {
		return
	}
	if !slices.Contains(record.Votes[:], r.Vote) ||
		seat.Commitment != record.CommitmentFor(b.ID, b.round.Proposal.digest, from, r.Vote, r.Salt) {
		h.convict(from, "a reveal that does not open its commitment", b.ID, seat.Committed, record.Reveal{Ballot: r.Ballot, Vote: r.Vote, Salt: r.Salt})
		return
	}
	seat.Revealed, seat.Vote, seat.Salt = h.At.Height, r.Vote, r.Salt
	seat.Due, seat.Overdue, seat.Withheld = 0, false, false
	if d := r.Dissent; d != nil && r.Vote.Dissents() && len(d.Field) <= record.MaxName && len(d.Answer) <= record.MaxAnswer {
		if own, err := b.question.asCase.Template().ParseAbridged(d.Answer); err == nil {
			seat.Dissent = &record.Dissent{Field: d.Field, Answer: own.JSON()}
		}
	}
	h.Pace.observe(&h.Pace.Step, h.At.Clock-seat.Since)
	if h.typical(b, slices.Index(b.seated, from)) {
		h.Pace.noteReveal(r.Vote)
	}
	b.touched = true
}

// onUnable notes a seat's trouble, to be weighed when the seat falls due.
func (h *Hall) onUnable(from record.Validator, u record.Unable) {
	switch b, seat := h.seatIn(u.Ballot, from); {
	case seat == nil:
	case u.Trouble == record.Churning:
		h.alert(b, from)
	case seat.Committed == 0 && u.Trouble <= record.NotQuiet:
		h.noteWork(from)
		if seat.Trouble = u.Trouble; u.Trouble == record.Busy {
			h.Members[from].BusyAt = h.At.Clock
		}
	}
}

// count returns where each seat stands. The tally is good until the next count.
func (h *Hall) count(b *Ballot) ballot.Tally {
	h.tally = h.tally[:0]
	for i := range b.Seats {
		stance := ballot.Awaited
		switch seat := &b.Seats[i]; {
		case seat.Vote == record.Agree:
			stance = ballot.Agreed
		case seat.Vote.Dissents():
			stance = ballot.Dissented
		case seat.Withheld, h.idles(seat):
			stance = ballot.Silent
		case h.writtenOff(seat.Validator), h.rekeyedSince(b, seat.Validator), seat.Overdue && seat.Trouble != 0:
			stance = ballot.Away
		case seat.Overdue && (seat.Closed > 0 || h.mayHaveBeenDown(seat)):
			stance = ballot.Away
		case seat.Overdue:
			stance = ballot.Silent
		case seat.Committed > 0:
			stance = ballot.Hidden
		}
		h.tally = append(h.tally, stance)
	}
	return h.tally
}

// closeBallot records a verdict, and frees those who are still at work on it.
func (h *Hall) closeBallot(b *Ballot, verdict ballot.Verdict) {
	b.Verdict, b.Decided = verdict, h.At
	h.ballots.remove(b)
	if b.round.Proposal == nil {
		h.assign(b, Release, b.round.Leader)
	}
	for i := range b.Seats {
		if seat := &b.Seats[i]; seat.Closed == 0 {
			h.assign(b, Release, seat.Validator)
		}
	}
	b.matter = nil
}
