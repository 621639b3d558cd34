package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Notices are one block's. No seal covers them, so no snapshot brings them.
type Notices struct {
	_      struct{} `cbor:",toarray"`
	Ended  uint64   // questions before the block
	Height uint64
	List   []record.Notice
}

// Notices visits those of one block after another, from the first that is not
// before the given place, for as long as visit returns true.
func (s *Store) Notices(ended, height uint64, visit func(Notices) bool) error {
	return s.span(notices, ended, func(it *pebble.Iterator) error {
		for more := it.SeekGE(numberKey(notices, ended, height)); more; more = it.Next() {
			var n Notices
			if err := record.Decode(it.Value(), &n); err != nil || !visit(n) {
				return err
			}
		}
		return nil
	})
}
