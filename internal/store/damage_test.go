package store

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
)

func TestAHeightWithNoLevelIsNoFailure(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	if _, err := s.Level(7); err == nil || s.Err() != nil {
		t.Fatalf("the read gave %v, and the store %v", err, s.Err())
	}
}

func TestAnUnknownErrorIsNoDamage(t *testing.T) {
	for _, cause := range []error{os.ErrClosed, errors.New("unheard of")} {
		err := open(t, vfs.NewMem()).Fail(cause)
		if _, damaged := errors.AsType[*durable.Damage](err); damaged || err == nil {
			t.Errorf("%v became %v", cause, err)
		}
	}
}

func TestAClosedStoreRefusesReaders(t *testing.T) {
	s := open(t, vfs.NewMem())
	must(t, errors.Join(s.Write(block(1)), s.Close()))
	if _, _, err := s.Find(block(1).Results[0].ID); err == nil || err.Error() != "the store is closed" {
		t.Fatal(err)
	}
}
