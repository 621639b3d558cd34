package ids

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyhall/tallyhall/internal/record"
)

type owner struct{ testing.TB }

func (owner) Flush() error { return nil }

func (o owner) Fail(err error) error {
	if err != nil {
		o.Error(err)
	}
	return err
}

func open(t testing.TB, fs vfs.FS, dir string, last uint64) *Index {
	x, err := Open(fs, dir, owner{t}, last)
	if err != nil {
		t.Fatal(err)
	}
	return x
}

// idOf gives ids that all begin alike, as an attacker's might.
func idOf(seq uint64) (id record.QuestionID) {
	binary.BigEndian.PutUint64(id[8:], seq)
	return id
}

func valueOf(seq uint64) Value {
	return NewValue(seq, record.Hash("request", record.Number(seq)), record.Hash("leaf", record.Number(seq)))
}

func (x *Index) addThrough(last uint64) {
	for seq := x.Last() + 1; seq <= last; seq++ {
		x.Add(idOf(seq), valueOf(seq))
		if seq%uint64(x.least) == 0 {
			x.workers.Wait()
		}
	}
}

// holds fails unless the index has the results up to its last, and no others.
func (x *Index) holds(t *testing.T) {
	t.Helper()
	last, seen := x.Last(), map[uint64]bool{}
	for seq := uint64(1); seq <= 2*last; seq++ {
		want := seq
		if seq > last {
			want = 0
		}
		if got, err := x.Find(idOf(seq)); err != nil || got[0].Seq() != want {
			t.Fatalf("among %d, id %d gives %v, %v", last, seq, got, err)
		}
	}
	err := x.Each(func(id record.QuestionID, v Value) error {
		seq := v.Seq()
		if id != idOf(seq) || seen[seq] {
			return fmt.Errorf("result %d has the id %v, or came twice", seq, id)
		}
		seen[seq] = true
		return nil
	})
	if err != nil || uint64(len(seen)) != last {
		t.Fatalf("%d of %d were listed: %v", len(seen), last, err)
	}
}

func TestALargeIndexHasFewTablesAndIsSmall(t *testing.T) {
	const results, mostBytes = 50_000, 37
	x := open(t, vfs.NewMem(), "ids", 0)
	defer x.Close()
	x.least = 100
	x.addThrough(results)
	x.holds(t)
	var size int64
	for _, table := range x.tables {
		info, _ := table.file.Stat()
		size += info.Size()
	}
	if names, _ := x.fs.List(x.dir); len(names) != 3 || size > results*mostBytes {
		t.Errorf("it takes %d bytes, in %v", size, names)
	}
}

func TestIDsAreFoundWhileTablesAreMadeAndMerged(t *testing.T) {
	x := open(t, vfs.NewMem(), "ids", 0)
	defer x.Close()
	x.least = 20
	for seq := uint64(1); seq <= 1000; seq++ {
		x.Add(idOf(seq), valueOf(seq))
		x.Add(idOf(seq/2), valueOf(seq/2)) // as a replay would
		if seq%20 == 0 {
			x.holds(t)
		}
	}
}

func TestPowerLossLeavesTheIDsUpToSomeResult(t *testing.T) {
	var mu sync.Mutex
	var crashes []*vfs.MemFS
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	x := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), "ids", 0)
	x.least = 100
	x.addThrough(450)
	x.Close()
	for _, disk := range crashes {
		open(t, disk, "ids", math.MaxUint64).holds(t)
	}
	for _, c := range []struct{ results, indexed uint64 }{{450, 400}, {399, 0}} {
		if last := open(t, disk, "ids", c.results).Last(); last != c.indexed {
			t.Errorf("beside %d results, it has %d", c.results, last)
		}
	}
}

func TestADamagedTableDeniesNoID(t *testing.T) {
	disk := vfs.NewMem()
	x := open(t, disk, "ids", 0)
	defer x.Close()
	x.least = 500
	x.addThrough(500)
	file, _ := disk.UnsafeGetFileDataBuffer("ids/0-500.ids")
	for at := pageBytes; at < len(file); at += 97 {
		file[at] ^= 4
		for seq := uint64(1); seq <= 500; seq++ {
			if got, err := x.Find(idOf(seq)); err == nil && got[0] != valueOf(seq) {
				t.Fatalf("with byte %d changed, id %d gives %v", at, seq, got)
			}
		}
		file[at] ^= 4
	}
}

// BenchmarkNewIDs looks for ids that are not there, as the index grows on a real disk. It writes about 20 GB, and keeps 1.5.
func BenchmarkNewIDs(b *testing.B) {
	x := open(b, vfs.Default, b.TempDir(), 0)
	defer x.Close()
	for _, results := range []uint64{1e6, 10e6, 20e6, 50e6} {
		began, added := time.Now(), results-x.Last()
		x.addThrough(results)
		adding := time.Since(began)
		b.Run(fmt.Sprint(results), func(b *testing.B) {
			block := make([]record.QuestionID, 1000)
			for b.Loop() {
				for i := range block {
					block[i] = idOf(rand.Uint64())
				}
				x.Find(block...)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(block)), "find-µs")
			b.ReportMetric(float64(adding.Microseconds())/float64(added), "add-µs")
		})
	}
}

// Without the salt, an asker could look for two requests with one tag before it sent either.
func TestATagDependsOnTheRequestAndOnTheLeaf(t *testing.T) {
	const seq = 1<<seqBits - 1
	request, other := record.Digest{31: 1}, record.Digest{31: 2}
	v, salted := NewValue(seq, request, record.Digest{}), NewValue(seq, request, record.Digest{saltedBytes - 1: 1})
	if v.Seq() != seq || !v.AskedBy(request) || v.AskedBy(other) || [tagBytes]byte(v[saltedBytes:]) == [tagBytes]byte(salted[saltedBytes:]) {
		t.Errorf("the values are %x and %x", v, salted)
	}
}
