package accounts

import (
	"bytes"
	"crypto/ed25519"
	"iter"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A Contract is one policy: a template, the parties, and the history of its terms.
//
// The books keep each as encoded bytes, and decode a copy for whoever asks. So a
// contract takes just the memory that it is charged for, however much its
// params grow when they are parsed, and a snapshot has nothing to walk.
type Contract struct {
	_               struct{} `cbor:",toarray"`
	ID              string   `cbor:"-"`
	Template, Owner string

	// The parties never change. If they could, a payer would shut out its
	// claimant, or name an accomplice to use up the claimant's appeals.
	Askers, Appellants []string
	Holder             ed25519.PublicKey

	Public     bool
	Waiting    time.Duration // from the start of cover until it pays
	History    []Revision    // oldest first; only a move changes its past
	Watch      *Schedule
	Positions  uint64        // handed out so far
	Questions  uint64        // asked so far
	HolderOwes time.Duration // a debt against the holder's ration, from when it was made
	HolderOpen int           // the holder's questions that have yet to end. The first has a place in the line, whatever other holders ask
	OwnerAhead bool          // its owner has a question open that the holder's would wait for
	Reserved   int           // bytes that its owner is charged for, and its state has yet to grow by
	Origin     [8]byte       // a digest of the policy that asked for it, to tell a repeat from a clash

	Moves    []Move // oldest first; see editions.go
	Proposal *Proposal
	Outdated bool  // an earlier release let it be amended in a way that cannot be settled now
	Owed     int64 // the arrears that an earlier release left. They are shown, and no result pays them.

	edition record.Edition // see [Contract.Under]
	footing footing        // once a question has needed it. A copy has none, so that its history can be changed.
}

// IsParty reports whether an application or a holder is named on the contract.
func (c *Contract) IsParty(app string) bool {
	return c.mayAsk(app) || slices.Contains(c.Appellants, app)
}

// ReadableBy reports whether app may read the contract and its questions.
func (c *Contract) ReadableBy(app string) bool { return c.Public || c.IsParty(app) }

func (c *Contract) mayAsk(app string) bool {
	return app == c.Owner || slices.Contains(c.Askers, app) || c.HeldBy(app)
}

func (c *Contract) hasClaimants() bool { return c.Holder != nil || len(c.Askers) > 0 }

// toReserve returns by how much a contract's state could still grow, if others may claim on it. That room is
// set aside when it is made, or its owner could shut them out by using it up.
func (c *Contract) toReserve(template *Template) (bytes int) {
	for i := range c.History {
		if state := c.History[i].State; state != nil && c.hasClaimants() {
			bytes += max(template.parsed.StateSize()-len(state), 0)
		}
	}
	return bytes
}

// HeldBy reports whether app is the name of the contract's holder.
func (c *Contract) HeldBy(app string) bool {
	return c.Holder != nil && app == record.HolderName(c.Holder)
}

func decodeContract(id string, encoded []byte) *Contract {
	c := shelving.Decode[Contract](encoded)
	c.ID = id
	return c
}

// contractBytes is the memory of a contract, with what the allocator rounds it up by.
func contractBytes(id string, encoded []byte) int {
	if encoded == nil {
		return 0
	}
	return rowBytes + (len(id)+len(encoded))*9/8
}

// Contract returns a copy of a contract, or nil.
func (b *Books) Contract(id string) *Contract {
	c, _ := b.load(id)
	return c
}

// Peek is [Books.Contract] for a caller that neither changes it, nor keeps it past the next change to the books.
func (b *Books) Peek(id string) *Contract {
	c, _ := b.borrow(id)
	return c
}

// load also returns the size of the contract as it is stored.
func (b *Books) load(id string) (_ *Contract, bytes int) {
	if d := b.recent.get(id); d != nil {
		return new(d.copy()), d.bytes
	}
	return b.borrow(id)
}

// borrow is [Books.load] without the copy. Its caller may change only counters and payments, and must then store it.
func (b *Books) borrow(id string) (_ *Contract, bytes int) {
	if d := b.recent.get(id); d != nil {
		return &d.Contract, d.bytes
	}
	encoded := b.stored(id)
	if encoded == nil {
		return nil, 0
	}
	return decodeContract(id, encoded), len(encoded)
}

func (b *Books) stored(id string) []byte {
	if encoded := b.contracts.Get([]byte(id)); encoded != nil {
		return encoded
	}
	return b.host.Shelf.Get(expiredSection.key(id))
}

// InMemory counts the contracts whose cover has yet to end.
func (b *Books) InMemory() int { return b.contracts.tree.Len() }

// Contracts yields the contracts whose ids are from or later, in order, expired ones included.
func (b *Books) Contracts(from string) iter.Seq[*Contract] {
	return func(yield func(*Contract) bool) {
		for id, encoded := range b.allStored(from) {
			if !yield(decodeContract(string(id), encoded)) {
				return
			}
		}
	}
}

// ContractIDs is [Books.Contracts] for one who needs only the ids, and far quicker.
func (b *Books) ContractIDs(from string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for id := range b.allStored(from) {
			if !yield(string(id)) {
				return
			}
		}
	}
}

// HeldBy is [Books.ContractIDs] for the contracts of one holder.
func (b *Books) HeldBy(holder ed25519.PublicKey, from string) iter.Seq[string] {
	read := func(id, _ []byte) string { return string(id) }
	return shelving.List(b.host.Shelf, holderSection.key(string(holder)), []byte(from), read)
}

// allStored merges the contracts in memory with those on the shelf.
func (b *Books) allStored(from string) iter.Seq2[[]byte, []byte] {
	return func(yield func(id, encoded []byte) bool) {
		nextExpired, stop := iter.Pull2(shelving.Under(b.host.Shelf, expiredSection.key(), []byte(from)))
		defer stop()
		key, expired, more := nextExpired()
		yieldExpired := func(before []byte) bool {
			for ; more && (before == nil || bytes.Compare(key, before) < 0); key, expired, more = nextExpired() {
				if !yield(key[:len(key)-1], expired) {
					return false
				}
			}
			return true
		}
		for id, encoded := range b.contracts.From([]byte(from)) {
			if !yieldExpired(id) || !yield(id, encoded) {
				return
			}
		}
		yieldExpired(nil)
	}
}

// store keeps a contract in memory while its cover lasts, and on the shelf after
// that. It is whole in either place, so a late claim is heard like any other.
func (b *Books) store(c *Contract) {
	owner, reserved := b.Accounts[c.Owner], 0
	if c.hasClaimants() && c.End() > b.Now.Unix {
		reserved = c.toReserve(b.Template(c.Template))
	}
	owner.Kept, c.Reserved = owner.Kept+reserved-c.Reserved, reserved
	b.scratch = record.AppendEncoded(b.scratch[:0], c)
	encoded := b.scratch
	delete(b.ahead.contracts, c.ID)
	d := b.recent.update(c, len(encoded))
	if b.mayOverwrite(d) && len(d.row) == len(encoded) {
		copy(d.row, encoded)
		b.noteRow(d, d.row)
		return
	}
	id := []byte(c.ID)
	if c.End() <= b.Now.Unix {
		owner.Kept -= contractBytes(c.ID, b.contracts.Get(id))
		b.contracts.Delete(id)
		b.host.Shelf.Put(expiredSection.key(c.ID), bytes.Clone(encoded))
		b.noteRow(d, nil)
		return
	}
	before, row := b.contracts.swap(id, encoded)
	if before == nil && len(c.History) > 1 { // it has been renewed
		b.host.Shelf.Delete(expiredSection.key(c.ID))
	}
	owner.Kept += contractBytes(c.ID, encoded) - contractBytes(c.ID, before)
	b.noteRow(d, row)
}

// storeRevised is store, for a contract whose terms have changed, and whose cover may now end at another time.
func (b *Books) storeRevised(c *Contract) {
	b.storeWatched(c)
	b.retire(c)
}

// expire moves a contract out of memory, unless it has been renewed.
func (b *Books) expire(s *shift, id string) {
	c := b.fetch(s, id)
	if c.End() <= b.Now.Unix {
		s.work += shelfWork
		b.store(c)
		b.retire(c)
	}
}

// retire has a contract looked at when its cover ends, and from then on slows its watch.
func (b *Books) retire(c *Contract) {
	switch end := c.End(); {
	case end == never:
	case end > b.Now.Unix:
		b.schedule(end, expireChore, c.ID)
	default:
		b.slow(c)
	}
}

// Enter counts a new question on a contract. It returns how many came before, and whether the claimant's side has both a holder and applications.
func (b *Books) Enter(contract string) (earlier uint64, joint bool) {
	c, _ := b.borrow(contract)
	b.count(c, &c.Questions)
	return c.Questions - 1, c.Holder != nil && len(c.Askers)+len(c.Appellants) > 0
}

// Place returns the next position on a contract, from 1.
func (b *Books) Place(contract string) uint64 {
	c, _ := b.borrow(contract)
	b.count(c, &c.Positions)
	return c.Positions
}
