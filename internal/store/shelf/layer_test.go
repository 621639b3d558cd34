package shelf

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestEntriesAreInTheOrderOfTheirKeys(t *testing.T) {
	var keys [][]byte
	for size := range 20 {
		zeros := make([]byte, size)
		keys = append(keys, zeros, append(zeros, 1), append(zeros, 0xff, 0))
	}
	for _, a := range keys {
		for _, b := range keys {
			keyOf := func(e entry) []byte { return [][]byte{a, b}[e.place] }
			if got := compareEntries(entry{headOf(a), 0}, entry{headOf(b), 1}, keyOf); got != bytes.Compare(a, b) {
				t.Errorf("%x against %x: got %v", a, b, got)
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

func TestTheFilterMissesNoKeyAsTheShelfOutgrowsIt(t *testing.T) {
	const saves = 4
	s := open(t, vfs.NewMem())
	key := func(i int) []byte { return binary.BigEndian.AppendUint32([]byte("aa"), uint32(i)) }
	for save := range saves {
		for i := range layerKeys / 2 {
			s.Put(key(2*(i*saves+save)), []byte{1})
		}
		must(t, s.Save(s.Cut(uint64(1+save))))
	}
	passed := 0
	for i := range saves * layerKeys / 2 {
		if !s.mayHave(key(2 * i)) {
			t.Fatalf("key %d is taken to be absent", 2*i)
		} else if s.mayHave(key(2*i + 1)) {
			passed++
		}
	}
	if passed > saves*layerKeys/2/400 {
		t.Errorf("%d absent keys reach the disk", passed)
	}
}

func TestALayerHasOneSumHoweverManyWorkOnIt(t *testing.T) {
	s := open(t, vfs.NewMem())
	key := func(i int) []byte { return binary.BigEndian.AppendUint32([]byte("aa"), uint32(i)) }
	for i := range 5000 {
		s.Put(key(i), []byte{1, 2, 3})
	}
	must(t, s.Save(s.Cut(1)))
	for i := range 4000 {
		s.Delete(key(i))
		s.Put(key(i+4500), []byte{2})
	}
	l := s.Cut(2)
	want, err := l.Summary()
	must(t, err)
	l.mark = *s.mark.Load()
	must(t, s.sumUpBy(3, l, nil))
	if got := l.mark.summary(); got != want {
		t.Errorf("%v, and not %v", got, want)
	}
}
