package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/store/segment"
)

// ExpireRecords drops the vote records of the questions that ended before a time, and the notices until then.
// It must not run beside itself, or beside [Store.MoveRecords].
func (s *Store) ExpireRecords(before time.Time) error {
	oldest, last, err := s.recordedBefore(before)
	if err != nil {
		return err
	} else if last == 0 {
		return s.removeExpired()
	}
	return s.dropRecords(oldest, last)
}

// recordedBefore returns the heights that ended before a time, from the first that has records. The last is 0 if there are none.
func (s *Store) recordedBefore(before time.Time) (oldest, last uint64, err error) {
	oldest, err = s.NextRecorded(0)
	if err != nil || oldest == 0 {
		return 0, 0, err
	}
	err = s.span(levels, oldest, func(it cursor) error {
		for more := it.First(); more; more = it.Next() {
			level, err := s.Level(numberIn(it.Key()))
			if err != nil || level.Total.Unix >= before.UnixMilli() {
				return err
			}
			last = level.Height
		}
		return nil
	})
	return oldest, last, err
}

func (s *Store) dropRecords(oldest, last uint64) error {
	level, err := s.Level(last)
	if err != nil {
		return err
	}
	err = cmp.Or(
		s.db.DeleteRange(numberKey(votes, oldest), numberKey(votes, last+1), pebble.NoSync),
		s.db.DeleteRange([]byte{notices}, numberKey(notices, level.Total.Ended, last+1), pebble.NoSync))
	if err != nil {
		return s.Fail(err)
	}
	return s.removeExpired()
}

// removeExpired deletes the segments of records that no key finds, once no crash can bring those keys back.
func (s *Store) removeExpired() error {
	files, err := s.segments.Files()
	if err != nil {
		return err
	}
	files, err = s.expiredAmong(files)
	if err != nil || len(files) == 0 {
		return err
	}
	if err := s.Flush(); err != nil {
		return err
	}
	s.pruning.Lock()
	defer s.pruning.Unlock()
	if files, err = s.finishExpired(files); err != nil {
		return err
	}
	s.readers.await()
	return s.segments.Remove(files) // This may take seconds, and blocks are written meanwhile.
}

// finishExpired returns those that no gap has been mended in meanwhile. Nothing is appended to them again.
func (s *Store) finishExpired(files []segment.File) ([]segment.File, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	files, err := s.expiredAmong(files)
	if err == nil && slices.ContainsFunc(files, s.segments.IsOpen) {
		s.segments.Finish()
	}
	return files, err
}

func (s *Store) expiredAmong(files []segment.File) ([]segment.File, error) {
	needed, appliedErr := s.LastApplied() // the lowest height
	recorded, recordedErr := s.NextRecorded(0)
	needed = min(needed, cmp.Or(recorded, needed))
	_, err := s.seek([]byte{notices}, []byte{notices + 1}, func(key, _ []byte) error {
		needed = min(needed, lastNumberIn(key))
		return nil
	})
	isNeeded := func(f segment.File) bool { return f.Series != segment.Records || f.Span >= needed/segment.SpanHeights }
	return slices.DeleteFunc(files, isNeeded), cmp.Or(appliedErr, recordedErr, err)
}
