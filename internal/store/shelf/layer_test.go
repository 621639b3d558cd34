package shelf

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestEntriesAreInTheOrderOfTheirKeys(t *testing.T) {
	var keys [][]byte
	for size := range 20 {
		zeros := make([]byte, size)
		keys = append(keys, zeros, append(zeros, 1), append(zeros, 0xff, 0))
	}
	for _, a := range keys {
		for _, b := range keys {
			if got := entryOf(row{key: a}).before(entryOf(row{key: b})); got != (bytes.Compare(a, b) < 0) {
				t.Errorf("%x before %x: got %v", a, b, got)
			}
		}
	}
}

// A layer of 300,000 rows is about what a busy network changes between two checkpoints.
func BenchmarkLayer(b *testing.B) {
	random, keys, l := rand.NewChaCha8([32]byte{}), make([][]byte, 300_000), newLayer()
	for i := range keys {
		keys[i] = append([]byte("ki"), make([]byte, 16)...)
		random.Read(keys[i][tableBytes:])
		l.set(keys[i], bytes.Repeat([]byte{1}, 200))
	}
	for i := 0; b.Loop(); i++ {
		find([]*Layer{l}, keys[i%len(keys)])
	}
}
