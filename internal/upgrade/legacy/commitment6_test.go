package legacy

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// The release of rules 4 made these. The longer vote takes two pads.
func TestACommitmentOfRules4IsThatOfItsRelease(t *testing.T) {
	for size, want := range map[int]string{3: "81ad4e77ec165e62a4b79c96bd7e3132", 40: "f98a9d33398d672c3221cd9e63d2fce7"} {
		got := Commitment6(record.Voter{Draw: record.Digest{1}, Hearing: 2, Validator: 3}, bytes.Repeat([]byte{7}, size), record.Salt{4})
		if hex.EncodeToString(got[:]) != want+"0000" {
			t.Errorf("a vote of %d bytes has the commitment %x, want %s and zeros", size, got, want)
		}
	}
}
