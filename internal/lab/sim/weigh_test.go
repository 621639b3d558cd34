package sim

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/scenarios"
)

// BenchmarkLogBytes weighs thirty seconds of a full-size log, by kind of record.
// Shares, nonces and the number of batches are not as on a real log, so they are left out. Nor are the passages in reveals.
func BenchmarkLogBytes(b *testing.B) {
	const from, until = 20 * time.Second, 50 * time.Second
	peak, err := scenario.Parse(scenarios.Source("peak"))
	if err != nil {
		b.Fatal(err)
	}
	sim, err := newSimulation(peak, Options{LogDelay: 400 * time.Millisecond})
	if err != nil {
		b.Fatal(err)
	}
	questions, counts, bytes := 0, map[string]int{}, map[string]int{}
	note := func(kind string, count, size int) { counts[kind], bytes[kind] = counts[kind]+count, bytes[kind]+size }
	key := make(ed25519.PrivateKey, ed25519.PrivateKeySize)
	empty := len(new(record.Batch).Sign(sim.network, key))
	weigh := func(kind string, r record.Records) {
		if r.Len() > 0 {
			note(kind, r.Len(), len((&record.Batch{Records: r}).Sign(sim.network, key))-empty)
		}
	}
	tap := func(block hall.Block) hall.Block {
		for _, batch := range block.Batches {
			weigh("requests", record.Records{Requests: batch.Requests})
			weigh("commits", record.Records{Commits: batch.Commits})
			weigh("reveals", record.Records{Reveals: batch.Reveals})
			weigh("excuses", record.Records{Excuses: batch.Excuses})
			weigh("health", record.Records{Health: batch.Health})
			for _, r := range batch.Requests {
				note("requests", 0, ed25519.SignatureSize-len(r.Signature))
				if r.Kind == record.Ask {
					questions++
				}
			}
		}
		return block
	}
	var latest *bulletin
	for turn := 1; sim.timetable.turns[turn] < until; turn++ {
		if sim.timetable.turns[turn] >= from {
			sim.tap = tap
		}
		latest = sim.advance(latest, turn)
	}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%-18s %6.2f a question, %6.1f bytes\n", kind, float64(counts[kind])/float64(questions), float64(bytes[kind])/float64(questions))
	}
}
