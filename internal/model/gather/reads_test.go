package gather

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestOnlyBytesThatWereWaitedForCauseAPause(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		go func() {
			time.Sleep(time.Second)
			theirs.Write(make([]byte, 1<<20))
			time.Sleep(time.Second)
			theirs.Close()
		}()
		pauses := 0
		if n, err := io.Copy(io.Discard, Reads(ours, func() { pauses++ })); n != 1<<20 || err != nil || pauses != 1 {
			t.Errorf("read %d bytes with %d pauses, %v", n, pauses, err)
		}
	})
}
