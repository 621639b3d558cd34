package record

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
)

// One byte of null would decode as a whole record, and cost every node the work of one.
func TestABatchOfNullsIsMalformed(t *testing.T) {
	const nulls = 500_000
	for field := byte(1); field <= 7; field++ {
		list := binary.BigEndian.AppendUint32([]byte{0xa3, field, 0x9a}, nulls)
		body := slices.Concat(list, bytes.Repeat([]byte{0xf6}, nulls), []byte{8, 0, 9, 0})
		message := Hash("batch", network[:], body)
		if batch, err := Open(append(ed25519.Sign(signers[0], message[:]), body...), network, keys); !errors.Is(err, ErrMalformed) {
			t.Errorf("field %d: got %d records", field, batch.Len())
		}
	}
}
