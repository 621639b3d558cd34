package replica

import (
	"context"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Every validator answers a block that needs a seal, with its share and its
// reveals. An answer that just misses the next block costs its ballots a whole
// block more, so a proposer does better to wait a little for the answers.
//
// Liars can at most make it wait as long as its caller allows.
type answers struct {
	mu       sync.Mutex
	offered  map[record.Validator]uint64 // the highest block that each has answered, to this node
	expected map[record.Validator]bool   // those that were keeping up in the last block inspected
	needless uint64                      // the last block applied that needed no seal
}

func (a *answers) onOffer(batch *record.Batch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(batch.Shares) > 0 {
		a.offered[batch.From] = batch.Height
	}
}

func (a *answers) onBlock(b *Block) {
	expected := map[record.Validator]bool{}
	for _, batch := range b.Batches {
		if len(batch.Shares) > 0 && batch.Height+2 >= b.Height {
			expected[batch.From] = true
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expected = expected
}

func (a *answers) noneNeeded(height uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.needless = height
}

// in reports whether all but a tenth of those expected have answered a block.
func (a *answers) in(height uint64, self record.Validator) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	missing := 0
	for v := range a.expected {
		if v != self && a.offered[v] < height {
			missing++
		}
	}
	return a.needless >= height || 10*missing <= len(a.expected)
}

// AwaitAnswers returns once nearly all answers to the block at height have passed
// [Inspector.Check], or ctx ends. Its own are not counted, since they never do.
func (in *Inspector) AwaitAnswers(ctx context.Context, height uint64, self record.Validator) {
	for !in.answers.in(height, self) && ctx.Err() == nil {
		time.Sleep(2 * time.Millisecond)
	}
}
