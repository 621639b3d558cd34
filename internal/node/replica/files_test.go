package replica

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
)

func TestALackOfFilesCostsAClientsReadAndNotTheStore(t *testing.T) {
	s := newStory(t)
	var refusals atomic.Int64
	r := s.open(errorfs.Wrap(s.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".seg") && refusals.Add(-1) >= 0 {
			return syscall.EMFILE
		}
		return nil
	})))
	s.Replica = r
	s.found()
	for i := 0; s.EndedCount() < 8; i++ {
		s.block(append(s.shares(), s.carry(s.ask(fmt.Sprint(i))))...)
	}

	all := func(uint64, *record.Result) bool { return true }
	reads := map[string]func() error{
		"a question":        func() error { _, err := r.Ended(record.QuestionFor("app", "0"), true); return err },
		"the history":       func() error { _, err := r.History(0, 10, true); return err },
		"a list":            func() error { return r.Before("", math.MaxUint64, all) },
		"an owner's list":   func() error { return r.Before("app", math.MaxUint64, all) },
		"a contract's list": func() error { return r.OnContract("p", 0, false, all) },
	}
	for name, read := range reads {
		refusals.Store(1)
		if err := read(); !errors.Is(err, store.ErrNoFile) || r.store.Err() != nil {
			t.Fatalf("with no file to spare, %s gives %v, and the store %v", name, err, r.store.Err())
		}
	}
	refusals.Store(3)
	s.must(r.Scrub(t.Context(), tireless)) // The node's own reads wait.
	if refusals.Load() >= 0 {
		t.Error("the scrub met no lack of files")
	}
	for _, read := range reads {
		s.must(read())
	}
}
