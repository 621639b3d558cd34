package certificate

import (
	"encoding/binary"
	"errors"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Seats are most of every record, so they are packed by hand. Each number is
// written as its difference from the seat before.
type Seats []Seat

type seatNumbers [6]int64

var errSeats = errors.New("malformed seats")

// MarshalBinary is what [record.Encode] writes for seats.
func (seats Seats) MarshalBinary() ([]byte, error) {
	return seats.AppendPacked(make([]byte, 0, 24+40*len(seats))), nil
}

// AppendPacked implements [record.Packer].
func (seats Seats) AppendPacked(out []byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(seats)))
	var last seatNumbers
	for i := range seats {
		s := &seats[i]
		for j, n := range (seatNumbers{int64(s.Validator), int64(s.Trouble), int64(s.Vote), int64(s.Committed), int64(s.Closed), int64(s.Revealed)}) {
			out, last[j] = binary.AppendVarint(out, n-last[j]), n
		}
		if s.Committed > 0 {
			out = append(out, s.Commitment[:]...)
		}
		if s.Revealed > 0 {
			out = append(out, s.Salt[:]...)
		}
	}
	return out
}

// UnmarshalBinary is the inverse of [Seats.MarshalBinary].
func (seats *Seats) UnmarshalBinary(data []byte) error {
	count, size := binary.Uvarint(data)
	if size <= 0 || count > uint64(len(data)/len(seatNumbers{})) {
		return errSeats
	}
	data, *seats = data[size:], nil
	var n seatNumbers
	whole := true
	fill := func(into []byte, present bool) {
		if present {
			whole = whole && len(data) >= len(into)
			data = data[copy(into, data):]
		}
	}
	for range count {
		for j := range n {
			step, size := binary.Varint(data)
			if size <= 0 {
				return errSeats
			}
			data, n[j] = data[size:], n[j]+step
		}
		s := Seat{Validator: record.Validator(n[0]), Trouble: record.Trouble(n[1]), Vote: uint16(n[2]), Committed: uint64(n[3]), Closed: uint64(n[4]), Revealed: uint64(n[5])}
		fill(s.Commitment[:], s.Committed > 0)
		fill(s.Salt[:], s.Revealed > 0)
		*seats = append(*seats, s)
	}
	if !whole || len(data) > 0 {
		return errSeats
	}
	return nil
}
