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
