package order

import (
	"slices"
	"time"
)

// Frontier returns a height that was at most one short of the log's last block at the given time, if
// enough members have said where they stand since then. It asks those who have not, but none twice within a gap.
//
// A block takes over two thirds, all of whom have the one before. So it is enough that the rest could decide none.
// This trusts members' words, and so serves only what a liar could do anyway, such as to show the log to a stranger.
func (c *Comet) Frontier(since time.Time, gap time.Duration) (height uint64, isKnown bool) {
	roster := c.chain.latest()
	var open []int64
	for _, member := range roster.turns {
		if at := c.heightOf(member, since, gap); at > 0 {
			open = append(open, at)
		}
	}
	slices.Sort(open)
	if spare := roster.size() - roster.supermajority(); len(open) > spare {
		return uint64(open[spare] - 1), true
	}
	return 0, false
}

// heightOf returns 0 for a member that has not answered since then, or may once have been further.
func (c *Comet) heightOf(member int, since time.Time, gap time.Duration) int64 {
	r := c.txForwarder.route(member)
	if r == nil {
		at := c.progress.get().height
		if member == c.cfg.Self && c.doubt(at) == nil && (c.clearance.granted() || c.signer.isConfirmed()) {
			return at
		}
		return 0
	}
	return r.poll(since, gap).height
}

// poll returns the member's answer to a question that left after some time. Until there is one, it asks, and returns the zero stand.
// Only a question that has to be repeated counts as owed, since the forwarder goes round a member that owes an answer.
func (r *route) poll(since time.Time, gap time.Duration) stand {
	r.mu.Lock()
	said, isFresh, isOut := r.stand, r.asOf.After(since), r.asOf.Before(r.polled)
	if isOut {
		gap = max(gap, reofferInterval)
	}
	isDue := !isFresh && time.Since(r.polled) > gap
	if isDue {
		r.polled = time.Now()
	}
	r.mu.Unlock()
	switch {
	case isFresh:
		return said
	case isDue && isOut:
		r.ask(position{})
	case isDue:
		r.send(newFrame(kindAsk, position{}, nil))
	}
	return stand{}
}
