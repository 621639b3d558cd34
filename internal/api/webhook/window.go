package webhook

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// brisk is how soon a reply must come to show that its receiver could take more at once.
const brisk = receiverLate / 4

const firstCalm, mostDoublings = 4, 7 // of [window.calm]

const usualOver = 16 // about so many replies make up a receiver's usual time

// A window limits the requests that are open at one receiver to what it answers in time. With more, each would
// wait in the receiver's queue behind those that were given up, and none would ever be answered in time again.
// It is safe for concurrent use.
type window struct {
	mu         sync.Mutex
	size, open int
	waiting    []chan struct{} // oldest first

	slow        int           // replies since the last timeout that were in time, but not brisk
	usual       time.Duration // a moving mean of those
	failedTries int           // to grow on such replies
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
	case taken:
		w.regrow(took)
	case took >= receiverLate && w.open > 1:
		if w.slow >= w.calm() {
			w.failedTries++
		}
		w.size, w.slow, w.usual = max(w.size/2, 1), 0, 0
	}
	if w.size >= maxPosting {
		w.slow, w.failedTries = 0, 0
	}
}

// regrow tries whether a receiver that is slow would be no slower with more at once.
func (w *window) regrow(took time.Duration) {
	w.slow++
	w.usual = (cmp.Or(w.usual, took)*(usualOver-1) + took) / usualOver
	if w.slow >= w.calm() && took <= w.usual*5/4 && w.size < maxPosting {
		w.size++
	}
}

// calm is how many slow replies come before such a try. Each costs a receiver that works in series some timeouts, so they get rarer.
func (w *window) calm() int { return firstCalm << min(w.failedTries, mostDoublings) }

func (w *window) admit() {
	for ; w.open < w.size && len(w.waiting) > 0; w.open++ {
		close(w.waiting[0])
		w.waiting = slices.Delete(w.waiting, 0, 1)
	}
}
