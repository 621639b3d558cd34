package record

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

func TestAPassIsGoodOnlyForItsCallAndItsValidator(t *testing.T) {
	network, key := Network{1}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	call := Call{App: "acme", Method: "GET", Target: "/v1/questions/1/statements", Unix: 7}
	call.Sign(network, key)
	pass := call.PassTo(2)
	if !pass.Genuine(network, 2) || pass.Genuine(network, 3) || pass.Genuine(Network{2}, 2) {
		t.Error("it must hold for its own validator and network, and no other")
	}
	if bytes.Contains(Encode(pass), call.Signature[pointSize:]) || bytes.Equal(pass.Commitment, call.PassTo(3).Commitment) {
		t.Error("it gives the call's signature away")
	}
	for name, forge := range map[string]func(*Pass){
		"another target": func(p *Pass) { p.Call.Target = "/v1/questions/2/statements" },
		"a later time":   func(p *Pass) { p.Call.Unix++ },
		"no key":         func(p *Pass) { p.Call.Key = nil },
		"no signature":   func(p *Pass) { p.Call.Signature = nil },
		"no commitment":  func(p *Pass) { p.Commitment = nil },
		"no response":    func(p *Pass) { p.Response = nil },
		"a pass for a signature": func(p *Pass) {
			p.Call.Signature = append(bytes.Clone(p.Call.Signature), p.Response...)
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
	for _, point := range curve.EIGHT_TORSION {
		small := must(point.MarshalBinary())
		for _, key := range []ed25519.PublicKey{small, honest} {
			forged := Pass{Call: Call{App: "acme", Key: key, Signature: small}, Commitment: small, Response: make([]byte, 32)}
			if forged.Genuine(network, 2) {
				t.Errorf("it holds with %x under the key %x", small, key)
			}
		}
	}
}
