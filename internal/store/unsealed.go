package store

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// DropUnsealed makes a closed store forget the blocks after its last seal, as a crash might have.
// It is for a node that has diverged, whose newest blocks may differ from those that will be sealed.
func DropUnsealed(fs vfs.FS, dir string) error {
	s, err := Open(fs, dir)
	if err != nil {
		return err
	}
	return cmp.Or(s.dropUnsealed(), s.Close()) // The next opening drops any table of ids that reaches too far.
}

func (s *Store) dropUnsealed() error {
	sealed, sealedErr := s.LastSealed()
	ended, endedErr := s.EndedBy(sealed)
	if err := cmp.Or(sealedErr, endedErr); err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	lists, err := &writer{batch: unlisting{batch}}, error(nil)
	var block []Result
	scanErr := s.After(ended, func(stored Result) bool {
		var statement record.Statement
		if err = record.Decode(stored.Statement, &statement); err != nil {
			return false
		}
		if len(block) > 0 && block[0].Location.Height != stored.Location.Height {
			lists.addLists(block)
			block = nil
		}
		block = append(block, NewResult(statement.Result, stored.Location.Seq, stored.Location.Height, stored.Leaf, nil))
		return true
	})
	lists.addLists(block)
	from := [][]byte{numberKey(results, ended+1), numberKey(notices, ended, sealed+1)}
	for _, table := range []byte{levels, spotless, lacking, votes} {
		from = append(from, numberKey(table, sealed+1))
	}
	if s.Sums().Through > ended {
		from = append(from, []byte{sums.Table})
	}
	for _, key := range from {
		err = cmp.Or(err, batch.DeleteRange(key, []byte{key[0] + 1}, nil))
	}
	if err := cmp.Or(scanErr, err, lists.err); err != nil {
		return err
	}
	return s.Fail(batch.Commit(pebble.NoSync))
}

// unlisting deletes the keys that a writer sets. It leaves those of applications, which may also stand for earlier events.
type unlisting struct{ *pebble.Batch }

func (u unlisting) Set(key, _ []byte, options *pebble.WriteOptions) error {
	if key[0] == byApp {
		return nil
	}
	return u.Delete(key, options)
}
