package signatures

import (
	"crypto/ed25519"
	secret "crypto/rand"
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
	equations []equation
	terms     []lanes.Term
	ofKeys    []weightedSum
	places    map[[ed25519.PublicKeySize]byte]int // of the keys, among those
}

var spareGroups = sync.Pool{New: func() any { return newGroup() }}

func newGroup() *group { return &group{places: map[[ed25519.PublicKeySize]byte]int{}} }

func (g *group) check(claims []Claim, genuine []bool) {
	g.equations = g.equations[:0]
	for i := range claims {
		genuine[i] = g.take(&claims[i])
	}
	if len(g.equations) < 2 || !g.holds() {
		for i := range claims {
			genuine[i] = genuine[i] && claims[i].Genuine()
		}
	}
}

// take adds a claim's equation, and reports whether it has one.
func (g *group) take(c *Claim) bool {
	var e equation
	if !e.read(c) {
		return false
	}
	g.equations = append(g.equations, e)
	return true
}

// An equation is a signature as ZIP 215 reads it: that 8·(R + k·A − s·B) is zero. It does not hold if R is no point.
type equation struct {
	a, r [ed25519.PublicKeySize]byte // compressed
	k, s [scalar.ScalarSize]byte
}

// read reports whether the key is sound, and the signature has the right form.
func (e *equation) read(c *Claim) bool {
	if !SoundKey(c.Key) || len(c.Signature) != ed25519.SignatureSize || !scalar.ScMinimalVartime(c.Signature[len(e.r):]) {
		return false
	}
	copy(e.a[:], c.Key)
	copy(e.r[:], c.Signature)
	copy(e.s[:], c.Signature[len(e.r):])
	var room [256]byte
	k := sha512.Sum512(append(append(append(room[:0], e.r[:]...), e.a[:]...), c.Message...))
	must(new(scalar.Scalar).SetBytesModOrderWide(k[:])).ToBytes(e.k[:])
	return true
}

func (g *group) holds() bool {
	const leastInLanes = 6 // They cost as much to start as about three signatures do in the library.
	if lanes.CanSum && len(g.equations) >= leastInLanes {
		return lanes.SumIsSmall(g.weigh())
	}
	return sumIsSmall(g.weigh(), len(g.equations))
}

// weightBits is one short of whole digits, since a factor could otherwise carry into one more.
const weightBits = 79

// weigh returns the terms of one weighted sum of the equations. The weights are drawn afresh, and nobody else learns them. So a forger cannot
// search for errors that cancel: each try takes a place on the log, and passes once in 2^79. Weights that were a hash of the equations would need 128 bits.
//
// Libraries do the same, but give each equation a term of its own for its key. A
// block has few keys and many requests, and one term a key saves over half the work.
func (g *group) weigh() []lanes.Term {
	var seed [32]byte
	secret.Read(seed[:])
	equations, random := g.equations, rand.NewChaCha8(seed)

	var ofBase weightedSum
	terms, ofKeys, places := append(g.terms[:0], make([]lanes.Term, len(equations))...), g.ofKeys[:0], g.places
	clear(places)
	for i := range equations {
		e, w := &equations[i], weight{random.Uint64(), random.Uint64() >> (128 - weightBits)}
		terms[i].Point = e.r
		putWords(terms[i].Factor[:], w[:])
		place, seen := places[e.a]
		if !seen {
			place, places[e.a] = len(ofKeys), len(ofKeys)
			terms, ofKeys = append(terms, lanes.Term{Point: e.a}), append(ofKeys, weightedSum{})
		}
		ofKeys[place].add(w, &e.k)
		ofBase.add(w, &e.s)
	}
	g.terms, g.ofKeys = append(terms, lanes.Term{Point: minusBase}), append(ofKeys, ofBase)
	for i := range g.ofKeys {
		g.ofKeys[i].reduce(g.terms[len(equations)+i].Factor[:])
	}
	return g.terms
}

var minusBase = [ed25519.PublicKeySize]byte(must(new(curve.EdwardsPoint).Neg(curve.ED25519_BASEPOINT_POINT).MarshalBinary()))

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

// reduce writes the sum modulo the order of the group.
func (sum *weightedSum) reduce(to []byte) {
	var wide [scalar.ScalarWideSize]byte
	putWords(wide[:], sum[:])
	must(new(scalar.Scalar).SetBytesModOrderWide(wide[:])).ToBytes(to)
}

func putWords(to []byte, words []uint64) {
	for i, word := range words {
		binary.LittleEndian.PutUint64(to[8*i:], word)
	}
}
