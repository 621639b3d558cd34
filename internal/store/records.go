package store

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Thousands of questions may share one hearing, which is most of each one's vote
// record. So such a part is cut out, and kept once for each era of heights in
// which a record has it. Parts then need no counting: they expire with their era.
const eraHeights = 256

// A cut says where a part was taken out of a record.
type cut struct {
	_    struct{} `cbor:",toarray"`
	At   int      // in the whole record
	Part partID
}

type partID [16]byte

// A Part is some bytes that many records hold.
type Part struct {
	id    partID
	bytes []byte
}

// NewPart returns the part that has these bytes.
func NewPart(shared []byte) *Part {
	digest := record.Hash("part", shared)
	return &Part{partID(digest[:]), shared}
}

func partKey(height uint64, id partID) []byte {
	return append(numberKey(parts, height/eraHeights), id[:]...)
}

// writtenParts are those that this process has written in one era. A crash
// loses the newest writes first, so it cannot keep a record without its parts.
type writtenParts struct {
	era uint64
	ids map[partID]bool
}

// writeRecord stores a record as a list of its cuts, and then what is left.
func (s *Store) writeRecord(r *Result, set func(key, value []byte)) {
	if era := r.Location.Height / eraHeights; s.written.ids == nil || s.written.era != era {
		s.written = writtenParts{era, map[partID]bool{}}
	}
	var cuts []cut
	var left []byte
	done := 0
	for _, part := range r.Shared {
		before := bytes.Index(r.Record[done:], part.bytes)
		if before < 0 {
			continue
		}
		cuts, left = append(cuts, cut{At: done + before, Part: part.id}), append(left, r.Record[done:done+before]...)
		done += before + len(part.bytes)
		if !s.written.ids[part.id] {
			s.written.ids[part.id] = true
			set(partKey(r.Location.Height, part.id), part.bytes)
		}
	}
	s.scratch = append(append(s.encode(cuts), left...), r.Record[done:]...)
	set(numberKey(votes, r.Location.Height, uint64(r.Leaf)), s.scratch)
}

// Record returns a result's vote record, or nil if it is no longer kept here.
func (s *Store) Record(r Result) (whole []byte, err error) {
	s.expiring.RLock()
	defer s.expiring.RUnlock()
	_, err = s.get(numberKey(votes, r.Location.Height, uint64(r.Leaf)), func(stored []byte) (err error) {
		whole, err = s.join(r.Location.Height, stored)
		return err
	})
	return whole, err
}

func (s *Store) join(height uint64, stored []byte) (whole []byte, _ error) {
	var cuts []cut
	left, err := record.DecodeFirst(stored, &cuts)
	if err != nil {
		return nil, err
	}
	for _, c := range cuts {
		before := c.At - len(whole)
		if before < 0 || before > len(left) {
			return nil, fmt.Errorf("a vote record of height %d is malformed", height)
		}
		whole, left = append(whole, left[:before]...), left[before:]
		found, err := s.get(partKey(height, c.Part), func(part []byte) error {
			whole = append(whole, part...)
			return nil
		})
		if !found {
			return nil, cmp.Or(err, fmt.Errorf("a vote record of height %d lacks a part", height))
		}
	}
	return append(whole, left...), nil
}

// NextRecorded returns the first height, from this one on, whose vote records
// are kept, or 0. A height keeps all of its records or none.
func (s *Store) NextRecorded(from uint64) (height uint64, err error) { return s.first(votes, from) }

// NextLacking returns the first height, from this one on, that was written as [Block.Lacking], or 0.
func (s *Store) NextLacking(from uint64) (height uint64, err error) { return s.first(lacking, from) }

// ForgetLack takes a height out of those.
func (s *Store) ForgetLack(height uint64) error {
	return s.Fail(s.db.Delete(numberKey(lacking, height), pebble.NoSync))
}

// ExpireRecords drops the vote records of the questions that ended before a time, and the notices until then.
func (s *Store) ExpireRecords(before time.Time) error {
	oldest, last, err := s.recordedBefore(before)
	if err != nil || last == 0 {
		return err
	}
	return s.dropRecords(oldest, last)
}

// recordedBefore returns the heights that ended before a time, from the first that has records. The last is 0 if there are none.
func (s *Store) recordedBefore(before time.Time) (oldest, last uint64, err error) {
	oldest, err = s.NextRecorded(0)
	if err != nil || oldest == 0 {
		return 0, 0, err
	}
	err = s.span(levels, oldest, func(it *pebble.Iterator) error {
		for more := it.First(); more; more = it.Next() {
			total, _, err := decodeTotal(it.Value())
			if err != nil || total.Unix >= before.UnixMilli() {
				return err
			}
			last = numberIn(it.Key())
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
	s.expiring.Lock()
	defer s.expiring.Unlock()
	return s.Fail(cmp.Or(
		s.db.DeleteRange(numberKey(votes, oldest), numberKey(votes, last+1), pebble.NoSync),
		s.db.DeleteRange([]byte{parts}, numberKey(parts, last/eraHeights), pebble.NoSync),
		s.db.DeleteRange([]byte{notices}, numberKey(notices, level.Total.Ended, last+1), pebble.NoSync)))
}
