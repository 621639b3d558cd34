package sim

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/record"
)

const calm = `
duration: 20s
cluster: {validators: 40}
load: {rate: 40}
appeals: {share: 0}
faults: {paused: {share: 0}}
`

// watchCalm runs a calm scenario, and lets a test look between turns.
func watchCalm(t *testing.T, look func(*simulation, *bulletin)) *report.Report {
	sim := must(newSimulation(parse(calm), options()))
	var latest *bulletin
	for turn := 1; !sim.over(turn); turn++ {
		latest = sim.advance(latest, turn)
		look(sim, latest)
	}
	r := sim.conclude()
	if r.Violations > 0 || r.Unfinished > 0 {
		t.Fatalf("%d violations, and %d questions unfinished", r.Violations, r.Unfinished)
	}
	return r
}

func TestASealForetellsItsFirstCallsAndChangesNothing(t *testing.T) {
	t.Parallel()
	type seat struct {
		hearing record.HearingID
		to      record.Validator
		spare   bool
		urgent  bool
		payer   string
	}
	seatOf := func(d kernel.Duty) seat { return seat{d.Hearing, d.To, d.Spare, d.Urgent, d.Payer} }
	foreseen, called, both := map[seat]bool{}, 0, 0
	began := map[record.HearingID]uint64{}
	looked := watchCalm(t, func(sim *simulation, b *bulletin) {
		for _, duties := range b.duties {
			for _, d := range duties {
				if began[d.Hearing] == 0 && d.Offered == nil && !d.Repeat {
					began[d.Hearing] = b.now.Height
				}
				if d.Kind == kernel.Sit && began[d.Hearing] == b.now.Height {
					called, both = called+1, both+int(bit(foreseen[seatOf(d)]))
				}
			}
		}
		for _, height := range b.unsealed {
			seed, _ := sim.seal(height)
			for _, d := range sim.hall.ForeseeDraws(height, seed) {
				foreseen[seatOf(d)] = true
			}
		}
	})
	if called < 1000 || both < called*9/10 || both < len(foreseen)*9/10 {
		t.Errorf("%d seats were foreseen, %d were in first calls, and %d were both", len(foreseen), called, both)
	}
	if plain := watchCalm(t, func(*simulation, *bulletin) {}); looked.RecordDigest != plain.RecordDigest {
		t.Error("looking ahead changed the record")
	}
}

func TestSeatsBeginOnAFloodedSeal(t *testing.T) {
	t.Parallel()
	flooded := watchCalm(t, func(*simulation, *bulletin) {})
	withheld := watchCalm(t, func(sim *simulation, _ *bulletin) {
		for _, s := range sim.log.unsealed {
			s.flooded = true
		}
	})
	if gain := *withheld.AcceptedP50 - *flooded.AcceptedP50; gain < 0.1 {
		t.Errorf("the middle question is accepted %.2f s sooner", gain)
	}
	if *flooded.FetchesPerQuestion > 1.05**withheld.FetchesPerQuestion || *flooded.PagesReadPerQuestion > 1.05**withheld.PagesReadPerQuestion {
		t.Errorf("it takes %v fetches and %v pages a question, against %v and %v",
			*flooded.FetchesPerQuestion, *flooded.PagesReadPerQuestion, *withheld.FetchesPerQuestion, *withheld.PagesReadPerQuestion)
	}
}
