package replica

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

func signingsOf(validators int) (all []record.Signing) {
	for i := range validators {
		key, message := ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(i), byte(i >> 8)}, ed25519.SeedSize/2)), record.Digest{byte(i)}
		all = append(all, record.NewSigning(key.Public().(ed25519.PublicKey), message, ed25519.Sign(key, message[:])))
	}
	return all
}

func TestOffersThatAreCheckedTogetherEachGetTheirOwnVerdictWithinOneRest(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var o offers
		var links sync.WaitGroup
		signings := signingsOf(leastCrowd)
		for i, s := range signings {
			isForged := i%10 == 3
			if isForged {
				s = record.NewSigning(make([]byte, ed25519.PublicKeySize), record.Digest{}, make([]byte, ed25519.SignatureSize))
			}
			links.Go(func() {
				came := time.Now()
				if genuine := o.genuine(s, len(signings)); genuine == isForged || time.Since(came) > offerRest {
					t.Errorf("offer %d is found genuine: %t, after %v", i, genuine, time.Since(came))
				}
			})
			time.Sleep(offerRest / 16)
		}
		links.Wait()
	})
}

// BenchmarkOffers checks one group's worth of signatures, alone and together.
func BenchmarkOffers(b *testing.B) {
	signings := signingsOf(20)
	b.Run("alone", func(b *testing.B) {
		for b.Loop() {
			for _, s := range signings {
				s.Genuine()
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			record.Genuine(signings)
		}
	})
}
