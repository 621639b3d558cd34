package certificate

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

func TestAHearingIsEncodedOnceAndEveryByteOfItIsSealed(t *testing.T) {
	shared := &Hearing{ID: 7, Seats: Seats{{Validator: 3}}}
	worded := Round{Hearing: &Hearing{ID: 8}, Wordings: []Wording{{Hearing: &Hearing{ID: 9}}}}
	var encoder Encoder
	var first *byte
	for _, q := range []*Question{{}, {Rounds: []Round{{Hearing: shared}, worded}}, {Rounds: []Round{{Hearing: shared}}}, {}} {
		head, parts := encoder.Encode(q)
		whole, digest := Encode(q)
		if again, err := Decode(whole); !reflect.DeepEqual(again, q) || !bytes.HasPrefix(whole, head) {
			t.Fatalf("%+v came back as %+v, %v", q, again, err)
		}
		if len(parts) > 1 {
			first = &parts[0].Bytes[0]
		} else if len(parts) == 1 && &parts[0].Bytes[0] != first {
			t.Error("the hearing was encoded again")
		}
		result := record.Result{Record: digest}
		if !result.Covers(whole) || result.Covers(append(slices.Clone(whole), 0)) {
			t.Fatal("a result must cover its record, and nothing more")
		}
		for i := range whole {
			changed := slices.Clone(whole)
			changed[i]++
			if result.Covers(changed) || result.Covers(whole[:i]) {
				t.Fatalf("byte %d of %d is not sealed", i, len(whole))
			}
		}
	}
}

// A restored node shares hearings otherwise than one that has run on, and must write the same checkpoint.
func TestASeriesHasEachHearingOnceHoweverItIsShared(t *testing.T) {
	hearing := &Hearing{ID: 7, Seats: Seats{{Validator: 3}}}
	write := func(hearings ...*Hearing) (encoded []byte) {
		var series Series
		for i, h := range hearings {
			encoded = series.Append(encoded, &Question{Position: uint64(i), Rounds: []Round{{Hearing: h}}})
		}
		return encoded
	}
	frozen := hearing.Frozen()
	rest := write(frozen, frozen, frozen)
	if !bytes.Equal(rest, write(hearing, hearing.Clone(), hearing.Frozen())) || bytes.Count(rest, record.Encode(hearing)) != 1 {
		t.Fatalf("it is written as %x", rest)
	}
	var series Series
	for i := range uint64(3) {
		q, after, err := series.Cut(rest)
		if err != nil || q.Position != i || !reflect.DeepEqual(q.Rounds[0].Hearing, hearing) {
			t.Fatalf("question %d came back as %+v, %v", i, q, err)
		}
		rest = after
	}
}
