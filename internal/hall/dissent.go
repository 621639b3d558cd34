package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// votes counts the seats that revealed each vote.
func (b *Ballot) votes() (agree, differs, moved int) {
	var n [record.Moved + 1]int
	for i := range b.Seats {
		n[b.Seats[i].Vote]++
	}
	return n[record.Agree], n[record.Differs], n[record.Moved]
}

// sourcesMoved reports whether most dissenters blame the pages, not the leader.
func (b *Ballot) sourcesMoved() bool {
	_, differs, moved := b.votes()
	return moved > differs
}

// overtaken ends the round of a divided ballot, instead of widening it, if too
// many dissent for it to pass and a good part of them blame the pages. More seats
// would come later still. Liars can cost a question one round in this way.
func (h *Hall) overtaken(b *Ballot) bool {
	agree, differs, moved := b.votes()
	if b.Kind == AppealBallot || 3*(differs+moved) <= 2*agree || 3*moved < differs || b.question.roundsEnded(SourcesMoved) > 0 {
		return false
	}
	h.nextRound(b.question, SourcesMoved, "")
	return true
}

// dissents sorts the dissenters among the first seats by whether their own
// answers are near enough that another proposal could satisfy them too.
func (b *Ballot) dissents(seats int) (near, far int) {
	asCase := b.question.asCase
	for _, seat := range b.Seats[:seats] {
		if seat.Dissent == nil {
			continue
		}
		own, _ := asCase.Template().ParseAnswer(seat.Dissent.Answer) // onReveal has checked it
		if asCase.Near(b.round.Proposal.parsed, own) {
			near++
		} else {
			far++
		}
	}
	return near, far
}

// reconcilable reports whether another round might end a split, because liars
// could have made it.
func (h *Hall) reconcilable(b *Ballot) bool {
	rung := b.Ladder.At(b.Rung)
	if rung == b.Ladder.Top() {
		agree, differs, moved := b.votes()
		blockers := min(agree, differs+moved)
		for i := range b.Seats {
			if seat := &b.Seats[i]; seat.keptQuiet() && h.Bench.Has(int(seat.Validator)) && b.Draw.Last.Has(int(seat.Validator)) {
				blockers++ // it is known for this, so its silence is as good as a no
			}
		}
		if blockers <= ballot.Liars(b.Draw.validators()) {
			return true // they could be one whole side, having censored a few of the other
		}
	}
	near, far := b.dissents(b.Rung)
	return 20*near >= b.Rung && (rung.Rare == 0 || far < rung.Rare)
}

// keptQuiet reports whether a seat has not voted, and not for a crash before its reveal.
func (s *Seat) keptQuiet() bool { return s.Vote == 0 && (s.Closed == 0 || s.Withheld) }

// trouble returns the commonest reason that seats gave for not voting.
func (b *Ballot) trouble() string {
	var n [record.NotQuiet + 1]int
	for _, seat := range b.Seats {
		n[seat.Trouble]++
	}
	if most := slices.Max(n[1:]); most > 0 {
		return record.Trouble(1 + slices.Index(n[1:], most)).String()
	}
	return "too few validators voted"
}
