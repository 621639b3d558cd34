package founding

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"runtime"
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/sign/schnorr"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Conclusion is what the first three rounds come to.
//
// The network's key is the sum of the secrets of the dealers that count. They
// are over half of the founders, so some are honest, and nobody knows that sum.
// In a change their secrets are their old shares, and the sum is Lagrange's.
// A dealer that is left out is a validator all the same, and has a share.
type Conclusion struct {
	Network   record.Network
	PublicKey seal.PublicKey
	Genesis   []byte            // of a founding
	Epoch     *epoch.Epoch      // the first, or the next
	LeftOut   map[string]string // why, by the dealer's name

	members  []seal.PublicKey // by validator
	dealers  []partyID
	weights  []kyber.Scalar  // of their deals
	document *epoch.Document // of a change, unsigned
}

// A deal is a first message that is well formed.
type deal struct {
	commitments []kyber.Point
	pieces      [][]byte
}

func (d *deal) fits(holder record.Validator, piece kyber.Scalar) bool {
	return share.NewPubPoly(g2{}, nil, d.commitments).Check(&share.PriShare{I: int(holder), V: piece})
}

// readDeals is most of a ceremony's work: each point must be found in the subgroup.
func (c *Ceremony) readDeals() []*deal {
	deals := make([]*deal, len(c.parties))
	inParallel(len(deals), func(s int) {
		m := c.minutes[Dealing][s]
		if m == nil || len(m.Commitments) != c.threshold() || len(m.Pieces) != c.holders || !c.dealsItsOwn(m) || !c.knowsItsSecret(m) {
			return
		}
		d := &deal{pieces: m.Pieces}
		for _, commitment := range m.Commitments {
			p := new(point)
			if p.UnmarshalBinary(commitment) != nil {
				return
			}
			d.commitments = append(d.commitments, p)
		}
		deals[s] = d
	})
	return deals
}

// dealsItsOwn reports whether a deal in a change is of the dealer's old share.
// Any other secret would move the network's key.
func (c *Ceremony) dealsItsOwn(m *message) bool {
	return c.Change == nil || len(m.Commitments) > 0 && bytes.Equal(m.Commitments[0], c.parties[m.From].exchange[:])
}

// knowsItsSecret checks a deal's proof of possession: a Schnorr signature, by the
// secret that is dealt, of the charter and the dealer. Without one, the last to deal
// could commit to a key of its choice minus everyone else's, and so own the sum.
func (c *Ceremony) knowsItsSecret(m *message) bool {
	public := new(point)
	if len(m.Commitments) == 0 || public.UnmarshalBinary(m.Commitments[0]) != nil {
		return false
	}
	return schnorr.Verify(g2{}, public, c.possession(m.From), m.Possession) == nil
}

func (c *Ceremony) possession(dealer partyID) []byte {
	digest := record.Hash("possession", []byte(c.ID), record.Number(dealer))
	return digest[:]
}

func (c *Ceremony) conclude(answers []*message, minutes record.Digest) (*Conclusion, error) {
	o := &Conclusion{LeftOut: map[string]string{}}
	for s, p := range c.parties {
		if !p.deals {
			continue
		} else if fault := c.fault(partyID(s), answers[s]); fault != "" {
			o.LeftOut[p.name] = fault
		} else {
			o.dealers = append(o.dealers, partyID(s))
		}
	}
	need := seal.Threshold(c.dealers)
	if len(o.dealers) < need {
		return nil, fmt.Errorf("only %d deals stand, and the key needs %d: wait for more answers, or begin again in a new folder", len(o.dealers), need)
	}
	finish := c.concludeFounding
	if c.Change != nil {
		finish, o.dealers = c.concludeChange, o.dealers[:need] // more would add nothing but chances to cheat the absent
	}
	if err := finish(o, hex.EncodeToString(minutes[:])); err != nil {
		return nil, err
	}
	return o, c.checkShares(o)
}

// checkShares refuses a share of zero, which no node would take. It needs all of
// one holder's pieces, so only that holder can bring it about, by dealing last.
func (c *Ceremony) checkShares(o *Conclusion) error {
	for _, p := range c.parties[:c.holders] {
		if o.members[p.number].Check() != nil {
			return fmt.Errorf("%s has made its own share zero; begin again without it", p.name)
		}
	}
	return nil
}

func (c *Ceremony) concludeFounding(o *Conclusion, minutes string) (err error) {
	o.weights = slices.Repeat([]kyber.Scalar{g2{}.Scalar().One()}, len(o.dealers))
	genesis := c.Charter.genesis(c.combine(o, c.holders), minutes)
	o.Genesis, o.Network, err = genesis.Encode()
	o.Epoch = genesis.Epoch(o.Network)
	return err
}

func (c *Ceremony) concludeChange(o *Conclusion, minutes string) error {
	for _, dealer := range o.dealers {
		o.weights = append(o.weights, c.weight(dealer, o.dealers, theKey))
	}
	next := *c.Draft
	next.Seal, next.Minutes = c.combine(o, len(next.Validators)), minutes
	o.Network, o.Epoch, o.document = c.History.Network(), &next, next.Document()
	next.Digest = o.document.Digest()
	return c.History.Chain.Last().Allows(&next)
}

// skipToSigning concludes a change that leaves every share as it is.
func (c *Ceremony) skipToSigning() {
	next := *c.Draft
	document := next.Document()
	next.Digest = document.Digest()
	c.conclusion = &Conclusion{Network: c.History.Network(), PublicKey: next.Seal.Key, Epoch: &next, members: next.Seal.Members, document: document}
	c.minutes = make([][]*message, Signing)
}

// combine sums the deals that count into the public side of the shared key.
func (c *Ceremony) combine(o *Conclusion, numbers int) seal.Group {
	sum := make([]kyber.Point, c.threshold())
	inParallel(len(sum), func(degree int) {
		summands := make([]kyber.Point, len(o.dealers))
		for i, dealer := range o.dealers {
			summands[i] = c.readable()[dealer].commitments[degree]
		}
		sum[degree] = weightedSum(summands, o.weights)
	})
	polynomial := share.NewPubPoly(g2{}, nil, sum)
	o.PublicKey, o.members = keyOf(polynomial.Commit()), make([]seal.PublicKey, numbers)
	inParallel(c.holders, func(s int) {
		v := c.parties[s].number
		o.members[v] = keyOf(polynomial.Eval(int(v)).V)
	})
	return seal.Group{Key: o.PublicKey, Members: o.members}
}

// theKey is the number that the whole secret would have, were it a share.
const theKey = -1

// weight is one party's coefficient in Lagrange's formula, by which a team's
// shares give the share of another number.
func (c *Ceremony) weight(of partyID, team []partyID, number int) kyber.Scalar {
	gap := func(a int, b partyID) kyber.Scalar {
		return g2{}.Scalar().SetInt64(int64(a) - int64(c.parties[b].number))
	}
	above, below := g2{}.Scalar().One(), g2{}.Scalar().One()
	for _, other := range team {
		if other != of {
			above.Mul(above, gap(number, other))
			below.Mul(below, gap(int(c.parties[of].number), other))
		}
	}
	return g2{}.Scalar().Div(above, below)
}

// fault says why a dealer does not count, or nothing if it does.
func (c *Ceremony) fault(dealer partyID, reply *message) string {
	d := c.readable()[dealer]
	if c.minutes[Dealing][dealer] == nil {
		return "it did not deal"
	} else if !c.dealsItsOwn(c.minutes[Dealing][dealer]) {
		return "it dealt something other than its share"
	} else if !c.knowsItsSecret(c.minutes[Dealing][dealer]) {
		return "it did not prove that it knows its secret"
	} else if d == nil {
		return "its deal is malformed"
	}
	complainants := c.complainants(dealer)
	if len(complainants) >= c.threshold() {
		return "most validators complained of it" // and answering would publish its secret
	}
	for _, s := range complainants {
		if piece, ok := reply.answer(s); !ok || !d.fits(c.parties[s].number, piece) {
			return "it gave no true answer to the complaint of " + c.parties[s].name
		}
	}
	return ""
}

func (m *message) answer(to partyID) (kyber.Scalar, bool) {
	if m == nil {
		return nil, false
	}
	piece, ok := m.Answers[to]
	return scalarOf(piece), ok
}

func inParallel(n int, do func(i int)) {
	var work errgroup.Group
	work.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		work.Go(func() error { do(i); return nil })
	}
	work.Wait()
}
