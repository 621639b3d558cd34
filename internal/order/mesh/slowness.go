package mesh

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

const (
	nap         = 100 * time.Millisecond
	mostStretch = 10
)

// slowness follows how long this process takes to get back to work after a nap.
//
// A process that is short of a processor is late to every link, and would take that for its peers' silence. The handshakes
// that follow cost it more, and run out of time too, so that no link lasts. So its limits on time grow as it slows.
// Where there are processors to spare, that changes nothing.
type slowness struct {
	naps [8]time.Duration // by how much the latest ran over, oldest first; for note alone
	late atomic.Int64     // their mean
}

func (s *slowness) watch(ctx context.Context) {
	for {
		began := time.Now()
		select {
		case <-ctx.Done():
			return
		case <-time.After(nap):
		}
		runtime.Gosched() // A timer puts its goroutine first, and a socket does not.
		s.note(time.Since(began) - nap)
	}
}

// note leaves the longest out, since one pause is no want of processors.
func (s *slowness) note(late time.Duration) {
	copy(s.naps[:], s.naps[1:])
	s.naps[len(s.naps)-1] = late
	sum := -slices.Max(s.naps[:])
	for _, d := range s.naps {
		sum += d
	}
	s.late.Store(int64(sum) / int64(len(s.naps)-1))
}

func (s *slowness) stretch(d time.Duration) time.Duration {
	return d * min(1+time.Duration(s.late.Load())/nap, mostStretch)
}

// Stretch lengthens a limit on a peer's time, or a pause between calls, while this process is short of a processor.
func (m *Mesh) Stretch(d time.Duration) time.Duration { return m.slowness.stretch(d) }

// Stretch is that of the link's mesh.
func (l *Link) Stretch(d time.Duration) time.Duration { return l.slowness.stretch(d) }
