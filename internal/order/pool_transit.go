package order

import (
	"slices"
	"time"
)

const (
	largeOffer = 4 << 10
	mostCopies = 3 // as many as one turn of a distant node's takes
	// keptOffer is how long a member is taken to keep an offer, while the log stays at one height.
	keptOffer = 5 * time.Second
)

// backOff returns how much of some bytes may be sent in a round. Rounds may be failing because the links are full, and each
// would fill them again with its offers and its block, faster than the timeouts grow. The first few mostly fail for dead proposers.
func backOff(bytes int, round int32) int {
	halvings := [...]int{0, 1, 2, 4, 6, 8}
	return max(bytes>>halvings[min(int(round), len(halvings)-1)], largeOffer)
}

// transit holds the copies of large transactions that were lately sent. If each turn added one regardless,
// a modest uplink would fill with copies. All would come too late, and so would this node's proposals.
type transit map[txID][]passage

type passage struct {
	by     *route
	sent   time.Time
	height int64
}

// isFull reports whether a transaction must wait before it is offered again.
func (t transit) isFull(id txID) bool {
	underWay := 0
	for _, p := range t[id] {
		if p.isUnderWay() {
			underWay++
		}
	}
	return underWay >= mostCopies
}

// send follows a large offer with a question, whose answer shows that it has arrived.
// It sends none to a member that has it, or soon will.
func (t transit) send(by *route, id txID, offer frame) {
	if by == nil || len(offer) <= largeOffer {
		by.send(offer)
		return
	}
	height := offer.at().height
	if slices.ContainsFunc(t[id], func(p passage) bool { return p.by == by && (p.height == height || p.isUnderWay()) }) {
		return
	}
	t[id] = append(t[id], passage{by, time.Now(), height})
	by.send(offer)
	by.ask(position{})
}

// sweep forgets the copies that are old, or may have been lost with their links.
func (t transit) sweep() {
	for id, passages := range t {
		t[id] = slices.DeleteFunc(passages, func(p passage) bool {
			p.by.mu.Lock()
			defer p.by.mu.Unlock()
			return p.by.state != routeLinked || time.Since(p.sent) > keptOffer
		})
		if len(t[id]) == 0 {
			delete(t, id)
		}
	}
}

// isUnderWay holds for [answerPatience] at most, so a member cannot hold up an offer for longer by not answering.
func (p passage) isUnderWay() bool {
	p.by.mu.Lock()
	defer p.by.mu.Unlock()
	return p.by.asOf.Before(p.sent) && time.Since(p.sent) < answerPatience
}
