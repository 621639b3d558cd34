package order

import (
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
)

// A block's transactions start with a tag. Readers see only the entries.
const (
	tagEntry  = 1
	tagNonce  = 2
	tagChange = 3
	tagStamp  = 4
)

const (
	maxBlockEntries = 1 << 14
	// maxEncodedBlockBytes leaves room for framing and for the last commit.
	maxEncodedBlockBytes = MaxBlockBytes + 512<<10

	maxOwnBytes   = 16 << 20
	maxGuestBytes = 2 << 20 // from one member
	maxQueued     = 1 << 13 // transactions from one member, this one included

	// guestHeights is how long an offer is kept. Its sender offers it again.
	guestHeights = 3
	// recentHeights is how long a transaction is known to be in a block.
	recentHeights = 8
)

type txID [sha256.Size]byte

func idOf(tx []byte) txID { return sha256.Sum256(tx) }

// A waiting transaction is in no block yet.
type waiting struct {
	id     txID
	tx     []byte
	height int64 // at which it arrived
	urgent bool  // its member demands it
}

// A queue holds one member's waiting transactions: the urgent ones, and then the rest, oldest first.
// A liar who calls junk urgent thus passes nothing but its own.
type queue struct {
	txs   []waiting
	bytes int
}

func (q *queue) urgent() []waiting {
	return q.txs[:sort.Search(len(q.txs), func(i int) bool { return !q.txs[i].urgent })]
}

// A pool holds the transactions that this node would propose: its own until
// they are in a block, and others' for the few heights around its turn. Each
// member has a queue of its own, so none can crowd out another.
type pool struct {
	self     int
	lifetime int64 // of its own, in blocks, if they have one

	mu     sync.Mutex
	height int64 // the open one
	added  int   // the bytes of all that it has ever queued
	nonce  []byte
	queues []queue
	queued map[txID]int   // how many queues hold each
	recent map[txID]int64 // the height of the block that holds each
}

func newPool(self, members int, height int64) *pool {
	return &pool{
		self: self, height: height,
		queues: make([]queue, members), queued: map[txID]int{}, recent: map[txID]int64{},
	}
}

// grow makes room for the members with numbers below this one.
func (p *pool) grow(numbers int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queues = append(p.queues, make([]queue, max(0, numbers-len(p.queues)))...)
}

// add queues a transaction from a member that was at the given height.
func (p *pool) add(member int, height int64, tx []byte, urgent bool) error {
	id := idOf(tx)
	p.mu.Lock()
	defer p.mu.Unlock()
	limit := maxOwnBytes
	if member != p.self {
		if height <= p.height-recentHeights {
			return nil // It may be in a block that we have forgotten.
		}
		limit = maxGuestBytes
	}
	q := &p.queues[member]
	if p.recent[id] > 0 || p.queued[id] > 0 && slices.ContainsFunc(q.txs, func(w waiting) bool { return w.id == id }) {
		return nil
	}
	if isNonce(tx) { // Each costs every node a signature check, so keep only the newest.
		p.drop(q, func(w waiting) bool { return isNonce(w.tx) })
	}
	if q.bytes+len(tx) > limit || len(q.txs) >= maxQueued {
		return ErrFull
	}
	place := len(q.txs)
	if urgent {
		place = len(q.urgent())
	}
	q.txs, q.bytes = slices.Insert(q.txs, place, waiting{id: id, tx: tx, height: p.height, urgent: urgent}), q.bytes+len(tx)
	p.queued[id]++
	p.added += len(tx)
	return nil
}

func (p *pool) bytesAdded() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.added
}

// urgent returns this node's urgent transactions, in order.
func (p *pool) urgent() []waiting {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.queues[p.self].urgent())
}

// landed reports whether the newest block, which is at this height, is known to hold a transaction.
func (p *pool) landed(id txID, height int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.recent[id] == height
}

// isRecent reports whether one of the last [recentHeights] blocks is known to hold a transaction.
func (p *pool) isRecent(id txID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.recent[id] > 0
}

// setNonce sets the one transaction that goes ahead of this node's others.
func (p *pool) setNonce(tx []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.nonce = tx
}

// hasOwn reports whether this node has anything to offer.
func (p *pool) hasOwn() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.nonce != nil || len(p.queues[p.self].txs) > 0
}

// own returns this node's first transactions, until they pass a size.
func (p *pool) own(bytes int) (txs []waiting) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.nonce != nil {
		txs = append(txs, waiting{id: idOf(p.nonce), tx: p.nonce})
	}
	for _, w := range p.queues[p.self].txs {
		if bytes <= 0 {
			break
		}
		txs, bytes = append(txs, w), bytes-len(w.tx)
	}
	return txs
}

// take fills a block, giving members equal shares of bytes when there is not
// room for all, and keeps each member's transactions in order. Taking one from
// each in turn would let a few members fill it with their first.
//
// Only a block's first entry may exceed the room.
func (p *pool) take(room int) (txs [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.nonce != nil {
		txs = append(txs, p.nonce)
	}
	type candidate struct {
		*waiting
		member, share int // its member's share, if it is taken
	}
	var line []candidate
	for i := range p.queues {
		member, share := (p.self+i)%len(p.queues), 0
		for j := range p.queues[member].txs {
			w := &p.queues[member].txs[j]
			share += weight(w.tx)
			line = append(line, candidate{w, member, share})
		}
	}
	slices.SortStableFunc(line, func(a, b candidate) int { return a.share - b.share })

	room, taken, stuck := room-len(p.nonce), map[txID]bool{}, make([]bool, len(p.queues))
	for _, c := range line {
		switch {
		case stuck[c.member] || taken[c.id]:
		case len(c.tx) > room && len(taken) > 0 || len(txs) == maxBlockEntries:
			stuck[c.member] = true
		default:
			txs, room, taken[c.id] = append(txs, c.tx), room-len(c.tx), true
		}
	}
	return txs
}

// weight counts a transaction's signature check as well as its bytes.
func weight(tx []byte) int { return len(tx) + 1<<10 }

// onBlock drops what the block holds, and offers that have gone stale.
func (p *pool) onBlock(height int64, txs [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.height = height + 1
	for id, at := range p.recent {
		if at <= height-recentHeights {
			delete(p.recent, id)
		}
	}
	for _, tx := range txs {
		p.recent[idOf(tx)] = height
	}
	for member := range p.queues {
		kept := int64(guestHeights)
		if member == p.self {
			kept = p.lifetime
		}
		p.drop(&p.queues[member], func(w waiting) bool {
			return p.recent[w.id] > 0 || kept > 0 && w.height <= p.height-kept
		})
	}
	vary(p.queues[p.self].urgent())
}

// vary puts the oldest in every other place, and random ones between. A flood may have been sent to
// every member, and if all offered it in one order, a block would hold only copies of its first few.
func vary(txs []waiting) {
	slices.SortStableFunc(txs, func(a, b waiting) int { return cmp.Compare(a.height, b.height) })
	byAge, placed := slices.Clone(txs), make([]bool, len(txs))
	lines := [2][]int{make([]int, len(txs)), rand.Perm(len(txs))}
	for i := range txs {
		lines[0][i] = i
	}
	for i := range txs {
		line := lines[i%2]
		line = line[slices.IndexFunc(line, func(j int) bool { return !placed[j] }):]
		txs[i], placed[line[0]], lines[i%2] = byAge[line[0]], true, line
	}
}

// demote sends some of this node's urgent transactions to the back of its queue.
func (p *pool) demote(stale map[txID]bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	q, back := &p.queues[p.self], []waiting(nil)
	q.txs = slices.DeleteFunc(q.txs, func(w waiting) bool {
		if stale[w.id] {
			w.urgent = false
			back = append(back, w)
		}
		return stale[w.id]
	})
	q.txs = append(q.txs, back...)
}

func (p *pool) drop(q *queue, unwanted func(waiting) bool) {
	q.txs = slices.DeleteFunc(q.txs, func(w waiting) bool {
		if !unwanted(w) {
			return false
		}
		q.bytes -= len(w.tx)
		if p.queued[w.id]--; p.queued[w.id] == 0 {
			delete(p.queued, w.id)
		}
		return true
	})
}
