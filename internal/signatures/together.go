package signatures

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tallyhall/tallyhall/internal/signatures/lanes"
)

// largestGroup bounds how many signatures one forgery causes to be checked alone. A larger group would be hardly any cheaper.
const largestGroup = 4096

// Genuine is [Claim.Genuine] for each. Hundreds cost a small part as much together.
func Genuine(claims []Claim) []bool {
	g := spareGroups.Get().(*group)
	defer spareGroups.Put(g)
	genuine, groups := make([]bool, len(claims)), (len(claims)+largestGroup-1)/largestGroup
	for i := range groups {
		from, to := i*len(claims)/groups, (i+1)*len(claims)/groups
		g.check(claims[from:to], genuine[from:to])
	}
	return genuine
}

// A group is some signatures that are checked as one. Its memory serves one after another.
type group struct {
	equations   []equation
	commitments [][ed25519.PublicKeySize]byte // the R of each, compressed

	// These are the factors of the weighted sum.
	weights []weight // of the commitments
	keys    []*soundKey
	ofKeys  []weightedSum
	places  map[*soundKey]int // among those

	points []lanes.Point
	terms  []lanes.Term
}

var spareGroups = sync.Pool{New: func() any { return newGroup() }}

func newGroup() *group { return &group{places: map[*soundKey]int{}} }

func (g *group) check(claims []Claim, genuine []bool) {
	g.equations, g.commitments = g.equations[:0], g.commitments[:0]
	for i := range claims {
		genuine[i] = g.take(&claims[i])
	}
	if len(g.equations) < 2 || !g.holds() {
		for i := range claims {
			genuine[i] = genuine[i] && claims[i].Genuine()
		}
	}
}

// An equation is a signature as ZIP 215 reads it: that 8·(R + k·A − s·B) is zero. It does not hold if R is no point.
type equation struct {
	key  *soundKey // A
	k, s [scalar.ScalarSize]byte
}

// take adds a claim's equation, if its key is sound and its signature has the right form. It reports whether it has.
func (g *group) take(c *Claim) bool {
	e := equation{key: expand(c.Key)}
	if e.key == nil || len(c.Signature) != ed25519.SignatureSize || !scalar.ScMinimalVartime(c.Signature[ed25519.PublicKeySize:]) {
		return false
	}
	r := [ed25519.PublicKeySize]byte(c.Signature)
	copy(e.s[:], c.Signature[len(r):])
	var room [256]byte
	k := sha512.Sum512(append(append(append(room[:0], r[:]...), c.Key...), c.Message...))
	must(new(scalar.Scalar).SetBytesModOrderWide(k[:])).ToBytes(e.k[:])
	g.equations, g.commitments = append(g.equations, e), append(g.commitments, r)
	return true
}

func (g *group) holds() bool {
	// The lanes take so long to start that the library is quicker with fewer signatures than these.
	const leastInWideLanes, leastInLanes = 4, 12
	g.weigh()
	if n := len(g.equations); lanes.Available && (n >= leastInLanes || lanes.Wide && n >= leastInWideLanes) {
		return g.sumsInLanes()
	}
	return g.sumsInLibrary()
}

// weigh finds the factors of one weighted sum of the equations. The weights have 127 bits and
// are a hash of all the equations, so no forger can make errors cancel.
//
// Libraries do the same, but give each equation a term of its own for its key. A
// block has few keys and many requests, and one term a key saves over half the work.
func (g *group) weigh() {
	transcript := sha256.New()
	for i := range g.equations {
		transcript.Write(g.equations[i].k[:]) // It covers R, A and the message.
		transcript.Write(g.equations[i].s[:])
	}
	random := rand.NewChaCha8([32]byte(transcript.Sum(nil)))

	g.weights, g.keys, g.ofKeys = g.weights[:0], append(g.keys[:0], minusBase), append(g.ofKeys[:0], weightedSum{})
	clear(g.places)
	for i := range g.equations {
		e, w := &g.equations[i], weight{random.Uint64(), random.Uint64() >> (128 - lanes.FactorBits)}
		place, seen := g.places[e.key]
		if !seen {
			place, g.places[e.key] = len(g.keys), len(g.keys)
			g.keys, g.ofKeys = append(g.keys, e.key), append(g.ofKeys, weightedSum{})
		}
		g.weights = append(g.weights, w)
		g.ofKeys[place].add(w, &e.k)
		g.ofKeys[0].add(w, &e.s)
	}
}

// minusBase is −B, which a sum takes as its first key.
var minusBase = expand(must(new(curve.EdwardsPoint).Neg(curve.ED25519_BASEPOINT_POINT).MarshalBinary()))

// These are plain numbers, with the lowest word first. A sum has room for any number of products, and is reduced only at the end.
type (
	weight      [2]uint64
	weightedSum [8]uint64
)

func (sum *weightedSum) add(w weight, n *[scalar.ScalarSize]byte) {
	const words = scalar.ScalarSize / 8
	for i, factor := range w {
		var carry uint64
		for j := range words {
			high, low := bits.Mul64(factor, binary.LittleEndian.Uint64(n[8*j:]))
			low, first := bits.Add64(low, carry, 0)
			low, second := bits.Add64(low, sum[i+j], 0)
			sum[i+j], carry = low, high+first+second
		}
		for j := i + words; carry != 0; j++ {
			sum[j], carry = bits.Add64(sum[j], carry, 0)
		}
	}
}

// reduced returns the sum modulo the order of the group.
func (sum *weightedSum) reduced() (n [scalar.ScalarSize]byte) {
	var wide [scalar.ScalarWideSize]byte
	putWords(wide[:], sum[:])
	must(new(scalar.Scalar).SetBytesModOrderWide(wide[:])).ToBytes(n[:])
	return n
}

func putWords(to []byte, words []uint64) {
	for i, word := range words {
		binary.LittleEndian.PutUint64(to[8*i:], word)
	}
}
