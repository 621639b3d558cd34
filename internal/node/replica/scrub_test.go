package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/ids"
)

func tireless(context.Context) error { return nil }

// settled returns a story with several results under a saved checkpoint, and nothing unsealed.
func settled(t *testing.T) *story {
	s := begin(t)
	for i := 0; s.EndedCount() < 8; i++ {
		s.block(append(s.shares(), s.carry(s.ask(fmt.Sprint(i))))...)
	}
	for s.block(s.shares()...).Checkpoint == nil {
	}
	return s
}

func isDamage(err error) bool {
	_, damaged := errors.AsType[*durable.Damage](err)
	return damaged
}

// Whatever befalls any one file, the store either says that it is damaged or has
// every result. A database whose index of files is cut short opens without complaint.
func TestDamageToAnyFileIsFoundOrHarmless(t *testing.T) {
	s := settled(t)
	want, err := s.History(0, 100, true)
	s.must(err)
	flip := func(at func(size int) int) func([]byte) []byte {
		return func(b []byte) []byte { b[max(0, at(len(b)))] ^= 16; return b }
	}
	harms := map[string]func([]byte) []byte{
		"a bit flips at the start":  flip(func(int) int { return 0 }),
		"a bit flips in the middle": flip(func(size int) int { return size / 2 }),
		"a bit flips near the end":  flip(func(size int) int { return size - 40 }),
		"half is cut":               func(b []byte) []byte { return b[:len(b)/2] },
		"it is emptied":             func([]byte) []byte { return []byte{} },
		"it is removed":             func([]byte) []byte { return nil },
	}
	files := []string{"store/checkpoint.s2"}
	for _, dir := range []string{"store/results/", "store/segments/", "store/shelf/"} {
		names, err := s.disk.List(dir)
		s.must(err)
		for _, name := range names {
			files = append(files, dir+name)
		}
	}
	found := 0
	for _, file := range files {
		for name, harm := range harms {
			disk := s.disk.CrashClone(vfs.CrashCloneCfg{})
			if !s.harm(disk, file, harm) {
				continue
			}
			got, err := s.reopen(disk)
			if isDamage(err) {
				found++
			} else if err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: %s: %d of %d results are left, and the error is %v", file, name, len(got), len(want), err)
			}
		}
	}
	if found == 0 {
		t.Error("no damage was found")
	}
}

func (s *story) harm(disk vfs.FS, path string, harm func([]byte) []byte) (done bool) {
	f, err := disk.Open(path)
	if err != nil {
		return false
	}
	content, err := io.ReadAll(f)
	s.must(errors.Join(err, f.Close()))
	if len(content) == 0 {
		return false
	}
	content = harm(content)
	s.must(disk.Remove(path))
	if content != nil {
		f, err = disk.Create(path, vfs.WriteCategoryUnspecified)
		s.must(err)
		_, err = f.Write(content)
		s.must(errors.Join(err, f.Close()))
	}
	return true
}

// reopen returns what a node would serve from a disk, before it has replayed a block.
func (s *story) reopen(disk vfs.FS) ([]Ended, error) {
	db, err := store.Open(disk, "store")
	if err != nil {
		return nil, err
	}
	defer db.Close()
	r, err := Open(s.network, s.genesis, 0, db)
	if err != nil {
		return nil, err
	}
	if rows := r.scrubState(s.Context(), tireless); rows != nil {
		return nil, rows
	}
	return r.History(0, 100, true)
}

// These pass every checksum, as a fault in memory would.
func TestAScrubHoldsEveryResultToItsSeal(t *testing.T) {
	for name, spoil := range map[string]func(*store.Result){
		"a result":      func(r *store.Result) { r.Statement[len(r.Statement)/2]++ },
		"a vote record": func(r *store.Result) { r.Record = []byte("other") },
		"the index":     func(r *store.Result) { r.Location.Request = record.Digest{1} },
	} {
		s := settled(t)
		s.must(s.Scrub(t.Context(), tireless))
		result, err := s.store.Result(2)
		s.must(err)
		spoil(&result)
		s.must(s.store.Write(store.Block{Results: []store.Result{result}}))
		if err := s.Scrub(t.Context(), tireless); !isDamage(err) {
			t.Errorf("%s is spoilt, and the scrub gives %v", name, err)
		}
		if _, err := s.Ended(result.ID, true); err == nil {
			t.Errorf("%s is spoilt, and the store still answers", name)
		}
	}
}

func TestAScrubHoldsTheIndexOfIDsToTheCheckpoint(t *testing.T) {
	s := settled(t)
	s.must(s.scrubIDs(t.Context(), tireless))
	s.ids.Add(record.QuestionFor("app", "one that the index lacks"), ids.NewValue(1, record.Digest{}, record.Digest{}))
	for range 2 { // The first may have been taken already.
		for s.block(s.shares()...).Checkpoint == nil {
		}
	}
	if err := s.Scrub(t.Context(), tireless); !isDamage(err) {
		t.Errorf("the scrub gives %v", err)
	}
}

func TestAnotherHistoryIsContradictedByWhoeverIsAhead(t *testing.T) {
	ahead, same := settled(t), begin(t)
	same.block(same.shares()...)
	twice := newStory(t)
	twice.Replica = twice.open(twice.disk)
	twice.block()
	twice.found()
	twice.block(twice.shares()...)

	for name, c := range map[string]struct {
		*story
		forked bool
	}{"the same history": {same, false}, "another": {twice, true}} {
		newest, err := c.Newest()
		c.must(err)
		fork, err := ahead.Contradict(*newest)
		if err != nil || (fork != nil) != c.forked {
			t.Errorf("%s: got %v, %v", name, fork, err)
		}
		newest.Signature[5]++
		if fork, _ := ahead.Contradict(*newest); fork != nil {
			t.Errorf("%s: a false seal made a fork", name)
		}
	}
}

func TestAScrubReadsTheEvents(t *testing.T) {
	s := settled(t)
	notices := store.Notices{Height: s.Now().Height, Ended: s.EndedCount()}
	notices.List = slices.Grow(notices.List, 1)[:1]
	s.must(errors.Join(s.store.Write(store.Block{Notices: notices}), s.store.Flush()))
	disk := s.disk.CrashClone(vfs.CrashCloneCfg{})
	names, err := disk.List("store/segments")
	s.must(err)
	last := slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "records-") }))
	s.harm(disk, "store/segments/"+last, func(b []byte) []byte { b[len(bytes.TrimRight(b, "\x00"))-1] ^= 16; return b })
	db, err := store.Open(disk, "store")
	s.must(err)
	defer db.Close()
	r, err := Open(s.network, s.genesis, 0, db)
	s.must(err)
	if err := r.Scrub(t.Context(), tireless); !isDamage(err) {
		t.Errorf("the scrub gives %v", err)
	}
}

func TestAStoreWhoseShelfIsOfAnotherHeightIsNotWhole(t *testing.T) {
	s := settled(t)
	h := &home.Home{Network: s.network, Genesis: s.genesis}
	s.must(CheckStore(t.Context(), h, s.store))
	var earlier []byte
	s.harm(s.disk, "store/checkpoint.s2", func(b []byte) []byte { earlier = bytes.Clone(b); return b })
	for s.block(s.shares()...).Checkpoint == nil {
	}
	s.harm(s.disk, "store/checkpoint.s2", func([]byte) []byte { return earlier })
	if err := CheckStore(t.Context(), h, s.store); !isDamage(err) || !strings.Contains(err.Error(), "of height") {
		t.Errorf("the check gives %v", err)
	}
}

func TestACheckOfChangesReadsThoseAndNoOthers(t *testing.T) {
	s := settled(t)
	h := &home.Home{Network: s.network, Genesis: s.genesis}
	files := func() (all store.Changes) {
		s.must(s.store.Backup(fmt.Sprint("backup-", rand.Uint64()))) // which closes the segments
		for _, dir := range []string{"segments", "results", "ids"} {
			names, _ := s.disk.List("store/" + dir)
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return !home.IsWrittenOnce(name) }) {
				all = append(all, dir+"/"+name)
			}
		}
		return all
	}
	earlier := files()
	s.must(CheckChanges(t.Context(), h, s.store, earlier))
	result, err := s.store.Result(2)
	s.must(err)
	result.Record = []byte("other")
	s.must(s.store.Write(store.Block{Results: []store.Result{result}}))
	changes := slices.DeleteFunc(files(), func(name string) bool { return slices.Contains(earlier, name) })
	s.must(CheckChanges(t.Context(), h, s.store, nil))
	if err := CheckChanges(t.Context(), h, s.store, changes); !isDamage(err) {
		t.Errorf("a new file has a false vote record, and the check gives %v", err)
	}
}

// A skim opens only some results, but holds every one to its leaf.
func TestTheLeastEffortFindsAFalseResult(t *testing.T) {
	s := settled(t)
	never := func() bool { return false }
	s.must(s.scrub(t.Context(), never, tireless))
	result, err := s.store.Result(2)
	s.must(err)
	result.Statement[len(result.Statement)/2]++
	s.must(s.store.Write(store.Block{Results: []store.Result{result}}))
	if err := s.scrub(t.Context(), never, tireless); !isDamage(err) {
		t.Errorf("the scrub gives %v", err)
	}
}
