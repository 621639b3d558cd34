package record

import (
	"bytes"
	"reflect"
	"testing"
)

func unpack(packed []byte) *Batch { return (*Room)(nil).unpack(packed) }

func TestABatchInARoomHasNothingOfTheLast(t *testing.T) {
	hidden := func(b byte, size int) []byte { return bytes.Repeat([]byte{b}, size) }
	full := (&Batch{Records: Records{
		Commits: []Commit{
			{Hearing: 1, Hidden: hidden(1, leastHidden+hiddenStep), Articles: hidden(2, leastKnown), Hint: &Hint{Pays: true}},
			{Hearing: 2, Hidden: hidden(3, leastHidden)},
		},
		Reveals: []Reveal{{Hearing: 3, Read: 5, Explanation: &Explanation{Wording: []byte("{}")}}},
	}}).pack(nil)
	bare := (&Batch{Records: Records{
		Commits: []Commit{{Hearing: 4, Hidden: hidden(4, leastHidden)}, {Hearing: 5, Hidden: hidden(5, leastHidden+hiddenStep)}},
		Reveals: []Reveal{{Hearing: 6}},
	}}).pack(nil)

	var room Room
	var first *Commit
	for block, batches := range [][][]byte{{full, full}, {full, bare}, {bare, full}, {bare, full, full, bare, bare}} {
		var got, want []*Batch
		for _, packed := range batches {
			got, want = append(got, room.unpack(packed)), append(want, unpack(packed))
		}
		if !reflect.DeepEqual(got, want) || want[0] == nil {
			t.Errorf("block %d has other batches in a room", block)
		}
		if block > 1 && &got[0].Commits[0] != first {
			t.Errorf("block %d does not have the memory of the last", block)
		}
		first = &got[0].Commits[0]
		room.Reset()
	}
}
