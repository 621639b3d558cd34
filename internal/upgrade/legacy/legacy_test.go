package legacy

import (
	"crypto/ed25519"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A liar can put anything on the log, and a later release can seal a record of any layout.
func FuzzOtherBytesAreRefusedWithoutAPanic(f *testing.F) {
	f.Add(record.Encode([]any{nil, nil, []any{1}}))
	f.Add(append(make([]byte, ed25519.SignatureSize), batchVersions[Format4], 0, 9, hasReveals|hasShares, 0xff, 0xff, 0xff, 0x7f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if q, err := Record(data); (q == nil) == (err == nil) {
			t.Errorf("got %v and %v", q, err)
		}
		if q, err := Record5(data); q == nil && err == nil {
			t.Error("got neither a record nor an error")
		}
		if heights := ReadEntry(Format4, data, record.Network{}, nil).Heights; heights != nil {
			t.Errorf("an entry that no validator signed has shares of %v", heights)
		}
	})
}

func TestEachRevisionBelongsToThePeriodThatItGoesOnFrom(t *testing.T) {
	c := contract{History: []revision{
		{Kind: record.Create, From: 0}, {Kind: record.Amend, From: 10},
		{Kind: record.Renew, From: 100}, {Kind: record.Amend, From: 110},
		{Kind: record.Cancel, From: 50}, {Kind: record.Amend, From: 40},
	}}
	for i, want := range []int{0, 0, 2, 2, 0, 0} {
		if got := c.periodOf(i); got != want {
			t.Errorf("revision %d is in the period of %d, not %d", i, got, want)
		}
	}
}
