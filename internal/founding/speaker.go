package founding

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ecies"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign"
	"github.com/drand/kyber/sign/schnorr"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A speaker is one party to a ceremony, with its secrets. Its polynomial comes
// from its exchange secret and the charter, so it remembers nothing between
// rounds, and a ceremony leaves it no secret to destroy but its share.
type speaker struct {
	*Ceremony
	party
	self    partyID
	signing ed25519.PrivateKey
	secret  seal.Secret // of its exchange key
}

var errNoShare = errors.New("it has no share")

func (c *Ceremony) speaker(signing ed25519.PrivateKey, secret seal.Secret) (*speaker, bool) {
	self, ok := c.partyWith(signing.Public().(ed25519.PublicKey))
	if !ok {
		return nil, false
	}
	return &speaker{c, c.parties[self], self, signing, secret}, true
}

// speak returns its message for the open round, or nil if it has no say in it.
func (s *speaker) speak() ([]byte, error) {
	if s.Round() == Done {
		return nil, errDone
	} else if !s.speaksIn(s.Round()) {
		return nil, nil
	}
	m := &message{From: s.self, After: s.after}
	say := [...]func(*message) error{Dealing: s.deal, Checking: s.check, Answering: s.answer, Signing: s.endorse}
	if err := say[s.Round()](m); err != nil {
		return nil, fmt.Errorf("%s cannot %s: %w", s.name, s.Round(), err)
	}
	return m.sign(s.signing), nil
}

func (s *speaker) deal(m *message) error {
	_, bundle, err := s.dealer()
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
	m.Possession, err = schnorr.Sign(g2{s.random("possession")}, s.dealt(), s.possession(s.self))
	return err
}

// dealt is the secret that it splits: a fresh one in a founding, and its old share in a change.
func (s *speaker) dealt() kyber.Scalar {
	if s.Change != nil {
		return scalarOf(s.secret)
	}
	return g2{}.Scalar().Pick(s.random("secret"))
}

// check has kyber test each piece against its deal, which is the same in a
// founding and a change. That a deal is of its dealer's old share, anyone can
// see: [Ceremony.readDeals] does. The dealers go by numbers that no holder has,
// since kyber trusts a deal under the holder's own, which may be a thief's.
func (s *speaker) check(m *message) error {
	nodes := []dkg.Node{{Index: uint32(s.number), Public: s.exchangeKey(s.self)}}
	var bundles []*dkg.DealBundle
	for from, d := range s.readable() {
		if d != nil { // an answer publishes a piece, so a deal that is merely missing gets no complaint
			alias, own := spare+uint32(from), dkg.Deal{ShareIndex: uint32(s.number), EncryptedShare: d.pieces[s.self]}
			nodes = append(nodes, dkg.Node{Index: alias, Public: new(point).Base()})
			bundles = append(bundles, &dkg.DealBundle{DealerIndex: alias, Public: d.commitments, Deals: []dkg.Deal{own}, SessionID: s.session()})
		}
	}
	holder, _, err := s.generator("holder", dkg.Config{Longterm: scalarOf(s.secret), NewNodes: nodes})
	if err != nil {
		return err
	}
	complaints, err := holder.ProcessDeals(bundles)
	if complaints == nil {
		return err
	}
	for _, r := range complaints.Responses {
		m.Complaints = append(m.Complaints, partyID(r.DealerIndex-spare))
	}
	return nil
}

func (s *speaker) answer(m *message) error {
	complainants := s.complainants(s.self)
	if len(complainants) == 0 || len(complainants) >= s.threshold() || s.minutes[Dealing][s.self] == nil {
		return nil
	}
	dealer, bundle, err := s.dealer()
	if err != nil {
		return err
	}
	if _, err := dealer.ProcessDeals(nil); err != nil {
		return err
	}
	var complaints []*dkg.ResponseBundle
	ids := map[uint32]partyID{}
	for _, from := range complainants {
		number, complaint := uint32(s.parties[from].number), dkg.Response{DealerIndex: bundle.DealerIndex, Status: dkg.Complaint}
		complaints = append(complaints, &dkg.ResponseBundle{ShareIndex: number, Responses: []dkg.Response{complaint}, SessionID: s.session()})
		ids[number] = from
	}
	_, answers, err := dealer.ProcessResponses(complaints)
	if answers == nil {
		return err
	}
	m.Answers = map[partyID]seal.Secret{}
	for _, j := range answers.Justifications {
		m.Answers[ids[j.ShareIndex]] = secretOf(j.Share)
	}
	return err
}

// endorse signs the conclusion. The caller has seen to it that a holder has its share.
func (s *speaker) endorse(m *message) error {
	if m.Network = s.conclusion.Network[:]; s.Change != nil {
		m.Consent = s.conclusion.document.Sign(s.number, s.signing).Signature
	}
	return nil
}

// share puts together the holder's pieces of the deals that count.
func (s *speaker) share() (seal.Secret, error) {
	sum, pieces := g2{}.Scalar(), make([]kyber.Scalar, len(s.conclusion.dealers))
	inParallel(len(pieces), func(i int) { pieces[i] = s.piece(s.conclusion.dealers[i]) })
	for i, piece := range pieces {
		sum.Add(sum, g2{}.Scalar().Mul(piece, s.conclusion.weights[i]))
	}
	if secret := secretOf(sum); secret.Public() == s.conclusion.members[s.number] {
		return secret, nil
	}
	var cheats []string
	for i, dealer := range s.conclusion.dealers {
		if !s.readable()[dealer].fits(s.number, pieces[i]) {
			cheats = append(cheats, s.parties[dealer].name)
		}
	}
	return seal.Secret{}, fmt.Errorf("%w: %v dealt it false pieces, and the minutes hold no complaint of that", errNoShare, cheats)
}

// piece returns what a dealer gave the holder, true or not.
func (s *speaker) piece(dealer partyID) kyber.Scalar {
	// An answer that nobody asked for has not been checked.
	if piece, ok := s.minutes[Answering][dealer].answer(s.self); ok && slices.Contains(s.complainants(dealer), s.self) {
		return piece
	}
	return s.decrypt(s.readable()[dealer].pieces[s.self])
}

func (s *speaker) decrypt(sealed []byte) kyber.Scalar {
	plain, _ := ecies.Decrypt(g2{}, scalarOf(s.secret), sealed, sha256.New)
	return g2{}.Scalar().SetBytes(plain)
}

// spare is the first of the numbers that no validator can have.
const spare = 1 << 16

// dealer returns kyber's state after dealing, with the same polynomial each time.
// Kyber keeps a dealer's own piece to itself and always counts it, but here the
// minutes say which deals count. So it deals from a spare place, to every holder.
func (s *speaker) dealer() (*dkg.DistKeyGenerator, *dkg.DealBundle, error) {
	config := dkg.Config{Longterm: g2{}.Scalar().Pick(s.random("spare seat"))}
	for holder := range partyID(s.holders) {
		config.NewNodes = append(config.NewNodes, dkg.Node{Index: uint32(s.parties[holder].number), Public: s.exchangeKey(holder)})
	}
	self := dkg.Node{Index: spare, Public: new(point).Mul(config.Longterm, nil)}
	config.NewNodes = append(config.NewNodes, self)
	config.OldNodes, config.OldThreshold = []dkg.Node{self}, seal.Threshold(s.dealers)
	config.Share = &dkg.DistKeyShare{Share: &share.PriShare{I: int(s.number), V: s.dealt()}}
	return s.generator("dealer", config)
}

func (s *speaker) generator(role string, config dkg.Config) (*dkg.DistKeyGenerator, *dkg.DealBundle, error) {
	random := s.random(role)
	config.Suite, config.Reader, config.UserReaderOnly = g2{random}, random, true
	config.Auth, config.Threshold, config.Nonce = unsigned{}, s.threshold(), s.session()
	generator, err := dkg.NewDistKeyHandler(&config)
	if err != nil {
		return nil, nil, err
	}
	bundle, err := generator.Deals() // it does nothing else until it has dealt
	return generator, bundle, err
}

func (s *speaker) random(purpose string) kyber.XOF {
	seed := record.Hash("ceremony", s.secret[:], []byte(s.ID), []byte(purpose))
	return g2{}.XOF(seed[:])
}

// unsigned leaves kyber's bundles bare: the messages that carry them are signed.
type unsigned struct{ sign.Scheme }

func (unsigned) Sign(kyber.Scalar, []byte) ([]byte, error) { return nil, nil }

func (c *Ceremony) session() []byte { return []byte(c.ID[:dkg.NonceLength]) }

func (c *Ceremony) exchangeKey(holder partyID) kyber.Point {
	return pointOf(c.parties[holder].exchange)
}
