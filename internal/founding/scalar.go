package founding

import (
	"crypto/cipher"
	"errors"
	"fmt"
	"io"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	"github.com/drand/kyber"
	"github.com/drand/kyber/util/random"

	"github.com/tallyhall/tallyhall/internal/seal"
)

// A scalar may be secret, so its arithmetic takes the same time for any number. That of kyber's own does not.
type scalar struct{ n circl.Scalar }

const scalarBits = 255

func residue(s kyber.Scalar) *circl.Scalar { return &s.(*scalar).n }

func (s *scalar) Equal(t kyber.Scalar) bool          { return s.n.IsEqual(residue(t)) == 1 }
func (s *scalar) Clone() kyber.Scalar                { return &scalar{s.n} }
func (s *scalar) Zero() kyber.Scalar                 { return s.SetInt64(0) }
func (s *scalar) One() kyber.Scalar                  { return s.SetInt64(1) }
func (s *scalar) Neg(a kyber.Scalar) kyber.Scalar    { return s.Sub(new(scalar), a) }
func (s *scalar) Div(a, b kyber.Scalar) kyber.Scalar { return s.Mul(a, new(scalar).Inv(b)) }
func (s *scalar) Set(a kyber.Scalar) kyber.Scalar    { s.n.Set(residue(a)); return s }
func (s *scalar) Inv(a kyber.Scalar) kyber.Scalar    { s.n.Inv(residue(a)); return s }
func (s *scalar) Add(a, b kyber.Scalar) kyber.Scalar { s.n.Add(residue(a), residue(b)); return s }
func (s *scalar) Sub(a, b kyber.Scalar) kyber.Scalar { s.n.Sub(residue(a), residue(b)); return s }
func (s *scalar) Mul(a, b kyber.Scalar) kyber.Scalar { s.n.Mul(residue(a), residue(b)); return s }

func (s *scalar) SetInt64(v int64) kyber.Scalar {
	s.n.SetUint64(uint64(max(v, -v)))
	if v < 0 {
		s.n.Neg()
	}
	return s
}

// SetBytes reduces a big-endian number of any length.
func (s *scalar) SetBytes(data []byte) kyber.Scalar {
	base, digit := new(scalar).SetInt64(1<<8), new(scalar)
	s.Zero()
	for _, b := range data {
		s.Add(s.Mul(s, base), digit.SetInt64(int64(b)))
	}
	return s
}

// Pick draws as kyber does, since founders' cards hold keys that were derived so.
func (s *scalar) Pick(stream cipher.Stream) kyber.Scalar {
	for {
		err := s.UnmarshalBinary(random.Bits(scalarBits, false, stream))
		if err == nil && s.n.IsZero() == 0 {
			return s
		}
	}
}

func (s *scalar) String() string                       { return s.n.String() }
func (s *scalar) MarshalSize() int                     { return circl.ScalarSize }
func (s *scalar) MarshalBinary() ([]byte, error)       { return s.n.MarshalBinary() }
func (s *scalar) UnmarshalFrom(io.Reader) (int, error) { return 0, errors.ErrUnsupported }

func (s *scalar) MarshalTo(w io.Writer) (int, error) {
	secret := secretOf(s)
	return w.Write(secret[:])
}

func (s *scalar) UnmarshalBinary(data []byte) error {
	if len(data) != s.MarshalSize() {
		return fmt.Errorf("a scalar has %d bytes, not %d", s.MarshalSize(), len(data))
	}
	return s.n.UnmarshalBinary(data)
}

// secretOf is the scalar as the seal keeps it.
func secretOf(s kyber.Scalar) seal.Secret {
	encoded, _ := s.MarshalBinary() // It never fails.
	return seal.Secret(encoded)
}

func scalarOf(secret seal.Secret) kyber.Scalar { return new(scalar).SetBytes(secret[:]) }
