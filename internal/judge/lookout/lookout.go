// Package lookout lets a validator reveal without waiting for its own hall.
//
// A hall may be seconds behind the log, and a count waits for the slowest of its seats. But a seat needs no hall to see that
// enough of its fellows have committed: that is in the blocks themselves. So a lookout reads each block as soon as the log has
// it, and gives the duty to reveal that the hall is going to give.
//
// Nothing rests on its being right. The kernel ignores a reveal that comes before the closing, and the seat then reveals again.
// Nor does a copier see a vote any sooner than it could have: a validator with a quick hall reveals on the very same block.
package lookout

import (
	"bytes"
	"slices"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Reach is how many blocks ahead of its hall a lookout should read. They cover the few seconds for which a slow hall's seats are waited for.
const Reach = 12

// A Lookout stands between one validator's hall and its judge. It is not safe for concurrent use.
type Lookout struct {
	self  record.Validator
	seats map[record.HearingID]*seat
	// sieve counts the seats by the last bits of their hearings. Nearly all of a block's commitments are for other hearings.
	sieve   [1 << 12]uint32
	stirred []*seat // only room
}

// A seat is one of the validator's own, from its call until the hall closes its commitment or releases it.
type seat struct {
	matter    *kernel.Matter
	closing   kernel.Closing // with stages of its own, which follow the log
	hidden    []byte         // its first commitment on the log, or nil
	reveal    progress
	isStirred bool
}

// progress is what has become of an early reveal.
type progress uint8

const (
	unsent  progress = iota
	sent             // and it is in no block that the hall has applied
	ignored          // it came before the closing
)

// New returns the lookout of a validator that has no seats.
func New(self record.Validator) *Lookout {
	return &Lookout{self: self, seats: map[record.HearingID]*seat{}}
}

// See takes a block that the hall has yet to apply, and returns the duties to reveal that it will bring.
// Every signature in it must have been checked. Blocks may be left out, or seen twice.
func (l *Lookout) See(batches []record.Verified) (reveals []kernel.Duty) {
	for _, s := range l.note(batches) {
		if !s.isCovered() {
			continue
		}
		if duty, isOwed := s.close(l.self); isOwed {
			reveals = append(reveals, duty)
		}
	}
	return reveals
}

// Follow takes each block once the hall has applied it, with the validator's duties and the block's forecasts. It returns
// the duties for the judge: the same, except that a seat whose reveal is on its way has only to be released.
func (l *Lookout) Follow(batches []record.Verified, duties []kernel.Duty, closings []kernel.Closing) []kernel.Duty {
	l.note(batches) // It may have been seen before the hall had told of some of the seats.
	l.noteIgnored(batches)
	duties = slices.Clone(duties)
	for i := range duties {
		switch duty, s := &duties[i], l.seats[duties[i].Hearing]; {
		case s == nil && duty.Kind == kernel.Sit:
			l.seats[duty.Hearing] = &seat{matter: duty.Matter}
			*l.count(duty.Hearing)++
		case s == nil || duty.Kind == kernel.Sit:
		case duty.Kind == kernel.Reveal && s.reveal == sent && bytes.Equal(duty.Hidden, s.hidden):
			duty.Kind = kernel.Release
			fallthrough
		default:
			delete(l.seats, duty.Hearing)
			*l.count(duty.Hearing)--
		}
	}
	for _, closing := range closings {
		if s := l.seats[closing.Hearing]; s != nil {
			s.expect(closing)
		}
	}
	return duties
}

// Forget drops all seats. It is for a validator that will not be told of some blocks' duties.
func (l *Lookout) Forget() { *l = *New(l.self) }

func (l *Lookout) count(hearing record.HearingID) *uint32 {
	return &l.sieve[hearing%record.HearingID(len(l.sieve))]
}

// note takes a block's commitments, and returns the seats whose hearings have any. The list is good until the next call.
func (l *Lookout) note(batches []record.Verified) []*seat {
	for _, s := range l.stirred {
		s.isStirred = false
	}
	clear(l.stirred)
	l.stirred = l.stirred[:0]
	if len(l.seats) == 0 {
		return nil
	}
	for _, batch := range batches {
		for i := range batch.Commits {
			if commit := &batch.Commits[i]; *l.count(commit.Hearing) > 0 {
				l.noteCommit(batch.From, commit)
			}
		}
	}
	return l.stirred
}

func (l *Lookout) noteCommit(from record.Validator, commit *record.Commit) {
	s := l.seats[commit.Hearing]
	if s == nil || s.reveal != unsent || !commit.Fits() {
		return
	}
	i := slices.Index(s.closing.Seats, from)
	if i < 0 || s.closing.Stages[i] != kernel.Called {
		return
	}
	s.closing.Stages[i] = kernel.Committed
	if from == l.self {
		s.hidden = bytes.Clone(commit.Hidden)
	}
	if !s.isStirred {
		s.isStirred, l.stirred = true, append(l.stirred, s)
	}
}

// noteIgnored finds the validator's own reveals in a block. A seat that is still here was not closed before that block.
func (l *Lookout) noteIgnored(batches []record.Verified) {
	for _, batch := range batches {
		for i := 0; batch.From == l.self && i < len(batch.Reveals); i++ {
			if s := l.seats[batch.Reveals[i].Hearing]; s != nil {
				s.reveal = ignored
			}
		}
	}
}

// expect takes a forecast in place of the last. The lookout may already have read more of the log than the hall that made it.
func (s *seat) expect(closing kernel.Closing) {
	closing.Stages = slices.Clone(closing.Stages)
	for i := range min(len(s.closing.Stages), len(closing.Stages)) {
		closing.Stages[i] = max(closing.Stages[i], s.closing.Stages[i])
	}
	s.closing = closing
}

// isCovered reports whether the commitments on the log are enough for some rung.
func (s *seat) isCovered() bool {
	rungs, seats, committed := s.closing.Rungs, 0, 0
	if s.closing.Later != nil && slices.Max(s.closing.Stages) >= kernel.Closed {
		rungs = s.closing.Later
	}
	for _, rung := range rungs {
		for ; seats < rung.Seats; seats++ {
			if s.closing.Stages[seats] >= kernel.Committed {
				committed++
			}
		}
		if committed >= rung.Bar {
			return true
		}
	}
	return false
}

// close does as [kernel.Kernel.Close] will, and returns the validator's own duty if it is among those that are closed.
func (s *seat) close(self record.Validator) (duty kernel.Duty, isOwed bool) {
	c := &s.closing
	for i, stage := range c.Stages {
		if stage != kernel.Committed {
			continue
		}
		if c.Seats[i] == self && s.hidden != nil {
			duty = kernel.Duty{Kind: kernel.Reveal, To: self, Matter: s.matter, Hidden: s.hidden, Commitment: record.Commit{Hidden: s.hidden}.Commitment()}
			duty.Explain, duty.TextOnly = max(c.Passages, c.Texts) > 0, c.Passages <= 0 && c.Texts > 0
			isOwed, s.reveal = true, sent
		}
		c.Stages[i], c.Passages, c.Texts = kernel.Closed, c.Passages-1, c.Texts-1
	}
	return duty, isOwed
}
