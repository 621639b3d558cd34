package shelf

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

type keeper struct {
	context.Context
	fail context.CancelCauseFunc
}

func (k keeper) Err() error { return context.Cause(k.Context) }

func (k keeper) Fail(err error) error {
	if err == nil {
		return nil
	}
	k.fail(err)
	return k.Err()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS) *Shelf {
	t.Helper()
	var k keeper
	k.Context, k.fail = context.WithCancelCause(context.Background())
	s, err := Open(fs, "data/shelf", k, func(err error) { panic(err) })
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// A model is what a shelf should hold.
type model map[string]string

var tables = []string{"aa", "ab", "qq"}

func anyKey(random *rand.Rand) []byte {
	return fmt.Appendf(nil, "%s%02d", tables[random.IntN(len(tables))], random.IntN(60))
}

// change sometimes deletes a long run of rows, as a queue does.
func (m model) change(s *Shelf, random *rand.Rand) {
	key := anyKey(random)
	switch n := random.IntN(40); {
	case n == 0:
		for _, r := range m.from(key[:tableBytes]) {
			s.Delete(r.key)
			delete(m, string(r.key))
		}
	case n < 10:
		s.Delete(key)
		delete(m, string(key))
	default:
		m[string(key)] = fmt.Sprint(random.IntN(3))
		s.Put(key, []byte(m[string(key)]))
	}
}

func (m model) from(start []byte) (rows []row) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if key >= string(start) && key < string(tableEnd(start)) {
			rows = append(rows, row{[]byte(key), []byte(m[key])})
		}
	}
	return rows
}

func (m model) summary() Summary {
	var sum mark
	for key, value := range m {
		sum.add(row{[]byte(key), []byte(value)})
	}
	return sum.summary()
}

func (m model) compare(t *testing.T, s *Shelf, key []byte) {
	t.Helper()
	if got := s.Get(key); string(got) != m[string(key)] {
		t.Errorf("%s is %q, not %q", key, got, m[string(key)])
	}
	var got []row
	for key, value := range s.From(key) {
		got = append(got, row{key, value})
	}
	if want := m.from(key); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("from %s: got %s, want %s", key, got, want)
	}
}

func (m model) compareAll(t *testing.T, s *Shelf) {
	t.Helper()
	for _, table := range tables {
		m.compare(t, s, []byte(table))
	}
}

// Layers are saved late or never, beside the writer and some readers. Power fails now and then.
func TestAShelfIsAMapThatFallsBackToItsLastSave(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	s, now, saved := open(t, disk), model{}, model{}
	var saving sync.WaitGroup
	for height := uint64(1); height <= 400 && !t.Failed(); height++ {
		for range random.IntN(40) {
			now.change(s, random)
			now.compare(t, s, anyKey(random))
		}
		var readers sync.WaitGroup
		for range 2 {
			readers.Go(func() { now.compareAll(t, s) })
		}
		layer := s.Cut(height)
		readers.Wait()
		if got, err := layer.Summary(); err != nil || got != now.summary() {
			t.Fatalf("height %d: the summary is %v, %v; afresh it is %v", height, got, err, now.summary())
		}
		switch n := random.IntN(10); {
		case n < 3:
			saving.Wait()
			saved = maps.Clone(now)
			saving.Go(func() { s.Fail(s.Save(layer)) })
		case n == 3:
			saving.Wait()
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			s, now = open(t, disk), maps.Clone(saved)
			now.compareAll(t, s)
		}
	}
	saving.Wait()
}

func TestEachNumberOfASumWrapsByItself(t *testing.T) {
	var one, many mark
	r := row{[]byte("aa"), []byte("v")}
	one.add(r)
	for range 1000 {
		many.add(r)
	}
	many.remove(r)
	for i := 0; i < len(one.Sum); i += 2 {
		if got, want := binary.LittleEndian.Uint16(many.Sum[i:]), 999*binary.LittleEndian.Uint16(one.Sum[i:]); got != want {
			t.Fatalf("number %d is %d, not %d", i/2, got, want)
		}
	}
}

func filled(t *testing.T) (*Shelf, model) {
	s, m := open(t, vfs.NewMem()), model{}
	for i := range 300 {
		key := fmt.Sprintf("%s%03d", tables[i%len(tables)], i)
		m[key] = string(bytes.Repeat([]byte{byte(i)}, 3000))
		s.Put([]byte(key), []byte(m[key]))
	}
	must(t, s.Save(s.Cut(1)))
	return s, m
}

func TestAViewOutlastsLaterSavesAndCanBeAdopted(t *testing.T) {
	donor, m := filled(t)
	view := donor.View()
	defer view.Close()
	disk := vfs.NewCrashableMem()
	asker := open(t, disk)
	asker.Put([]byte("aa-stale"), []byte("x"))
	must(t, asker.Save(asker.Cut(1)))
	arrival, err := asker.Receive(7, m.summary())
	must(t, err)
	for height := uint64(2); arrival.Left() > 0; height++ {
		donor.Put(fmt.Append(nil, "qq9", height), []byte("later"))
		must(t, donor.Save(donor.Cut(height)))
		piece, err := view.Next()
		must(t, errors.Join(err, arrival.Take(piece)))
	}
	must(t, arrival.Close())
	model{"aa-stale": "x"}.compareAll(t, open(t, disk.CrashClone(vfs.CrashCloneCfg{})))
	must(t, asker.Adopt())
	adopted := open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	m.compareAll(t, adopted)
	if height, summary := adopted.Saved(); height != 7 || summary != m.summary() {
		t.Errorf("it is of height %d, and %v", height, summary)
	}
}

// These pass Pebble's checksums, as a fault in memory would.
func TestDamageIsFound(t *testing.T) {
	key := []byte("aa000")
	for name, spoil := range map[string]func(*pebble.Batch){
		"a row is lost":    func(b *pebble.Batch) { write(b, row{key: key}) },
		"a row is stale":   func(b *pebble.Batch) { write(b, row{key, make([]byte, 2999)}) },
		"a row comes back": func(b *pebble.Batch) { write(b, row{[]byte("aa"), []byte("x")}) },
		"a row is garbled": func(b *pebble.Batch) { b.Set(key, make([]byte, 3004), nil) },
	} {
		s, m := filled(t)
		check := func() error {
			view := s.View()
			defer view.Close()
			return view.Check(m.summary(), func() error { return nil })
		}
		must(t, check())
		batch := s.db.NewBatch()
		spoil(batch)
		must(t, batch.Commit(pebble.NoSync))
		if check() == nil || !halts(func() { s.Get(key) }) {
			t.Errorf("%s, and the shelf still answers", name)
		}
	}
	s, _ := filled(t)
	must(t, s.db.Set(key, make([]byte, 3004), pebble.NoSync))
	if !halts(func() { s.Get(key) }) {
		t.Error("a garbled row was read")
	}
}

func halts(read func()) (halted bool) {
	defer func() { halted = recover() != nil }()
	read()
	return false
}

func FuzzPieces(f *testing.F) {
	a, b := row{[]byte("aa"), []byte("1")}, row{[]byte("ab"), []byte("2")}
	pack := func(r row) []byte { return append(r.appendHead(nil), r.value...) }
	truth := slices.Concat(pack(a), pack(b))
	f.Add(truth)
	f.Add(slices.Concat(pack(b), pack(a)))
	f.Add(slices.Concat(pack(a), pack(a)))
	f.Fuzz(func(t *testing.T, piece []byte) {
		tally := tally{want: model{"aa": "1", "ab": "2"}.summary()}
		if taken := tally.take(piece, func(row) {}) == nil && tally.finish() == nil; taken != bytes.Equal(piece, truth) {
			t.Errorf("taken is %v for %q", taken, piece)
		}
	})
}

func BenchmarkSum(b *testing.B) {
	for _, size := range []int{24, 3000} {
		b.Run(fmt.Sprint(size, " bytes"), func(b *testing.B) {
			m, r := new(mark), row{make([]byte, 26), make([]byte, size)}
			for b.Loop() {
				m.add(r)
			}
		})
	}
}
