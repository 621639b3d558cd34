// Package founding lets operators who do not trust each other found a network,
// and change it.
//
// Each makes its own keys and publishes a [Card]. Anyone can put the cards into
// a [Charter]. The founders then generate the seal's key by Pedersen's protocol,
// in a [Ceremony] of four rounds, so that nobody ever holds the whole of it.
// Every message is signed and may be public, so a shared [Folder] can carry them.
//
// A [Change] is the charter of a later epoch. In the same four rounds, the old
// validators deal their shares to the new, so the key stays what it was.
package founding

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Card is all that a validator makes public about itself.
type Card struct {
	hall.Member
	home.Validator                // founders are numbered in the order of their names
	Exchange       seal.PublicKey `json:"exchange"`  // to which pieces of its share are encrypted
	Signature      []byte         `json:"signature"` // of the rest, by Key
}

// Names become names of files, and are printed.
var plainName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,62}$`)

// ParseCard reads a card, and checks that its owner signed it.
func ParseCard(file []byte) (card Card, err error) {
	if err := decode(file, &card); err != nil {
		return card, fmt.Errorf("not a validator's card: %w", err)
	}
	return card, card.check()
}

func (c Card) digest() []byte {
	digest := record.Hash("card", record.Encode([]any{c.Name, c.Operator, c.Family, c.Addr, c.Key, c.Exchange[:]}))
	return digest[:]
}

func (c Card) check() error {
	for _, name := range []string{c.Name, c.Operator, c.Family} {
		if !plainName.MatchString(name) {
			return fmt.Errorf("%q cannot be a name, operator or family: use up to 63 of a-z, 0-9, dots and dashes", name)
		}
	}
	if err := checkAddr(c.Name, c.Addr); err != nil {
		return err
	}
	if c.Gone || !record.SoundKey(c.Key) || !ed25519.Verify(c.Key, c.digest(), c.Signature) {
		return fmt.Errorf("the card of %s is not signed by its key; was it edited?", c.Name)
	}
	if p := new(point); p.UnmarshalBinary(c.Exchange[:]) != nil || p.Equal(new(point)) {
		return fmt.Errorf("the exchange key of %s is not a BLS12-381 public key", c.Name)
	}
	return nil
}

func checkAddr(name, addr string) error {
	host, port, _ := net.SplitHostPort(addr)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return fmt.Errorf("the address of %s must be host:port, not %q", name, addr)
	}
	return nil
}

// A Charter is a genesis without its seal: who founds a network, and on what terms.
type Charter struct {
	Version         int           `json:"version"`
	Name            string        `json:"name"`
	Time            time.Time     `json:"time"`
	Hall            hall.Config   `json:"hall"` // without members, which come from the cards
	Pace            time.Duration `json:"pace,omitempty"`
	CheckpointEvery time.Duration `json:"checkpoint_every"`
	Cards           []Card        `json:"cards"`
}

// Encode returns the charter's file. The same terms and cards, in whatever
// order, give the same bytes.
func (c Charter) Encode() ([]byte, error) {
	c.Version, c.Time, c.Hall.Members = home.Version, c.Time.UTC(), nil
	c.Cards = slices.SortedFunc(slices.Values(c.Cards), byName)
	c.Hall.Applications = slices.SortedFunc(slices.Values(c.Hall.Applications), func(a, b record.Application) int {
		return cmp.Compare(a.Name, b.Name)
	})
	if err := c.check(); err != nil {
		return nil, err
	}
	return json.MarshalIndent(c, "", "\t")
}

func byName(a, b Card) int { return cmp.Compare(a.Name, b.Name) }

var errReformatted = errors.New("it has been edited or reformatted")

func parseCharter(file []byte) (c Charter, err error) {
	if err := cmp.Or(home.CheckVersion(file), decode(file, &c)); err != nil {
		return c, err
	}
	// Or a key given twice could show a person one value, and the program another.
	if again, err := c.Encode(); err != nil || !bytes.Equal(again, file) {
		return c, cmp.Or(err, errReformatted)
	}
	return c, nil
}

func (c Charter) check() error {
	if !plainName.MatchString(c.Name) {
		return fmt.Errorf("%q cannot be a network's name: use up to 63 of a-z, 0-9, dots and dashes", c.Name)
	}
	if err := checkCards(c.Cards); err != nil {
		return err
	}
	_, _, err := c.genesis(seal.Group{Members: make([]seal.PublicKey, len(c.Cards))}, "").Encode()
	return err
}

func checkCards(cards []Card) error {
	owners := map[[2]string]string{}
	for _, card := range cards {
		if err := card.check(); err != nil {
			return err
		}
		for _, own := range [][2]string{{"name", card.Name}, {"key", string(card.Key)}, {"exchange key", card.Exchange.String()}, {"address", card.Addr}} {
			if other, taken := owners[own]; taken {
				return fmt.Errorf("the cards of %s and %s have the same %s", other, card.Name, own[0])
			}
			owners[own] = card.Name
		}
	}
	return nil
}

func (c Charter) genesis(group seal.Group, minutes string) *home.Genesis {
	g := &home.Genesis{Name: c.Name, Minutes: minutes, Time: c.Time, Hall: c.Hall, Seal: group, Pace: c.Pace, CheckpointEvery: c.CheckpointEvery}
	for _, card := range c.Cards {
		g.Hall.Members, g.Validators = append(g.Hall.Members, card.Member), append(g.Validators, card.Validator)
	}
	return g
}

func decode(file []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(file))
	decoder.DisallowUnknownFields()
	return decoder.Decode(v)
}
