package signatures

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tallyhall/tallyhall/internal/signatures/lanes"
)

func keyOf(b byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{b}, ed25519.SeedSize))
}

// holdTogether reports whether well-formed claims pass as a group, and fails if the two ways of summing differ on that.
func holdTogether(t *testing.T, claims []Claim) bool {
	t.Helper()
	g := newGroup()
	for i := range claims {
		if !g.take(&claims[i]) {
			t.Fatalf("signature %d is malformed", i)
		}
	}
	g.weigh()
	holds := g.sumsInLibrary()
	if lanes.Available && g.sumsInLanes() != holds {
		t.Fatalf("the library says %v of %d signatures, and the lanes do not", holds, len(claims))
	}
	return holds
}

func claims(n int) (all []Claim) {
	for i := range n {
		key, message := keyOf(byte(i)), fmt.Append(nil, "message ", i)
		all = append(all, Claim{key.Public().(ed25519.PublicKey), message, ed25519.Sign(key, message)})
	}
	return all
}

// disputed returns a signature whose R has a part of small order. Without the
// cofactor it fails alone, and passes in a group one time in eight.
func disputed() Claim {
	secret, nonce := scalar.NewFromUint64(7), scalar.NewFromUint64(11)
	var a, r curve.EdwardsPoint
	a.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	r.Add(r.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce), curve.EIGHT_TORSION[1])
	key, commitment, message := must(a.MarshalBinary()), must(r.MarshalBinary()), []byte{1, 0}
	hash := sha512.Sum512(slices.Concat(commitment, key, message))
	s := must(scalar.NewFromBytesModOrderWide(hash[:]))
	s.Add(s.Mul(s, secret), nonce)
	return Claim{key, message, append(commitment, must(s.MarshalBinary())...)}
}

// unreduced adds the order of the group to a signature's s.
func unreduced(s Claim) Claim {
	var order [scalar.ScalarSize]byte
	scalar.BASEPOINT_ORDER.ToBytes(order[:])
	s.Signature = slices.Clone(s.Signature)
	for i, carry := 0, 0; i < len(order); i++ {
		carry += int(s.Signature[32+i]) + int(order[i])
		s.Signature[32+i], carry = byte(carry), carry>>8
	}
	return s
}

func TestErrorsUnderOneKeyDoNotCancel(t *testing.T) {
	var pair []Claim
	for i, shift := range []*scalar.Scalar{scalar.One(), scalar.New().Neg(scalar.One())} {
		message := []byte{byte(i), 0}
		signature := ed25519.Sign(keyOf(1), message)
		s := must(scalar.NewFromCanonicalBytes(signature[32:]))
		s.Add(s, shift).ToBytes(signature[32:])
		pair = append(pair, Claim{keyOf(1).Public().(ed25519.PublicKey), message, signature})
	}
	if got := Genuine(pair); got[0] || got[1] || holdTogether(t, pair) {
		t.Errorf("got %v", got)
	}
}

func TestHonestSignaturesHoldTogether(t *testing.T) {
	all := slices.Concat(claims(200), claims(3), []Claim{disputed()})
	if !holdTogether(t, all) || !holdTogether(t, all[:2]) {
		t.Error("they would all be checked alone")
	}
}

func TestAVerdictDoesNotDependOnCompany(t *testing.T) {
	honest := claims(1)[0]
	identity := must(curve.EIGHT_TORSION[0].MarshalBinary())
	for name, c := range map[string]struct {
		Claim
		want bool
	}{
		"honest":             {honest, true},
		"disputed":           {disputed(), true},
		"another message":    {Claim{honest.Key, []byte{9, 0}, honest.Signature}, false},
		"a short signature":  {Claim{honest.Key, honest.Message, honest.Signature[:63]}, false},
		"key of small order": {Claim{identity, []byte{9, 0}, append(slices.Clone(identity), make([]byte, 32)...)}, false},
		"an unreduced s":     {unreduced(honest), false},
		"R off the curve":    {Claim{honest.Key, honest.Message, slices.Concat([]byte{2, 31: 0}, honest.Signature[32:])}, false},
		"nothing":            {Claim{}, false},
	} {
		if c.Genuine() != c.want {
			t.Errorf("%s, alone: want %v", name, c.want)
		}
		for _, others := range []int{0, 5, 120} {
			got := Genuine(append([]Claim{c.Claim}, claims(others)...))
			if got[0] != c.want || slices.Contains(got[1:], false) {
				t.Errorf("%s, with %d others: got %v", name, others, got)
			}
		}
	}
}

func TestForgeriesAreFoundAmongSeveralGroups(t *testing.T) {
	all, want := slices.Repeat(claims(3), largestGroup), slices.Repeat([]bool{true}, 3*largestGroup)
	for _, i := range []int{largestGroup - 1, len(all) - 1} {
		all[i].Message, want[i] = nil, false
	}
	if !slices.Equal(Genuine(all), want) {
		t.Error("some are misjudged")
	}
}

func TestKeysOfSmallOrderAreNotSound(t *testing.T) {
	for _, point := range curve.EIGHT_TORSION {
		if key := must(point.MarshalBinary()); SoundKey(key) {
			t.Errorf("%x is taken", key)
		}
	}
	if key := claims(1)[0].Key; !SoundKey(key) || SoundKey(key[:31]) {
		t.Error("a sound key has 32 bytes")
	}
}

func BenchmarkSignatures(b *testing.B) {
	all := claims(256)
	oneForged, oneKey := slices.Clone(all), slices.Repeat(all[:1], len(all))
	oneForged[100].Message = nil
	each := func(check func(Claim) bool) func() {
		return func() {
			for _, s := range all {
				check(s)
			}
		}
	}
	for _, way := range []struct {
		name string
		run  func()
	}{
		{"stdlib", each(func(s Claim) bool { return ed25519.Verify(s.Key, s.Message, s.Signature) })},
		{"alone", each(Claim.Genuine)},
		{"together", func() { Genuine(all) }},
		{"together, under one key", func() { Genuine(oneKey) }},
		{"in eights", func() {
			for eight := range slices.Chunk(all, 8) {
				Genuine(eight)
			}
		}},
		{"one forged", func() { Genuine(oneForged) }},
	} {
		b.Run(way.name, func(b *testing.B) {
			for b.Loop() {
				way.run()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(all)), "µs/signature")
		})
	}
}

// The summands of one key are merged modulo the order of the group, which says
// nothing of a part of small order. Keys and commitments with every such part,
// and commitments that are not canonical, must hold together as they do alone.
func TestPartsOfSmallOrderChangeNoVerdict(t *testing.T) {
	secret := scalar.NewFromUint64(7)
	var all []Claim
	for _, ofKey := range curve.EIGHT_TORSION {
		var a curve.EdwardsPoint
		key := must(a.Add(a.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret), ofKey).MarshalBinary())
		commitments := [][]byte{ // the identity with a sign, and as y = p+1
			{1, 31: 0x80}, slices.Concat([]byte{0xee}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f}),
		}
		for _, r := range curve.EIGHT_TORSION {
			commitments = append(commitments, must(r.MarshalBinary()))
		}
		for _, commitment := range commitments {
			message := []byte{byte(len(all)), 0}
			hash := sha512.Sum512(slices.Concat(commitment, key, message))
			s := must(scalar.NewFromBytesModOrderWide(hash[:]))
			all = append(all, Claim{key, message, slices.Concat(commitment, must(s.Mul(s, secret).MarshalBinary()))})
		}
	}
	for i, claim := range all {
		forged := claim
		forged.Message = nil
		if got := Genuine([]Claim{claim, all[(i+1)%len(all)], forged}); !slices.Equal(got, []bool{true, true, false}) {
			t.Errorf("signature %d, its neighbour and a forgery: got %v", i, got)
		}
	}
	for _, others := range []int{0, 300} { // a large sum is worked out in another way
		if !holdTogether(t, slices.Concat(all, claims(others))) {
			t.Errorf("with %d others, they do not hold together", others)
		}
	}
}
