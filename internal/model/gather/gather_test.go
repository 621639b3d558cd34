package gather

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// pipes runs a story about both ends of a pipe, in which each read sees one write.
func pipes(t *testing.T, story func(t *testing.T, near, far net.Conn)) {
	virtual.Bubble(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		story(t, Writes(near), far)
	})
}

func TestCloseWritesArriveAsOne(t *testing.T) {
	pipes(t, func(t *testing.T, near, far net.Conn) {
		got := make([]byte, 100)
		for range 2 {
			io.WriteString(near, "head ")
			io.WriteString(near, "body")
			if n, err := far.Read(got); string(got[:n]) != "head body" {
				t.Errorf("got %q, %v", got[:n], err)
			}
		}
	})
}

func TestClosingLosesNothing(t *testing.T) {
	pipes(t, func(t *testing.T, near, far net.Conn) {
		io.WriteString(near, "last words")
		go near.Close()
		if got, err := io.ReadAll(far); string(got) != "last words" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestDeafPeerHoldsUpTheWriterButNotClose(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	near = Writes(near)
	go func() {
		far.Read(make([]byte, 1))
		near.Close()
	}()
	if _, err := near.Write(make([]byte, maxHeld)); err == nil {
		t.Error("it holds more than its bound")
	}
}

func TestFailedWriteEndsTheWaitForAReply(t *testing.T) {
	pipes(t, func(t *testing.T, near, _ net.Conn) {
		near.SetWriteDeadline(time.Now())
		io.WriteString(near, "question")
		_, unread := near.Read(make([]byte, 1))
		if _, unwritten := io.WriteString(near, "another"); unread == nil || unwritten == nil {
			t.Errorf("got %v and %v", unread, unwritten)
		}
	})
}
