//go:build linux && !race

package sim

import (
	"crypto/ed25519"
	"runtime"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/scenarios"
)

// Counts hardly depend on the machine, so they can be held where times cannot. Each bound is a little over what is
// reached, and is no budget: lower it after a gain. The test must not be parallel, since it counts the process's allocations.
func TestAQuestionAtThePeakKeepsItsCounts(t *testing.T) {
	peak := must(parse(string(scenarios.Source("peak"))).With(scenario.Overrides{Validators: 400, Rate: 400, Duration: 10 * time.Second}))
	var blocks []judgedBlock
	o := options()
	o.tap = func(block hall.Block) hall.Block {
		blocks = append(blocks, onTheWire(block))
		return blocks[len(blocks)-1].open()
	}
	must(Run(t.Context(), peak, o))

	ended := endings{}
	h := must(hall.New(newStage(peak, o).config(), hall.Host{
		Archive: ended, Serves: func(v record.Validator) bool { return v == 0 },
		Host: accounts.Host{Signed: func(*record.Request, ed25519.PublicKey) bool { return true }},
	}))
	var allocations, allocated, seats, seatBytes, recordBytes uint64
	var before, after runtime.MemStats
	for i := range blocks {
		block := blocks[i].open()
		if block.Time.Before(epoch) { // The policies are being made.
			h.Apply(block)
			continue
		}
		for _, batch := range block.Batches {
			seats += uint64(len(batch.Commits))
			seatBytes += packedSize(bareVotes(batch.Records))
			recordBytes += packedSize(record.Records{Requests: batch.Requests, Commits: batch.Commits, Reveals: batch.Reveals, Excuses: batch.Excuses})
		}
		runtime.ReadMemStats(&before)
		effects := h.Apply(block)
		runtime.ReadMemStats(&after)
		allocations, allocated = allocations+after.Mallocs-before.Mallocs, allocated+after.TotalAlloc-before.TotalAlloc
		for _, q := range effects.Ended {
			ended[q.ID] = endedAt{q.Request, q.Ended.Height}
		}
	}
	questions := float64(len(ended))
	for what, count := range map[string]struct{ got, most float64 }{
		"the hall's allocations a question":                                {float64(allocations) / questions, 125},
		"the bytes that it allocates":                                      {float64(allocated) / questions, 25_000},
		"bytes of log a question, without signatures of batches and seals": {float64(recordBytes) / questions, 980},
		"bytes of log a seat":                                              {float64(seatBytes) / float64(seats), 36.5},
	} {
		t.Logf("%s: %.1f", what, count.got)
		if questions == 0 || count.got > count.most {
			t.Errorf("%s: %.1f, where it was under %g", what, count.got, count.most)
		}
	}
}

func bareVotes(r record.Records) record.Records {
	bare := record.Records{Commits: r.Commits}
	for _, reveal := range r.Reveals {
		reveal.Explanation = nil
		bare.Reveals = append(bare.Reveals, reveal)
	}
	return bare
}

// packedSize returns what some records add to an entry.
func packedSize(r record.Records) uint64 {
	return uint64((&record.Batch{Records: r}).PackedSize() - new(record.Batch).PackedSize())
}
