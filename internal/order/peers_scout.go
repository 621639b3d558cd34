package order

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	redialInterval = 200 * time.Millisecond
	// A node suspects its peers if it hears nothing new for quietLimit, or gets
	// no block for stallLimit. A log that is merely slow must not draw scouts,
	// which would slow it further.
	quietLimit = idleInterval + 500*time.Millisecond
	stallLimit = 10 * time.Second

	maxScouts     = 8 // links beyond its neighbours that this node opened, or is opening
	scoutLifetime = 20 * time.Second
	maxVisitors   = 16 // links that other members than its neighbours opened
)

// peers chooses whom to gossip with.
//
// A node always calls its neighbours in the roster's graph. They may all be
// dead, cut off or faulty, so while it has few links, or hears nothing
// new, it also scouts: it calls members at random.
type peers struct {
	*Comet

	mu             sync.Mutex
	calls, callers []int
	visitors       []*mesh.Link
}

func newPeers(c *Comet) *peers { return &peers{Comet: c} }

func (p *peers) service() string { return p.cfg.Service("gossip") }

func (p *peers) run() {
	go p.scout()
	go p.seekNear()
	calling := map[int]context.CancelFunc{}
	for {
		calls := p.findNeighbours()
		for member, hangUp := range calling {
			if !slices.Contains(calls, member) {
				hangUp()
				delete(calling, member)
			}
		}
		for _, member := range calls {
			if calling[member] == nil {
				calling[member] = p.keepCalling(member)
			}
		}
		select {
		case <-p.regrouped:
		case <-p.ctx.Done():
			return
		}
	}
}

// findNeighbours returns whom to call. Around a boundary, both graphs count.
func (p *peers) findNeighbours() []int {
	var calls, callers []int
	for _, r := range p.company() {
		if p.servesIn(r) {
			out, in := r.neighbours(p.cfg.Self, p.cfg.Peers)
			calls, callers = append(calls, out...), append(callers, in...)
		}
	}
	slices.Sort(calls)
	slices.Sort(callers)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calls, p.callers = slices.Compact(calls), slices.Compact(callers)
	return p.calls
}

func (p *peers) keepCalling(member int) (hangUp context.CancelFunc) {
	ctx, hangUp := context.WithCancel(p.ctx)
	go func() {
		for ok := true; ok; ok = sleep(ctx, p.mesh.Stretch(redialInterval)) {
			p.call(ctx, member)
		}
	}()
	return hangUp
}

func (p *peers) call(ctx context.Context, member int) {
	if link, err := p.mesh.Dial(ctx, member, p.service()); err == nil {
		p.gossip.talk(link)
	}
}

func (p *peers) scout() {
	var scouts []context.CancelFunc
	for sleep(p.ctx, p.mesh.Stretch(redialInterval)) {
		latest := p.chain.latest()
		unlinked, news := p.gossip.survey(latest)
		linked := latest.size() - 1 - len(unlinked)
		p.mu.Lock()
		lonely := 2*linked <= len(p.calls)+len(p.callers)
		p.mu.Unlock()
		stalled := time.Since(news) > quietLimit+p.cfg.Pace || time.Since(p.progress.get().heightSince) > stallLimit
		if p.progress.get().halted() {
			p.mesh.Pardon()
		}
		if len(unlinked) == 0 || !lonely && !stalled || !p.admitted() {
			continue
		}
		ctx, cancel := context.WithTimeout(p.ctx, scoutLifetime)
		go p.call(ctx, unlinked[rand.N(len(unlinked))])
		if scouts = append(scouts, cancel); len(scouts) > maxScouts {
			scouts[0]()
			scouts = scouts[1:]
		}
	}
}

// serve gossips with a member that called. Neighbours are always welcome, and
// the newest visitors push out the oldest.
func (p *peers) serve(link *mesh.Link) {
	p.mu.Lock()
	if !slices.Contains(p.callers, link.Member) {
		p.visitors = slices.DeleteFunc(p.visitors, func(l *mesh.Link) bool { return l.Context().Err() != nil })
		if p.visitors = append(p.visitors, link); len(p.visitors) > maxVisitors {
			p.visitors[0].Close()
			p.visitors = p.visitors[1:]
		}
	}
	p.mu.Unlock()
	p.gossip.talk(link)
}

// survey returns the other members with which this node has no gossip link,
// and when it last had news.
func (g *gossip) survey(r *roster) (unlinked []int, news time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, member := range r.turns {
		if member != g.cfg.Self && !slices.ContainsFunc(g.peers, func(p *peer) bool { return p.link.Member == member }) {
			unlinked = append(unlinked, member)
		}
	}
	return unlinked, g.news
}
