package store

import (
	"sync"
	"sync/atomic"
)

// readers lets a file be deleted once nobody can still hold a key that finds it. No reader ever waits,
// as one would behind a writer that itself waits for a slow reader of the archive.
type readers struct{ current atomic.Pointer[sync.RWMutex] }

// enter returns what the reader must RUnlock.
func (r *readers) enter() *sync.RWMutex {
	for {
		if generation := r.current.Load(); generation.TryRLock() {
			return generation
		}
	}
}

// await returns once all who had entered have left.
func (r *readers) await() { r.current.Swap(new(sync.RWMutex)).Lock() }
