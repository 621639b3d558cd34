//go:build race

package virtual

import (
	"runtime"
	"sync"
)

const racing = true

var threads struct {
	sync.Mutex
	tests int // that are running in virtual time
	usual int
}

// spareTheRaceDetector runs Go code on one thread until done is called. Go 1.26 gives all the timers of a test in virtual
// time one context of the detector, and crashes if two threads use it at once (https://go.dev/issue/78156).
// The detector still finds races, since it looks at what orders two accesses, and not at whether they overlap.
func spareTheRaceDetector() (done func()) {
	threads.Lock()
	defer threads.Unlock()
	if threads.tests++; threads.tests == 1 {
		threads.usual = runtime.GOMAXPROCS(1)
	}
	return func() {
		threads.Lock()
		defer threads.Unlock()
		if threads.tests--; threads.tests == 0 {
			runtime.GOMAXPROCS(threads.usual)
		}
	}
}
