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

// eachWay runs a test with each set of instructions that the processor has.
func eachWay(t *testing.T, test func(*testing.T)) {
	defer func(was bool) { Wide = was }(Wide)
	for name, has := range map[string]bool{"IFMA": Wide, "AVX2": Available} {
		t.Run(name, func(t *testing.T) {
			if !has {
				t.Skip("this processor lacks it")
			}
			Wide = name == "IFMA"
			test(t)
		})
	}
}

func valueOf(n limbs) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(n[:]) {
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(limb))
	}
	return value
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

func pointOf(t *testing.T, encoded [32]byte) *Point {
	points, ok := Decompress(nil, [][32]byte{encoded})
	if !ok {
		t.Fatalf("%x is taken for no point", encoded)
	}
	return &points[0]
}

func encode(p *curve.EdwardsPoint) [32]byte {
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(p)
}

// balanced returns some terms, of which the last cancels the others by the library's arithmetic, but for a point of small order.
func balanced(t *testing.T, random *rand.Rand, n int) (terms []Term) {
	sum := curve.NewEdwardsPoint()
	for len(terms) < n-1 {
		encoded, factor := draw(random), draw(random)
		if style := random.IntN(12); style < 5 { // Every digit carries, or just does not, or is as large as may be.
			factor = [32]byte(slices.Repeat([]byte{[]byte{0xff, 0x88, 0x77, 0x7f, 0x80}[style]}, 32))
		}
		clear(factor[min(random.IntN(32), 16):])
		factor[15] &= 0x7f
		if point, err := decompress(encoded); err == nil {
			times, _ := scalar.NewFromBits(factor[:])
			sum.Sub(sum, point.Mul(point, times))
			terms = append(terms, Term{pointOf(t, encoded), [16]byte(factor[:])})
		}
	}
	return append(terms, Term{pointOf(t, encode(sum.Add(sum, curve.EIGHT_TORSION[random.IntN(8)]))), [16]byte{1}})
}

func TestASumIsSmallJustIfItsTermsCancel(t *testing.T) { eachWay(t, testSums) }

func testSums(t *testing.T) {
	random := known.Random(t)
	for _, n := range []int{2, 3, 8, 9, 40, leastForWide - 1, leastForWide, 700} {
		terms := balanced(t, random, n)
		if !SumIsSmall(terms) {
			t.Fatalf("%d terms do not cancel", n)
		}
		for bit := range FactorBits {
			changed, i := slices.Clone(terms), random.IntN(n-1)
			if changed[i].Factor[bit/8] ^= 1 << (bit % 8); SumIsSmall(changed) {
				t.Fatalf("%d terms still cancel, with bit %d of factor %d changed", n, bit, i)
			}
		}
	}
}

func TestAShiftedPointIsAsIfItsFactorWere(t *testing.T) {
	eachWay(t, func(t *testing.T) {
		point, times := curve.NewEdwardsPoint().Set(curve.ED25519_BASEPOINT_POINT), scalar.New()
		times.SetBits(append(make([]byte, 15), append([]byte{0x80}, make([]byte, 16)...)...))
		var encoded, opposites [][32]byte
		for i := range width + 3 {
			point.Add(point, point).Add(point, curve.EIGHT_TORSION[i%8])
			product := curve.NewEdwardsPoint().Mul(point, times)
			encoded, opposites = append(encoded, encode(point)), append(opposites, encode(product.Neg(product)))
		}
		shifted, _ := DecompressShifted(nil, encoded)
		for i := range encoded {
			if !SumIsSmall([]Term{{&shifted[i], [16]byte{1}}, {pointOf(t, opposites[i]), [16]byte{1}}}) {
				t.Errorf("point %d is another", i)
			}
		}
	})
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
		points, ok := Decompress(nil, append(make([][32]byte, place), encoded))
		if ok != (err == nil) {
			t.Fatalf("%x is on the curve: %v; the library says %v", encoded, ok, err)
		} else if !ok {
			continue
		}
		plus, minus := valueOf(points[place].plus), valueOf(points[place].minus)
		x, y := new(big.Int).Sub(plus, minus), new(big.Int).Add(plus, minus)
		got := new(big.Int).SetBit(y.Mod(y, prime), 255, x.Mod(x, prime).Bit(0)).FillBytes(make([]byte, 32))
		slices.Reverse(got)
		xx, yy := new(big.Int).Mul(x, x), new(big.Int).Mul(y, y)
		excess := new(big.Int).Mul(valueOf(points[place].dxy), new(big.Int).Mul(x, y))
		if excess.Add(excess, big.NewInt(1)).Add(excess, xx).Sub(excess, yy).Mod(excess, prime); [32]byte(got) != encode(point) || excess.Sign() != 0 {
			t.Fatalf("%x is read as %x", encoded, points[place])
		}
	}
}
