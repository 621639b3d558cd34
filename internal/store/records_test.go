package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// sharing is a block whose records all hold the same two hearings.
func sharing(height uint64) Block {
	b := block(height)
	for i := range b.Results {
		b.Results[i].Record = fmt.Appendf(nil, "%d a hearing %d an appeal.", height, i)
		b.Results[i].Shared = []*Part{NewPart([]byte("a hearing")), NewPart([]byte("absent")), NewPart([]byte("an appeal"))}
	}
	return b
}

func (s *Store) count(table byte) (rows int) {
	s.span(table, 0, func(it *pebble.Iterator) error {
		for more := it.First(); more; more = it.Next() {
			rows++
		}
		return nil
	})
	return rows
}

// kept returns the first height whose records can be read, and fails unless all later ones are whole.
func kept(t *testing.T, through uint64, read func(Result) ([]byte, error)) (first uint64) {
	t.Helper()
	first = math.MaxUint64
	for height := uint64(1); height <= through; height++ {
		for _, r := range sharing(height).Results {
			got, err := read(r)
			if got != nil {
				first = min(first, height)
			}
			if err != nil || height >= first && !bytes.Equal(got, r.Record) {
				t.Fatalf("height %d has %q, %v", height, got, err)
			}
		}
	}
	return first
}

func TestASharedPartIsKeptOnceAnEraAndExpiresWithIt(t *testing.T) {
	const heights = 3*eraHeights - 1
	s := open(t, vfs.NewMem())
	defer s.Close()
	for height := range uint64(heights) {
		must(t, s.Write(sharing(height+1)))
	}
	for _, c := range []struct{ before, parts int }{{1, 6}, {eraHeights, 6}, {eraHeights + 9, 4}, {heights, 2}} {
		must(t, s.ExpireRecords(time.UnixMilli(int64(c.before))))
		if first := kept(t, heights, s.Record); first != uint64(c.before) || s.count(parts) != c.parts {
			t.Errorf("after %d, records are kept from %d, with %d parts", c.before, first, s.count(parts))
		}
	}
}

func TestRecordsAreDroppedOnlyOnceTheyAreInColdStorage(t *testing.T) {
	s, disk := open(t, vfs.NewMem()), vfs.NewCrashableMem()
	defer s.Close()
	for height := range uint64(30) {
		must(t, s.Write(sharing(height+1)))
	}
	if _, err := s.MoveRecords(t.Context(), time.UnixMilli(9), NewCold(disk, "away", "")); err == nil || s.Err() != nil || kept(t, 30, s.Record) != 1 {
		t.Fatalf("with no cold disk: %v, and the store has %v", err, s.Err())
	}
	for _, before := range []int64{9, 9, 21} {
		_, err := s.MoveRecords(t.Context(), time.UnixMilli(before), NewCold(disk, "", ""))
		must(t, err)
	}
	cold := NewCold(disk.CrashClone(vfs.CrashCloneCfg{}), "", "")
	if warm, moved := kept(t, 30, s.Record), kept(t, 20, sealedIn(cold)); warm != 21 || moved != 1 {
		t.Errorf("the store has records from %d, and cold storage from %d", warm, moved)
	}
}

// sealedIn reads cold storage as a node does, which knows each record's digest.
func sealedIn(cold *Cold) func(Result) ([]byte, error) {
	return func(r Result) ([]byte, error) {
		return cold.Record(r, func(whole []byte) bool { return bytes.Equal(whole, r.Record) })
	}
}

// A recovery uses heights again, so two files may hold different records at the same ones.
func TestColdFilesOfAHistoryThatWasGivenUpHideNoOthers(t *testing.T) {
	for _, heights := range []uint64{10, 20} { // of the other history: with 20, both files span the same
		cold, s, other := NewCold(vfs.NewMem(), "", ""), open(t, vfs.NewMem()), open(t, vfs.NewMem())
		var givenUp []Result
		for height := range uint64(20) {
			must(t, s.Write(sharing(height+1)))
			if block := sharing(height + 1); height < heights {
				for i := range block.Results {
					block.Results[i].Record = append([]byte("given up"), block.Results[i].Record...)
				}
				givenUp = append(givenUp, block.Results...)
				must(t, other.Write(block))
			}
		}
		for _, from := range []*Store{other, s} {
			_, err := from.MoveRecords(t.Context(), time.UnixMilli(99), cold)
			must(t, errors.Join(err, from.Close()))
		}
		if first := kept(t, 20, sealedIn(cold)); first != 1 {
			t.Errorf("cold storage has records from %d", first)
		}
		for _, r := range givenUp {
			if got, _ := sealedIn(cold)(r); got == nil {
				t.Fatalf("the older file's record at height %d is hidden or replaced", r.Location.Height)
			}
		}
	}
}

// interrupted has something else happen once a file has been created.
type interrupted struct {
	vfs.FS
	by func()
}

func (i interrupted) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer i.by()
	return i.FS.Create(name, category)
}

// One validator begins a file while another writes its own, and is then killed.
func TestValidatorsMayShareAColdDirectory(t *testing.T) {
	disk, s, other := vfs.NewMem(), open(t, vfs.NewMem()), open(t, vfs.NewMem())
	defer s.Close()
	defer other.Close()
	for height := range uint64(20) {
		must(t, errors.Join(s.Write(sharing(height+1)), other.Write(sharing(height+1))))
	}
	killed, kill := context.WithCancel(t.Context())
	kill()
	begin := func() { _, _ = other.MoveRecords(killed, time.UnixMilli(99), NewCold(disk, "", "1")) }
	_, err := s.MoveRecords(t.Context(), time.UnixMilli(99), NewCold(interrupted{disk, begin}, "", "0"))
	must(t, err)
	if first := kept(t, 20, sealedIn(NewCold(disk, "", ""))); first != 1 {
		t.Errorf("the records were dropped, and cold storage has them from %d", first)
	}
}

func TestNoFlippedBitOfAColdFileGivesAPanicOrAnotherRecord(t *testing.T) {
	s, dir := open(t, vfs.NewMem()), t.TempDir()
	defer s.Close()
	must(t, errors.Join(s.Write(sharing(1)), s.Write(sharing(2))))
	cold, want := NewCold(vfs.Default, dir, ""), sharing(1).Results
	_, err := s.MoveRecords(t.Context(), time.UnixMilli(2), cold)
	must(t, err)
	files, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	file, err := os.ReadFile(files[0])
	must(t, err)
	const footerBytes = 64
	for bit := 8 * (len(file) - footerBytes); bit < 8*len(file); bit++ {
		damaged := bytes.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		must(t, os.WriteFile(files[0], damaged, 0o600))
		_, _ = sealedIn(cold)(want[0])
		if last, _ := cold.Last(); last != nil && !bytes.Equal(last, want[len(want)-1].Record) {
			t.Errorf("with bit %d flipped, the last record is %q", bit, last)
		}
	}
}

// hanging returns a disk whose calls of one kind wait, and a function that ends that.
func hanging(kind errorfs.OpKind, calls *atomic.Int64) (_ vfs.FS, answer func()) {
	back := make(chan struct{})
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind {
			calls.Add(1)
			<-back
		}
		return nil
	})), func() { close(back) }
}

func TestAMoveGivesUpOnASilentDiskAndLosesNothing(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpRename, errorfs.OpOpenDir} {
		s, calls := open(t, vfs.NewMem()), new(atomic.Int64)
		for height := range uint64(20) {
			must(t, s.Write(sharing(height+1)))
		}
		disk, answer := hanging(kind, calls)
		cold := NewCold(disk, "", "")
		cold.writes.patience = 50 * time.Millisecond
		move := func() error {
			_, err := s.MoveRecords(t.Context(), time.UnixMilli(99), cold)
			return err
		}
		for range 3 {
			if err := move(); !errors.Is(err, ErrColdSilent) || calls.Load() > 1 || kept(t, 20, s.Record) != 1 {
				t.Fatalf("kind %v: %d calls wait, and the move gives %v", kind, calls.Load(), err)
			}
		}
		answer()
		cold.writes.patience = time.Hour
		for errors.Is(move(), ErrColdSilent) { // until the call that was given up has returned
			time.Sleep(time.Millisecond)
		}
		if first := kept(t, 20, sealedIn(cold)); first != 1 {
			t.Errorf("kind %v: cold storage has records from %d", kind, first)
		}
		must(t, s.Close())
	}
}

func TestReadsGiveUpOnASilentDiskAndHoldFewThreads(t *testing.T) {
	calls := new(atomic.Int64)
	disk, answer := hanging(errorfs.OpList, calls)
	defer answer()
	cold := NewCold(disk, "", "")
	cold.reads.patience = time.Millisecond
	for range 2 * coldReaders {
		_, ofRecord := sealedIn(cold)(sharing(1).Results[0])
		if _, ofLast := cold.Last(); !errors.Is(ofRecord, ErrColdSilent) || !errors.Is(ofLast, ErrColdSilent) || calls.Load() > coldReaders {
			t.Fatalf("%d calls wait, and reads give %v and %v", calls.Load(), ofRecord, ofLast)
		}
	}
}
