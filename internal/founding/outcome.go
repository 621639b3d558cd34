package founding

import (
	"encoding/hex"
	"fmt"
	"runtime"

	"github.com/drand/kyber"
	"github.com/drand/kyber/share"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// An Outcome is what the first three rounds come to.
//
// The network's key is the sum of the secrets of the dealers that count. They
// are over half of the founders, so some are honest, and nobody knows that sum.
// A dealer that is left out is a validator all the same, and has a share.
type Outcome struct {
	Network   record.Network
	PublicKey seal.PublicKey
	Genesis   []byte
	LeftOut   map[string]string // why, by the dealer's name

	members []seal.PublicKey
	dealers []record.Validator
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
	deals := make([]*deal, len(c.Charter.Cards))
	inParallel(len(deals), func(v int) {
		m := c.minutes[Dealing][v]
		if m == nil || len(m.Commitments) != c.Charter.threshold() || len(m.Pieces) != len(deals) {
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
		deals[v] = d
	})
	return deals
}

func (c *Ceremony) conclude(answers []*message, minutes record.Digest) (*Outcome, error) {
	cards := c.Charter.Cards
	o := &Outcome{LeftOut: map[string]string{}, members: make([]seal.PublicKey, len(cards))}
	sum := make([]kyber.Point, c.Charter.threshold())
	for i := range sum {
		sum[i] = new(point)
	}
	for v, d := range c.deals() {
		if fault := c.fault(record.Validator(v), answers[v]); fault != "" {
			o.LeftOut[cards[v].Name] = fault
			continue
		}
		o.dealers = append(o.dealers, record.Validator(v))
		for i, commitment := range d.commitments {
			sum[i].Add(sum[i], commitment)
		}
	}
	if len(o.dealers) < c.Charter.threshold() {
		return nil, fmt.Errorf("only %d deals stand, and the key needs %d: wait for more answers, or begin again with a new charter", len(o.dealers), c.Charter.threshold())
	}
	polynomial := share.NewPubPoly(g2{}, nil, sum)
	inParallel(len(cards), func(v int) { o.members[v] = keyOf(polynomial.Eval(v).V) })
	o.PublicKey = keyOf(polynomial.Commit())

	var err error
	o.Genesis, o.Network, err = c.Charter.genesis(seal.Group{Key: o.PublicKey, Members: o.members}, hex.EncodeToString(minutes[:])).Encode()
	return o, err
}

// fault says why a dealer does not count, or nothing if it does.
func (c *Ceremony) fault(dealer record.Validator, reply *message) string {
	d := c.deals()[dealer]
	if c.minutes[Dealing][dealer] == nil {
		return "it did not deal"
	} else if d == nil {
		return "its deal is malformed"
	}
	complainants := c.complainants(dealer)
	if len(complainants) >= c.Charter.threshold() {
		return "most founders complained of it" // and answering would publish its secret
	}
	for _, v := range complainants {
		if piece, ok := reply.answer(v); !ok || !d.fits(v, piece) {
			return "it gave no true answer to the complaint of " + c.Charter.Cards[v].Name
		}
	}
	return ""
}

func (m *message) answer(to record.Validator) (kyber.Scalar, bool) {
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
