package order

import (
	"slices"
	"time"
)

const (
	largeOffer = 16 << 10
	mostCopies = 3 // as many as one turn of a distant node's takes
)

// transit holds the copies of large transactions that are still on their way. If each turn added one
// regardless, a modest uplink would fill with copies, and all would come too late.
//
// A member that does not answer counts for [answerPatience] at most.
type transit map[txID][]passage

type passage struct {
	by   *route
	sent time.Time
}

// isFull reports whether a transaction must wait before it is offered again.
func (t transit) isFull(id txID) bool { return len(t[id]) >= mostCopies }

// send follows a large offer with a question, whose answer shows that it has arrived.
func (t transit) send(by *route, id txID, offer frame) {
	by.send(offer)
	if by != nil && len(offer) > largeOffer {
		t[id] = append(t[id], passage{by, time.Now()})
		by.ask(position{})
	}
}

// sweep forgets the copies that have arrived, or been lost.
func (t transit) sweep() {
	for id, passages := range t {
		t[id] = slices.DeleteFunc(passages, passage.isOver)
		if len(t[id]) == 0 {
			delete(t, id)
		}
	}
}

func (p passage) isOver() bool {
	p.by.mu.Lock()
	defer p.by.mu.Unlock()
	return p.by.state != routeLinked || !p.by.asOf.Before(p.sent) || time.Since(p.sent) > answerPatience
}
