package replica

import (
	"maps"
	"sync"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// keepingUp is for how many blocks a validator is expected to respond, once it has done so in time. One would not do: a block
// whose proposer did not wait holds only the stragglers, and the next proposer would then wait for the very last of them.
const keepingUp = 3

// Every validator responds to a block that needs a seal, with its share and its
// reveals. A response that just misses the next block costs its ballots a whole
// block more, so a proposer does better to wait a little for the responses.
//
// Liars can at most make it wait as long as its caller allows.
type responses struct {
	mu       sync.Mutex
	offered  map[record.Validator]uint64 // the highest block that each has responded to, as this node has heard
	expected map[record.Validator]uint64 // those that are keeping up, and the last block that showed it
	needless uint64                      // the last block applied that needed no seal
}

func (r *responses) onOffer(batch *record.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(batch.Shares) > 0 {
		r.offered[batch.From] = batch.Height
	}
}

func (r *responses) onBlock(b *Block) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.expected, func(_ record.Validator, shown uint64) bool { return shown+keepingUp <= b.Height })
	for _, batch := range b.Batches {
		if len(batch.Shares) > 0 && batch.Height+2 >= b.Height {
			r.expected[batch.From], r.offered[batch.From] = b.Height, max(r.offered[batch.From], batch.Height)
		}
	}
}

func (r *responses) noneNeeded(height uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.needless = height
}

// turnout says how many of those expected have responded to a block. Fewer than least are too few, unless they are all.
func (r *responses) turnout(height uint64, self record.Validator, least int) order.Turnout {
	r.mu.Lock()
	defer r.mu.Unlock()
	missing := 0
	for v := range r.expected {
		if v != self && r.offered[v] < height {
			missing++
		}
	}
	switch {
	case r.needless >= height || missing == 0:
		return order.NearlyAll
	case len(r.expected)-missing < least:
		return order.TooFew
	}
	return order.TurnoutOf(len(r.expected)-missing, len(r.expected))
}

// Turnout says how many responses to the block at height have passed [Inspector.Check]. Its own are not awaited, since they never do.
func (in *Inspector) Turnout(height uint64, self record.Validator) order.Turnout {
	return in.responses.turnout(height, self, seal.Threshold(in.ahead.Load().Size()))
}
