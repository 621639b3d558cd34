package legacy

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

func TestAnOldRequestWithNoTextIsWellFormed(t *testing.T) {
	u := &unpacker{rest: append([]byte{byte(record.Cancel)}, "\x04acme\x01k\x01p\x02{}\x00\x00\x00\x07keys\x03sig"...)}
	if r := u.request(Format4); u.failed || r.Until != 7 || r.Check() != nil {
		t.Errorf("it is read as %+v: %v", r, r.Check())
	}
}
