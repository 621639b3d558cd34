package accounts

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A question looks at its contract when it is asked, accepted, settled and sealed.
// So the books keep a decoded copy of the small contracts that were lately asked
// about. It is no part of their state, and changes only how long a look takes.
const (
	recentContracts = 1 << 15 // at least, and at most twice as many
	maxRecentBytes  = 512     // of one contract, encoded
)

type recent struct{ newer, older map[string]*decoded }

// Invariant: between the books' methods, a decoded contract is just what its stored bytes say.
type decoded struct {
	Contract
	bytes int // when it is encoded

	// row is its value in the table, if that was made after so many snapshots. Until the next, none shares it, so it can be overwritten.
	row       []byte
	snapshots uint64
	counted   int // where in row the two counters end
}

// get returns nil unless the contract is there. Whoever changes it must store it.
func (r *recent) get(id string) *decoded {
	if d := r.newer[id]; d != nil {
		return d
	}
	return r.older[id]
}

// add keeps a contract, which must be as it is stored. The caller gives it up.
func (r *recent) add(c *Contract, bytes int) {
	if bytes > maxRecentBytes || r.newer[c.ID] != nil {
		return
	}
	d := r.older[c.ID]
	delete(r.older, c.ID)
	if d == nil {
		d = &decoded{Contract: *c, bytes: bytes}
	}
	r.keep(d)
}

// keep takes one that is not there.
func (r *recent) keep(d *decoded) {
	if r.newer == nil || len(r.newer) >= recentContracts {
		r.older, r.newer = r.newer, make(map[string]*decoded, len(r.newer))
	}
	r.newer[d.ID] = d
}

// update must hear of every contract that is stored. It returns what is now kept of it, or nil.
func (r *recent) update(c *Contract, bytes int) *decoded {
	d := r.get(c.ID)
	if d == nil || bytes > maxRecentBytes {
		delete(r.newer, c.ID)
		delete(r.older, c.ID)
		return nil
	}
	if c != &d.Contract {
		d.Contract = c.copy()
	}
	d.bytes = bytes
	return d
}

func (b *Books) mayOverwrite(d *decoded) bool {
	return d != nil && d.row != nil && d.snapshots == b.snapshots && d.End() > b.Now.Unix
}

// afterCounters has the fields that follow a contract's counters.
type afterCounters struct {
	_          struct{} `cbor:",toarray"`
	HolderOwes time.Duration
	HolderOpen int
	OwnerAhead bool
	Reserved   int
	Origin     [8]byte
	Moves      []Move
	Proposal   *Proposal
	Outdated   bool
	Owed       int64
}

func (b *Books) noteRow(d *decoded, row []byte) {
	if d == nil {
		return
	}
	b.tail = afterCounters{struct{}{}, d.HolderOwes, d.HolderOpen, d.OwnerAhead, d.Reserved, d.Origin, d.Moves, d.Proposal, d.Outdated, d.Owed}
	b.scratch = record.AppendEncoded(b.scratch[:0], &b.tail)
	d.row, d.snapshots, d.counted = row, b.snapshots, len(row)-len(b.scratch[1:])
}

// count adds one to a borrowed contract's Positions or Questions, and stores that. Nearly always it changes one byte of its row.
func (b *Books) count(c *Contract, counter *uint64) {
	*counter++
	d := b.recent.get(c.ID)
	if !b.mayOverwrite(d) || byte(*counter) == 0 || encodedSize(*counter) != encodedSize(*counter-1) {
		b.store(c)
		return
	}
	end := d.counted
	if counter == &c.Positions {
		end -= encodedSize(c.Questions)
	}
	d.row[end-1]++
}

// encodedSize is that of a number in CBOR.
func encodedSize(n uint64) int {
	const inItsHead = 24
	if n < inItsHead {
		return 1
	}
	return 1 + 1<<bits.Len(uint(bits.Len64(n)-1)/8)
}

// A footing is what every new question takes from its contract's history. Counters and payments have no part in it.
type footing struct {
	cover        contract.Cover
	size, weight int // of the terms: in memory, and as [contract.Weight] reckons it
	bound        record.Binding
}

// copy shares only bytes and names, which are replaced whole and never changed in place.
func (c *Contract) copy() Contract {
	copied := *c
	copied.History, copied.footing = slices.Clone(c.History), footing{}
	if c.Watch != nil {
		copied.Watch = new(*c.Watch)
	}
	return copied
}
