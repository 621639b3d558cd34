package outbox

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A window is how many bytes of requests may be on their way to the log. An offer that reaches a proposer after its turn
// is lost, so an entry that is too large for this node's uplink would never arrive, and nor would the votes behind it.
// As in TCP, the window doubles while it is full and batches come back promptly, and halves when they are late.
type window struct {
	size, used int
	isFull     bool // requests were left waiting
}

const (
	leastWindow, firstWindow, mostWindow = 16 << 10, 64 << 10, 8 << 20

	// A batch is prompt if it keeps to either bound, and late if it passes both.
	promptBlocks, promptTime = 4, 500 * time.Millisecond
	lateBlocks, lateTime     = 8, time.Second
)

// load is how much of a window some requests use. An appeal never waits, and no one request holds up all the others.
func (w *window) load(requests ...record.Request) (bytes int) {
	for i := range requests {
		if requests[i].Kind != record.Appeal {
			bytes += min(requests[i].Size(), w.size/2)
		}
	}
	return bytes
}

// admit divides requests into those that may leave and those that must wait, each in order.
func (w *window) admit(requests []record.Request) (leave, wait []record.Request) {
	leave, room := requests[:0], w.size-w.used
	for _, r := range requests {
		if bytes := w.load(r); room > 0 || bytes == 0 {
			leave, room = append(leave, r), room-bytes
		} else {
			wait = append(wait, r)
		}
	}
	w.isFull = len(wait) > 0
	return leave, wait
}

// learn takes in how long a flight has been away, at a height.
func (w *window) learn(f *flight, height uint64) {
	switch took := time.Since(f.sent); {
	case height > f.height+lateBlocks && took > lateTime:
		w.size = max(w.size-max(f.load/2, w.size/8), leastWindow)
	case w.isFull && (height <= f.height+promptBlocks || took <= promptTime):
		w.size = min(w.size+f.load, mostWindow)
	}
}
