package hooks

import (
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

// Since returns a scenario's clock. Time 0 is only fixed once the network is
// up, so the clock stands at 0 until a file gives it, in Unix milliseconds.
func Since(file string) func() time.Duration {
	var start atomic.Int64
	return func() time.Duration {
		if start.Load() == 0 {
			text, _ := os.ReadFile(file)
			millis, err := strconv.ParseInt(string(text), 10, 64)
			if err != nil {
				return 0
			}
			start.Store(millis)
		}
		return max(0, time.Since(time.UnixMilli(start.Load())))
	}
}
