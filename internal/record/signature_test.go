package record

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func signings(n int) (all []Signing) {
	for i := range n {
		key, message := keyOf(byte(i)), Hash("test", Number(i))
		all = append(all, Signing{key.Public().(ed25519.PublicKey), message, ed25519.Sign(key, message[:])})
	}
	return all
}

// disputed returns a signature whose R has a part of small order. Without the
// cofactor it fails alone, and passes in a group one time in eight.
func disputed() Signing {
	secret, nonce := scalar.NewFromUint64(7), scalar.NewFromUint64(11)
	var a, r curve.EdwardsPoint
	a.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	r.Add(r.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce), curve.EIGHT_TORSION[1])
	key, commitment, message := must(a.MarshalBinary()), must(r.MarshalBinary()), Digest{1}
	hash := sha512.Sum512(slices.Concat(commitment, key, message[:]))
	s := must(scalar.NewFromBytesModOrderWide(hash[:]))
	s.Add(s.Mul(s, secret), nonce)
	return Signing{key, message, append(commitment, must(s.MarshalBinary())...)}
}

// unreduced adds the order of the group to a signature's s.
func unreduced(s Signing) Signing {
	var order [scalar.ScalarSize]byte
	scalar.BASEPOINT_ORDER.ToBytes(order[:])
	s.signature = slices.Clone(s.signature)
	for i, carry := 0, 0; i < len(order); i++ {
		carry += int(s.signature[32+i]) + int(order[i])
		s.signature[32+i], carry = byte(carry), carry>>8
	}
	return s
}

func TestErrorsUnderOneKeyDoNotCancel(t *testing.T) {
	var pair []Signing
	for i, shift := range []*scalar.Scalar{scalar.One(), scalar.New().Neg(scalar.One())} {
		message := Digest{byte(i)}
		signature := ed25519.Sign(keyOf(1), message[:])
		s := must(scalar.NewFromCanonicalBytes(signature[32:]))
		s.Add(s, shift).ToBytes(signature[32:])
		pair = append(pair, Signing{keyOf(1).Public().(ed25519.PublicKey), message, signature})
	}
	if got := Genuine(pair); got[0] || got[1] {
		t.Errorf("got %v", got)
	}
}

func TestHonestSignaturesHoldTogether(t *testing.T) {
	all := slices.Concat(signings(200), signings(3), []Signing{disputed()})
	equations := make([]equation, len(all))
	for i := range all {
		equations[i].read(&all[i])
	}
	if !allHold(equations) || !allHold(equations[:2]) {
		t.Error("they would all be checked alone")
	}
}

func TestAVerdictDoesNotDependOnCompany(t *testing.T) {
	honest := signings(1)[0]
	identity := must(curve.EIGHT_TORSION[0].MarshalBinary())
	for name, c := range map[string]struct {
		Signing
		want bool
	}{
		"honest":             {honest, true},
		"disputed":           {disputed(), true},
		"another message":    {Signing{honest.key, Digest{9}, honest.signature}, false},
		"a short signature":  {Signing{honest.key, honest.message, honest.signature[:63]}, false},
		"key of small order": {Signing{identity, Digest{9}, append(slices.Clone(identity), make([]byte, 32)...)}, false},
		"an unreduced s":     {unreduced(honest), false},
		"R off the curve":    {Signing{honest.key, honest.message, slices.Concat([]byte{2, 31: 0}, honest.signature[32:])}, false},
		"nothing":            {Signing{}, false},
	} {
		if c.Genuine() != c.want {
			t.Errorf("%s, alone: want %v", name, c.want)
		}
		for _, others := range []int{0, 5, 120} {
			got := Genuine(append([]Signing{c.Signing}, signings(others)...))
			if got[0] != c.want || slices.Contains(got[1:], false) {
				t.Errorf("%s, with %d others: got %v", name, others, got)
			}
		}
	}
}

func TestKeysOfSmallOrderAreNotSound(t *testing.T) {
	for _, point := range curve.EIGHT_TORSION {
		if key := must(point.MarshalBinary()); SoundKey(key) {
			t.Errorf("%x is taken", key)
		}
	}
	if !SoundKey(keys[0]) || SoundKey(keys[0][:31]) {
		t.Error("a sound key has 32 bytes")
	}
}

func BenchmarkSignatures(b *testing.B) {
	all := signings(256)
	oneForged := slices.Clone(all)
	oneForged[100].message[0]++
	each := func(check func(Signing) bool) func() {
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
		{"stdlib", each(func(s Signing) bool { return ed25519.Verify(s.key, s.message[:], s.signature) })},
		{"alone", each(Signing.Genuine)},
		{"together", func() { Genuine(all) }},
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
	var all []Signing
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
			message := Digest{byte(len(all))}
			hash := sha512.Sum512(slices.Concat(commitment, key, message[:]))
			s := must(scalar.NewFromBytesModOrderWide(hash[:]))
			all = append(all, Signing{key, message, slices.Concat(commitment, must(s.Mul(s, secret).MarshalBinary()))})
		}
	}
	for i, signing := range all {
		forged := signing
		forged.message[1]++
		if got := Genuine([]Signing{signing, all[(i+1)%len(all)], forged}); !slices.Equal(got, []bool{true, true, false}) {
			t.Errorf("signature %d, its neighbour and a forgery: got %v", i, got)
		}
	}
	for _, others := range []int{0, 300} { // a large sum is worked out in another way
		equations := make([]equation, len(all)+others)
		for i, signing := range slices.Concat(all, signings(others)) {
			if !equations[i].read(&signing) {
				t.Fatalf("signature %d holds alone, and is malformed in a group", i)
			}
		}
		if !allHold(equations) {
			t.Errorf("with %d others, they do not hold together", others)
		}
	}
}
