package order

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"golang.org/x/time/rate"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	// lookahead is how many turns before its own a proposer is asked whether it
	// is there. The question also opens the link in good time.
	lookahead = 4
	// A node that gets nothing into missedTurns blocks in a row may be far from the others, and acts so for farTurns.
	missedTurns, farTurns = 3, 200
	// While a round stands still, offers are repeated this often.
	reofferInterval = 500 * time.Millisecond

	// The weight of offers that a node will look at each second, divided among
	// the members, and at once from each. The rest are dropped unchecked.
	offerRate  = 32 << 20
	offerBurst = 4 * maxGuestBytes
)

// A txForwarder takes this node's transactions straight to the next proposer, and to each
// later one once a block has been proposed without them. Urgent ones go to two at a time.
//
// One hop is quicker than a flood, and spares all the other nodes from
// receiving and checking each entry twice. A proposer that is dead, or censors,
// costs an entry one turn.
type txForwarder struct {
	*Comet
	wake chan struct{}
	// changes bounds how many offered changes are checked, since each costs
	// hundreds of signatures. Liars who use it up delay an honest one until the
	// turn of the node that was handed it.
	changes   *rate.Limiter
	reach     reach   // for run alone
	transit   transit // likewise
	promising atomic.Pointer[promising]

	mu     sync.Mutex
	routes []*route         // by member; nil for this one
	offers []*rate.Limiter  // by member
	askers map[int]position // by member: from where it last made a roll call
}

// promising are the transactions of the last proposal that this node has accepted.
type promising struct {
	at  position
	txs [][]byte

	hashing sync.Once
	hashes  map[uint64]bool // of those, once anybody has asked
}

var promisingSeed = maphash.MakeSeed()

// holds reports whether a round is voting on a block with this transaction. To be wrong costs that a turn.
func (p *promising) holds(at position, tx []byte) bool {
	if p == nil || p.at != at {
		return false
	}
	p.hashing.Do(func() {
		p.hashes = make(map[uint64]bool, len(p.txs))
		for _, held := range p.txs {
			p.hashes[maphash.Bytes(promisingSeed, held)] = true
		}
	})
	return p.hashes[maphash.Bytes(promisingSeed, tx)]
}

// hasBlock reports whether this node has accepted a round's proposal.
func (c *txForwarder) hasBlock(at position) bool {
	block := c.promising.Load()
	return block != nil && block.at == at
}

func newTxForwarder(c *Comet) *txForwarder {
	return &txForwarder{Comet: c, wake: make(chan struct{}, 1), changes: rate.NewLimiter(1, 2), askers: map[int]position{}, transit: transit{}}
}

// grow makes room for the members with numbers below this one, and divides the
// rate of offers among so many.
func (c *txForwarder) grow(numbers, members int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for member := len(c.routes); member < numbers; member++ {
		var r *route
		if member != c.cfg.Self {
			r = &route{wake: make(chan struct{}, 1)}
			go r.run(c.ctx, func() (*mesh.Link, error) { return c.mesh.Dial(c.ctx, member, c.service()) })
		}
		c.routes, c.offers = append(c.routes, r), append(c.offers, rate.NewLimiter(offerRate, offerBurst))
	}
	for _, limiter := range c.offers {
		limiter.SetLimit(rate.Limit(offerRate / members))
	}
}

// route returns the way to a member, or nil if there is none to take.
func (c *txForwarder) route(member int) *route {
	c.mu.Lock()
	defer c.mu.Unlock()
	if member >= len(c.routes) {
		return nil // The chain has only just grown.
	}
	return c.routes[member]
}

func (c *txForwarder) service() string { return c.cfg.Service("offers") }

func (c *txForwarder) run() {
	var at position
	offered := map[txID]int64{} // the latest turn whose proposer was offered each
	again := time.NewTimer(0)
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.wake:
		case <-again.C:
			at = position{}
			clear(offered)
		}
		now := c.progress.get()
		if now.position != at {
			if at.round > 0 {
				clear(offered) // Turns step back when a height ends after several rounds.
			}
			c.askProposers(at, now.position)
			at = now.position
			again.Reset(max(reofferInterval, 2*now.proposeLimit))
		}
		c.gossip.demand()
		// The share keeps a backlog on every node from drowning the proposer.
		share := min(MaxEntryBytes, max(256<<10, 8*MaxBlockBytes/c.chain.at(at.height).size()))
		txs := c.pool.own(backOff(share, at.round))
		if at.round >= stripedRounds { // Copies of a large entry may be what fills the uplinks. It can wait for the next height.
			txs = slices.DeleteFunc(txs, func(w waiting) bool { return len(w.tx) > backOff(share, at.round) })
		}
		offered = c.offer(now, append(txs, c.ownMotion()...), offered)
	}
}

// askProposers asks those of the coming turns whether they are there. While all goes well each is asked
// only once, well before its turn, or it would be answering every member just as it should be making its block.
func (c *txForwarder) askProposers(was, at position) {
	well := was.height > 0 && was.round == 0 && at == position{height: was.height + 1}
	for ahead := range int64(lookahead + 1) {
		if r := c.routeAt(at.height+ahead, at.turn()+ahead); !well || ahead == lookahead || r.owesAnswer() {
			r.ask(position{})
		}
	}
}

func (c *txForwarder) offer(now moment, txs []waiting, before map[txID]int64) (after map[txID]int64) {
	first := now.turn()
	if now.step > cstypes.RoundStepPropose || c.hasBlock(now.position) {
		first++ // This turn's block is made.
	}
	further, block := c.reach.beyond(now.turn(), txs), c.promising.Load()
	unsure := further > 0 || now.round > 0 || c.routeAt(now.height, now.turn()).owesAnswer()
	after = make(map[txID]int64, len(txs))
	c.transit.sweep()
	for _, w := range txs {
		if c.transit.isFull(w.id) {
			after[w.id] = before[w.id]
			continue
		}
		turn, last, kind := first, first, kindOffer
		if w.urgent {
			kind = kindUrgent
		}
		switch {
		case w.urgent || unsure:
			last = now.turn() + 1
		case block.holds(now.position, w.tx):
			continue
		}
		if latest, ok := before[w.id]; ok {
			turn = max(first, latest+1)
		}
		for ; turn <= last; turn++ {
			for ahead := turn; ahead <= turn+further; ahead += guestHeights {
				c.transit.send(c.routeAt(now.height+ahead-now.turn(), ahead), w.id, newFrame(kind, now.position, w.tx))
			}
		}
		after[w.id] = last
	}
	return after
}

// reach notices when a node's offers come too late. A distant node learns late whose turn it is, and
// its offer then takes as long again, so the next proposer may always have made its block by then.
type reach struct {
	turn     int64
	waiting  []waiting // none of which has left the queue
	since    int64     // this turn
	farUntil int64
}

// beyond returns how many turns past the next ones offers are to go. A node does not know its
// distance, so it tries all at which an offer is still taken, one for each time that it is kept.
func (r *reach) beyond(turn int64, txs []waiting) int64 {
	if turn != r.turn {
		r.turn = turn
		waits := make(map[txID]bool, len(txs))
		for _, w := range txs {
			waits[w.id] = true
		}
		switch {
		case len(r.waiting) == 0 || slices.ContainsFunc(r.waiting, func(w waiting) bool { return !waits[w.id] }):
			r.waiting, r.since = txs, turn
		case turn-r.since >= missedTurns:
			r.farUntil = turn + farTurns
		}
	}
	if turn < r.farUntil {
		return recentHeights - 1
	}
	return 0
}

// routeAt returns the way to a turn's proposer, if the turn comes at that height.
func (c *txForwarder) routeAt(height, turn int64) *route {
	return c.route(c.chain.at(height).proposer(turn))
}

// silent reports whether a turn's proposer has left a question unanswered for
// longer than a round's votes may take. That grows with each round, so a network that is
// merely slow soon stops passing over live proposers.
func (c *txForwarder) silent(height, turn int64) bool {
	r := c.routeAt(height, turn)
	if r == nil {
		return false
	}
	limit := c.progress.get().answerLimit
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.asked.IsZero() && time.Since(r.asked) > limit
}

// rollCall returns the stands at this node's height that members have taken since the given
// time, and that will do. It asks some of the others.
//
// It opens few links at a time. When a whole network starts at once, handshakes
// among all pairs would otherwise slow each other until every one timed out.
func (c *txForwarder) rollCall(from position, since time.Time, willDo func(stand) bool) map[int]stand {
	const maxDialing = 16
	dialing, unlinked, present := 0, []*route{}, map[int]stand{}
	roster := c.chain.at(from.height)
	for _, member := range roster.turns {
		r := c.route(member)
		if r == nil {
			continue
		}
		r.mu.Lock()
		said, answered, state, asked, link := r.stand, r.answered, r.state, r.asked, r.answerer
		r.mu.Unlock()
		here := said.height == from.height && answered.After(since) && willDo(said)
		switch {
		case here && !roster.holds(member, link.Key[:]):
			link.Close() // A replaced key does not speak for its member.
			r.ask(from)
		case here:
			present[member] = said
		case state == routeDialing:
			dialing++
		case state == routeIdle:
			unlinked = append(unlinked, r)
		case asked.IsZero() || time.Since(asked) > answerPatience:
			r.ask(from)
		}
	}
	slices.SortFunc(unlinked, func(a, b *route) int { return a.called.Compare(b.called) })
	for _, r := range unlinked[:min(len(unlinked), max(0, maxDialing-dialing))] {
		r.called = time.Now()
		r.ask(from)
	}
	return present
}

// serve takes offers and questions from another member's forwarder.
func (c *txForwarder) serve(link *mesh.Link) (err error) {
	for err == nil {
		var f frame
		if f, err = readFrame(link, offerLimits, 0); err == nil {
			err = c.receive(link, f)
		}
	}
	return err
}

func (c *txForwarder) receive(link *mesh.Link, f frame) error {
	switch tx := f.body(); {
	case f.kind() == kindAsk:
		c.followRollCalls(link, f.at())
		return cmp.Or(c.conduct.charge(link, f), link.Write(c.standFor(link).frame()))
	case f.kind() == kindVote:
		if news, err := c.gossip.admitAsAggregator(link, f); news || err != nil {
			return err
		}
	case isChange(tx):
		if c.openMotion() == nil && c.changes.Allow() {
			_ = c.move(c.chain.latest(), tx, false) // It may merely be late.
		}
	case !isNonce(tx) && !isEntry(tx):
		return errMalformed
	case link.Member != c.cfg.Self && c.admissible(link.Member, tx):
		_ = c.pool.add(link.Member, f.at().height, tx, f.kind() == kindUrgent) // If full, it is offered again.
		return nil
	}
	return c.conduct.charge(link, f)
}

func (c *txForwarder) admissible(member int, tx []byte) bool {
	c.mu.Lock()
	limiter := c.offers[member]
	c.mu.Unlock()
	if !limiter.AllowN(time.Now(), weight(tx)) {
		return false
	}
	return isNonce(tx) || c.cfg.Check == nil || c.cfg.Check(tx[1:]) == nil
}
