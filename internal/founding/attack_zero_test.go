package founding

import (
	"crypto/sha256"
	"os"
	"slices"
	"testing"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ecies"
	"github.com/drand/kyber/share"
)

// zeroOwnShare makes a deal that is true in every way, and by which the dealer's own new share is zero.
// The dealer needs only the pieces that the others have sent it, so it speaks last.
func zeroOwnShare(t testing.TB, f *Folder, s *speaker, team []partyID, weight func(partyID) kyber.Scalar) []byte {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	others := g2{}.Scalar()
	for _, dealer := range team {
		if dealer != s.self {
			signed, err := os.ReadFile(f.MessageFile(f.parties[dealer].name))
			check(err)
			m, err := f.open(signed)
			check(err)
			others.Add(others, g2{}.Scalar().Mul(weight(dealer), s.decrypt(m.Pieces[s.self])))
		}
	}
	own := g2{}.Scalar().Div(g2{}.Scalar().Neg(others), weight(s.self))
	slope := g2{}.Scalar().Div(g2{}.Scalar().Sub(own, s.dealt()), g2{}.Scalar().SetInt64(int64(s.number)+1))
	coefficients := append([]kyber.Scalar{s.dealt(), slope}, slices.Repeat([]kyber.Scalar{g2{}.Scalar()}, s.threshold()-2)...)

	m := &message{From: s.self, After: s.after}
	check(s.deal(m)) // for its proof of possession
	for i, c := range coefficients {
		key := keyOf(new(point).Mul(c, nil))
		m.Commitments[i] = key[:]
	}
	for holder := range partyID(s.holders) {
		piece := secretOf(share.CoefficientsToPriPoly(g2{}, coefficients).Eval(int(s.parties[holder].number)).V)
		sealed, err := ecies.Encrypt(g2{}, s.exchangeKey(holder), piece[:], sha256.New)
		check(err)
		m.Pieces[holder] = sealed
	}
	return m.sign(s.signing)
}

// No node would start from a genesis in which a public share is the identity.
func TestAFoundingThatAllHaveSignedCanStart(t *testing.T) {
	m := meet(t, 4)
	m.speak(cheats{3: nil})
	liar, err := m.founders[3].at(m.Ceremony)
	m.check(err)
	m.check(m.Post("v003", zeroOwnShare(t, m.Folder, liar, []partyID{0, 1, 2, 3}, func(partyID) kyber.Scalar { return g2{}.Scalar().One() })))
	m.check(m.close())
	m.hold(nil)
	m.speak(nil)
	expectError(t, m.close(), "v003 has made its own share zero")
	if m.Conclusion() != nil {
		t.Error("there is a genesis to sign")
	}
}

func TestAChangeThatAllHaveSignedCanBegin(t *testing.T) {
	w := found(t, 4)
	zoe := w.card("zoe")
	w.propose(Change{Add: zoe})
	w.speak(tricks{"v000": nil})
	liar, err := attend(w.dirs["v000"], w.Folder)
	w.check(err)
	team := []partyID{0, 1, 2}
	w.check(w.Post("v000", zeroOwnShare(t, w.Folder, liar.speaker, team, func(d partyID) kyber.Scalar { return w.weight(d, team, theKey) })))
	w.check(w.close())
	w.hold(nil)
	w.speak(nil)
	expectError(t, w.close(), "v000 has made its own share zero")

	// "Tries do not disturb each other", and "propose it again in a new folder, with the same cards".
	w.propose(Change{Add: zoe, Remove: []string{"v000"}})
	w.hold(nil, nil, nil, nil)
	w.speak(nil)
	w.begin()
	w.expectSeals()
}
