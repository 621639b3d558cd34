package legacy

import (
	"iter"
	"reflect"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// sortedRows is a shelf that can only be read in order.
type sortedRows struct {
	shelving.Shelf
	rows []row
}

func (s sortedRows) From(first []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, r := range s.rows {
			if string(r.Key) >= string(first) && !yield(r.Key, r.Value) {
				return
			}
		}
	}
}

func TestAnUnfinishedSweepNamesThePoliciesThatLeftItsTopic(t *testing.T) {
	const height = 20
	shelf := sortedRows{rows: []row{
		{Key: []byte("aspayer\x00storm\x00"), Value: record.Encode([]any{"payer", "storm", nil, nil, nil, nil, "left", "topic", "", 0, 0, false, height})},
		{Key: []byte("attopic\x00earlier"), Value: record.Encode([]int{height - 1, 0})},
		{Key: []byte("attopic\x00left"), Value: record.Encode([]int{height, 2})},
		{Key: []byte("attopic\x00stayed"), Value: []byte{1}},
		{Key: []byte("attopix\x00other"), Value: record.Encode([]int{height, 0})},
	}}
	var got *stream.Sweep
	err := (&Checkpoint{format: Format6, shelf: shelf}).Stream(func(e stream.Entry) error {
		got, _ = e.(*stream.Sweep)
		return nil
	})
	want := &stream.Sweep{
		Submission: record.Submission{App: "payer", Key: "storm"}, Contract: "left", Height: height,
		Left: []stream.Departure{{Contract: "left", Height: height, Moves: 2}}, Stayed: "stayed",
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestASweepOfFormat5HasNoHeight(t *testing.T) {
	stored := record.Encode([]any{"payer", "storm", nil, nil, nil, nil, "p", "topic", "", 3, 0, false})
	var got *stream.Sweep
	s := &streaming{Checkpoint: &Checkpoint{format: Format5}, take: func(e stream.Entry) error {
		got, _ = e.(*stream.Sweep)
		return nil
	}}
	if s.giveSweep(nil, stored); s.err != nil || got.Asked != 3 || got.Height != 0 {
		t.Errorf("got %+v, %v", got, s.err)
	}
}
