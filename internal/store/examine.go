package store

import (
	"cmp"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// Examine lends the store in a directory of the real disk, as a start would find it, and changes no file.
func Examine(dir string, read func(*Store) error) (err error) {
	fs, err := pebblefs.Scratch(dir)
	if err != nil {
		return err
	}
	s := unopened(fs, dir)
	defer func() {
		if !s.panicked.Load() { // or else Pebble may be in any state
			_ = s.release() // Nothing was written.
		}
	}()
	defer s.Rescue(&err)
	if err := s.open(); err != nil {
		return err
	}
	return cmp.Or(read(s), s.Err())
}

// Rescue, if it is deferred, turns a panic into the store's failure. Files that are in doubt must not end whoever examines them.
func (s *Store) Rescue(err *error) {
	if cause := recover(); cause != nil {
		s.panicked.Store(true)
		*err = s.Fail(fmt.Errorf("it cannot be read: %v", cause))
	}
}

// Forget has the next read of each frame go to the disk.
func (s *Store) Forget() { s.segments.Forget() }
