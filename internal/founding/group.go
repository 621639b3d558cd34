package founding

import (
	"bytes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"math/bits"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/drand/kyber"
	"github.com/drand/kyber/xof/blake2xb"

	"github.com/tallyhall/tallyhall/internal/seal"
)

// g2 presents the group of the seal's keys to kyber, whose own BLS12-381 takes
// as long to multiply by a validator's index as by a secret.
type g2 struct{ random cipher.Stream }

func (g2) String() string                { return "BLS12-381 G2" }
func (g2) ScalarLen() int                { return fr.Bytes }
func (g2) Scalar() kyber.Scalar          { return new(scalar) }
func (g2) PointLen() int                 { return bls.SizeOfG2AffineCompressed }
func (g2) Point() kyber.Point            { return new(point) }
func (g2) Hash() hash.Hash               { return sha256.New() }
func (g2) XOF(seed []byte) kyber.XOF     { return blake2xb.New(seed) }
func (g g2) RandomStream() cipher.Stream { return g.random }

// A point's zero value is the identity.
type point struct{ at bls.G2Jac }

var _, generator, _, _ = bls.Generators()

func jac(p kyber.Point) *bls.G2Jac { return &p.(*point).at }

func (p *point) become(at *bls.G2Jac) kyber.Point { p.at = *at; return p }

func (p *point) Null() kyber.Point             { return p.become(new(bls.G2Jac)) }
func (p *point) Base() kyber.Point             { return p.become(&generator) }
func (p *point) Set(q kyber.Point) kyber.Point { return p.become(jac(q)) }
func (p *point) Neg(q kyber.Point) kyber.Point { return p.become(new(bls.G2Jac).Neg(jac(q))) }
func (p *point) Clone() kyber.Point            { return &point{p.at} }
func (p *point) Equal(q kyber.Point) bool      { return p.at.Equal(jac(q)) }

func (p *point) Add(a, b kyber.Point) kyber.Point {
	return p.become(new(bls.G2Jac).Set(jac(a)).AddAssign(jac(b)))
}

func (p *point) Sub(a, b kyber.Point) kyber.Point {
	return p.become(new(bls.G2Jac).Set(jac(a)).SubAssign(jac(b)))
}

func (p *point) Mul(s kyber.Scalar, q kyber.Point) kyber.Point {
	encoded, base, product := secretOf(s), &generator, new(bls.G2Jac)
	if q != nil {
		base = jac(q)
	}
	index := binary.BigEndian.Uint32(encoded[len(encoded)-4:])
	if !s.Equal(new(scalar).SetInt64(int64(index))) {
		return p.become(timesSecret(base, s))
	}
	for bit := bits.Len32(index) - 1; bit >= 0; bit-- {
		if product.DoubleAssign(); index>>bit&1 == 1 {
			product.AddAssign(base)
		}
	}
	return p.become(product)
}

// timesSecret takes the same time for any scalar.
func timesSecret(base *bls.G2Jac, s kyber.Scalar) *bls.G2Jac {
	affine, product := new(bls.G2Affine).FromJacobian(base), new(circl.G2)
	err := product.SetBytes(affine.Marshal())
	if err == nil {
		product.ScalarMult(residue(s), product)
		err = bls.NewDecoder(bytes.NewReader(product.Bytes()), bls.NoSubgroupChecks()).Decode(affine)
	}
	if err != nil {
		panic(fmt.Sprintf("founding: every point is in the group: %v", err))
	}
	return new(bls.G2Jac).FromAffine(affine)
}

// weightedSum takes a fraction of the time that multiplying each point would.
func weightedSum(summands []kyber.Point, weights []kyber.Scalar) kyber.Point {
	points, scalars := make([]bls.G2Affine, len(summands)), make([]fr.Element, len(summands))
	for i, summand := range summands {
		points[i].FromJacobian(jac(summand))
		weight := secretOf(weights[i])
		scalars[i].SetBytes(weight[:])
	}
	sum := new(point)
	if _, err := sum.at.MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
		panic(fmt.Sprintf("founding: every point must have a weight: %v", err))
	}
	return sum
}

// pointOf is for keys that have been checked.
func pointOf(key seal.PublicKey) kyber.Point {
	p := new(point)
	if err := p.UnmarshalBinary(key[:]); err != nil {
		panic(fmt.Sprintf("founding: the key %s was checked: %v", key, err))
	}
	return p
}

func keyOf(p kyber.Point) seal.PublicKey { return new(bls.G2Affine).FromJacobian(jac(p)).Bytes() }

func (p *point) String() string   { return keyOf(p).String() }
func (p *point) MarshalSize() int { return bls.SizeOfG2AffineCompressed }

func (p *point) MarshalBinary() ([]byte, error) {
	key := keyOf(p)
	return key[:], nil
}

func (p *point) MarshalTo(w io.Writer) (int, error) {
	key := keyOf(p)
	return w.Write(key[:])
}

// UnmarshalBinary refuses points outside the subgroup.
func (p *point) UnmarshalBinary(data []byte) error {
	if len(data) != p.MarshalSize() {
		return fmt.Errorf("a point has %d bytes, not %d", p.MarshalSize(), len(data))
	}
	var affine bls.G2Affine
	if _, err := affine.SetBytes(data); err != nil {
		return err
	}
	p.at.FromAffine(&affine)
	return nil
}

// Key generation needs none of these.

func (p *point) UnmarshalFrom(io.Reader) (int, error)    { return 0, errors.ErrUnsupported }
func (p *point) Data() ([]byte, error)                   { return nil, errors.ErrUnsupported }
func (p *point) EmbedLen() int                           { return 0 }
func (p *point) Embed([]byte, cipher.Stream) kyber.Point { panic("founding: points carry no data") }
func (p *point) Pick(cipher.Stream) kyber.Point          { panic("founding: points are never drawn") }
