package sha

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

func TestItIsSHA256WhereverAMessageIsCut(t *testing.T) {
	message := make([]byte, 330)
	for i := range message {
		message[i] = byte(i * i >> 2)
	}
	original := slices.Clone(message)
	for size := range len(message) {
		want := sha256.Sum256(message[:size])
		for cut := range size + 1 {
			roomy := append(bytes.Repeat([]byte{0xff}, cut+Room)[:0], message[:cut]...)
			if Sum(message[:cut:cut], message[cut:size]) != want || Sum(roomy, message[cut:size]) != want || sumPortably(roomy, message[cut:size]) != want {
				t.Fatalf("%d bytes, cut after %d, have another sum", size, cut)
			}
		}
	}
	if !slices.Equal(message, original) {
		t.Error("it has written outside the head")
	}
}

func BenchmarkSum(b *testing.B) {
	for _, size := range []int{55, 90, 400} {
		message := make([]byte, size, size+Room)
		b.Run(fmt.Sprint(size, " here"), func(b *testing.B) {
			for b.Loop() {
				Sum(message, nil)
			}
		})
		b.Run(fmt.Sprint(size, " in the library"), func(b *testing.B) {
			for b.Loop() {
				sha256.Sum256(message)
			}
		})
	}
}
