package lanes

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tallyhall/tallyhall/internal/known"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

const limbBound = 1<<limbBits + 1<<43

func needIFMA(t *testing.T) {
	if !CanSum {
		t.Skip("this processor lacks AVX-512 IFMA")
	}
}

// eachWay runs a test with each set of instructions that the processor has.
func eachWay(t *testing.T, test func(*testing.T)) {
	t.Run("IFMA", func(t *testing.T) {
		needIFMA(t)
		test(t)
	})
	t.Run("AVX2", func(t *testing.T) {
		if !CanDecompress {
			t.Skip("this processor lacks AVX2")
		}
		defer func(was bool) { CanSum = was }(CanSum)
		CanSum = false
		test(t)
	})
}

func valueOf(n limbs) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(n[:]) {
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(limb))
	}
	return value
}

func (e *element) raw(lane int) (n limbs) {
	for i := range n {
		n[i] = e[i][lane]
	}
	return n
}

// awkward favours the limbs at which a carry or a bound could go wrong.
func awkward(random *rand.Rand) (e element) {
	edges := []uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask, limbMask + 1, limbBound - 1}
	for lane := range width {
		shared, style := edges[random.IntN(len(edges))], random.IntN(4)
		for i := range e {
			e[i][lane] = [...]uint64{random.Uint64N(limbBound), edges[random.IntN(len(edges))], shared, shared}[style]
		}
		if style == 3 {
			e[0][lane] = edges[random.IntN(len(edges))]
		}
	}
	return e
}

func TestArithmeticAgreesWithBigNumbers(t *testing.T) { eachWay(t, testArithmetic) }

func testArithmetic(t *testing.T) {
	random := known.Random(t)
	for range 5000 {
		a, b := awkward(random), awkward(random)
		var product, fourth, sum, difference element
		multiply(&product, &a, &b)
		square(&fourth, &a, 2)
		addAndSubtract(&sum, &difference, &a, &b)
		for lane := range width {
			x, y := valueOf(a.raw(lane)), valueOf(b.raw(lane))
			for got, want := range map[*element]*big.Int{
				&a: new(big.Int).Set(x), &product: new(big.Int).Mul(x, y), &fourth: new(big.Int).Exp(x, big.NewInt(4), nil),
				&sum: new(big.Int).Add(x, y), &difference: new(big.Int).Sub(x, y),
			} {
				if raw := got.raw(lane); valueOf(got.get(lane)).Cmp(want.Mod(want, prime)) != 0 || slices.Max(raw[:]) >= limbBound {
					t.Fatalf("%x and %x gave %x; want %x", x, y, raw, want)
				}
			}
		}
	}
}

func draw(random *rand.Rand) (b [32]byte) {
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

func decompress(encoded [32]byte) (*curve.EdwardsPoint, error) {
	return new(curve.EdwardsPoint).SetCompressedY(new(curve.CompressedEdwardsY(encoded)))
}

// balanced returns some terms, of which the last cancels the others by the library's arithmetic.
func balanced(random *rand.Rand, n int) (terms []Term) {
	sum := curve.NewEdwardsPoint()
	for len(terms) < n-1 {
		term := Term{draw(random), draw(random)}
		if style := random.IntN(8); style < 3 { // Every digit carries, or just does not.
			term.Factor = [32]byte(slices.Repeat([]byte{[]byte{0xff, 0x88, 0x99}[style]}, 32))
		}
		clear(term.Factor[random.IntN(33):])
		term.Factor[31] &= 0x7f
		if point, err := decompress(term.Point); err == nil {
			factor, _ := scalar.NewFromBits(term.Factor[:])
			sum.Sub(sum, point.Mul(point, factor))
			terms = append(terms, term)
		}
	}
	last, _ := sum.Add(sum, curve.EIGHT_TORSION[random.IntN(8)]).MarshalBinary()
	return append(terms, Term{[32]byte(last), [32]byte{1}})
}

func TestASumIsSmallJustIfItsTermsCancel(t *testing.T) {
	needIFMA(t)
	random := known.Random(t)
	for n := 2; n < 70; n++ {
		terms := balanced(random, n)
		if !SumIsSmall(terms) {
			t.Fatalf("%x do not cancel", terms)
		}
		for i := range terms {
			point, _ := decompress(terms[i].Point)
			changed, bit := slices.Clone(terms), random.IntN(255)
			changed[i].Factor[bit/8] ^= 1 << (bit % 8)
			if SumIsSmall(changed) != point.IsSmallOrder() {
				t.Fatalf("bit %d of factor %d among %x is misjudged", bit, i, terms)
			}
		}
	}
}

func TestPointsAreReadAsTheLibraryReadsThem(t *testing.T) { eachWay(t, testReading) }

func testReading(t *testing.T) {
	random := known.Random(t)
	var encodings [][32]byte
	for low := range 256 { // Those near 0 and near p, with either sign, include all that are not canonical.
		nearP := [32]byte(slices.Repeat([]byte{0xff}, 32))
		nearP[0] = byte(low)
		encodings = append(encodings, draw(random), [32]byte{byte(low)}, [32]byte{byte(low), 31: 0x80}, nearP)
		nearP[31] = 0x7f
		encodings = append(encodings, nearP)
	}
	for _, encoded := range encodings {
		point, err := decompress(encoded)
		place := random.IntN(width + 2)
		points := Decompress(append(make([]Term, place), Term{Point: encoded}))
		if (points != nil) != (err == nil) || CanSum && SumIsSmall([]Term{{Point: encoded}}) != (err == nil) {
			t.Fatalf("%x gives %x; the library says %v", encoded, points, err)
		} else if err != nil {
			continue
		}
		x, y := valueOf(points[place].X), valueOf(points[place].Y)
		got := new(big.Int).SetBit(y, 255, x.Bit(0)).FillBytes(make([]byte, 32))
		slices.Reverse(got)
		xx, yy, xy := new(big.Int).Mul(x, x), new(big.Int).Mul(y, y), new(big.Int).Mul(x, y)
		excess := new(big.Int).Mul(valueOf(curveD.get(0)), new(big.Int).Mul(xx, yy))
		excess.Add(excess, big.NewInt(1)).Add(excess, xx).Sub(excess, yy).Mod(excess, prime)
		if want, _ := point.MarshalBinary(); !slices.Equal(got, want) || excess.Sign() != 0 || xy.Mod(xy, prime).Cmp(valueOf(points[place].T)) != 0 {
			t.Fatalf("%x is read as %x", encoded, points[place])
		}
		opposite, _ := point.Neg(point).MarshalBinary()
		if CanSum && !SumIsSmall([]Term{{encoded, [32]byte{1}}, {[32]byte(opposite), [32]byte{1}}}) {
			t.Fatalf("%x does not cancel its opposite", encoded)
		}
	}
}
