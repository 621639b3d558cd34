//go:build !race

package heap

import (
	"runtime"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// The monitor is the only thread that runs no goroutine. So this holds every thread that does, until the runtime has had to start more.
func TestNoGoroutineRunsOnTheThreadThatIsTakenForTheMonitor(t *testing.T) {
	monitor := monitorThread()
	if monitor == "" {
		t.Skip("there is no list of threads")
	}
	threads := runtime.GOMAXPROCS(0) + 16 // more than it has so far
	var holding, all sync.WaitGroup
	holding.Add(threads)
	for range threads {
		all.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if strconv.Itoa(unix.Gettid()) == monitor {
				t.Errorf("thread %s is not the monitor", monitor)
			}
			holding.Done()
			holding.Wait()
		})
	}
	all.Wait()
}
