package steering

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	reviewEvery = time.Second
	fewestSeats = 8  // that a review must have to go on; with fewer, they are kept for the next
	scoreMemory = 48 // reviews
	// mostInAReview keeps one pause or restart, which misses every seat for a moment, from benching anyone.
	mostInAReview = wholeScore * 3 / 10
	wholeScore    = 1_000_000
	farMoreOften  = 3 // than the middle validator
	// An answer that differs along with most of its model family weighs little, or an unusual model would be
	// driven out. It weighs enough that liars who declare a family of their own are benched if they always differ.
	wholeMark, familyMark = 12, 1
	// A pause, a queue or a want of processors misses every seat for a time, and says little of the next. But liars can feign them.
	absenceMark  = 4
	longestSpell = time.Hour
	// returnShare lets only one validator in so many off the bench in a review, or liars would all come back together.
	returnShare = 200
)

// A Standing is how a validator has done in the hearings that passed.
type Standing struct {
	Benched      bool
	Sat, Marked  uint64 // in all
	FalseShares  uint64 // of seals
	Score        int    // the share of its recent seats on which it was marked, out of wholeScore
	Spells       int    // on the bench, lately
	BenchedUntil Clock

	NewSeats, NewMarks int            // since its last review; marks are by weight
	Absence, Scored    uint64         // the heights at which its latest absence with a mark began, and the latest that a review has scored
	Misreadings        [16]misreading // the latest
}

// A misreading is a subject on which a validator has been marked. A seat remembers its reading of a page, so one slip
// touches every claim on that subject, and counts once. A validator that goes on being wrong costs seats whatever
// the cause, and a whole book may ask about one subject. So after a while each of its seats counts.
type misreading struct {
	_             struct{} `cbor:",toarray"`
	Subject       uint64
	First, Latest Clock
}

const (
	countsOnceFor  = time.Minute
	forgottenAfter = time.Hour // without a mark on that subject
)

// assess marks the answers that are outside the tolerance of the median, and each seat
// that was present when it was called and gave none in time, whatever its excuse.
func (s *Steering) assess(h *kernel.Hearing, p *plan) {
	from := p.Assessed
	p.Assessed = h.Seats()
	s.convictHinters(h, from)
	if !p.Passed || h.WasParked() || from == h.Seats() {
		s.enterVotes(h, from)
		return
	}
	strays := h.Strays()
	lean := s.familiesLean(h, strays)
	manyLeft := 10*s.is.Present < 9*s.k.Roster().Size() // Forecasts allow for them by name, and must not expect as many again.
	for i := from; i < h.Seats(); i++ {
		seat := h.Seat(i)
		v, marked := &s.is.Validators[seat.Validator], !seat.Revealed() || strays.Has(i)
		if marked {
			s.enterMarked(h, seat)
		}
		if !seat.Revealed() && p.Excused.Has(i) || s.k.Void(h, seat.Validator) {
			continue
		}
		if i < s.k.Roster().Committee && !v.Benched && !(v.Away && manyLeft) {
			s.is.Misses.note(marked)
		}
		switch {
		case !seat.Revealed():
			s.markMissing(h, v)
		case marked && lean[s.family(seat)] > 0:
			v.note(familyMark, h, s.now.Clock)
		default:
			v.note(oneIf(marked)*wholeMark, h, s.now.Clock)
		}
	}
}

// markOverdue marks the seats that others are being called to replace. Waiting to see whether
// they answer after all would let liars linger for free, and bench the mute only after the harm.
func (s *Steering) markOverdue(v *survey, p *plan) {
	if v.count[silent] == 0 || v.WasParked() {
		return
	}
	for i := range v.EachUnrevealed {
		if v.is(i, silent) && !p.Excused.Has(i) {
			s.markMissing(v.Hearing, &s.is.Validators[v.Seat(i).Validator])
		}
	}
}

// markMissing marks a seat that has not answered. The hearings that one absence has missed end over many
// seconds, in which the validator is drawn last and has few other seats. So only the first review scores it.
func (s *Steering) markMissing(h *kernel.Hearing, v *Validator) {
	switch hasLeft := v.Late || v.Slipped >= h.Called().Height; {
	case hasLeft && v.Slipped == v.Scored:
	case hasLeft:
		v.Absence = v.Slipped
		v.note(absenceMark, h, s.now.Clock)
	case s.pressed():
		v.note(absenceMark, h, s.now.Clock)
	default:
		v.note(wholeMark, h, s.now.Clock)
	}
}

// familiesLean returns, for each model family, by how many its seats that strayed outnumber those that did not. It holds until the next call.
func (s *Steering) familiesLean(h *kernel.Hearing, strays ballot.Set) map[string]int {
	if strays.Len() == 0 {
		return nil
	}
	lean := s.lean
	clear(lean)
	for i := range h.Seats() {
		if seat := h.Seat(i); seat.Revealed() {
			lean[s.family(seat)] += 2*oneIf(strays.Has(i)) - 1
		}
	}
	return lean
}

func (s *Steering) family(seat kernel.Seat) string {
	return s.k.Roster().Members[seat.Validator].Family
}

// note counts a seat, and its mark if it has one.
func (v *Standing) note(weight int, h *kernel.Hearing, now Clock) {
	if weight > 0 && v.isExcused(binary.BigEndian.Uint64(new(h.Subject().Key)[:]), now) {
		return
	}
	v.Sat, v.NewSeats = v.Sat+1, v.NewSeats+1
	if weight > 0 {
		v.Marked, v.NewMarks = v.Marked+1, v.NewMarks+weight
	}
}

// isExcused remembers a mark on a subject, and reports whether it is part of a [misreading] that has been counted.
func (v *Standing) isExcused(subject uint64, now Clock) bool {
	oldest := &v.Misreadings[0]
	for i := range v.Misreadings {
		m := &v.Misreadings[i]
		if m.Subject == subject && now < m.Latest+forgottenAfter {
			m.Latest = now
			return now < m.First+countsOnceFor
		}
		if m.Latest < oldest.Latest {
			oldest = m
		}
	}
	*oldest = misreading{Subject: subject, First: now, Latest: now}
	return false
}

// Convict notes a false share of a seal, which no honest validator sends.
func (s *Steering) Convict(v record.Validator) {
	s.is.Validators[v].FalseShares++
	s.is.Validators[v].Score = wholeScore
}

// review benches those who are marked far more often than the middle validator, a third at most.
func (s *Steering) review() {
	var scores []int
	room, least := ballot.Liars(s.k.Roster().Size()), wholeScore*s.settings.BenchShare/100
	returns := max(s.k.Roster().Size()/returnShare, 1)
	for _, v := range s.members {
		if v.NewSeats >= fewestSeats {
			v.Score += (min(wholeScore/wholeMark*v.NewMarks/v.NewSeats, mostInAReview) - v.Score) / scoreMemory
			v.NewSeats, v.NewMarks, v.Scored = 0, 0, v.Absence
		} else if v.isOut() {
			v.Score -= 2 * v.Score / scoreMemory // It is drawn last already, and its latest marks were probably the start of its trouble.
		}
		switch {
		case v.Benched && s.now.Clock >= v.BenchedUntil && returns > 0:
			v.Benched, v.Score, v.NewSeats, v.NewMarks, returns = false, least/2, 0, 0, returns-1
		case v.Benched:
			room--
		case s.now.Clock >= v.BenchedUntil+longestSpell:
			v.Spells = 0
		}
		scores = append(scores, v.Score)
	}
	slices.Sort(scores)
	bar := max(farMoreOften*scores[len(scores)/2], least)
	for _, v := range s.members {
		if s.settings.BenchShare > 0 && room > 0 && !v.Benched && !v.isOut() && v.Score > bar {
			v.Benched, v.BenchedUntil = true, s.now.Clock+min(s.settings.FirstSpell<<min(v.Spells, 12), longestSpell)
			v.Spells, room = v.Spells+1, room-1
		}
	}
}
