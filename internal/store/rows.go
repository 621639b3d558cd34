package store

import (
	"encoding/binary"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/segment"
)

var errMalformed = durable.Corruptf("a row is malformed")

// A row is one of the things in a frame. It is packed as its number and its length, both varints, and then its bytes.
type row struct {
	number uint64
	bytes  []byte
}

func appendRow(to []byte, number uint64, value []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(to, number), uint64(len(value))), value...)
}

// cutNumbers reads varints, and returns what follows them.
func cutNumbers(packed []byte, numbers ...*uint64) (rest []byte, ok bool) {
	for _, number := range numbers {
		n, size := binary.Uvarint(packed)
		if size <= 0 {
			return nil, false
		}
		*number, packed = n, packed[size:]
	}
	return packed, true
}

func cutRow(packed []byte) (r row, rest []byte, _ error) {
	var size uint64
	rest, ok := cutNumbers(packed, &r.number, &size)
	if !ok || size > uint64(len(rest)) {
		return r, nil, errMalformed
	}
	r.bytes = rest[:size]
	return r, rest[size:], nil
}

func rowsIn(payload []byte) (rows []row, err error) {
	for len(payload) > 0 {
		var r row
		r, payload, err = cutRow(payload)
		rows = append(rows, r)
	}
	return rows, err
}

// frame returns the payload at an address, as the database has that.
func (s *Store) frame(address []byte) (at segment.Address, payload []byte, err error) {
	if err := record.Decode(address, &at); err != nil {
		return at, nil, err
	}
	payload, err = s.read(at)
	return at, payload, err
}

func (s *Store) rows(address []byte) (segment.File, []row, error) {
	at, payload, err := s.frame(address)
	if err != nil {
		return at.File, nil, err
	}
	rows, err := rowsIn(payload)
	return at.File, rows, err
}

// getFrame lends to read the payload of the frame that a key finds.
func (s *Store) getFrame(key []byte, read func(payload []byte) error) (found bool, _ error) {
	return s.get(key, func(address []byte) error {
		_, payload, err := s.frame(address)
		if err != nil {
			return err
		}
		return read(payload)
	})
}

// appendSeqs packs rising numbers by their differences.
func appendSeqs(to []byte, seqs []uint64) []byte {
	var last uint64
	for _, seq := range seqs {
		to, last = binary.AppendUvarint(to, seq-last), seq
	}
	return to
}

func seqsIn(packed []byte) (seqs []uint64) {
	var seq, step uint64
	for len(packed) > 0 {
		packed, _ = cutNumbers(packed, &step) // The database has checked it.
		seq += step
		seqs = append(seqs, seq)
	}
	return seqs
}
