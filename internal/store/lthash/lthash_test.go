package lthash

import (
	"crypto/sha256"
	"testing"
)

func TestEveryProcessorFindsTheSameSum(t *testing.T) {
	var quick, portable Sum
	for i := range 200 {
		member, times := sha256.Sum256([]byte{byte(i)}), 1-2*(i%3/2)
		quick.add(&member, times)
		if portable.addPortably(member, times); quick != portable || quick == (Sum{}) {
			t.Fatalf("they part at member %d", i)
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	var sum Sum
	b.Run("here", func(b *testing.B) {
		for b.Loop() {
			sum.Add([sha256.Size]byte{1})
		}
	})
	b.Run("portably", func(b *testing.B) {
		for b.Loop() {
			sum.addPortably([sha256.Size]byte{1}, 1)
		}
	})
}
