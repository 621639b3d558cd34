package order

import (
	"sync"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A briefing keeps a node from gossip until it knows of every recovery.
//
// The blocks that a recovery gave up are truly signed, so whoever showed them first
// would be believed. A node's mark lists the recoveries, but a newcomer's has none, and
// one that is lost says nothing. Such a node first asks for the newest header, until
// more members have answered than can be liars.
type briefing struct {
	*Comet
	done chan struct{}

	mu       sync.Mutex
	answered map[mesh.Key]bool
}

func newBriefing(c *Comet, m mark) *briefing {
	b := &briefing{Comet: c, done: make(chan struct{}), answered: map[mesh.Key]bool{}}
	newcomer := !c.servesIn(c.chain.at(1)) && m.Last.Height == 0 && len(m.Recoveries) == 0
	if !m.lost && !newcomer {
		close(b.done)
	}
	return b
}

func (b *briefing) over() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}

// await reports whether the briefing ended before stop was closed.
func (b *briefing) await(stop <-chan struct{}) bool {
	select {
	case <-b.done:
		return true
	case <-stop:
		return false
	}
}

// onAnswer counts a key that has shown all the epochs and recoveries that it knows of.
func (b *briefing) onAnswer(from mesh.Key) {
	b.mu.Lock()
	if b.chain.latest().hasKey(from[:]) {
		b.answered[from] = true
	}
	b.mu.Unlock()
	b.tryEnd()
}

// tryEnd reports whether the briefing is over.
func (b *briefing) tryEnd() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	latest, count := b.chain.latest(), 0
	for key := range b.answered {
		if latest.hasKey(key[:]) {
			count++
		}
	}
	alone := latest.size() == 1 && b.servesIn(latest)
	if !b.over() && (alone || count > latest.size()-latest.supermajority()) {
		close(b.done)
	}
	return b.over()
}
