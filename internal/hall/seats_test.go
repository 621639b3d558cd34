package hall

import (
	"reflect"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

var fullSeat = Seat{
	Validator: 399, Committed: 1 << 40, Closed: 7, Revealed: 8, Commitment: record.Commitment{1}, Salt: record.Salt{2},
	Vote: record.Moved, Dissent: &record.Dissent{Field: "hours", Answer: []byte("{}")}, Trouble: record.Busy, Since: 9, Due: 10, Overdue: true, Withheld: true,
}

func TestSeatsAreEncodedWhole(t *testing.T) {
	for field, value := range reflect.ValueOf(fullSeat).Fields() {
		if field.IsExported() && value.IsZero() {
			t.Errorf("%s is missing from this test, and perhaps from the encoding", field.Name)
		}
	}
	for _, seats := range []Seats{nil, {fullSeat, {}, fullSeat, {Validator: 3, Committed: 2}}} {
		var got Seats
		if err := record.Decode(record.Encode(seats), &got); err != nil || !reflect.DeepEqual(got, seats) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}

func FuzzSeats(f *testing.F) {
	whole, _ := Seats{fullSeat, {}}.MarshalBinary()
	for cut := range len(whole) + 1 {
		f.Add(whole[:cut])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var seats, again Seats
		if seats.UnmarshalBinary(data) != nil {
			return
		}
		if err := record.Decode(record.Encode(seats), &again); err != nil || !reflect.DeepEqual(seats, again) {
			t.Errorf("%+v came back as %+v, %v", seats, again, err)
		}
	})
}
