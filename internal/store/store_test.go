package store

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyhall/tallyhall/internal/record"
)

const dir = "data/store"

func open(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(fs, dir)
	must(t, err)
	return s
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// block ends one question on each of the contracts "a" and "ab", and seals the height before.
func block(height uint64) Block {
	b := Block{Level: Level{Height: height, Total: record.Total{Ended: 2 * height, Unix: int64(height)}}, Seals: map[uint64][]byte{height - 1: record.Number(height)}}
	for i, contract := range []string{"a", "ab"} {
		id := record.QuestionFor(contract, fmt.Sprint(height))
		b.Level.Leaves = append(b.Level.Leaves, record.Hash("leaf", id[:]))
		b.Results = append(b.Results, Result{
			Location: Location{Seq: 2*height - 1 + uint64(i), Height: height, Request: b.Level.Leaves[i]},
			ID:       id, Leaf: i, Statement: id[:4], Record: id[:],
		})
	}
	return b
}

// has reports whether the store has a block, and fails if it has only part of it.
func has(t *testing.T, s *Store, height uint64) bool {
	t.Helper()
	want, got := block(height), Block{}
	var err error
	if next, _ := s.first(levels, height); next == height {
		got.Level, err = s.Level(height)
		must(t, err)
	}
	if signature, _ := s.Seal(height - 1); signature != nil {
		got.Seals = map[uint64][]byte{height - 1: signature}
	}
	for _, r := range want.Results {
		if result, found, err := s.Find(r.ID); found || err != nil {
			must(t, err)
			result.Record, err = s.Record(result)
			must(t, err)
			got.Results = append(got.Results, result)
		}
	}
	if !reflect.DeepEqual(got, want) && !reflect.DeepEqual(got, Block{}) {
		t.Fatalf("block %d is torn: %+v", height, got)
	}
	return got.Level.Leaves != nil
}

func TestResultsAreListedInOrder(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	for height := range uint64(300) {
		must(t, s.Write(block(height+1)))
	}
	var listed []uint64
	three := func(r Result) bool {
		listed = append(listed, r.Location.Seq)
		return len(listed)%3 != 0
	}
	must(t, s.After(254, three))
	must(t, s.After(599, three))
	must(t, s.After(math.MaxUint64, three))
	if want := []uint64{255, 256, 257, 600}; !reflect.DeepEqual(listed, want) {
		t.Errorf("got %v, want %v", listed, want)
	}
}

func TestRecordsExpireAndResultsDoNot(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	for height := range uint64(9) {
		must(t, s.Write(block(height+1)))
	}
	for _, before := range []int64{0, 3, 6, 2} {
		must(t, s.ExpireRecords(time.UnixMilli(before)))
	}
	results := 0
	must(t, s.After(0, func(r Result) bool {
		results++
		if encoded, err := s.Record(r); err != nil || (encoded != nil) != (r.Location.Height >= 6) {
			t.Errorf("height %d has the record %x, %v", r.Location.Height, encoded, err)
		}
		return true
	}))
	if results != 18 {
		t.Errorf("%d results are left", results)
	}
}

// The power fails just before each write to the disk in turn, and keeps none or
// some of what was not synced.
func TestPowerLossKeepsAllBelowTheCheckpoint(t *testing.T) {
	const blocks, checkpointEvery = 9, 3
	type crash struct {
		disk  *vfs.MemFS
		saved uint64 // the checkpoint that had been reported durable
	}
	var mu sync.Mutex
	var crashes []crash
	var saved atomic.Uint64
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	s := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, kept := range []int{0, 50} {
				durable := saved.Load()
				crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}), durable})
			}
		}
		return nil
	})))
	for height := uint64(1); height <= blocks; height++ {
		must(t, s.Write(block(height)))
		if height%checkpointEvery == 0 {
			must(t, s.SaveCheckpoint(s.Shelf.Cut(height), []byte{byte(height)}))
			saved.Store(height)
		}
	}
	must(t, s.Close())

	t.Log(len(crashes), "crashes")
	for i, c := range crashes {
		s := open(t, c.disk)
		checkpoint, err := s.Checkpoint()
		must(t, err)
		restored := uint64(append(checkpoint, 0)[0])
		if restored < c.saved {
			t.Fatalf("crash %d: checkpoint %d was durable, but %d came back", i, c.saved, restored)
		}
		for height := uint64(1); height <= blocks; height++ {
			if !has(t, s, height) && height <= restored {
				t.Fatalf("crash %d: checkpoint %d outlived block %d", i, restored, height)
			}
		}
		must(t, s.Close())
	}
}

func TestAFullDiskEndsTheStore(t *testing.T) {
	var full atomic.Bool
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})))
	must(t, s.Write(block(1)))
	full.Store(true)
	if err := s.SaveCheckpoint(s.Shelf.Cut(1), []byte{1}); err == nil || !strings.Contains(err.Error(), "no space left") {
		t.Errorf("saving a checkpoint: got %v", err)
	}
	<-s.Done()
	if _, err := s.Locate(record.QuestionID{}); err == nil {
		t.Error("a failed store still says that a question has not ended")
	}
	full.Store(false)
	must(t, s.db.Close())
}

func TestADamagedCheckpointIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, disk)
	defer s.db.Close()
	must(t, s.SaveCheckpoint(s.Shelf.Cut(1), []byte("the whole hall")))
	file, err := disk.UnsafeGetFileDataBuffer(disk.PathJoin(dir, checkpointFile))
	must(t, err)
	file[bytes.Index(file, []byte("hall"))] = 'b'
	if checkpoint, err := s.Checkpoint(); err == nil {
		t.Errorf("got %q", checkpoint)
	}
}

// The blocks fill several frames each, their seqs have gaps, and some are written twice.
func TestEveryListIsWholeAcrossFrames(t *testing.T) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(5, 6))
	s := open(t, disk)
	var all, owned []uint64
	var seq uint64
	for height := uint64(1); height <= 6; height++ {
		var b Block
		seq += height % 2 * 7
		for leaf := range 1 + random.IntN(90) {
			seq++
			r := Result{Location: Location{Seq: seq, Height: height}, ID: record.QuestionFor("", fmt.Sprint(seq)), Leaf: leaf, Statement: make([]byte, 900), Rank: seq}
			r.Record, all = bytes.Repeat(r.ID[:], 200), append(all, seq)
			if random.IntN(3) == 0 {
				r.Owner, r.Contract, owned = "a", "a", append(owned, seq)
			}
			b.Results = append(b.Results, r)
		}
		for range 1 + height%2 {
			must(t, s.Write(b))
		}
	}
	must(t, s.Close())
	s = open(t, disk)
	defer s.Close()
	var got []uint64
	addSeq := func(seq uint64) bool { got = append(got, seq); return true }
	add := func(r Result) bool { return addSeq(r.Location.Seq) }
	for at := range seq + 3 {
		expect := func(list string, err error, among []uint64, direction int) {
			want := slices.DeleteFunc(slices.Clone(among), func(seq uint64) bool { return cmp.Compare(seq, at) != direction })
			if direction < 0 {
				slices.Reverse(want)
			}
			if err != nil || !slices.Equal(got, want) {
				t.Fatalf("%s %d gives %v, and not %v: %v", list, at, got, want, err)
			}
			got = nil
		}
		expect("after", s.After(at, add), all, 1)
		expect("before", s.Before(at, add), all, -1)
		expect("the contract after", s.OnContract("a", at, add), owned, 1)
		expect("the contract before", s.DownContract("a", at, add), owned, -1)
		expect("the owner before", s.OfOwner("a", at, addSeq), owned, -1)
		for next, _ := s.NextOfOwner("a", at); next > 0; next, _ = s.NextOfOwner("a", next) {
			addSeq(next)
		}
		expect("the owner after", s.Err(), owned, 1)
		r, found, err := s.Find(record.QuestionFor("", fmt.Sprint(at)))
		if whole, _ := s.Record(r); found && bytes.Equal(whole, bytes.Repeat(r.ID[:], 200)) {
			add(r)
		}
		expect("the id of", err, all, 0)
	}
}

// The database flushes by itself here, and the ids fill a table.
func TestPowerLossWithoutACheckpointLeavesWholeBlocks(t *testing.T) {
	const blocks, each = 140, 1000
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	defer s.Close()
	idOf := func(seq uint64) record.QuestionID { return record.QuestionFor("", fmt.Sprint(seq)) }
	var survived uint64
	for height := uint64(1); height <= blocks; height++ {
		b := Block{Level: block(height).Level}
		for seq := (height-1)*each + 1; seq <= height*each; seq++ {
			b.Results = append(b.Results, Result{Location: Location{Seq: seq, Height: height}, ID: idOf(seq), Contract: idOf(seq).String()})
		}
		must(t, s.Write(b))
		if height%20 > 0 {
			continue
		}
		crashed := open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		survived, _ = crashed.LastApplied()
		for h := uint64(1); h <= height; h++ {
			if _, found, err := crashed.Find(idOf(h * each)); err != nil || found != (h <= survived) {
				t.Fatalf("%d blocks are left, and block %d's last question gives %v, %v", survived, h, found, err)
			}
		}
		must(t, crashed.Close())
	}
	if survived == 0 {
		t.Error("the database never flushed")
	}
}

func TestAnApplicationsNextEventIsFoundByTheIndex(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	result := func(seq uint64, owner, asker string) Result {
		return Result{Location: Location{Seq: seq}, Owner: owner, Asker: asker}
	}
	notice := func(ended uint64, owner, asker string) Notices {
		state := record.Result{Owner: owner, Asked: record.Submission{App: asker}}
		return Notices{Ended: ended, Height: ended, List: []record.Notice{{Standing: record.Standing{State: state}}}}
	}
	must(t, s.Write(Block{Results: []Result{result(5, "ab", "ab"), result(10, "a", "a"), result(20, "b", "a")}, Notices: notice(0, "a", "a")}))
	must(t, s.Write(Block{Notices: notice(30, "a", "b")}))
	must(t, s.Write(Block{Notices: notice(40, "b", "a"), Results: []Result{result(45, "b", "b")}}))
	for seq, want := range map[uint64]uint64{0: 1, 1: 10, 9: 10, 10: 20, 19: 20, 20: 31, 30: 31, 31: 41, 41: 0} {
		if got, err := s.NextOfApp("a", seq); got != want || err != nil {
			t.Errorf("after result %d, it may pass those below %d, and not %d: %v", seq, got, want, err)
		}
	}
}

func TestAQuestionIsLocatedWithoutItsFrame(t *testing.T) {
	var opened atomic.Int64
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".seg") {
			opened.Add(1)
		}
		return nil
	})))
	defer s.Close()
	b := block(1)
	must(t, s.Write(b))
	r := b.Results[0]
	got, err := s.Locate(r.ID)
	must(t, err)
	if got[0].Seq() != r.Location.Seq || !got[0].AskedBy(r.Location.Request) || got[0].AskedBy(record.Digest{31: 7}) || opened.Load() > 0 {
		t.Errorf("result %d has the value %x, after %d frames", r.Location.Seq, got[0], opened.Load())
	}
}
