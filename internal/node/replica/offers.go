package replica

import (
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A proposer is offered a batch by every validator within a few hundredths of a second, each on a link of its own, and everybody
// waits while it checks them. Signatures cost much less in groups, so in a large network each offer waits a moment for others.
const (
	// offerRest is the least time between two groups. Among 400 it gathers about twenty batches.
	offerRest = 2 * time.Millisecond
	// leastCrowd is the smallest network in which it gathers enough to pay.
	leastCrowd = 64
)

// offers checks together the signatures that several goroutines bring. One that comes after a lull is checked at once.
// The zero value is ready, and safe for concurrent use.
type offers struct {
	mu   sync.Mutex
	open *offerGroup // which may still be joined, if there is one
	last time.Time   // when the last one was closed
}

type offerGroup struct {
	signings []record.Signing
	genuine  []bool
	checked  chan struct{}
}

// genuine is [record.Signing.Genuine], in a network of some size.
func (o *offers) genuine(s record.Signing, validators int) bool {
	if validators < leastCrowd || !order.Tries(order.Opened.Load(), 4) {
		return s.Genuine()
	}
	o.mu.Lock()
	if o.open == nil {
		o.open = &offerGroup{checked: make(chan struct{})}
	}
	group, place, wait := o.open, len(o.open.signings), offerRest-time.Since(o.last)
	group.signings = append(group.signings, s)
	o.mu.Unlock()

	if place == 0 {
		time.Sleep(wait)
		o.mu.Lock()
		o.open, o.last = nil, time.Now()
		o.mu.Unlock()
		group.genuine = record.Genuine(group.signings)
		close(group.checked)
	}
	<-group.checked
	return group.genuine[place]
}
