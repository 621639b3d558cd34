// Package steering chooses when to call seats, close commitments, wait and give
// up, and whom to draw last. It only asks the kernel for moves, so a bad choice
// here costs time or seats, and can never pass an answer. A reader who audits
// safety can skip it. Like the kernel it is deterministic, and uses only integers.
//
//	steering.go    the order of things in a block
//	settings.go    every number that can be tuned
//	hearing.go     the next move in one hearing
//	repeats.go     when the same draw reads again
//	forecast.go    how many seats will probably be enough
//	passages.go    who is asked to explain an answer
//	turns.go       which hearings may be under way, and when new questions are refused
//	budget.go      how many seats may be called a second, and who waits for them
//	waiting.go     when too many answers are missing
//	validators.go  who is present, and the pressure on them
//	standing.go    who is benched
//	gauge.go       how long things usually take
package steering

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Clock is the network's own time.
type Clock = certificate.Clock

// A Steering belongs to one kernel. It is changed only within a block.
type Steering struct {
	k           *kernel.Kernel
	settings    Settings
	is          state
	now         certificate.Moment
	latest      survey
	latestTrend *kernel.Trend // for one look at a hearing
}

type state struct {
	Validators                  []Validator
	RollCalls                   []rollCall // seals that have come, and are not yet old enough to judge by
	RollCall                    uint64     // a height that every running validator has signed by now
	Present                     int
	Pressure                    Clock // the middle validator's backlog
	Slots                       int   // the middle validator's, or 0 until enough have said
	Saturated                   Clock // until when the models are taken to be working as fast as they can
	Idle                        Clock // when they last were not
	Reviewed, Resumed, Demanded Clock // when each was last done

	Budget budget

	Step    gauge             // from a duty to its record on the log
	Reading map[string]*gauge // from a call to its commitment, without the queue; by template
	Misses  share             // of seats that do not end up agreeing

	Plans map[record.HearingID]plan // one for each hearing in memory that has its draw
	Live  int                       // how many of those are under way
	Lanes map[string]*lane          // by payer
	Paid  map[[16]byte]payout       // by the pages that it rested on
}

// A plan is what steering remembers about a hearing.
type plan struct {
	_        struct{}           `cbor:",toarray"`
	Alarm    Clock              // when to look at it again unasked
	Payer    string             // in whose name it is under way; none if it is kept only to be shared
	Entered  Clock              // since when
	Looked   certificate.Moment // when it was last looked at,
	Queued   bool               // and whether it then stood in the models' queues, or waited for credit
	InLine   bool               // it has a place in its lane's [callQueue]
	Awaits   uint64             // the bits of the validators that it expects, so that few are looked at when one leaves
	Excused  ballot.Set
	Withheld ballot.Set // the seats that have had their last chance
	Assessed int        // seats that have been counted toward their validators' standing
	Sure     bool       // it was called with enough seats for a sure count
	Passed   bool       // for some question
	Stuck    certificate.Moment
	Bare     certificate.Moment // when a count first passed without a passage
}

// A payout is an answer that lately paid.
type payout struct {
	_    struct{} `cbor:",toarray"`
	Vote record.Vote
	At   Clock
}

// New returns the steering of a kernel on whose log nothing has happened yet.
func New(k *kernel.Kernel, settings Settings) *Steering {
	s := &Steering{k: k, is: state{Step: *newGauge(firstStep), Reading: map[string]*gauge{}, Plans: map[record.HearingID]plan{}, Lanes: map[string]*lane{}, Paid: map[[16]byte]payout{}}}
	s.Change(settings, nil)
	return s
}

// Change follows the kernel into a new epoch. New keys are a new start, since
// the old ones may have been in a thief's hands.
func (s *Steering) Change(settings Settings, newKeys []record.Validator) {
	s.settings = settings
	newcomer := Validator{Absent: s.is.RollCall > 0}
	for len(s.is.Validators) < len(s.k.Roster().Members) {
		s.is.Validators = append(s.is.Validators, newcomer)
	}
	for _, v := range newKeys {
		s.is.Validators[v] = newcomer
	}
	for id, p := range s.is.Plans {
		p.Alarm = 0
		s.is.Plans[id] = p
	}
	s.drawLast()
}

// Steer makes this block's moves, once all of its records are in.
func (s *Steering) Steer() {
	s.now = s.k.Now()
	leavers := s.callRoll()
	s.resume()
	s.steerAll(s.due(leavers))
	s.callWaiting()
	s.steerAll(s.k.Touched())
	s.is.Step.settle()
	for _, g := range s.is.Reading {
		g.settle()
	}
	s.is.Misses.fade()
	if s.now.Clock >= s.is.Reviewed+reviewEvery {
		s.is.Reviewed = s.now.Clock
		s.review()
		maps.DeleteFunc(s.is.Paid, func(_ [16]byte, p payout) bool { return s.now.Clock > p.At+s.settings.RecallPayouts })
	}
	s.drawLast()
}

// steerAll looks at some hearings, and then at any that those moves have touched.
func (s *Steering) steerAll(hearings []*kernel.Hearing) {
	for ; len(hearings) > 0; hearings = s.k.Touched() {
		for _, h := range hearings {
			s.steer(h)
		}
	}
}

// due returns, oldest first, the hearings that have had news, or whose alarms have come.
func (s *Steering) due(leavers uint64) (hearings []*kernel.Hearing) {
	hearings = s.k.Touched()
	for id, p := range s.is.Plans {
		if p.Alarm <= s.now.Clock || p.Awaits&leavers != 0 && s.seatsLeaver(s.k.Hearing(id)) {
			hearings = append(hearings, s.k.Hearing(id))
		}
	}
	slices.SortFunc(hearings, func(a, b *kernel.Hearing) int { return cmp.Compare(a.ID(), b.ID()) })
	return slices.Compact(hearings)
}

func bitOf(v record.Validator) uint64 { return 1 << (v % 64) }

func (s *Steering) seatsLeaver(h *kernel.Hearing) bool {
	for i := range h.Seats() {
		if seat := h.Seat(i); seat.Revealed == 0 && s.is.Validators[seat.Validator].Left == s.now.Height {
			return true
		}
	}
	return false
}

// Freeze returns all that steering remembers. It is encoded when it is read, which may be beside later blocks.
func (s *Steering) Freeze() iter.Seq[[]byte] {
	frozen := s.is
	frozen.Validators, frozen.RollCalls = slices.Clone(frozen.Validators), slices.Clone(frozen.RollCalls)
	frozen.Plans, frozen.Paid, frozen.Reading = maps.Clone(frozen.Plans), maps.Clone(frozen.Paid), map[string]*gauge{}
	for name, g := range s.is.Reading {
		frozen.Reading[name] = new(*g)
	}
	frozen.Lanes = map[string]*lane{}
	for payer, l := range s.is.Lanes {
		frozen.Lanes[payer] = new(*l)
	}
	return func(yield func([]byte) bool) { yield(record.Encode(&frozen)) }
}

// Restore returns the steering that a snapshot starts with, and what follows it.
func Restore(k *kernel.Kernel, settings Settings, snapshot []byte) (_ *Steering, rest []byte, err error) {
	s := &Steering{k: k, settings: settings, now: k.Now()}
	rest, err = record.DecodeFirst(snapshot, &s.is)
	return s, rest, err
}
