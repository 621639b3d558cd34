package sim

import (
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
)

// Every node applies every record, so more seats cost everyone time, and a slow
// machine falls behind the log. These proportions are from profiles of real nodes.
const (
	requestWeight = 20 // in votes, with its proposal and its result
	perMachine    = 4  // validators, which are equally slow
	speedSpread   = 0.3
)

// In blocks. Clients do not notice the first, and past the second a node turns them away.
const slightLag, maxLag = 3, 30

// weigh returns the work of applying a block, in votes.
func weigh(block hall.Block) (votes int) {
	for _, batch := range block.Batches {
		votes += len(batch.Commits) + len(batch.Reveals) + len(batch.Excuses) + requestWeight*len(batch.Requests)
	}
	return votes
}

// A processor applies one validator's blocks, one after another.
type processor struct {
	perVote time.Duration
	backlog []*bulletin
	arrived int           // of the backlog; the rest were made while it was cut off
	free    time.Duration // since when it has been able to work on the first
}

// newProcessor draws a machine's speed. One in a hundred is twice as slow as the median.
func newProcessor(s *stage, v int) processor {
	normal := s.roll.For("machines").Nth(v / perMachine).Stream().NormFloat64()
	return processor{perVote: time.Duration(float64(s.voteCost) * math.Exp(speedSpread*min(normal, 2.5)))}
}

// pace is how many seats it can apply a second. Each has a commitment and a reveal.
func (p *processor) pace() uint32 { return uint32(time.Second / max(2*p.perVote, 1)) }

// receive hands it every block so far.
func (p *processor) receive(now time.Duration) {
	if p.arrived == 0 {
		p.free = now
	}
	p.arrived = len(p.backlog)
}

// next returns when the first block will have been applied.
func (p *processor) next() time.Duration {
	if p.arrived == 0 {
		return never
	}
	return p.free + time.Duration(p.backlog[0].votes)*p.perVote
}

func (p *processor) take(now time.Duration) (b *bulletin) {
	b, p.backlog[0] = p.backlog[0], nil
	p.backlog, p.arrived, p.free = p.backlog[1:], p.arrived-1, now
	return b
}
