package sim

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// hop is how often messages pass within committees. From a seat to the others,
// by way of the coordinator, takes one to two hops.
const hop = 40 * time.Millisecond

// converse runs the time up to the last hop before a turn. It returns the
// bulletin that the validators have yet to see, and the time that it reached.
func (sim *simulation) converse(latest *bulletin, from, until time.Duration) (*bulletin, time.Duration) {
	for ; sim.rules.Aside && from+hop*3/2 < until; from += hop {
		var next *bulletin
		jobs := []job{func(answers) { next = sim.overhear(from + hop) }}
		for _, v := range sim.validators {
			jobs = append(jobs, func(parsed answers) { v.live(latest, from, from+hop, parsed) })
		}
		sim.parallel(jobs)
		sim.collectAsides()
		latest = next
	}
	return latest, from
}

func (sim *simulation) collectAsides() {
	for _, v := range sim.validators {
		if v.aside.Len() > 0 {
			sim.asides = append(sim.asides, record.Verified{Batch: &record.Batch{From: record.Validator(v.self), Height: v.height, Records: v.aside}})
			v.aside = record.Records{}
		}
	}
}

func (sim *simulation) takeAsides() (batches []record.Verified) {
	batches, sim.asides = sim.asides, nil
	sim.meter.onAsides(batches)
	return batches
}

func (sim *simulation) overhear(now time.Duration) *bulletin {
	if sim.log.voters == nil {
		return nil
	}
	duties, results := sim.hall.Overhear(sim.takeAsides())
	sim.meter.onDuties(duties)
	sim.post(results, now)
	b := &bulletin{
		now: sim.hall.Now(), voters: make([]bool, len(sim.cast)), duties: make([][]hall.Duty, len(sim.cast)),
		news: sim.gang.Watch(hall.Block{Height: sim.log.height}, hall.Effects{}),
	}
	for _, duty := range duties {
		b.duties[duty.To] = append(b.duties[duty.To], duty)
		b.voters[duty.To] = sim.log.voters[duty.To] && sim.faults.running(int(duty.To), now)
	}
	return b
}

func (sim *simulation) post(results []*hall.Result, now time.Duration) {
	for _, r := range results {
		sim.posted++
		turn := sim.timetable.landing(now, sim.roll.For("results").With(sim.posted))
		sim.results[turn] = append(sim.results[turn], r)
		// A ballot, a rung, and for each vote a byte and a signature.
		sim.meter.bytes += 4 + 65*r.Votes
		sim.meter.records++
		sim.meter.signatures += r.Votes
	}
}

// onAsides prices what a result carries besides its votes: the proposal, and the dissents.
func (m *meter) onAsides(batches []record.Verified) {
	for _, b := range batches {
		if len(b.Proposals) > 0 {
			m.onBatches([]record.Verified{{Batch: &record.Batch{Records: record.Records{Proposals: b.Proposals}}}})
		}
		for _, r := range b.Reveals {
			if r.Dissent != nil {
				m.bytes += 2 + len(r.Dissent.Field) + len(r.Dissent.Answer)
			}
		}
	}
}
