package record

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"os"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func TestAPassIsGoodOnlyForItsCallAndItsValidator(t *testing.T) {
	network, key := Network{1}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	call := Call{App: "acme", Method: "GET", Target: "/v1/questions/1/statements", Unix: 7}
	call.Sign(network, key)
	pass := call.PassTo(2)
	if !pass.Genuine(network, 2) || pass.Genuine(network, 3) || pass.Genuine(Network{2}, 2) {
		t.Error("it must hold for its own validator and network, and no other")
	}
	if bytes.Contains(Encode(pass), call.Signature[pointSize:]) || bytes.Equal(pass.Signature[:pointSize], call.PassTo(3).Signature[:pointSize]) {
		t.Error("it gives the call's signature away")
	}
	for name, forge := range map[string]func(*Pass){
		"another target": func(p *Pass) { p.Call.Target = "/v1/questions/2/statements" },
		"a later time":   func(p *Pass) { p.Call.Unix++ },
		"no key":         func(p *Pass) { p.Call.Key = nil },
		"no signature":   func(p *Pass) { p.Call.Signature = nil },
		"no commitment":  func(p *Pass) { p.Signature = p.Signature[pointSize:] },
		"no response":    func(p *Pass) { p.Signature = p.Signature[:pointSize] },
		"the whole call": func(p *Pass) { p.Call = call },
		"another reader": func(p *Pass) { p.Call.App = "other" },
		"a response that is not reduced": func(p *Pass) {
			p.Signature = slices.Concat(p.Signature[:pointSize], plusOrder(p.Signature[pointSize:]))
		},
		"a pass for a signature": func(p *Pass) {
			p.Call.Signature = append(bytes.Clone(p.Call.Signature), p.Signature[pointSize:]...)
			*p = *p.Call.PassTo(2)
		},
	} {
		forged := *pass
		if forge(&forged); forged.Genuine(network, 2) {
			t.Errorf("it holds with %s", name)
		}
	}
}

// With a point of small order for a key, or for all that a forger may choose, any response would do.
func TestNoPassIsMadeOfSmallPoints(t *testing.T) {
	network, honest := Network{1}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	for _, small := range smallPoints() {
		for _, key := range []ed25519.PublicKey{small, honest} {
			forged := Pass{Call: Call{App: "acme", Key: key, Signature: small}, Signature: slices.Concat(small, make([]byte, 32))}
			if forged.Genuine(network, 2) {
				t.Errorf("it holds with %x under the key %x", small, key)
			}
		}
	}
}

// smallPoints returns every point of small order, and then spellings of some that are not the usual ones.
func smallPoints() (encoded [][]byte) {
	for _, point := range curve.EIGHT_TORSION {
		encoded = append(encoded, must(point.MarshalBinary()))
	}
	ones := bytes.Repeat([]byte{0xff}, 30)
	return append(encoded,
		slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80}), // x is minus zero
		slices.Concat([]byte{0xed}, ones, []byte{0x7f}),          // y is p
		slices.Concat([]byte{0xee}, ones, []byte{0x7f}),          // y is p+1
	)
}

// plusOrder returns another spelling of a number.
func plusOrder(number []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	number = slices.Clone(number)
	slices.Reverse(number)
	slices.Reverse(order.Add(order, new(big.Int).SetBytes(number)).FillBytes(number))
	return number
}

func plusPoint(a, b []byte) []byte {
	return must(curve.NewEdwardsPoint().Add(readPoint(a), readPoint(b)).MarshalBinary())
}

// The key is worked out with the cofactor, which must not let a validator bend the pass that it was sent.
func TestAPassCannotBeBentBySmallPoints(t *testing.T) {
	network, call := Network{1}, Call{App: "acme"}
	call.Sign(network, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	pass := call.PassTo(2)
	for _, point := range curve.EIGHT_TORSION[1:] {
		small, key, r, commitment := must(point.MarshalBinary()), *pass, *pass, *pass
		key.Call.Key, r.Call.Signature = plusPoint(call.Key, small), plusPoint(pass.Call.Signature, small)
		commitment.Signature = slices.Concat(plusPoint(pass.Signature[:pointSize], small), pass.Signature[pointSize:])
		if key.Genuine(network, 2) || r.Genuine(network, 2) || commitment.Genuine(network, 2) {
			t.Errorf("it holds with %x added", small)
		}
	}
}

// A stranger chooses R so that it knows the logarithm of sB. That fails only because R is in its own challenge.
func TestNoPassIsMadeByCancellingTheKey(t *testing.T) {
	network, secret := Network{1}, scalar.NewFromUint64(7)
	call := Call{App: "acme", Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)}
	message, r := call.message(network), timesBase(secret)
	for range 16 {
		call.Signature = slices.Concat(r, must(secret.MarshalBinary()))
		if call.PassTo(2).Genuine(network, 2) {
			t.Fatalf("it holds with %x", r)
		}
		ofKey := curve.NewEdwardsPoint().Mul(readPoint(call.Key), widely(r, call.Key, message[:]))
		r = plusPoint(timesBase(secret), must(ofKey.Neg(ofKey).MarshalBinary()))
	}
}

// A signer may put small points in its key and its R. A call that one node takes must not fail at the keepers.
func TestEveryGenuineCallHasAPass(t *testing.T) {
	network, secret := Network{1}, widely([]byte("secret"))
	for _, inKey := range curve.EIGHT_TORSION {
		for _, inR := range smallPoints() {
			call := Call{App: "acme", Key: plusPoint(timesBase(secret), must(inKey.MarshalBinary()))}
			message, nonce := call.message(network), widely(call.Key, inR)
			for r, nonce := range map[string]*scalar.Scalar{string(plusPoint(timesBase(nonce), inR)): nonce, string(inR): scalar.New()} {
				s := scalar.New().Mul(widely([]byte(r), call.Key, message[:]), secret)
				call.Signature = append([]byte(r), must(s.Add(s, nonce).MarshalBinary())...)
				if !call.Genuine(network) || !call.PassTo(2).Genuine(network, 2) {
					t.Errorf("under the key %x, with R %x: the call holds: %t", call.Key, r, call.Genuine(network))
				}
			}
		}
	}
}

// Two responses to one nonce would give s away, and with it the call. The standard library checks what is signed here by hand.
func TestAPassIsPlainEd25519AndHasANonceOfItsOwn(t *testing.T) {
	nonces := map[string]bool{}
	for i := range 64 {
		secret, message := widely(Number(uint64(i/8))), Hash("test", Number(uint64(i%8)))
		signature := signWith(secret, message)
		if !ed25519.Verify(timesBase(secret), message[:], signature) || nonces[string(signature[:pointSize])] {
			t.Errorf("signature %d is false, or repeats a nonce", i)
		}
		nonces[string(signature[:pointSize])] = true
	}
}

// No SDK makes a pass. Each signs these very calls, and a node makes one of that.
func TestTheCallsOfEverySDKHavePasses(t *testing.T) {
	var vectors struct {
		Network string
		Tokens  []struct{ Token string }
		Calls   []struct {
			Method, Target, Body, Signature string
			Time                            uint64
		}
	}
	if err := json.Unmarshal(must(os.ReadFile("../../docs/vectors.json")), &vectors); err != nil || len(vectors.Calls) == 0 {
		t.Fatal("no calls: ", err)
	}
	app, key, _ := ParseToken(vectors.Tokens[0].Token)
	for _, c := range vectors.Calls {
		call := Call{App: app, Method: c.Method, Target: c.Target, Unix: c.Time, Body: []byte(c.Body)}
		call.Key, call.Signature = key.Public().(ed25519.PublicKey), must(hex.DecodeString(c.Signature))
		if !call.PassTo(2).Genuine(Network(must(hex.DecodeString(vectors.Network))), 2) {
			t.Errorf("%s has none", c.Target)
		}
	}
}
