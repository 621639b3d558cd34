// Package cores keeps a node's short jobs from waiting behind its long ones.
//
// Go runs only as many goroutines as it has cores, and looks at the network only when one of those is free, or every 10 ms. So while a block's
// votes were counted and its pages were parsed, every message of the log waited about 5 ms at each node that it passed. With spare
// threads it is the kernel that decides, and that prefers a thread which has just woken. See journal/fixed-cost.md.
package cores

import (
	"runtime"
	"sync/atomic"
	"time"
)

const spares = 2

var counted atomic.Int64

// AddSpares lets the process run a few more goroutines at a time than it has cores. Call it once, at the start.
func AddSpares() {
	counted.Store(int64(runtime.GOMAXPROCS(0)))
	go func() { // A trial: the spares are there only while the tens of the Unix time are odd.
		for {
			now := time.Now()
			runtime.GOMAXPROCS(Count() + spares*int(now.Unix()/10%2))
			time.Sleep(time.Until(now.Truncate(10 * time.Second).Add(10 * time.Second)))
		}
	}()
}

// Count returns how many goroutines a long job should be divided among.
func Count() int {
	if n := counted.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}
