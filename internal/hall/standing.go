package hall

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	reviewEvery = 2 * time.Second
	// badReviews in a row bench a validator: longer than a pause or a restart.
	badReviews = 8
	// flagrant is how many wilful marks, with hardly a good one, bench at a single review.
	flagrant = 12
	// fewestMarks is what a review must have to go on. In a quiet network, one
	// or two would often be bad by chance, so they are kept for the next.
	fewestMarks = 8
	// firstSpell on the bench doubles with each return to it, up to longestSpell.
	firstSpell   = time.Minute
	longestSpell = time.Hour
	// maxCredit bounds a leader's credit and its debt, which each review lessens by one.
	maxCredit = 16
	// oftenLast is how many committees running may be decided without a validator, by chance.
	oftenLast = 4
	// keep bounds each list in a standing.
	keep = 8
)

// A Standing is what the hall has seen of one validator. It buys speed, never
// safety: the bars assume that every benched validator is honest.
type Standing struct {
	Benched bool
	Absent  bool // its batches have stopped reaching the log
	Joining bool // it is new, and stays on the bench until it has caught up

	Rekeyed uint64 // the height at which its keys were last replaced

	Agreed, Lost, Missed uint64 // clear votes on the winning and losing side; deadlines missed
	Misconduct           []Misconduct

	Heard        uint64 // the highest block that it is known to have applied
	Signed       uint64 // the highest for which it has sent a share of the seal
	Signing      Clock  // when it last began again, having missed some seals
	Returned     Clock  // when it was last heard after an absence
	BusyAt       Clock  // when it last said that it was far behind
	UnheardFor   Clock
	UnheardIn    int // blocks
	TrailedIn    int // blocks, since it was last level with the others
	Idling       idling
	Life         uint64         // the height of its latest Hello
	Hellos       []record.Nonce // lest a replayed one count again
	Good, Bad    int            // since the last review
	Balance      int            // the same marks, weighed by [worth]
	Wilful       int            // of the bad, those that no pause or outage explains
	Unneeded     int            // committees that were decided without it, since it last voted
	Credit       int            // as a leader; in debt, it is passed over
	Streak       int            // of bad reviews
	Spells       int            `cbor:"Terms"` // on the bench, lately
	BenchedUntil Clock
	Mistakes     []record.Digest // the sources that it has lately misread
}

// Misconduct is something that an honest validator never does. The proof is on
// the log, in the batches that it signed.
type Misconduct struct {
	Kind     string
	Ballot   record.BallotID
	Height   uint64 // of the block with the offending record
	Earlier  uint64 // of the block with the record that it contradicts, if any
	Evidence []byte // the offending record, encoded
}

// remember returns a new list with item last, and the oldest dropped if need be.
func remember[T any](list []T, item T) []T {
	return append(slices.Clone(list[max(len(list)-keep+1, 0):]), item)
}

// convict records misconduct, which benches at the next review.
func (h *Hall) convict(v record.Validator, kind string, id record.BallotID, earlier uint64, offence any) {
	s := &h.Members[v]
	if len(s.Misconduct) < keep { // the first proofs are kept, so later ones cannot push them out
		m := Misconduct{Kind: kind, Ballot: id, Height: h.At.Height, Earlier: earlier}
		if offence != nil {
			m.Evidence = record.Encode(offence)
		}
		s.Misconduct = append(slices.Clone(s.Misconduct), m)
	}
	s.Streak, s.Bad, s.Balance = badReviews, s.Bad+1<<20, -1<<30
}

// fitToLead reports whether a validator is likely to propose, and to be right.
func (h *Hall) fitToLead(v record.Validator) bool {
	s := &h.Members[v]
	return !h.writtenOff(v) && (s.UnheardIn < 3 || !h.cfg.Rules.Climb) && (!h.cfg.Rules.Bench || s.Credit >= 0 && s.Streak == 0 && s.Bad <= s.Good+1)
}

// noteLead keeps a leader in credit while three in four of its rounds succeed.
func (h *Hall) noteLead(v record.Validator, accepted bool) {
	switch s := &h.Members[v]; {
	case accepted:
		s.Credit = min(s.Credit+1, maxCredit)
	case s.UnheardIn < 3:
		s.Credit = max(s.Credit-3, -maxCredit)
	}
}

// noteMissed counts a deadline against a validator that was there to meet it,
// from when it was set until now. It is wilful if no trouble was reported.
func (h *Hall) noteMissed(v record.Validator, set Clock, wilful bool) {
	if s := &h.Members[v]; s.UnheardIn < 2 && !s.Absent && s.Returned <= set {
		s.Missed, s.Bad, s.Balance = s.Missed+1, s.Bad+1, s.Balance-worth(h.cfg.Committee)
		if wilful {
			s.Wilful++
		}
	}
}

// worth shares a fixed weight among a ballot's seats. A question on which a
// model family differs calls many seats, so by a plain count such questions
// would make up most of that family's record, however rare they are.
func worth(seats int) int { return 4096 / seats }

// noteVotes credits the winners of a clear ballot, and debits its losers. A
// close one, or one under which the pages moved, says nothing about anyone.
func (h *Hall) noteVotes(b *Ballot) {
	agree, differs, moved := b.votes()
	passed := b.Verdict == ballot.Passed && agree >= 2*(differs+moved)
	fell := b.Verdict == ballot.Fell && differs >= 2*(agree+moved)
	if !passed && !fell {
		return
	}
	note := func(v record.Validator, won bool) {
		s := &h.Members[v]
		if won {
			s.Agreed, s.Good, s.Balance = s.Agreed+1, s.Good+1, s.Balance+worth(len(b.Seats))
		} else if sources := b.question.sources(); !slices.Contains(s.Mistakes, sources) {
			// One misreading may touch a thousand claims, and counts once.
			s.Lost, s.Bad, s.Mistakes = s.Lost+1, s.Bad+1, remember(s.Mistakes, sources)
			s.Balance, s.Wilful = s.Balance-worth(len(b.Seats)), s.Wilful+1
		}
	}
	if b.Kind == CommitteeBallot || fell {
		note(b.round.Leader, passed)
	}
	for i := range b.Seats {
		// Saying that the pages moved is no excuse when a clear majority coped.
		if seat := &b.Seats[i]; seat.Vote == record.Agree || seat.Vote == record.Differs || seat.Vote == record.Moved && passed {
			note(seat.Validator, passed == (seat.Vote == record.Agree))
			h.Members[seat.Validator].Unneeded = 0
		} else if b.Kind == CommitteeBallot && seat.Vote == 0 && !seat.Overdue && (i < b.Rung || b.Newest == 0) {
			h.noteUnneeded(seat)
		}
	}
}

// noteUnneeded counts a seat that a committee did not wait for. Someone has to be
// last, but the silent would never miss a deadline while there are seats to spare.
func (h *Hall) noteUnneeded(seat *Seat) {
	s := &h.Members[seat.Validator]
	if s.Unneeded++; s.Unneeded > oftenLast && !h.Pace.congested() {
		h.noteMissed(seat.Validator, seat.Since, false)
	}
}

func (q *Question) sources() record.Digest {
	brief, _ := q.asCase.Brief() // if it fails, all such questions count as one
	return record.Hash("sources", record.Encode(brief.Sources))
}

// reviewStanding benches those who have done more harm than good for several
// reviews running, and brings back those who have served their spell. A model
// family that differs on one question in ten comes nowhere near that.
func (h *Hall) reviewStanding() {
	if h.At.Clock < h.Reviewed+reviewEvery {
		return
	}
	h.Reviewed = h.At.Clock
	room := ballot.Liars(h.validators()) - h.Bench.Len()
	returns := 1 + len(h.Members)/100 // a few at a time, in case they have not reformed
	for v := range h.Members {
		if h.gone.Has(v) {
			continue
		}
		s := &h.Members[v]
		tooFew := !s.Benched && s.Good+s.Bad < fewestMarks
		switch {
		case s.Joining:
			s.Joining, s.Benched = s.Absent, s.Benched && s.Absent
		case s.Benched && h.At.Clock >= s.BenchedUntil && returns > 0:
			s.Benched, s.Streak = false, badReviews-1 // on probation
			returns--
		case s.Benched, tooFew:
		case s.Wilful >= flagrant && s.Wilful > 3*s.Good && s.Balance < 0:
			s.Streak = badReviews
		case s.Bad > s.Good && s.Balance < 0:
			s.Streak++
		default:
			s.Streak = 0
			if h.At.Clock > s.BenchedUntil+longestSpell {
				s.Spells = 0
			}
		}
		if !tooFew {
			s.Good, s.Bad, s.Wilful, s.Balance = 0, 0, 0, 0
		}
		if s.Credit < 0 {
			s.Credit++
		}
		if h.cfg.Rules.Bench && !s.Benched && s.Streak >= badReviews && room > 0 {
			s.Benched, s.BenchedUntil = true, h.At.Clock+min(firstSpell<<min(s.Spells, 8), longestSpell)
			s.Spells++
			room--
		}
	}
	h.Bench = h.benched()
}

func (h *Hall) benched() ballot.Set {
	return ballot.SetOf(len(h.Members), func(v int) bool { return h.Members[v].Benched })
}
