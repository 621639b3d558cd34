package founding

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ecies"
	"github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Founder holds one validator's secrets. All of them come from one seed, its
// polynomial included, so it needs to remember nothing else between rounds but
// what it has signed.
type Founder struct {
	Card   Card              `json:"card"`
	Seed   []byte            `json:"seed"`
	Signed map[string]string `json:"signed"` // the network, by charter
}

var errNoShare = errors.New("it has no share")

// NewFounder makes a validator's keys. Its peers will reach it at addr.
func NewFounder(name string, member hall.Member, addr string) (*Founder, error) {
	f := &Founder{Seed: make([]byte, 32), Signed: map[string]string{}}
	rand.Read(f.Seed)
	f.Card = Card{
		Name: name, Member: member, Exchange: secretOf(f.exchange()).Public(),
		Validator: home.Validator{Key: f.signing().Public().(ed25519.PublicKey), Addr: addr},
	}
	f.Card.Signature = ed25519.Sign(f.signing(), f.Card.digest())
	return f, f.Card.check()
}

func (f *Founder) derive(purpose string) []byte {
	secret := record.Hash("founder", f.Seed, []byte(purpose))
	return secret[:]
}

func (f *Founder) signing() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(f.derive("signing")) }
func (f *Founder) exchange() kyber.Scalar      { return g2{}.Scalar().Pick(g2{}.XOF(f.derive("exchange"))) }

// Seat returns the founder's number in a ceremony.
func (f *Founder) Seat(c *Ceremony) (record.Validator, error) {
	v := slices.IndexFunc(c.Charter.Cards, func(card Card) bool { return slices.Equal(card.digest(), f.Card.digest()) })
	if v < 0 {
		return 0, fmt.Errorf("the charter of %s does not hold the card of %s", c.Charter.Name, f.Card.Name)
	}
	return record.Validator(v), nil
}

// Speak returns the founder's message for the open round. The caller must save
// the founder before it lets anyone see a message of the signing round.
func (f *Founder) Speak(c *Ceremony) ([]byte, error) {
	self, err := f.Seat(c)
	if err != nil {
		return nil, err
	}
	m := &message{From: self, After: c.after}
	switch c.Round() {
	case Dealing:
		err = f.deal(c, m)
	case Checking:
		err = f.check(c, m)
	case Answering:
		err = f.answer(c, m)
	case Signing:
		err = f.endorse(c, m)
	default:
		err = errors.New("the network is already founded")
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot %s: %w", f.Card.Name, c.Round(), err)
	}
	return m.sign(f.signing()), nil
}

func (f *Founder) deal(c *Ceremony, m *message) error {
	_, bundle, err := f.dealer(c)
	if err != nil {
		return err
	}
	for _, commitment := range bundle.Public {
		key := keyOf(commitment)
		m.Commitments = append(m.Commitments, key[:])
	}
	for _, d := range bundle.Deals {
		m.Pieces = append(m.Pieces, d.EncryptedShare)
	}
	return nil
}

func (f *Founder) check(c *Ceremony, m *message) error {
	holder, _, err := f.generator(c, c.nodes(), f.exchange(), "holder")
	if err != nil {
		return err
	}
	var bundles []*dkg.DealBundle
	for v, d := range c.deals() {
		if d != nil {
			own := dkg.Deal{ShareIndex: uint32(m.From), EncryptedShare: d.pieces[m.From]}
			bundles = append(bundles, &dkg.DealBundle{DealerIndex: uint32(v), Public: d.commitments, Deals: []dkg.Deal{own}, SessionID: c.session()})
		}
	}
	complaints, err := holder.ProcessDeals(bundles)
	if complaints == nil {
		return err
	}
	for _, r := range complaints.Responses {
		// The answer would publish a piece, so a deal that is merely missing gets no complaint.
		if c.deals()[r.DealerIndex] != nil {
			m.Complaints = append(m.Complaints, record.Validator(r.DealerIndex))
		}
	}
	return nil
}

func (f *Founder) answer(c *Ceremony, m *message) error {
	complainants := c.complainants(m.From)
	if len(complainants) == 0 || len(complainants) >= c.Charter.threshold() || c.minutes[Dealing][m.From] == nil {
		return nil
	}
	dealer, bundle, err := f.dealer(c)
	if err != nil {
		return err
	}
	if _, err := dealer.ProcessDeals(nil); err != nil {
		return err
	}
	var complaints []*dkg.ResponseBundle
	for _, v := range complainants {
		complaint := dkg.Response{DealerIndex: bundle.DealerIndex, Status: dkg.Complaint}
		complaints = append(complaints, &dkg.ResponseBundle{ShareIndex: uint32(v), Responses: []dkg.Response{complaint}, SessionID: c.session()})
	}
	_, answers, err := dealer.ProcessResponses(complaints)
	if answers == nil {
		return err
	}
	m.Answers = map[record.Validator]seal.Secret{}
	for _, j := range answers.Justifications {
		m.Answers[record.Validator(j.ShareIndex)] = secretOf(j.Share)
	}
	return err
}

func (f *Founder) endorse(c *Ceremony, m *message) error {
	if _, err := f.share(c, m.From); err != nil {
		return err
	}
	network := c.outcome.Network
	if earlier, ok := f.Signed[c.ID]; ok && earlier != network.String() {
		return fmt.Errorf("the minutes have been changed since it signed the network %s", earlier)
	}
	f.Signed[c.ID], m.Network = network.String(), network[:]
	return nil
}

// Keys returns what the validator runs with. It needs only the minutes, so it
// serves as well for a founder that missed every round.
func (f *Founder) Keys(c *Ceremony) (record.Validator, home.Keys, error) {
	self, err := f.Seat(c)
	if err != nil {
		return 0, home.Keys{}, err
	} else if c.Round() != Founded {
		return 0, home.Keys{}, errors.New("the genesis has not been signed yet")
	}
	secret, err := f.share(c, self)
	return self, home.Keys{Signing: f.signing(), Seal: secret, Salt: f.derive("salt")}, err
}

// share adds up the founder's pieces of the deals that count.
func (f *Founder) share(c *Ceremony, self record.Validator) (seal.Secret, error) {
	sum := g2{}.Scalar()
	for _, dealer := range c.outcome.dealers {
		sum.Add(sum, f.piece(c, dealer, self))
	}
	if secret := secretOf(sum); secret.Public() == c.outcome.members[self] {
		return secret, nil
	}
	var cheats []string
	for _, dealer := range c.outcome.dealers {
		if !c.deals()[dealer].fits(self, f.piece(c, dealer, self)) {
			cheats = append(cheats, c.Charter.Cards[dealer].Name)
		}
	}
	return seal.Secret{}, fmt.Errorf("%w: %v dealt it false pieces, and the minutes hold no complaint of that", errNoShare, cheats)
}

// piece returns what a dealer gave the founder, true or not.
func (f *Founder) piece(c *Ceremony, dealer, self record.Validator) kyber.Scalar {
	// An answer that nobody asked for has not been checked.
	if piece, ok := c.minutes[Answering][dealer].answer(self); ok && slices.Contains(c.complainants(dealer), self) {
		return piece
	}
	plain, _ := ecies.Decrypt(g2{}, f.exchange(), c.deals()[dealer].pieces[self], sha256.New)
	return g2{}.Scalar().SetBytes(plain)
}

// dealer returns kyber's state after dealing, with the same polynomial each time.
// Kyber keeps a dealer's own piece to itself and always counts it, but here the
// minutes say which deals count. So it deals from a spare seat, to every founder.
func (f *Founder) dealer(c *Ceremony) (*dkg.DistKeyGenerator, *dkg.DealBundle, error) {
	key := g2{}.Scalar().Pick(g2{}.XOF(f.derive("spare seat")))
	spare := dkg.Node{Index: uint32(len(c.Charter.Cards)), Public: new(point).Mul(key, nil)}
	return f.generator(c, append(c.nodes(), spare), key, "dealer")
}

func (f *Founder) generator(c *Ceremony, nodes []dkg.Node, key kyber.Scalar, role string) (*dkg.DistKeyGenerator, *dkg.DealBundle, error) {
	random := g2{}.XOF(f.derive(role + " of " + c.ID))
	generator, err := dkg.NewDistKeyHandler(&dkg.Config{
		Suite: g2{random}, Reader: random, UserReaderOnly: true, Auth: unsigned{},
		Longterm: key, NewNodes: nodes, Threshold: c.Charter.threshold(), Nonce: c.session(),
	})
	if err != nil {
		return nil, nil, err
	}
	bundle, err := generator.Deals() // it does nothing else until it has dealt
	return generator, bundle, err
}

// unsigned leaves kyber's bundles bare: the messages that carry them are signed.
type unsigned struct{ sign.Scheme }

func (unsigned) Sign(kyber.Scalar, []byte) ([]byte, error) { return nil, nil }

func (c *Ceremony) session() []byte { return []byte(c.ID[:dkg.NonceLength]) }

func (c *Ceremony) nodes() []dkg.Node {
	nodes := make([]dkg.Node, len(c.Charter.Cards))
	for v, card := range c.Charter.Cards {
		nodes[v] = dkg.Node{Index: uint32(v), Public: new(point)}
		if err := nodes[v].Public.UnmarshalBinary(card.Exchange[:]); err != nil {
			panic(fmt.Sprintf("founding: the card of %s was checked: %v", card.Name, err))
		}
	}
	return nodes
}
