package record

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

var (
	bundleKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	bundlePublic = bundleKey.Public().(ed25519.PublicKey)
)

func bundleOf(name string, n int) []Request {
	asks, digests := make([]Request, n), make([]Digest, n)
	for i := range asks {
		asks[i] = Request{Kind: Ask, App: "acme", Key: fmt.Sprint(name, i), Subject: "p", Body: []byte("{}"), Until: 7}
		digests[i] = asks[i].Digest()
	}
	bundle := NewBundle(digests)
	signature := bundle.Sign(Network{}, 7, bundleKey)
	for i := range asks {
		asks[i].Bundle, asks[i].Signature = bundle, signature
	}
	return asks
}

func entryOf(requests []Request) []byte {
	return (&Batch{Records: Records{Requests: requests}}).pack(nil)
}

// Each carrier passes on some of what the last one had, in any order and with repeats.
func TestAnyPartOfABundleCanBeCarried(t *testing.T) {
	random, alone := rand.New(rand.NewPCG(1, 2)), Request{Kind: Ask, App: "acme", Key: "alone"}
	alone.Sign(Network{}, bundleKey)
	sent := slices.Concat(bundleOf("a", 1), bundleOf("b", 3), []Request{alone}, bundleOf("b", MaxBundle))
	for len(sent) > 0 {
		got := unpack(entryOf(sent)).Requests
		for i, r := range got {
			packed := r.PackBundle()
			r.UnpackBundle(packed)
			if r.Digest() != sent[i].Digest() || !r.SignedBy(Network{}, bundlePublic) || !got[i].SignedBy(Network{}, bundlePublic) {
				t.Fatalf("of %d, %s has not come through", len(sent), r.Key)
			}
		}
		sent = sent[:len(sent)/3]
		for i := range sent {
			sent[i] = got[random.IntN(len(got))]
		}
	}
}

func TestABundlesSignatureCoversNothingElse(t *testing.T) {
	for name, spoil := range map[string]func(*Request){
		"body":   func(r *Request) { r.Body = []byte(`{"n":1}`) },
		"app":    func(r *Request) { r.App = "other" },
		"name":   func(r *Request) { r.App = string(make([]byte, MaxName+1)) },
		"expiry": func(r *Request) { r.Until++ },
		"kind":   func(r *Request) { r.Kind = AskAll },
		"bundle": func(r *Request) { r.Bundle = NewBundle([]Digest{r.Digest()}) },
		"none":   func(r *Request) { r.Bundle = nil },
	} {
		asks := bundleOf("a", 5)
		spoil(&asks[2])
		for i, r := range append(unpack(entryOf(asks)).Requests, asks...) {
			if r.SignedBy(Network{}, bundlePublic) != (i%5 != 2) || r.SignedBy(Network{1}, bundlePublic) {
				t.Errorf("%s: request %d is misjudged", name, i)
			}
		}
	}
}

func TestAnAskInABundleTakesFewBytes(t *testing.T) {
	asks := bundleOf("a", 500)
	if each, one := len(entryOf(asks))/500, len(entryOf(asks[7:8])); each > leastRequest+3 || one > 400 {
		t.Errorf("each takes %d bytes, and one alone %d", each, one)
	}
}

func FuzzNoChangeToAnEntryForgesAnAsk(f *testing.F) {
	asks := bundleOf("a", 6)
	entry := entryOf(asks[1:5])
	for i := range entry {
		spoilt := slices.Clone(entry)
		spoilt[i] ^= 1
		f.Add(spoilt)
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		batch := unpack(entry)
		for i := 0; batch != nil && i < len(batch.Requests); i++ {
			r := batch.Requests[i]
			isTrue := slices.ContainsFunc(asks, func(ask Request) bool { return ask.Digest() == r.Digest() && ask.Until == r.Until })
			if !isTrue && r.SignedBy(Network{}, bundlePublic) {
				t.Errorf("%+v passes for signed", r)
			}
		}
	})
}

func TestEachRequestComesBackWithItsOwnCarriersWord(t *testing.T) {
	asks := append(bundleOf("a", 3), signedRequest())
	asks[0].Came, asks[2].Came, asks[3].Came = 7, 1<<40, 8
	for i, r := range unpack(entryOf(asks)).Requests {
		if r.Came != asks[i].Came || r.Digest() != asks[i].Digest() {
			t.Errorf("request %d comes back as %+v", i, r)
		}
	}
}
