package accounts

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Every contract lies on the shelf, so an idle one takes no memory and no time at a checkpoint. But a question looks at its
// contract when it is asked, accepted, settled and sealed, and counts on it twice. So the small ones that were lately asked
// about are also kept decoded, and their counters reach the shelf only when they leave.
const (
	recentContracts = 1 << 17 // when a block begins
	maxRecentBytes  = 640     // of one contract, encoded
)

// recent is part of the state: which contracts it has, in what order, and their counters.
type recent struct {
	byID  map[string]*decoded
	queue []*decoded // the next to leave comes first; it may hold some that have left

	fetched  map[string]*decoded // others, which were read ahead for this block. These are no part of the state,
	shortcut shortcut            // and nor is this.
}

// Invariant: between the books' methods, a decoded contract is what the shelf has, but for the Positions, Questions and OwnerOpen of a recent one.
type decoded struct {
	bytes    int    // on the shelf; 0 if it has only its id and counters, as after a restore
	isRecent bool   // and not just fetched
	counted  bool   // since it was last stored
	asked    uint64 // questions, since it joined the queue
	Contract
	first       [1]Revision        // room for the usual history,
	firstPeriod [1]contract.Period // and for its cover
	firstTerms  contract.Terms     // and terms, when it was read ahead. Cases share those, so they are set only once.
}

// A tally is what a snapshot has of a recent contract.
type tally struct {
	_                    struct{} `cbor:",toarray"`
	ID                   string
	Positions, Questions uint64
	OwnerOpen            int
	Asked                uint64
	Counted              bool
}

func newDecoded(c *Contract, bytes int) *decoded {
	d := new(decoded)
	d.fill(c, bytes)
	return d
}

func (d *decoded) fill(c *Contract, bytes int) {
	d.Contract, d.bytes = *c, bytes
	d.History = append(d.first[:0], c.History...)
}

// get returns nil unless the contract is there. Whoever changes it must store it.
func (r *recent) get(id string) *decoded {
	if d := r.find(id); d != nil && d.bytes > 0 {
		return d
	}
	return r.fetched[id]
}

// add makes a contract recent, unless it is too large, and returns what is kept of it or nil. It must be as it is stored, and the caller gives it up.
func (r *recent) add(c *Contract, bytes int) *decoded {
	d := r.find(c.ID)
	switch {
	case d != nil && d.bytes > 0:
	case bytes > maxRecentBytes:
		return nil
	case d == nil:
		d = r.fetched[c.ID]
		if d == nil {
			d = newDecoded(c, bytes)
		}
		r.enqueue(d)
	default:
		d.fill(c, bytes)
	}
	delete(r.fetched, c.ID)
	r.prefer(d)
	return d
}

func (r *recent) enqueue(d *decoded) {
	d.isRecent, r.byID[d.ID], r.queue = true, d, append(r.queue, d)
}

// update must hear of every contract that is stored.
func (r *recent) update(c *Contract, bytes int) {
	delete(r.fetched, c.ID)
	switch d := r.find(c.ID); {
	case d == nil:
	case bytes > maxRecentBytes:
		r.remove(d)
	case c == &d.Contract:
		d.bytes, d.counted = bytes, false
	default:
		d.Contract, d.bytes, d.counted = c.copy(), bytes, false
	}
}

func (r *recent) remove(d *decoded) {
	d.isRecent, *r.shortcut.slot(d.ID) = false, nil
	delete(r.byID, d.ID)
	delete(r.fetched, d.ID)
}

// forgetIdle makes room among the recent contracts. One that was asked about again gets another turn.
func (b *Books) forgetIdle(most int) {
	r := &b.recent
	if len(r.queue) > 2*len(r.byID) {
		r.queue = slices.DeleteFunc(r.queue, func(d *decoded) bool { return !d.isRecent })
	}
	for ; len(r.queue) > 0; r.queue[0], r.queue = nil, r.queue[1:] {
		switch d := r.queue[0]; {
		case !d.isRecent:
		case len(r.byID) <= most:
			return
		case d.asked > 1:
			d.asked, r.queue = 1, append(r.queue, d)
		default:
			b.forget(d)
		}
	}
}

// Rest lets a contract follow its questions to the shelf, unless it is busy. Nobody may have borrowed it.
// The rest of the block looks at it several times more, and has a copy for that.
func (b *Books) Rest(contract string) {
	d := b.recent.find(contract)
	if d == nil || d.asked > 1 {
		return
	}
	isDecoded := d.bytes > 0
	if bytes := b.forget(d); isDecoded && bytes <= maxRecentBytes {
		if b.recent.fetched == nil {
			b.recent.fetched = map[string]*decoded{}
		}
		b.recent.fetched[d.ID] = newDecoded(&d.Contract, bytes) // The queue may still refer to the old one.
	}
}

// forget returns the size of the contract on the shelf, if it was decoded.
func (b *Books) forget(d *decoded) (bytes int) {
	bytes = d.bytes
	if d.counted {
		encoded := record.Encode(b.Peek(d.ID))
		b.host.Shelf.Put(contractKey(d.ID), encoded)
		bytes = len(encoded)
	}
	b.recent.remove(d)
	return bytes
}

// count adds to a contract's counters, and returns it as borrowed.
func (b *Books) count(id string, positions, questions uint64, ownerOpen int) *Contract {
	d := b.recent.find(id)
	if d == nil || d.bytes == 0 {
		c, bytes := b.borrow(id)
		d = b.recent.add(c, bytes)
		if d == nil {
			d = newDecoded(c, bytes)
			defer b.store(&d.Contract)
		}
	}
	d.Positions, d.Questions, d.asked = d.Positions+positions, d.Questions+questions, d.asked+questions
	d.OwnerOpen = max(d.OwnerOpen+ownerOpen, 0) // An upgrade carries questions that were never counted.
	d.counted = true
	return &d.Contract
}

func (r *recent) tallies() []tally {
	tallies := make([]tally, 0, len(r.byID))
	for _, d := range r.queue {
		if d.isRecent {
			tallies = append(tallies, tally{ID: d.ID, Positions: d.Positions, Questions: d.Questions, OwnerOpen: d.OwnerOpen, Asked: d.asked, Counted: d.counted})
		}
	}
	return tallies
}

func (r *recent) restore(snapshot []byte, contracts int) (rest []byte, err error) {
	for range contracts {
		var t tally
		snapshot, err = record.DecodeFirst(snapshot, &t)
		if err != nil {
			return nil, err
		}
		r.enqueue(&decoded{asked: t.Asked, counted: t.Counted, Contract: Contract{ID: t.ID, Positions: t.Positions, Questions: t.Questions, OwnerOpen: t.OwnerOpen}})
	}
	return snapshot, nil
}

// A termsCache holds what every new question takes from its contract's history. Counters and payments have no part in it.
type termsCache struct {
	cover        contract.Cover
	size, weight int // of the terms: in memory, and as [contract.Weight] reckons it
	bound        record.Binding
}

// copy shares only bytes and names, which are replaced whole and never changed in place.
func (c *Contract) copy() Contract {
	copied := *c
	copied.History, copied.termsCache = slices.Clone(c.History), termsCache{}
	if c.Watch != nil {
		copied.Watch = new(*c.Watch)
		copied.Watch.Older = slices.Clone(c.Watch.Older)
	}
	return copied
}
