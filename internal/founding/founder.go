package founding

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Founder holds the secrets behind one card, whether that founds a network or
// joins one. All of them come from one seed.
type Founder struct {
	Card   Card              `json:"card"`
	Seed   []byte            `json:"seed"`
	Signed map[string]string `json:"signed"` // the network, by charter
}

// NewFounder makes a validator's keys. Its peers will reach it at addr.
func NewFounder(name string, member hall.Member, addr string) (*Founder, error) {
	seed := make([]byte, 32)
	rand.Read(seed)
	return founderOf(seed, name, member, addr)
}

func founderOf(seed []byte, name string, member hall.Member, addr string) (*Founder, error) {
	f := &Founder{Seed: seed, Signed: map[string]string{}}
	f.Card = Card{
		Member: member, Exchange: f.exchange().Public(),
		Validator: home.Validator{Name: name, Key: f.signing().Public().(ed25519.PublicKey), Addr: addr},
	}
	f.Card.Signature = ed25519.Sign(f.signing(), f.Card.digest())
	return f, f.Card.check()
}

func (f *Founder) derive(purpose string) []byte {
	secret := record.Hash("founder", f.Seed, []byte(purpose))
	return secret[:]
}

func (f *Founder) signing() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(f.derive("signing")) }

func (f *Founder) exchange() seal.Secret {
	return secretOf(g2{}.Scalar().Pick(g2{}.XOF(f.derive("exchange"))))
}

func (f *Founder) keys(share seal.Secret) home.Keys {
	return home.Keys{Signing: f.signing(), Seal: share, Salt: f.derive("salt")}
}

func (f *Founder) at(c *Ceremony) (*speaker, error) {
	s, ok := c.speaker(f.signing(), f.exchange())
	if !ok || s.exchange != f.Card.Exchange {
		return nil, fmt.Errorf("the charter does not hold the card of %s", f.Card.Name)
	}
	return s, nil
}

// Speak returns the founder's message for the open round of a founding. The caller
// must save the founder before it lets anyone see a message of the signing round.
func (f *Founder) Speak(c *Ceremony) ([]byte, error) {
	s, err := f.at(c)
	if err != nil {
		return nil, err
	}
	if c.Round() == Signing {
		if err := f.resolve(s); err != nil {
			return nil, fmt.Errorf("%s cannot sign: %w", s.name, err)
		}
	}
	return s.speak()
}

// resolve binds the founder to the genesis in hand, if that gives it a share.
func (f *Founder) resolve(s *speaker) error {
	if _, err := s.share(); err != nil {
		return err
	}
	network := s.conclusion.Network.String()
	if earlier, ok := f.Signed[s.ID]; ok && earlier != network {
		return fmt.Errorf("the minutes have been changed since it signed the network %s", earlier)
	}
	f.Signed[s.ID] = network
	return nil
}

// Keys returns what the validator runs with. It needs only the minutes, so it
// serves as well for a founder that missed every round.
func (f *Founder) Keys(c *Ceremony) (record.Validator, home.Keys, error) {
	s, err := f.at(c)
	if err != nil {
		return 0, home.Keys{}, err
	} else if c.Round() != Done {
		return 0, home.Keys{}, errors.New("the genesis has not been signed yet")
	}
	secret, err := s.share()
	return s.number, f.keys(secret), err
}

// Init keeps a new founder in dir, and returns the path of its card. Only now is it
// sure that the key has never voted, so the mark is made here, and no ceremony makes one.
func Init(dir string, f *Founder, settings home.Settings) (string, error) {
	if err := cmp.Or(Vacant(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return "", err
	}
	card, err := json.MarshalIndent(f.Card, "", "\t")
	if err != nil {
		return "", err
	}
	if err := order.Found((&home.Home{Dir: dir}).MarkFile(), f.Card.Key); err != nil {
		return "", err
	}
	if err := errors.Join(home.WritePrivate(filepath.Join(dir, home.SettingsFile), settings), f.save(dir)); err != nil {
		return "", err
	}
	path := filepath.Join(dir, f.Card.Name+".card")
	return path, publish(path, append(card, '\n'))
}

// Vacant gives an error if dir holds a validator's keys.
func Vacant(dir string) error {
	if exists(dir, home.FounderFile) || exists(dir, home.KeysFile) {
		return fmt.Errorf("%s already holds a validator's keys", dir)
	}
	return nil
}

func (f *Founder) save(dir string) error {
	return home.WriteSecret(dir, home.FounderFile, f)
}

func load(dir string) (*Founder, error) {
	f := &Founder{Signed: map[string]string{}}
	if err := home.ReadSecret(dir, home.FounderFile, f); err != nil {
		return nil, fmt.Errorf("read the keys that tallyhall init made: %w", err)
	}
	return f, nil
}
