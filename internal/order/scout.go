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

	maxScouts     = 8 // links to strangers that this node opened, or is opening
	scoutLifetime = 20 * time.Second
	maxVisitors   = 16 // links that strangers opened
)

// peers chooses whom to gossip with.
//
// A node always calls its neighbours in the roster's graph. They may all be
// dead, cut off or faulty, so while it has few links, or hears nothing
// new, it also scouts: it calls members at random.
type peers struct {
	*Comet
	calls, callers []int

	mu       sync.Mutex
	visitors []*mesh.Link
}

func newPeers(c *Comet) *peers {
	p := &peers{Comet: c}
	p.calls, p.callers = c.roster.neighbours(c.cfg.Self, c.cfg.Peers)
	return p
}

func (p *peers) service() string { return "gossip/" + p.roster.chainID }

func (p *peers) run() {
	for _, member := range p.calls {
		go func() {
			for ok := true; ok; ok = sleep(p.ctx, redialInterval) {
				p.call(p.ctx, member)
			}
		}()
	}
	p.scout()
}

func (p *peers) call(ctx context.Context, member int) {
	if link, err := p.mesh.Dial(ctx, member, p.service()); err == nil {
		p.gossip.talk(link)
	}
}

func (p *peers) scout() {
	var scouts []context.CancelFunc
	for sleep(p.ctx, redialInterval) {
		strangers, news := p.gossip.survey()
		linked := p.roster.size() - 1 - len(strangers)
		lonely := 2*linked <= len(p.calls)+len(p.callers)
		stalled := time.Since(news) > quietLimit+p.cfg.Pace || time.Since(p.progress.get().heightSince) > stallLimit
		if len(strangers) == 0 || !lonely && !stalled {
			continue
		}
		ctx, cancel := context.WithTimeout(p.ctx, scoutLifetime)
		go p.call(ctx, strangers[rand.N(len(strangers))])
		if scouts = append(scouts, cancel); len(scouts) > maxScouts {
			scouts[0]()
			scouts = scouts[1:]
		}
	}
}

// serve gossips with a member that called. Neighbours are always welcome, and
// the newest visitors push out the oldest.
func (p *peers) serve(link *mesh.Link) {
	if !slices.Contains(p.callers, link.Member) {
		p.mu.Lock()
		if p.visitors = append(p.visitors, link); len(p.visitors) > maxVisitors {
			p.visitors[0].Close()
			p.visitors = p.visitors[1:]
		}
		p.mu.Unlock()
	}
	p.gossip.talk(link)
}

// survey returns the other members with which this node has no gossip link,
// and when it last had news.
func (g *gossip) survey() (strangers []int, news time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for member := range g.roster.size() {
		if member != g.cfg.Self && !slices.ContainsFunc(g.peers, func(p *peer) bool { return p.link.Member == member }) {
			strangers = append(strangers, member)
		}
	}
	return strangers, g.news
}
