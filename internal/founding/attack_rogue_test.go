package founding

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ecies"
	"github.com/drand/kyber/util/random"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A founder who deals last, and is the clerk, tries to choose the network's secret key.
// It reads only the public folder, and is even let silence those whom it cheated.
func TestTheLastDealerCannotChooseTheKey(t *testing.T) {
	for _, n := range []int{4, 7, 16} {
		t.Run(fmt.Sprint(n), func(t *testing.T) { rogueKey(t, n) })
	}
}

func rogueKey(t *testing.T, n int) {
	m := meet(t, n)
	threshold, rogue := m.threshold(), n-1
	served := threshold - 1      // honest founders 0..served-1 get true pieces
	faulty := 2*n/3 + 1 - served // the last few, who make up the count
	pick := func() kyber.Scalar { return g2{}.Scalar().Pick(random.New()) }
	x := pick() // the key that it wants

	m.speak(cheats{rogue: nil})
	target := new(point).Mul(x, nil)
	var borrowed []byte // another's proof of possession, since it can make none
	for v := range rogue {
		signed, err := read(m.MessageFile(m.founders[v].Card.Name), m.maxMessage())
		m.check(err)
		said, err := m.open(signed)
		m.check(err)
		borrowed = said.Possession
		target.Sub(target, pointOf(seal.PublicKey(said.Commitments[0])))
	}
	// f = r + c·z, where r(0) = 0, z(0) = 1, z is 0 at each served founder, and c·G = target. Nobody knows c.
	z := []kyber.Scalar{g2{}.Scalar().One()}
	for v := range served {
		k := g2{}.Scalar().Div(g2{}.Scalar().SetInt64(-1), g2{}.Scalar().SetInt64(int64(v+1)))
		z = append(z, g2{}.Scalar())
		for d := len(z) - 1; d > 0; d-- {
			z[d] = g2{}.Scalar().Add(z[d], g2{}.Scalar().Mul(k, z[d-1]))
		}
	}
	deal, r := &message{From: partyID(rogue), After: m.after}, make([]kyber.Scalar, threshold)
	for d := range r {
		if r[d] = pick(); d == 0 {
			r[d] = g2{}.Scalar()
		}
		key := keyOf(new(point).Add(new(point).Mul(r[d], nil), new(point).Mul(z[d], target)))
		deal.Commitments = append(deal.Commitments, key[:])
	}
	for v := range n {
		y := g2{}.Scalar()
		for d := threshold - 1; d >= 0; d-- {
			y.Add(y.Mul(y, g2{}.Scalar().SetInt64(int64(v+1))), r[d])
		}
		plain := secretOf(y)
		piece, err := ecies.Encrypt(g2{}, m.exchangeKey(partyID(v)), plain[:], sha256.New)
		m.check(err)
		deal.Pieces = append(deal.Pieces, piece)
	}
	deal.Possession = borrowed
	m.check(m.Post(m.founders[rogue].Card.Name, deal.sign(m.founders[rogue].signing())))
	m.check(m.close())

	// The check round holds no complaint from the cheated founders.
	late := func() cheats {
		c := cheats{}
		for v := served; v < n; v++ {
			c[v] = nil
		}
		return c
	}
	blank := func(from int, network []byte) {
		for v := from; v < n; v++ {
			m.check(m.Post(m.founders[v].Card.Name, (&message{From: partyID(v), After: m.after, Network: network}).sign(m.founders[v].signing())))
		}
	}
	m.speak(late())
	blank(served, nil)
	m.check(m.close())
	m.hold(nil)
	m.speak(late())
	blank(n-faulty, m.conclusion.Network[:])
	m.check(m.close())

	observer, err := Open(m.Dir)
	m.check(err)
	if why := observer.Conclusion().LeftOut[m.founders[rogue].Card.Name]; !strings.Contains(why, "knows its secret") {
		t.Errorf("it was left out because %q", why)
	}
	genesis, network, err := home.ParseGenesis(observer.Conclusion().Genesis)
	m.check(err)
	verifier, err := seal.NewVerifier(network, genesis.Seal.Key)
	m.check(err)
	statement := record.Encode(record.Statement{Seq: 1, Result: &record.Result{Contract: "kessa-port", Final: true, Paid: 1e9}})
	tree := seal.NewTree([]record.Digest{seal.Leaf(statement)})
	forged := tree.Prove(7, seal.Signature(secretOf(x).Sign(network, 7, tree.Root()).Signature), 0, statement)
	if s, err := verifier.Verify(forged); err == nil {
		_, _, cheated := m.founders[served].Keys(observer.Ceremony)
		t.Errorf("with %d faulty of %d the founding is %v, nobody is left out (%v), and one founder alone proves a payout of %d. %d honest founders are told: %v",
			faulty, n, observer.Round(), observer.Conclusion().LeftOut, s.Result.Paid, n-served-faulty, cheated)
	}
}
