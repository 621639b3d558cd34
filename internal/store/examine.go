package store

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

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
		if cause := recover(); cause != nil { // Files that are in doubt must not end whoever looks at them.
			err = s.Fail(fmt.Errorf("it cannot be read: %v", cause))
			return
		}
		_ = s.release() // Nothing was written.
	}()
	if err := s.open(); err != nil {
		return err
	}
	return cmp.Or(read(s), s.Err())
}

// ReadAll holds every key of the history, and every frame that one finds, to its checksum.
// It calls rest now and then, and stops at its error.
func (s *Store) ReadAll(rest func() error) (err error) {
	for from := []byte{0}; from != nil; {
		if from, err = s.readSome(from); err != nil {
			return err
		}
		if err := rest(); err != nil {
			return err
		}
	}
	return nil
}

// readSome returns the key to go on from, or nil.
func (s *Store) readSome(from []byte) (next []byte, err error) {
	const betweenRests = 256
	err = s.onDisk(&pebble.IterOptions{LowerBound: from}, func(it *pebble.Iterator) error {
		for read, more := 0, it.First(); more; read, more = read+1, it.Next() {
			if read == betweenRests {
				next = bytes.Clone(it.Key())
				return nil
			}
			switch it.Key()[0] {
			case notices, levels, results, seals, votes:
				if _, _, err := s.frame(it.Value()); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return next, err
}

// Forget has the next read of each frame go to the disk.
func (s *Store) Forget() { s.segments.Forget() }
