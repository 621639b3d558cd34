package sim

import (
	"crypto/ed25519"
	"runtime"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/scenarios"
)

type emptyArchive struct{}

func (emptyArchive) Ended(record.QuestionID) (record.Digest, uint64, bool) {
	return record.Digest{}, 0, false
}

// BenchmarkHallAtPeak has one validator's hall replay ten seconds of a
// full-size log. Every node applies every record, one after another, so the
// cores that it reports must stay well under 1.
func BenchmarkHallAtPeak(b *testing.B) {
	const from, until = 15 * time.Second, 25 * time.Second
	peak, err := scenario.Parse(scenarios.Source("peak"))
	if err != nil {
		b.Fatal(err)
	}
	rules, _ := hall.RulesNamed(hall.DefaultRules)
	sim, err := newSimulation(peak, Options{Rules: rules, LogDelay: 500 * time.Millisecond})
	if err != nil {
		b.Fatal(err)
	}
	var (
		snapshot []byte
		blocks   []hall.Block
		latest   *bulletin
	)
	for turn := 1; sim.timetable.turns[turn] < until; turn++ {
		if snapshot == nil && sim.timetable.turns[turn] >= from {
			snapshot = sim.hall.Snapshot()
			sim.tap = func(block hall.Block) { blocks = append(blocks, block) }
		}
		latest = sim.advance(latest, turn)
	}
	network, config := sim.network, sim.config()
	host := hall.Host{
		Archive: emptyArchive{},
		Serves:  func(v record.Validator) bool { return v == 0 },
		Signed:  func(*record.Request, ed25519.PublicKey) bool { return true },
	}
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		h, err := hall.Restore(network, config, host, snapshot)
		if err != nil {
			b.Fatal(err)
		}
		runtime.GC()
		b.StartTimer()
		for _, block := range blocks {
			h.Apply(block)
		}
	}
	b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)/(until-from).Seconds(), "cores")
}
