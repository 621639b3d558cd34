package founding

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Round is one exchange of a ceremony, in which each party says one thing at most.
type Round int

const (
	Dealing   Round = iota // each dealer splits a secret among the holders: a fresh one, or its old share
	Checking               // each holder complains of the pieces that do not fit their deals
	Answering              // each dealer publishes the pieces complained of
	Signing                // each signs the genesis or the epoch; a holder only if its share is true
	Done
)

func (r Round) String() string { return [...]string{"deal", "check", "answer", "sign", "done"}[r] }

// A message is what one party says in one round. On disk, its signature comes first.
type message struct {
	From  partyID
	After record.Digest // of the charter and of all the minutes so far

	Commitments [][]byte                `cbor:",omitempty"` // to the dealer's polynomial
	Possession  []byte                  `cbor:",omitempty"` // see [Ceremony.knowsItsSecret]
	Pieces      [][]byte                `cbor:",omitempty"` // its value for each holder, encrypted
	Complaints  []partyID               `cbor:",omitempty"` // of these dealers
	Answers     map[partyID]seal.Secret `cbor:",omitempty"` // to these complainants
	Helpers     []partyID               `cbor:",omitempty"` // see [speaker.mend]
	Network     []byte                  `cbor:",omitempty"`
	Consent     []byte                  `cbor:",omitempty"` // to an epoch, for its document
}

func (m *message) sign(key ed25519.PrivateKey) []byte {
	body := record.Encode(m)
	digest := record.Hash("founding", body)
	return append(ed25519.Sign(key, digest[:]), body...)
}

// A Ceremony is the public record of a founding or a change. It holds no secret,
// so anyone can follow one and reach the same genesis, or the same epoch.
//
// Pedersen's protocol needs everyone to hear the same things, and a shared
// folder promises no such thing: a file can come late, or be replaced. So each
// round is closed by its minutes, the messages that count, and each message
// names all the minutes before it. Anyone may write minutes. Whoever does can
// spoil a ceremony, but learns nothing and cannot split it: over two thirds must
// sign the genesis, and an honest founder signs only one for a charter. Of two
// signed epochs with one number, the log takes the first.
//
// Only closing a round changes a ceremony; the rest is safe for concurrent use.
type Ceremony struct {
	ID string // the charter's digest, for operators to compare

	Charter Charter // of a founding

	Change  *Change      // or else of a change,
	History History      // which follows this,
	Draft   *epoch.Epoch // and comes to this, with other shares

	parties          []party
	dealers, holders int

	after      record.Digest
	minutes    [][]*message   // by round and sender; nil for the silent
	readable   func() []*deal // by dealer; nil unless it is well formed
	conclusion *Conclusion
	adopted    []byte // the signed document, if it came without the last minutes
}

// Begin returns the ceremony of a charter, before its first round.
func Begin(charter []byte) (*Ceremony, error) {
	parsed, err := parseCharter(charter)
	if err != nil {
		return nil, err
	}
	c := newCeremony(charter)
	c.Charter = parsed
	for v, card := range parsed.Cards {
		c.addParty(party{name: card.Name, number: record.Validator(v), key: card.Key, exchange: card.Exchange, deals: true, holds: true})
	}
	return c, nil
}

func newCeremony(charter []byte) *Ceremony {
	c := &Ceremony{after: record.Hash("charter", charter)}
	c.ID, c.readable = hex.EncodeToString(c.after[:]), sync.OnceValue(c.readDeals)
	return c
}

var errDone = errors.New("the last round is already closed")

// Round returns the round that is open.
func (c *Ceremony) Round() Round { return Round(len(c.minutes)) }

// Conclusion is nil until the answers are in, and binds nobody until it is signed.
func (c *Ceremony) Conclusion() *Conclusion { return c.conclusion }

// Document returns the file of a change's epoch, once it is signed.
func (c *Ceremony) Document() []byte {
	if c.Change == nil || c.Round() != Done {
		return nil
	} else if c.adopted != nil {
		return c.adopted
	}
	document := *c.conclusion.document
	for s, m := range c.minutes[Signing] {
		if m != nil {
			document.Signatures = append(document.Signatures, epoch.Signature{By: c.parties[s].number, Signature: m.Consent})
		}
	}
	return document.Encode()
}

// open checks that a message is a party's, and for the open round.
func (c *Ceremony) open(signed []byte) (*message, error) {
	m := new(message)
	if len(signed) < ed25519.SignatureSize || len(signed) > c.maxMessage() {
		return nil, errors.New("it is not a validator's message")
	}
	signature, body := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:]
	digest := record.Hash("founding", body)
	switch {
	case record.Decode(body, m) != nil || int(m.From) >= len(c.parties):
		return nil, errors.New("it is not a validator's message")
	case !ed25519.Verify(c.parties[m.From].key, digest[:], signature):
		return nil, errors.New("it is not signed by its sender")
	case m.After != c.after:
		return nil, errors.New("it follows another charter, or other minutes")
	case !c.parties[m.From].speaksIn(c.Round()):
		return nil, errors.New("its sender has no say in this round")
	case c.Round() == Signing && c.Change != nil && !record.Signed(c.parties[m.From].key, c.conclusion.Epoch.Digest, m.Consent):
		return nil, errors.New("it signs another epoch")
	case c.Round() == Signing && !slices.Equal(m.Network, c.conclusion.Network[:]):
		return nil, errors.New("it signs another genesis")
	}
	return m, nil
}

// maxMessage leaves room for a deal, which is the largest.
func (c *Ceremony) maxMessage() int { return 1024 + 256*len(c.parties) }

// Admit ends the open round with its minutes, or else changes nothing.
func (c *Ceremony) Admit(minutes []byte) error {
	if c.Round() == Done {
		return errDone
	}
	said, count := make([]*message, len(c.parties)), 0
	for rest := minutes; len(rest) > 0; count++ {
		var signed []byte
		var err error
		if rest, err = record.DecodeFirst(rest, &signed); err != nil {
			return fmt.Errorf("the minutes are damaged: %w", err)
		}
		m, err := c.open(signed)
		if err != nil {
			return fmt.Errorf("message %d of the minutes: %w", count+1, err)
		} else if said[m.From] != nil {
			return fmt.Errorf("the minutes hear %s twice", c.parties[m.From].name)
		}
		said[m.From] = m
	}
	if err := c.enoughSpoke(func(s int) bool { return said[s] != nil }); err != nil {
		return err
	}
	after := record.Hash("minutes", c.after[:], minutes)
	if c.Round() == Answering {
		conclusion, err := c.conclude(said, after)
		if err != nil {
			return err
		}
		c.conclusion = conclusion
	}
	c.after, c.minutes = after, append(c.minutes, said)
	return nil
}

// complainants returns those who complained of a dealer.
func (c *Ceremony) complainants(dealer partyID) (all []partyID) {
	for _, m := range c.minutes[Checking] {
		if m != nil && slices.Contains(m.Complaints, dealer) {
			all = append(all, m.From)
		}
	}
	return all
}
