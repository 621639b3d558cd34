package statements

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Pebble opens a damaged table without complaint, and by default ends the process when it reads it.
func TestADamagedIndexIsMadeAgain(t *testing.T) {
	const entries = 300
	dir := t.TempDir()
	s := &safe{dir: dir}
	for i := range entries {
		if err := s.put(&Entry{Question: record.QuestionFor("app", string(rune(i)))}); err != nil {
			t.Fatal(err)
		}
	}
	s.close()
	tables, _ := filepath.Glob(filepath.Join(dir, "index", "*.sst"))
	for _, path := range tables {
		table, _ := os.ReadFile(path)
		table[len(table)/2] ^= 16
		if err := os.WriteFile(path, table, 0o600); err != nil {
			t.Fatal(err)
		}
	}

	s = &safe{dir: dir}
	defer s.close()
	count := func() (found int, err error) {
		err = s.each(t.Context(), nil, func(slot, *Entry) error { found++; return nil })
		return found, err
	}
	if found, err := count(); err == nil && found != entries {
		t.Fatalf("it found %d of %d, and no error", found, entries)
	}
	if found, err := count(); err != nil || found != entries {
		t.Errorf("the next time it found %d of %d: %v", found, entries, err)
	}
}

// A table's last bytes say which format the rest is in.
func TestAnIndexWithADamagedFooterIsMadeAgain(t *testing.T) {
	const versionFromEnd = 12
	kept := &Entry{Question: record.QuestionID{1}}
	for bit := range 8 {
		s := &safe{dir: t.TempDir()}
		if err := s.put(kept); err != nil {
			t.Fatal(err)
		}
		s.close()
		tables, _ := filepath.Glob(filepath.Join(s.dir, "index", "*.sst"))
		table, _ := os.ReadFile(tables[0])
		table[len(table)-versionFromEnd] ^= 1 << bit
		if err := os.WriteFile(tables[0], table, 0o600); err != nil {
			t.Fatal(err)
		}
		s = &safe{dir: s.dir}
		if has, err := s.has(kept.label()); !has && err == nil {
			t.Errorf("bit %d: the entry is gone, with no error", bit)
		}
		if has, err := s.has(kept.label()); !has {
			t.Errorf("bit %d: the entry is still not found: %v", bit, err)
		}
		s.close()
	}
}

// Pebble tries a failed flush again for ever, as on a full disk.
func TestASafeClosesThoughItsIndexCannotBeWritten(t *testing.T) {
	for name, entries := range map[string]int{"one entry": 1, "more than the index holds in memory": 100_000} {
		s := &safe{dir: t.TempDir()}
		kept := &Entry{Question: record.QuestionID{1}}
		if err := errors.Join(s.put(kept), os.RemoveAll(filepath.Join(s.dir, "index"))); err != nil {
			t.Fatal(err)
		}
		closed := make(chan struct{})
		go func() {
			defer close(closed)
			_ = s.use(func() error {
				for i := 1; i < entries; i++ {
					_ = s.addToIndex(slotOf(kept, int64(i), 1))
				}
				return nil
			})
			s.close()
		}()
		select {
		case <-closed:
		case <-time.After(time.Minute):
			t.Fatalf("%s: the node cannot stop", name)
		}
		again := &safe{dir: s.dir}
		if has, err := again.has(kept.label()); !has {
			t.Errorf("%s: what was confirmed is gone: %v", name, err)
		}
		again.close()
	}
}

// Pebble's newest tables may hold no empty key. It checks that only under the race detector, and then panics.
func TestTheIndexHasNoEmptyKey(t *testing.T) {
	s := &safe{dir: t.TempDir()}
	kept := &Entry{Question: record.QuestionID{}}
	if err := s.put(kept); err != nil {
		t.Fatal(err)
	}
	s.close()
	earlier := &safe{dir: t.TempDir()}
	if err := earlier.put(kept); err != nil {
		t.Fatal(err)
	}
	earlier.close()
	path := filepath.Join(earlier.dir, "index")
	if err := os.RemoveAll(path); err != nil {
		t.Fatal(err)
	}
	index, err := pebble.Open(path, &pebble.Options{DisableWAL: true, Logger: quiet{}})
	if err == nil {
		err = errors.Join(index.Set(nil, record.Number(0), pebble.NoSync), index.Flush(), index.Close())
	}
	if err != nil {
		t.Fatal(err)
	}

	for name, dir := range map[string]string{"a new index": s.dir, "an earlier build's": earlier.dir} {
		s := &safe{dir: dir}
		end, _ := s.indexed()
		if page, _, err := s.page(0, end, 10); err != nil || len(page) != 1 || page[0].Entry == nil {
			t.Errorf("%s lists %v: %v", name, page, err)
		}
		if _, closer, err := s.index.Get(nil); err == nil {
			closer.Close()
			t.Errorf("%s has the empty key", name)
		}
		s.close()
	}
}

func wantErased(t *testing.T, s *safe, words string) {
	t.Helper()
	err := s.destroy(t.Context(), nil, func(e *Entry) bool { return e.Author == words })
	if file, _ := os.ReadFile(s.path()); err != nil || bytes.Contains(file, []byte(words)) || !bytes.Contains(file, []byte("another")) {
		t.Errorf("after the erasure the file has %q: %v", file, err)
	}
}

func TestAFailedSyncIsGotOverAndLeavesNoCopy(t *testing.T) {
	s, e := &safe{dir: t.TempDir()}, &Entry{Question: record.QuestionFor("app", "1"), Author: "private words"}
	defer s.close()
	if err := s.put(&Entry{Question: record.QuestionFor("app", "2"), Author: "another"}); err != nil {
		t.Fatal(err)
	}
	s.broken = syscall.EIO
	if first, second := s.put(e), s.put(e); first == nil || second != nil {
		t.Errorf("the first try gave %v, and the second %v", first, second)
	}
	wantErased(t, s, e.Author)
}

func TestADamagedTextThatTheIndexLacksIsDestroyed(t *testing.T) {
	s, e := &safe{dir: t.TempDir()}, &Entry{Question: record.QuestionFor("app", "1"), Author: "private words"}
	err := s.put(e, &Entry{Question: record.QuestionFor("app", "2"), Author: "another"})
	s.close()
	file, _ := os.ReadFile(s.path())
	file[headerSize+3] ^= 1
	if err := errors.Join(err, os.WriteFile(s.path(), file, 0o600), os.RemoveAll(filepath.Join(s.dir, "index"))); err != nil {
		t.Fatal(err)
	}
	s = &safe{dir: s.dir}
	defer s.close()
	wantErased(t, s, e.Author)
}

func TestAnIndexWhoseManifestMeetsAFullDiskIsMadeAgain(t *testing.T) {
	var full atomic.Bool
	s := &safe{dir: t.TempDir(), fs: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST-") {
			return syscall.ENOSPC
		}
		return nil
	}))}
	defer s.close()
	e := &Entry{Question: record.QuestionFor("app", "1"), Author: "private words"}
	if err := errors.Join(s.put(e), s.put(&Entry{Question: record.QuestionFor("app", "2"), Author: "another"})); err != nil {
		t.Fatal(err)
	}
	full.Store(true)
	if _, err := s.index.AsyncFlush(); err != nil {
		t.Fatal(err)
	}
	for range 5 { // Pebble tries again.
		<-s.stuck
	}
	full.Store(false)
	wantErased(t, s, e.Author)
}
