package order

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A briefing keeps a node from taking any block or epoch until it knows of every recovery.
//
// What a recovery gave up is truly signed, so whoever showed it first would be believed.
// A node's mark lists the recoveries, but a newcomer's has none, and one that is lost says
// nothing. Such a node first asks everyone for their epochs and their newest header. It follows
// each answer in a chain apart, and keeps only the recoveries. The briefing ends once more
// members of one epoch than can be liars have said that it is the latest.
type briefing struct {
	*Comet
	done chan struct{}

	mu      sync.Mutex
	checked map[string]*roster   // by digest: those that the answers have proved
	latest  map[mesh.Key]*roster // as each of its members last said
}

func newBriefing(c *Comet, m mark) *briefing {
	b := &briefing{Comet: c, done: make(chan struct{}), checked: map[string]*roster{}, latest: map[mesh.Key]*roster{}}
	newcomer := !c.servesIn(c.chain.at(1)) && m.Last.Height == 0 && len(m.Recoveries) == 0
	if !m.lost && !newcomer || b.isAloneIn(c.chain.latest()) {
		close(b.done)
	}
	return b
}

func (b *briefing) isAloneIn(r *roster) bool { return r.size() == 1 && b.servesIn(r) }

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

// rosters returns those whose members are worth asking.
func (b *briefing) rosters() []*roster {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.AppendSeq([]*roster{b.chain.latest()}, maps.Values(b.checked))
}

// hear takes one frame of an answer, which has so far shown the chain told.
func (b *briefing) hear(from mesh.Key, told *chain, f frame) (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if f.kind() == kindHandover {
		if err = b.hearHandover(told, f.body()); !errors.Is(err, ErrUnfollowable) {
			return err
		} // Or else that is the answer. If it is true, the node will stop and say why.
	} else if len(f.body()) > 0 {
		header, err := decodeHeader(f.body())
		if err == nil {
			err = told.vouch(header)
		}
		if err == nil {
			err = b.chain.heed(header.Header)
		}
		if err != nil {
			return err
		}
	}
	b.onAnswer(from, told.latest())
	return err
}

func (b *briefing) hearHandover(told *chain, data []byte) error {
	h, err := decodeHandover(data)
	if err != nil {
		return err
	}
	next := b.checked[string(told.latest().digestAfter(h.header.Height, h.document()))]
	if next == nil {
		if next, err = told.check(h); err != nil {
			return err
		}
		b.checked[string(next.digest)] = next
	}
	told.push(next)
	return nil
}

func (b *briefing) onAnswer(from mesh.Key, latest *roster) {
	if latest.hasKey(from[:]) {
		b.latest[from] = latest
	}
	agreeing := 0
	for _, r := range b.latest {
		if bytes.Equal(r.digest, latest.digest) {
			agreeing++
		}
	}
	if !b.over() && (agreeing > latest.size()-latest.supermajority() || b.isAloneIn(latest)) {
		close(b.done)
	}
}
