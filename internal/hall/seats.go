package hall

import (
	"encoding/binary"
	"errors"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Seats are most of every vote record and checkpoint, so they are packed by hand.
// Each number is written as its difference from the seat before.
type Seats []Seat

const (
	seatCommitted = 1 << iota
	seatSalted
	seatDissents
	seatOverdue
	seatWithheld

	leastSeatBytes = 9
)

var errSeats = errors.New("malformed seats")

func (s *Seat) numbers() [6]int64 {
	return [...]int64{int64(s.Validator), int64(s.Committed), int64(s.Closed), int64(s.Revealed), int64(s.Since), int64(s.Due)}
}

func (s *Seat) setNumbers(n [6]int64) {
	s.Validator, s.Committed, s.Closed, s.Revealed = record.Validator(n[0]), uint64(n[1]), uint64(n[2]), uint64(n[3])
	s.Since, s.Due = Clock(n[4]), Clock(n[5])
}

// MarshalBinary is what [record.Encode] writes for seats.
func (seats Seats) MarshalBinary() ([]byte, error) {
	out := binary.AppendUvarint(make([]byte, 0, 24+48*len(seats)), uint64(len(seats)))
	var last [6]int64
	for i := range seats {
		s := &seats[i]
		for j, n := range s.numbers() {
			out, last[j] = binary.AppendVarint(out, n-last[j]), n
		}
		flags := len(out)
		out = append(out, 0, byte(s.Vote), byte(s.Trouble))
		if s.Overdue {
			out[flags] |= seatOverdue
		}
		if s.Withheld {
			out[flags] |= seatWithheld
		}
		if s.Commitment != (record.Commitment{}) {
			out[flags] |= seatCommitted
			out = append(out, s.Commitment[:]...)
		}
		if s.Salt != (record.Salt{}) {
			out[flags] |= seatSalted
			out = append(out, s.Salt[:]...)
		}
		if s.Dissent != nil {
			out[flags] |= seatDissents
			out = append(out, record.Encode(s.Dissent)...)
		}
	}
	return out, nil
}

// UnmarshalBinary is the inverse of [Seats.MarshalBinary].
func (seats *Seats) UnmarshalBinary(data []byte) (err error) {
	count, size := binary.Uvarint(data)
	if size <= 0 || count > uint64(len(data)/leastSeatBytes) {
		return errSeats
	}
	data, *seats = data[size:], nil
	if count > 0 {
		*seats = make(Seats, count)
	}
	var last [6]int64
	for i := 0; i < len(*seats) && err == nil; i++ {
		data, err = (*seats)[i].unpack(data, &last)
	}
	if err != nil || len(data) > 0 {
		return errSeats
	}
	return nil
}

func (s *Seat) unpack(data []byte, last *[6]int64) (rest []byte, _ error) {
	for j := range last {
		step, size := binary.Varint(data)
		if size <= 0 {
			return nil, errSeats
		}
		data, last[j] = data[size:], last[j]+step
	}
	whole := true
	fill := func(into []byte) {
		whole = whole && len(data) >= len(into)
		data = data[copy(into, data):]
	}
	var head [3]byte
	fill(head[:])
	s.setNumbers(*last)
	s.Overdue, s.Withheld = head[0]&seatOverdue != 0, head[0]&seatWithheld != 0
	s.Vote, s.Trouble = record.Vote(head[1]), record.Trouble(head[2])
	if head[0]&seatCommitted != 0 {
		fill(s.Commitment[:])
	}
	if head[0]&seatSalted != 0 {
		fill(s.Salt[:])
	}
	switch {
	case !whole:
		return nil, errSeats
	case head[0]&seatDissents != 0:
		return record.DecodeFirst(data, &s.Dissent)
	}
	return data, nil
}
