package errand

import (
	"sync/atomic"
	"time"
)

const (
	period = 40 * time.Millisecond
	crowd  = 24 // errands under way, with fewer of which hardly two would end in one period
)

// A Beat has errands that end at scattered moments go on together.
//
// Work that comes every few milliseconds finds the processor asleep and its caches filled with other things,
// and takes twice as long as the same work done back to back. The zero value is ready, and safe for concurrent use.
type Beat struct{ underWay atomic.Int64 }

// Begin counts an errand until [Beat.End].
func (b *Beat) Begin() { b.underWay.Add(1) }

// End undoes one [Beat.Begin].
func (b *Beat) End() { b.underWay.Add(-1) }

// Wait sleeps until the next beat, if many errands are under way. All Beats keep the same time.
func (b *Beat) Wait() {
	if b.underWay.Load() >= crowd {
		time.Sleep(period - time.Duration(time.Now().UnixNano())%period)
	}
}
