package store

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/segment"
)

// A frame of vote records has a row for each part that its file lacked, and one for each record. A record's
// row is numbered by its leaf, from 1. It has the count of its parts, the place of each, and its head.
const partRow = 0

// A partPlace is where in its file a part's row is.
type partPlace struct{ frame, row uint64 } // an offset in the file, and one in that frame's payload

// mostParts are remembered. Past that, one that is still being shared is stored once more.
const mostParts = 1 << 16

func (w *writer) addRecords(ended []Result) {
	for i := range ended {
		r := &ended[i]
		if r.Record != nil {
			w.addRecord(r)
		}
		isLast := i == len(ended)-1 && len(w.payload) > 0
		if isLast || len(w.payload) >= recordFrameBytes {
			w.endRows(segment.Records, r.Location.Height, numberKey(votes, r.Location.Height, uint64(r.Leaf)))
		}
	}
}

func (w *writer) addRecord(r *Result) {
	at := w.segments.Next(segment.Records, r.Location.Height)
	if at.File != w.partsFile {
		w.partsFile, w.parts = at.File, map[record.Digest]partPlace{}
	} else if len(w.parts) >= mostParts {
		clear(w.parts)
	}
	w.value = binary.AppendUvarint(w.value[:0], uint64(len(r.Parts)))
	for _, part := range r.Parts {
		place, stored := w.parts[part.Digest]
		if !stored {
			place = partPlace{uint64(at.Offset), uint64(len(w.payload))}
			w.parts[part.Digest], w.payload = place, appendRow(w.payload, partRow, part.Bytes)
		}
		w.value = binary.AppendUvarint(binary.AppendUvarint(w.value, place.frame), place.row)
	}
	w.value = append(w.value, r.Record...)
	w.payload = appendRow(w.payload, 1+uint64(r.Leaf), w.value)
}

// Record returns a result's whole vote record, or nil if it is no longer kept here.
func (s *Store) Record(r Result) (whole []byte, err error) {
	height, leaf := r.Location.Height, uint64(r.Leaf)
	_, err = s.seek(numberKey(votes, height, leaf), numberKey(votes, height+1), func(_, address []byte) error {
		file, rows, err := s.rows(address)
		i := slices.IndexFunc(rows, func(r row) bool { return r.number == 1+leaf })
		if err == nil && i >= 0 {
			whole, err = s.join(file, rows[i].bytes)
		}
		return err
	})
	return whole, err
}

// join returns the whole record that a row of some file stands for.
func (s *Store) join(file segment.File, stored []byte) ([]byte, error) {
	pieces := [][]byte{nil}
	head, err := s.eachPart(file, stored, func(_ partPlace, part []byte) { pieces = append(pieces, part) })
	if err != nil {
		return nil, err
	}
	pieces[0] = head
	return slices.Concat(pieces...), nil
}

// eachPart visits the parts of that record, and returns its head.
func (s *Store) eachPart(file segment.File, stored []byte, visit func(partPlace, []byte)) (head []byte, _ error) {
	var count uint64
	stored, ok := cutNumbers(stored, &count)
	for ; ok && count > 0; count-- {
		var place partPlace
		stored, ok = cutNumbers(stored, &place.frame, &place.row)
		payload, err := s.read(segment.Address{File: file, Offset: int64(place.frame)})
		if err != nil {
			return nil, err
		}
		part, _, err := cutRow(payload[min(place.row, uint64(len(payload))):])
		if err != nil {
			return nil, err
		}
		visit(place, part.bytes)
	}
	if !ok {
		return nil, errMalformed
	}
	return stored, nil
}

// NextRecorded returns the first height, from this one on, whose vote records
// are kept, or 0. A height keeps all of its records or none.
func (s *Store) NextRecorded(from uint64) (height uint64, err error) { return s.first(votes, from) }

// NextLacking returns the first height, from this one on, that was written as [Block.Lacking], or 0.
func (s *Store) NextLacking(from uint64) (height uint64, err error) { return s.first(lacking, from) }

// ForgetLack takes a height out of those.
func (s *Store) ForgetLack(height uint64) error {
	if !s.using.TryRLock() {
		return ErrClosed
	}
	defer s.using.RUnlock()
	return s.Fail(s.db.Delete(numberKey(lacking, height), pebble.NoSync))
}
