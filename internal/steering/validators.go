package steering

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Validator is what steering has seen of one. It is present, late, away or benched.
// That buys speed and never safety: the bars suppose that all who are drawn last are honest.
type Validator struct {
	Heard    uint64 // the highest block that it is known to have applied
	Advanced Clock  // when that last rose
	Current  Clock  // when that block was last recent enough
	Late     bool   // it is behind the others
	Absent   bool   // it has stopped signing seals, or is well behind the others
	Behind   bool   // it is absent, but goes on applying blocks
	Health   record.Health
	Reported Clock  // when it last gave its health,
	AsOf     uint64 // and the last block that it had applied then
	Slots    int    // that it last said its model has
	Pace     int    // and the seats that it can apply a second
	Away     bool   // it is absent, or in trouble
	Left     uint64 // the height at which it last went away
	Slipped  uint64 // and at which that spell, or one of being late, began
	Returned Clock  // when it last started, or came back from trouble or from more than a short pause
	Hindered Clock  // when it was last away, or had a queue

	Standing
}

// Trouble returns why the validator is away.
func (v *Validator) Trouble() record.Trouble {
	switch {
	case v.Behind:
		return cmp.Or(v.Health.Trouble, record.Slow)
	case v.Absent:
		return record.Offline
	}
	return v.Health.Trouble
}

// isOut reports whether it is drawn last for now, whatever its standing.
func (v *Validator) isOut() bool { return v.Away || v.Late }

// Validators returns a copy of what is known of each, by number.
func (s *Steering) Validators() []Validator { return slices.Clone(s.is.Validators) }

// Hear notes that a validator's batch is on the log. A lying proposer can put an old batch there
// again, so a report of health counts only until a later one, and repeating it does not make it last.
func (s *Steering) Hear(batch *record.Batch) {
	v, now := &s.is.Validators[batch.From], s.k.Now()
	if batch.Height < now.Height && batch.Height > v.Heard {
		v.Heard, v.Advanced = batch.Height, now.Clock
	}
	if batch.Hello {
		v.Returned = now.Clock
	}
	n := len(batch.Health)
	if n == 0 || batch.Health[n-1].Trouble >= record.Offline || batch.Height < v.AsOf {
		return
	}
	if batch.Height > v.AsOf {
		v.Reported, v.AsOf = now.Clock, batch.Height
	}
	v.Health, v.Slots = batch.Health[n-1], cmp.Or(int(batch.Health[n-1].Slots), v.Slots)
	v.Pace = cmp.Or(int(batch.Health[n-1].Pace), v.Pace)
}

const (
	shortPause   = 5 * time.Second // which every last chance allows for, so that frequent ones cannot renew it
	shortLag     = 3 * time.Second // about as long as it takes to replace a seat
	healthLapses = 3 * record.HealthEvery
)

// place finds how far behind a validator is. One that stops is noticed within a couple of steps, well before any deadline.
//
// One that is only late gets no new seats, which lets it catch up. But it has hundreds already, and to replace
// those is more work for every node, which makes others late. So they are waited for, while that is the quicker way.
func (s *Steering) place(v *Validator) {
	v.Current = max(v.Current, s.is.Roll.current(v.Heard, s.now.Clock))
	lag, allowed := s.now.Clock-v.Current-s.is.Pressure, s.is.Budget.Delay // Any who took its place would have queues that long.
	if v.Advanced > s.is.Roll.latest().SealedClock {
		allowed = max(allowed, shortLag)
	}
	v.Late, v.Absent = lag > 0, lag > allowed
	v.Behind = v.Absent && v.Advanced > v.Current && s.now.Clock < v.Advanced+s.lastChance()
}

// callRoll finds who is away, and returns those who have just gone.
func (s *Steering) callRoll() (leavers filter) {
	s.is.Roll.advance(s.now, max(percent(s.is.Step.Usual, s.settings.Grace), leastGrace))
	var backlogs []Clock
	s.is.Present, s.anyQueue = 0, false
	for number, v := range s.members {
		if s.now.Clock > v.Reported+healthLapses {
			v.Health = record.Health{}
		}
		wasAway, wasOut := v.Away, v.isOut()
		s.place(v)
		v.Away = v.Trouble() != record.Well
		if v.isOut() && !wasOut {
			v.Slipped = s.now.Height
		}
		if v.Away && !wasAway {
			v.Left = s.now.Height
			leavers.add(number)
		}
		if v.Health.Trouble != record.Well || s.now.Clock > v.Current+shortPause {
			v.Returned = s.now.Clock
		}
		if v.Away || v.Health.Backlog > 0 {
			v.Hindered = s.now.Clock
		}
		s.anyQueue = s.anyQueue || v.Health.Backlog > record.Labouring
		if !v.Away {
			s.is.Present++
			backlogs = append(backlogs, v.Health.Backlog)
		}
	}
	s.is.Pressure, s.is.Slots = 0, s.middleStatement(func(v *Validator) int { return v.Slots })
	if len(backlogs) > 0 && !s.dark() {
		slices.Sort(backlogs)
		middle := min(len(backlogs)/2, len(backlogs)-1-ballot.Liars(s.k.Roster().Size())) // Liars may be most of those present.
		s.is.Pressure = min(backlogs[middle], longestDelay)
	}
	return leavers
}

// latelyRunning reports whether one of a hearing's validators is absent, but has lately applied a block, and has no other trouble.
func (s *Steering) latelyRunning(h *kernel.Hearing, number record.Validator) bool {
	v := &s.is.Validators[number]
	return v.Absent && s.now.Clock < v.Advanced+s.lastChance() && v.Health.Trouble == record.Well && !s.k.Void(h, number)
}

// behind reports whether one is absent only for want of processors: it has gone on applying blocks since it fell behind.
func (s *Steering) behind(h *kernel.Hearing, number record.Validator) bool {
	return s.is.Validators[number].Behind && s.latelyRunning(h, number)
}

func (s *Steering) members(yield func(record.Validator, *Validator) bool) {
	roster := s.k.Roster()
	for v := range s.is.Validators {
		if roster.Has(record.Validator(v)) && !yield(record.Validator(v), &s.is.Validators[v]) {
			return
		}
	}
}

// dark reports whether so few validators can work that it is not worth calling any.
func (s *Steering) dark() bool { return 5*s.is.Present < 2*s.k.Roster().Size() }

// pressed reports whether most models have a queue.
func (s *Steering) pressed() bool { return s.is.Pressure > s.is.Step.Usual/4 }

// overworked reports whether that queue is so long that a spare seat would cost the others more than it saves.
// Calls come a block at a time, so a model that is only nearly full has a short one.
func (s *Steering) overworked() bool { return s.pressed() && s.is.Pressure > s.slowestReading()/4 }

// Swamped reports whether the validators are so far behind with their work that some new questions
// should be refused. A node does that by its own queue too, but a lying one would not.
func (s *Steering) Swamped() bool {
	return s.settings.MostBacklog > 0 && s.is.Pressure > percent(s.slowestReading(), s.settings.MostBacklog)
}

// Swamps reports whether a payer has at least half of an equal share of what swamps the validators.
// The models serve the applications in turn, so any other's question would be answered promptly.
func (s *Steering) Swamps(payer string) bool {
	return s.Swamped() && 2*s.inHand(payer, cmp.Or(s.is.Lanes[payer], new(lane)))*max(len(s.is.Lanes), 1) >= s.is.Live
}

// slowestReading leaves out the templates that are no longer read, or one would loosen every limit for good.
func (s *Steering) slowestReading() Clock {
	usual := firstReading
	for _, g := range s.is.Reading {
		if s.k.Now().Clock <= g.Sampled+longestDelay {
			usual = max(usual, g.Usual)
		}
	}
	return usual
}

// drawLast puts those who are away, then the benched, and then the late, at the end of every draw, as far as a third goes.
func (s *Steering) drawLast() {
	roster := s.k.Roster()
	last, room := make([]bool, len(s.is.Validators)), ballot.Liars(roster.Size())
	put := func(goesLast func(*Validator) bool) {
		for i := range s.is.Validators {
			if room > 0 && !last[i] && roster.Has(record.Validator(i)) && goesLast(&s.is.Validators[i]) {
				last[i], room = true, room-1
			}
		}
	}
	// While nearly all are away, it would only raise the bars for when they are back.
	put(func(v *Validator) bool { return v.Away && !s.dark() })
	put(func(v *Validator) bool { return v.Benched })
	put(func(v *Validator) bool { return v.Late && !s.dark() && (kLateAllow == 0 || !s.pressed() || s.now.Clock-v.Current-s.is.Pressure > Clock(kLateAllow)*time.Millisecond) })
	s.k.DrawLast(ballot.SetOf(len(last), func(v int) bool { return last[v] }))
}

// A Pulse is how the network is doing, for operators.
type Pulse struct {
	Benched, Absent, Troubled int
	Late                      int           // but not away, or benched
	Hearings                  int           // that are under way
	Step                      time.Duration // from a duty to its record on the log
	Reading                   time.Duration // from a call to its commitment, for the quickest template
	Pressure                  time.Duration // how long new work would wait for the middle validator's model
	Misses                    float64       // the share of seats that are late, or disagree
	Congestion                float64       // the share of the busiest payers' new questions that nodes refuse, since the log is too slow

	Pace, Budget int    // seats a second: the middle statement, and what may be called
	Credit       int    // seats that could be called at once
	Waiting      int    // hearings, for credit
	Called       uint64 // seats, in all
}

// Pulse returns the network's pulse.
func (s *Steering) Pulse() Pulse {
	p := Pulse{Hearings: s.is.Live, Step: s.is.Step.Usual, Pressure: s.is.Pressure, Misses: float64(s.is.Misses.chance()) / certain}
	p.Pace, p.Budget, p.Credit, p.Called = s.is.Budget.Pace, s.seatRate(), int(s.is.Budget.Credit/creditUnit), s.is.Budget.Called
	p.Congestion = float64(s.congestion()) / certain
	for _, l := range s.is.Lanes {
		p.Waiting += l.Calls.len()
	}
	for _, g := range s.is.Reading {
		p.Reading = min(cmp.Or(p.Reading, g.Usual), g.Usual)
	}
	for _, v := range s.members {
		p.Absent += oneIf(v.Absent)
		p.Troubled += oneIf(v.Away && !v.Absent)
		p.Late += oneIf(v.Late && !v.Away && !v.Benched)
		p.Benched += oneIf(v.Benched)
	}
	return p
}
