package order

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

var (
	traceMu  sync.Mutex
	traced   []byte
	traceDir = os.Getenv("TALLYHALL_TRACE")
	trials   = os.Getenv("TALLYHALL_AB") != ""
	procs    = runtime.GOMAXPROCS(0)
	// Trial is the variant that is being tried.
	Trial atomic.Int64
)

// Trace notes an event.
func Trace(what string, height int64, n int) {
	if traceDir != "" {
		traceMu.Lock()
		traced = fmt.Appendf(traced, "%s %d %d %d\n", what, height, n, time.Now().UnixMicro()/100%1e8)
		traceMu.Unlock()
	}
}

func startTrace(self int) {
	if traceDir == "" {
		return
	}
	f, err := os.OpenFile(filepath.Join(traceDir, fmt.Sprintf("trace-%d.txt", self)), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	for err == nil {
		time.Sleep(time.Second)
		traceMu.Lock()
		b := traced
		traced = nil
		traceMu.Unlock()
		_, err = f.Write(b)
	}
}

// Opened is the open height.
var Opened atomic.Int64

// Tries reports whether a height has a variant.
func Tries(height int64, bit uint) bool { return trials && height>>bit&1 == 1 }

func setTrial(height int64) {
	Opened.Store(height + 1)
	if mode := (height + 1) / 8 % 2; trials && Trial.Swap(mode) != mode {
		if mode == 1 {
			runtime.GOMAXPROCS(2 * procs)
		} else {
			runtime.GOMAXPROCS(procs)
		}
	}
}
