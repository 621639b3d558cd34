package legacy

import (
	"crypto/ed25519"
	"os"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// The release of format 6 packed this entry. It has every kind of record and remark, and an appeal between two asks of one bundle.
func TestAnEntryOfFormat6IsRead(t *testing.T) {
	entry, err := os.ReadFile("testdata/full-entry-6.bin")
	if err != nil {
		t.Fatal(err)
	}
	keys := []ed25519.PublicKey{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)}
	e := ReadEntry(Format6, entry, record.Network{}, keys)
	if len(e.Requests) != 3 || !e.Reads || !slices.Equal(e.Heights, []uint64{6}) {
		t.Fatalf("got %+v", e)
	}
	for _, r := range e.Requests {
		if !r.SignedBy(record.Network{}, keys[0]) {
			t.Errorf("%+v has lost its signature", r)
		}
	}
	for i := range entry {
		spoilt := slices.Clone(entry)
		if spoilt[i] ^= 1; ReadEntry(Format6, spoilt, record.Network{}, keys).Requests != nil {
			t.Errorf("it is read with byte %d changed", i)
		}
	}
}
