package accounts

import (
	"crypto/ed25519"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A Contract is one policy: a template, the parties, and the history of its terms.
//
// The books keep each on the shelf, and decode a copy for whoever asks. See policy_recent.go for those that are in use.
type Contract struct {
	_               struct{} `cbor:",toarray"`
	ID              string   `cbor:"-"`
	Template, Owner string

	// The parties never change. If they could, a payer would shut out its
	// claimant, or name an accomplice to use up the claimant's appeals. But see policy_holder_key.go.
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
	Charged    int           // bytes that its owner is charged for while its cover lasts: its own, and what its state may yet grow by
	Origin     [8]byte       // a digest of the policy that asked for it, to tell a repeat from a clash
	OwnerOpen  int           // its owner's open questions, of those that [Books.countOwners] follows

	// These are nil until it has been awarded anything. Each is replaced, and never changed.
	Ledger *ledger.Account // if it pays by the incident
	Had    *payout.Tally   // if it pays once

	Moves    []Move // oldest first; see policy_editions.go
	Proposal *Proposal
	Unagreed []unagreed
	Outdated bool  // an earlier release let it be amended in a way that cannot be settled now
	Owed     int64 // the arrears that an earlier release left. They are shown, and no result pays them.
	Label    record.Label
	Adjuster string // see policy_adjuster.go

	edition    record.Edition // see [Contract.Under]
	termsCache termsCache     // once a question has needed it. A copy has none, so that its history can be changed.
}

// IsParty reports whether an application or a holder is named on the contract, on either side or as its adjuster.
func (c *Contract) IsParty(app string) bool {
	return c.MayAppeal(app) || app != "" && app == c.Adjuster
}

// MayAppeal reports whether app is on one of the contract's sides.
func (c *Contract) MayAppeal(app string) bool {
	return c.MayAsk(app) || slices.Contains(c.Appellants, app)
}

// ReadableBy reports whether app may read the contract and its questions.
func (c *Contract) ReadableBy(app string) bool { return c.Public || c.IsParty(app) }

// MayAsk reports whether the contract names app among those who may ask.
func (c *Contract) MayAsk(app string) bool {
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

// decodeContract shares the names that many contracts have, so that no question waits for memory to read them.
func (b *Books) decodeContract(id string, encoded []byte) *Contract {
	c := shelving.Decode[Contract](encoded)
	c.ID, c.Template, c.Owner = strings.Clone(id), b.Template(c.Template).Name, b.Accounts[c.Owner].Name
	if d := b.recent.byID[id]; d != nil {
		c.Positions, c.Questions, c.OwnerOpen = d.Positions, d.Questions, d.OwnerOpen
	}
	return c
}

// contractBytes is what a contract takes in memory until the shelf is saved, which is more than on disk.
func contractBytes(id string, encoded []byte) int { return rowBytes + (len(id)+len(encoded))*9/8 }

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
	return b.decodeContract(id, encoded), len(encoded)
}

func (b *Books) stored(id string) []byte { return b.host.Shelf.Get(contractKey(id)) }

// InMemory counts the contracts that were lately asked about. The others are only on the shelf.
func (b *Books) InMemory() int { return len(b.recent.byID) }

// Contracts yields the ids that are from or later, in order, expired ones included. With each comes what [Books.Contract] would return, only quicker.
func (b *Books) Contracts(from string) iter.Seq2[string, func() *Contract] {
	return func(yield func(string, func() *Contract) bool) {
		for key, encoded := range shelving.Under(b.host.Shelf, contractSection.key(), []byte(from)) {
			id := string(key[:len(key)-1])
			if !yield(id, func() *Contract { return b.decodeContract(id, encoded) }) {
				return
			}
		}
	}
}

// HeldBy is [Books.Contracts] for those of one holder.
func (b *Books) HeldBy(holder ed25519.PublicKey, from string) iter.Seq2[string, func() *Contract] {
	return func(yield func(string, func() *Contract) bool) {
		for id := range shelving.Under(b.host.Shelf, holderSection.key(string(holder)), []byte(from)) {
			if !yield(string(id), func() *Contract { return b.Contract(string(id)) }) {
				return
			}
		}
	}
}

// store puts a contract on the shelf, and charges its owner for it while its cover lasts. It stays whole after that, so a late claim is heard like any other.
func (b *Books) store(c *Contract) {
	owner := b.Accounts[c.Owner]
	owner.Kept, c.Charged = owner.Kept-c.Charged, 0
	if c.End() > b.Now.Unix {
		b.scratch = record.AppendEncoded(b.scratch[:0], c)
		c.Charged = contractBytes(c.ID, b.scratch) + c.toReserve(b.Template(c.Template))
	}
	owner.Kept += c.Charged
	encoded := record.Encode(c)
	b.host.Shelf.Put(contractKey(c.ID), encoded)
	delete(b.ahead.contracts, c.ID)
	b.recent.update(c, len(encoded))
}

// storeRevised is store, for a contract whose terms have changed, and whose cover may now end at another time.
func (b *Books) storeRevised(c *Contract) {
	b.followCancellation(c)
	b.storeWatched(c)
	b.slowOlder(c)
	b.retire(c)
}

// expire stops the charge for a contract, unless it has been renewed.
func (b *Books) expire(s *shift, id string) {
	c := b.fetch(s, id)
	if record.IsOneOff(id) {
		b.dropOneOff(s, c)
		return
	}
	b.slowOlder(c)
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
		b.slow(c.asNewest())
	}
}

// Enter counts a new question on a contract. It returns how many came before, and whether the claimant's side has both a holder and applications.
func (b *Books) Enter(contract string) (earlier uint64, joint bool) {
	c := b.count(contract, 0, 1, 0)
	return c.Questions - 1, c.Holder != nil && len(c.Askers)+len(c.Appellants) > 0
}

// Place returns the next position on a contract, from 1.
func (b *Books) Place(contract string) uint64 { return b.count(contract, 1, 0, 0).Positions }
