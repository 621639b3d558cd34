package webhook

import (
	"context"
	"slices"
	"sync"
	"time"
)

// brisk is how soon a reply must come to show that its receiver could take more at once.
const brisk = receiverLate / 4

// A window limits the requests that are open at one receiver to what it answers in time. With more, each would
// wait in the receiver's queue behind those that were given up, and none would ever be answered in time again.
// It is safe for concurrent use.
type window struct {
	mu         sync.Mutex
	size, open int
	waiting    []chan struct{} // oldest first
}

// enter waits for a place. After an error the window is of no more use.
func (w *window) enter(ctx context.Context) error {
	admitted := make(chan struct{})
	w.mu.Lock()
	w.waiting = append(w.waiting, admitted)
	w.admit()
	w.mu.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *window) leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open--
	w.admit()
}

// note learns from how long a request took, before it leaves. One that was late all alone says nothing of how many are too many.
func (w *window) note(took time.Duration, taken bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case taken && took < brisk:
		w.size = min(w.size+1, maxPosting+maxBorrowed)
	case took >= receiverLate && w.open > 1:
		w.size = max(w.size/2, 1)
	}
}

func (w *window) admit() {
	for ; w.open < w.size && len(w.waiting) > 0; w.open++ {
		close(w.waiting[0])
		w.waiting = slices.Delete(w.waiting, 0, 1)
	}
}
