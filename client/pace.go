package client

import (
	"slices"
	"sync"
	"time"
)

// A pace is how long a client's latest questions waited for their receipts. It is safe for concurrent use.
type pace struct {
	mu     sync.Mutex
	latest [16]time.Duration
	next   int
}

func (p *pace) note(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest[p.next], p.next = took, (p.next+1)%len(p.latest)
}

// overdue is when a receipt is late even for the network as it is now. A copy sent sooner would only make the log slower still.
// It follows the quickest quarter, which a third of the nodes cannot hold back.
func (p *pace) overdue() time.Duration {
	p.mu.Lock()
	latest := p.latest
	p.mu.Unlock()
	slices.Sort(latest[:])
	return min(2*latest[len(latest)/4], replyLimit/2)
}
