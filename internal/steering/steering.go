// Package steering chooses when to call seats, close commitments, wait and give
// up, and whom to draw last. It only asks the kernel for moves, so a bad choice
// here costs time or seats, and can never pass an answer. A reader who audits
// safety can skip it. Like the kernel it is deterministic, and uses only integers.
//
//	steering.go    the order of things in a block
//	settings.go    every number that can be tuned
//	plans.go       what is remembered of each hearing, and when it needs a look
//	hearing.go     the next move in one hearing
//	survey.go      where its seats stand
//	repeats.go     when the same draw reads again
//	forecast.go    how many seats will probably be enough
//	calls.go       calling them
//	early.go       foreseeing a first call, from a seal that has come ahead of the log
//	hints.go       starting early on what will follow a count
//	late.go        when to wait for late seats instead
//	outsized.go    which votes are too long to be worth opening
//	passages.go    who is asked to explain an answer
//	turns.go       which hearings may be under way, and when new questions are refused
//	budget.go      how many seats may be called a second, and who waits for them
//	waiting.go     when too many answers are missing
//	validators.go  who is present, and the pressure on them
//	roll.go        how far behind each is
//	standing.go    who is benched
//	gauge.go       how long things usually take
package steering

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/spending"
)

// Clock is the network's own time.
type Clock = certificate.Clock

// A Steering belongs to one kernel. It is changed only within a block.
type Steering struct {
	Timesheet *spending.Timesheet // where it enters seats; whoever sets this keeps it, and steering never reads it

	k        *kernel.Kernel
	settings Settings
	is       state
	plans    plans
	now      certificate.Moment
	anyQueue bool        // in this block, some validator says that its model has one
	hindered []hindrance // in this block, by validator

	// The rest is room to work in, and holds nothing from one look at a hearing to the next.
	latest      survey
	latestTrend *kernel.Trend
	waiting     []*kernel.Question
	lean        map[string]int
	looks       []*kernel.Hearing
	numbers     []record.HearingID
}

type state struct {
	Validators                  []Validator
	Roll                        roll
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

	Plans map[record.HearingID]plan // only in a snapshot
	Live  int                       // how many hearings are under way
	Lanes map[string]*lane          // by payer
	Paid  map[[16]byte]payout       // by the pages that it rested on
}

// A payout is an answer that lately paid.
type payout struct {
	_    struct{} `cbor:",toarray"`
	Vote record.Vote
	At   Clock
}

// New returns the steering of a kernel on whose log nothing has happened yet.
func New(k *kernel.Kernel, settings Settings) *Steering {
	s := &Steering{Timesheet: new(spending.Timesheet), k: k, lean: map[string]int{}, is: state{Step: *newGauge(firstStep), Reading: map[string]*gauge{}, Lanes: map[string]*lane{}, Paid: map[[16]byte]payout{}}}
	s.Change(settings, nil)
	return s
}

// Change follows the kernel into a new epoch. New keys are a new start, since
// the old ones may have been in a thief's hands.
func (s *Steering) Change(settings Settings, newKeys []record.Validator) {
	s.settings = settings.filled()
	newcomer := Validator{Absent: s.is.Roll.Called > 0}
	for len(s.is.Validators) < len(s.k.Roster().Members) {
		s.is.Validators = append(s.is.Validators, newcomer)
	}
	for _, v := range newKeys {
		s.is.Validators[v] = newcomer
	}
	for i, a := range s.plans.alarms {
		s.plans.at(a.slot).Alarm, s.plans.alarms[i].at = 0, 0
	}
	s.noteHindered()
	s.drawLast()
}

// Steer makes this block's moves, once all of its records are in.
func (s *Steering) Steer() {
	s.now = s.k.Now()
	leavers := s.callRoll()
	s.noteHindered()
	s.timeSeats()
	s.resume()
	s.steerAll(s.due(&leavers))
	s.steerTouched()
	s.callWaiting()
	s.steerTouched()
	s.is.Step.settle(s.now.Clock)
	for _, g := range s.is.Reading {
		g.settle(s.now.Clock)
	}
	s.is.Misses.fade()
	if s.now.Clock >= s.is.Reviewed+reviewEvery {
		s.is.Reviewed = s.now.Clock
		s.review()
		maps.DeleteFunc(s.is.Paid, func(_ [16]byte, p payout) bool { return s.now.Clock > p.At+s.settings.RecallPayouts })
	}
	s.drawLast()
}

func (s *Steering) steerTouched() {
	for hearings := s.k.Touched(); len(hearings) > 0; hearings = s.k.Touched() {
		s.steerAll(hearings)
	}
}

func (s *Steering) steerAll(hearings []*kernel.Hearing) {
	kernel.LookAt(hearings, s.plans.prefetch, s.steer)
}

// find returns those of some hearings that are in memory. The list is good until the next call.
func (s *Steering) find(numbers []record.HearingID) []*kernel.Hearing {
	s.looks = s.looks[:0]
	for _, id := range numbers {
		if h := s.k.Hearing(id); h != nil {
			s.looks = append(s.looks, h)
		}
	}
	return s.looks
}

// due returns, oldest first, the hearings that have had news, whose alarms have come, or that wait for a validator who has just left.
func (s *Steering) due(leavers *filter) []*kernel.Hearing {
	due, leaving := s.numbers[:0], leavers.bits()
	for _, h := range s.k.Touched() {
		if h.Drawn() {
			due = append(due, h.ID())
		}
	}
	for i := range s.plans.alarms {
		a := &s.plans.alarms[i]
		isDeserted := a.awaits&leaving != 0 && s.plans.at(a.slot).seated.meets(leavers) && s.seatsLeaver(s.k.Hearing(a.hearing))
		if a.at <= s.now.Clock || isDeserted {
			due = append(due, a.hearing)
		}
	}
	slices.Sort(due)
	s.numbers = slices.Compact(due)
	return s.find(s.numbers)
}

func (s *Steering) seatsLeaver(h *kernel.Hearing) bool {
	for i := range h.Seats() {
		if seat := h.Seat(i); !seat.Revealed() && s.is.Validators[seat.Validator].Left == s.now.Height {
			return true
		}
	}
	return false
}

// Freeze returns all that steering remembers. It is encoded when it is read, which may be beside later blocks.
func (s *Steering) Freeze() iter.Seq[[]byte] {
	frozen, plans := s.is, s.plans.freeze()
	frozen.Validators, frozen.Roll.Seals = slices.Clone(frozen.Validators), slices.Clone(frozen.Roll.Seals)
	frozen.Paid, frozen.Reading = maps.Clone(frozen.Paid), map[string]*gauge{}
	for name, g := range s.is.Reading {
		frozen.Reading[name] = new(*g)
	}
	frozen.Lanes = map[string]*lane{}
	for payer, l := range s.is.Lanes {
		frozen.Lanes[payer] = new(*l)
	}
	return func(yield func([]byte) bool) {
		frozen.Plans = plans()
		yield(record.Encode(&frozen))
	}
}

// Restore returns the steering that a snapshot starts with, and what follows it.
func Restore(k *kernel.Kernel, settings Settings, snapshot []byte) (_ *Steering, rest []byte, err error) {
	s := &Steering{Timesheet: new(spending.Timesheet), k: k, settings: settings.filled(), lean: map[string]int{}, now: k.Now()}
	rest, err = record.DecodeFirst(snapshot, &s.is)
	for id, p := range s.is.Plans {
		h := k.Hearing(id)
		if h == nil {
			return nil, nil, fmt.Errorf("hearing %d has a plan, and is not in memory", id)
		}
		*s.plans.of(h) = p
		s.plans.keep(h, s.plans.of(h))
	}
	s.is.Plans = nil
	s.noteHindered() // Seats may be foreseen before the next block.
	return s, rest, err
}
