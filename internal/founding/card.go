package founding

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net"
	"regexp"
	"strconv"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/strictjson"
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
	if err := strictjson.Unmarshal(strictjson.WithoutMark(file), &card); err != nil {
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

func byName(a, b Card) int { return cmp.Compare(a.Name, b.Name) }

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

// ReadCard reads a card from a file.
func ReadCard(path string) (Card, error) {
	file, err := read(path, maxCard)
	if err != nil {
		return Card{}, err
	}
	card, err := ParseCard(file)
	if err != nil {
		return Card{}, fmt.Errorf("%s: %w", path, err)
	}
	return card, nil
}
