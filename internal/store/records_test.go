package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/segment"
)

// sharing is a block whose records all hold the same two hearings.
func sharing(height uint64) Block {
	b := block(height)
	for i := range b.Results {
		b.Results[i].Record, b.Results[i].Parts = fmt.Appendf(nil, "%d and %d", height, i), hearings
	}
	return b
}

var hearings = []record.Part{record.NewPart([]byte("a hearing")), record.NewPart([]byte("an appeal"))}

func (r Result) whole() []byte { return slices.Concat(r.Record, r.Parts[0].Bytes, r.Parts[1].Bytes) }

// frames reads a series' files by themselves, as anyone could who had only those.
func (s *Store) frames(t *testing.T, series segment.Series) (frames []segment.Frame) {
	files, err := s.segments.Files()
	must(t, err)
	for _, name := range slices.DeleteFunc(files, func(f segment.File) bool { return f.Series != series }) {
		content, err := s.fs.Unwrap().(*vfs.MemFS).UnsafeGetFileDataBuffer(s.fs.PathJoin(s.dir, segmentsDir, name.String()))
		must(t, err)
		for at := segment.FirstOffset; at < int64(len(content)); {
			var frame segment.Frame
			frame, at, err = segment.ReadFrame(bytes.NewReader(content), int64(len(content)), at)
			if err != nil || frame.Height/segment.SpanHeights != name.Span {
				t.Fatalf("%s has a frame of height %d: %v", name, frame.Height, err)
			}
			frames = append(frames, frame)
		}
	}
	return frames
}

func TestASegmentHasAllThatProvesItsResults(t *testing.T) {
	const last = segment.SpanHeights - 1 // Its seal comes with a block of the next span.
	s := open(t, vfs.NewMem())
	defer s.Close()
	must(t, errors.Join(s.Write(block(last)), s.Write(block(last+1))))
	want, got := block(last), Block{}
	want.Seals, want.Results[0].Record, want.Results[1].Record = block(last+1).Seals, nil, nil
	for _, frame := range slices.DeleteFunc(s.frames(t, segment.Results), func(f segment.Frame) bool { return f.Height != last }) {
		switch frame.Kind {
		case levels:
			got.Level, _ = DecodeLevel(last, frame.Payload)
		case seals:
			got.Seals = map[uint64][]byte{last: frame.Payload}
		case results:
			rows, _ := rowsIn(frame.Payload)
			_, _ = visitRows(rows, func(r Result) bool { got.Results = append(got.Results, r); return true })
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("it has %+v, and not %+v", got, want)
	}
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
			if err != nil || height >= first && !bytes.Equal(got, r.whole()) {
				t.Fatalf("height %d has %q, %v", height, got, err)
			}
		}
	}
	return first
}

func TestASharedPartIsKeptOnceASegmentAndExpiresWithIt(t *testing.T) {
	const span, heights = segment.SpanHeights, 3*segment.SpanHeights - 1
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	defer s.Close()
	for height := range uint64(heights) {
		must(t, s.Write(sharing(height+1)))
	}
	must(t, s.Flush())
	for _, c := range []struct{ before, parts int }{{1, 6}, {span - 1, 6}, {span + 9, 4}, {heights, 2}} {
		must(t, s.ExpireRecords(time.UnixMilli(int64(c.before))))
		parts := 0
		for _, frame := range s.frames(t, segment.Records) {
			parts += bytes.Count(frame.Payload, hearings[0].Bytes) + bytes.Count(frame.Payload, hearings[1].Bytes)
		}
		if first := kept(t, heights, s.Record); first != uint64(c.before) || parts != c.parts {
			t.Errorf("after %d, records are kept from %d, with %d parts", c.before, first, parts)
		}
		crashed := open(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}))
		kept(t, heights, crashed.Record) // No key may outlast its segment.
		must(t, crashed.Close())
	}
}

// The two share files, and each then goes on with a history of its own.
func TestABackupAndItsOriginalNeverWriteToOneFile(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, disk)
	must(t, errors.Join(s.Write(sharing(1)), s.Backup("backup")))
	backup, err := Open(disk, "backup")
	must(t, err)
	other := sharing(2)
	other.Results[0].Record = []byte("another history")
	must(t, errors.Join(s.Write(sharing(2)), backup.Write(other), s.Write(sharing(3))))
	if got, err := backup.Record(other.Results[0]); !bytes.Equal(got, other.Results[0].whole()) || kept(t, 1, backup.Record) != 1 || kept(t, 3, s.Record) != 1 {
		t.Errorf("the backup has %q, %v", got, err)
	}
	must(t, errors.Join(s.Close(), backup.Close()))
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
		return cold.Record(r, func(whole []byte) bool { return bytes.Equal(whole, r.whole()) })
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
		if last, _ := cold.Last(); last != nil && !bytes.Equal(last, want[len(want)-1].whole()) {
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

func TestABlockThatWasWrittenAgainMovesToColdStorage(t *testing.T) {
	s, cold := open(t, vfs.NewMem()), NewCold(vfs.NewMem(), "", "")
	defer s.Close()
	b := sharing(1)
	for i := range b.Results { // The first write ends a frame after this part, which the second leaves out.
		b.Results[i].Parts = []record.Part{hearings[0], record.NewPart(make([]byte, recordFrameBytes))}
	}
	must(t, errors.Join(s.Write(b), s.Write(b), s.Write(sharing(2))))
	_, err := s.MoveRecords(t.Context(), time.UnixMilli(2), cold)
	must(t, err)
	for _, r := range b.Results {
		if whole, err := sealedIn(cold)(r); whole == nil {
			t.Errorf("record %d was not moved: %v", r.Leaf, err)
		}
	}
}
