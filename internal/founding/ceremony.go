package founding

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Round is one exchange of a ceremony, in which each founder says one thing.
type Round int

const (
	Dealing   Round = iota // each splits a secret of its own among all
	Checking               // each complains of the pieces that do not fit their deals
	Answering              // each dealer publishes the pieces complained of
	Signing                // each that holds a true share signs the genesis
	Founded
)

func (r Round) String() string { return [...]string{"deal", "check", "answer", "sign", "founded"}[r] }

// A message is what one founder says in one round. On disk, its signature comes first.
type message struct {
	From  record.Validator
	After record.Digest // of the charter and of all the minutes so far

	Commitments [][]byte                         `cbor:",omitempty"` // to the dealer's polynomial
	Pieces      [][]byte                         `cbor:",omitempty"` // its value for each founder, encrypted
	Complaints  []record.Validator               `cbor:",omitempty"` // of these dealers
	Answers     map[record.Validator]seal.Secret `cbor:",omitempty"` // to these complainants
	Helpers     []record.Validator               `cbor:",omitempty"` // see [Founder.Mend]
	Network     []byte                           `cbor:",omitempty"`
}

func (m *message) sign(key ed25519.PrivateKey) []byte {
	body := record.Encode(m)
	digest := record.Hash("founding", body)
	return append(ed25519.Sign(key, digest[:]), body...)
}

// A Ceremony is the public record of a founding. It holds no secret, so anyone
// can follow one and reach the same genesis.
//
// Pedersen's protocol needs everyone to hear the same things, and a shared
// folder promises no such thing: a file can come late, or be replaced. So each
// round is closed by its minutes, the messages that count, and each message
// names all the minutes before it. Anyone may write minutes. Whoever does can
// spoil a ceremony, but learns nothing and cannot split it: over two thirds must
// sign the genesis, and an honest founder signs only one for a charter.
//
// Only [Ceremony.Admit] changes a ceremony; the rest is safe for concurrent use.
type Ceremony struct {
	Charter Charter
	ID      string // the charter's digest, for founders to compare

	after   record.Digest
	minutes [][]*message // by round and sender; nil for the silent
	deals   func() []*deal
	outcome *Outcome
}

// Begin returns the ceremony of a charter, before its first round.
func Begin(charter []byte) (*Ceremony, error) {
	parsed, err := parseCharter(charter)
	if err != nil {
		return nil, err
	}
	c := &Ceremony{Charter: parsed, after: record.Hash("charter", charter)}
	c.ID, c.deals = hex.EncodeToString(c.after[:]), sync.OnceValue(c.readDeals)
	return c, nil
}

// Round returns the round that is open.
func (c *Ceremony) Round() Round { return Round(len(c.minutes)) }

// Outcome is nil until the answers are in, and binds nobody until it is signed.
func (c *Ceremony) Outcome() *Outcome { return c.outcome }

// open checks that a message is a founder's, and for the open round.
func (c *Ceremony) open(signed []byte) (*message, error) {
	m := new(message)
	if len(signed) < ed25519.SignatureSize || len(signed) > c.maxMessage() {
		return nil, errors.New("it is not a founder's message")
	}
	signature, body := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:]
	digest := record.Hash("founding", body)
	switch {
	case record.Decode(body, m) != nil || int(m.From) >= len(c.Charter.Cards):
		return nil, errors.New("it is not a founder's message")
	case !ed25519.Verify(c.Charter.Cards[m.From].Key, digest[:], signature):
		return nil, errors.New("it is not signed by its sender")
	case m.After != c.after:
		return nil, errors.New("it follows another charter, or other minutes")
	case c.Round() == Signing && !slices.Equal(m.Network, c.outcome.Network[:]):
		return nil, errors.New("it signs another genesis")
	}
	return m, nil
}

// maxMessage leaves room for a deal, which is the largest.
func (c *Ceremony) maxMessage() int { return 1024 + 256*len(c.Charter.Cards) }

// Admit ends the open round with its minutes, or else changes nothing.
func (c *Ceremony) Admit(minutes []byte) error {
	if c.Round() == Founded {
		return errors.New("the network is already founded")
	}
	said, count := make([]*message, len(c.Charter.Cards)), 0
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
			return fmt.Errorf("the minutes hear %s twice", c.Charter.Cards[m.From].Name)
		}
		said[m.From] = m
	}
	if count < c.Charter.Quorum() {
		return fmt.Errorf("only %d of %d founders have spoken, and the round needs %d", count, len(said), c.Charter.Quorum())
	}
	after := record.Hash("minutes", c.after[:], minutes)
	if c.Round() == Answering {
		outcome, err := c.conclude(said, after)
		if err != nil {
			return err
		}
		c.outcome = outcome
	}
	c.after, c.minutes = after, append(c.minutes, said)
	return nil
}

// complainants returns those who complained of a dealer.
func (c *Ceremony) complainants(dealer record.Validator) (all []record.Validator) {
	for _, m := range c.minutes[Checking] {
		if m != nil && slices.Contains(m.Complaints, dealer) {
			all = append(all, m.From)
		}
	}
	return all
}
