package steering

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/prefetch"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A plan is what steering remembers about a hearing.
type plan struct {
	_ struct{} `cbor:",toarray"`

	// Every look reads these.
	Alarm     Clock      // when to look at it again unasked
	Payer     string     // in whose name it is under way; none if it is kept only to be shared
	Entered   Clock      // since when
	Looked    Clock      // when it was last looked at,
	Queued    bool       // and whether it then stood in the models' queues, or waited for credit
	InLine    bool       // it has a place in its lane's [callQueue]
	Sure      bool       // it was called with enough seats for a sure count
	Urgent    bool       // its latest call was
	Weighed   bool       // its leader's text has been put to a hearing
	Passed    bool       // for some question
	Crowd     bool       // many questions have waited on it at once,
	OpensAll  bool       // so unless it has found that it needs them,
	Unopened  ballot.Set // it does without these commitments
	Awaits    uint64     // the bits of the validators that it expects, so that few are looked at when one leaves
	Explainer int        // the seat that was last asked for a passage with its reveal, from 1
	reading   *gauge     // see [Steering.reading]
	alarm     int        // its place among the alarms, from 1; 0 until it is kept
	seats     int        // that are in seated

	Excused  ballot.Set
	Withheld ballot.Set // the seats that have had their last chance
	Assessed int        // seats that have been counted toward their validators' standing
	Wanted   Clock      // since when its next call has been put off
	Stuck    certificate.Moment
	Bare     certificate.Moment // when a count first passed without a passage
	seated   filter             // the validators of its first so many seats
}

// A filter has a bit for each of some validators. In a large network, others share those bits.
type filter [8]uint64

func bitOf(v record.Validator) uint64 { return 1 << (v % 64) }

func (f *filter) add(v record.Validator) { f[int(v)/64%len(f)] |= bitOf(v) }

// bits returns the [bitOf] each.
func (f *filter) bits() (all uint64) {
	for _, word := range f {
		all |= word
	}
	return all
}

func (f *filter) meets(other *filter) bool {
	for i, word := range f {
		if word&other[i] != 0 {
			return true
		}
	}
	return false
}

// An alarm says when a hearing that has had no news needs a look.
type alarm struct {
	at      Clock
	awaits  uint64
	hearing record.HearingID
	slot    int
}

// plans holds one for each hearing in memory that has its draw.
//
// Invariant: between looks, each plan has one alarm, which agrees with it. The alarms lie in one array, so a block finds those
// that are due without touching a plan or a hearing. Most are set many times and never ring, which makes that cheaper than a timer wheel.
type plans struct {
	pages  [][]plan // by the hearing's slot
	alarms []alarm
}

const plansInAPage = 64

func (ps *plans) len() int { return len(ps.alarms) }

// of returns a hearing's plan, or else a blank one. Whoever changes it must then keep or drop it.
func (ps *plans) of(h *kernel.Hearing) *plan {
	for h.Slot() >= len(ps.pages)*plansInAPage {
		ps.pages = append(ps.pages, make([]plan, plansInAPage))
	}
	return ps.at(h.Slot())
}

func (ps *plans) at(slot int) *plan { return &ps.pages[slot/plansInAPage][slot%plansInAPage] }

// prefetch fetches what a look will read of a hearing's plan.
func (ps *plans) prefetch(h *kernel.Hearing) {
	if p := ps.of(h); h.Seats() == 0 || !h.Awaited() {
		prefetch.Value(p)
	} else {
		prefetch.Between(&p.Alarm, &p.seats)
	}
}

// fetchAlarm fetches what [plans.keep] will write.
func (ps *plans) fetchAlarm(p *plan) {
	if p.alarm > 0 {
		prefetch.Line(&ps.alarms[p.alarm-1])
	}
}

// keep sets a plan's alarm.
func (ps *plans) keep(h *kernel.Hearing, p *plan) {
	if p.alarm == 0 {
		ps.alarms = append(ps.alarms, alarm{hearing: h.ID(), slot: h.Slot()})
		p.alarm = len(ps.alarms)
	}
	a := &ps.alarms[p.alarm-1]
	a.at, a.awaits = p.Alarm, p.Awaits
	for ; p.seats < h.Seats(); p.seats++ {
		p.seated.add(h.Seat(p.seats).Validator)
	}
}

// drop forgets the plan of a hearing that has left memory.
func (ps *plans) drop(p *plan) {
	if p.alarm > 0 {
		last := ps.alarms[len(ps.alarms)-1]
		ps.alarms[p.alarm-1], ps.at(last.slot).alarm = last, p.alarm
		ps.alarms = ps.alarms[:len(ps.alarms)-1]
	}
	*p = plan{}
}

// freeze copies the plans. The function that it returns may be called beside later blocks.
func (ps *plans) freeze() func() map[record.HearingID]plan {
	hearings, copies := make([]record.HearingID, len(ps.alarms)), make([]plan, len(ps.alarms))
	for i, a := range ps.alarms {
		hearings[i], copies[i] = a.hearing, *ps.at(a.slot)
	}
	return func() map[record.HearingID]plan {
		frozen := make(map[record.HearingID]plan, len(copies))
		for i, id := range hearings {
			frozen[id] = copies[i]
		}
		return frozen
	}
}
