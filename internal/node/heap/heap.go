// Package heap paces the garbage collector for a process that holds many small objects.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// A validator must stay within 2.5 GB. Its program and its databases' buffers take about 125 MB that the runtime does not count.
const (
	NodeGrowth = 400 // per cent
	NodeLimit  = 2200 << 20
)

// Tune lets the heap grow by a percentage between collections, but not past a
// limit in bytes. Until ctx ends, the limit gives way to a process that needs more,
// which would otherwise spend all its time collecting. GOGC or GOMEMLIMIT overrides both.
func Tune(ctx context.Context, growth int, limit int64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	preferHugePages(limit)
	debug.SetGCPercent(growth)
	go func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for tick := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-tick {
			metrics.Read(live)
			debug.SetMemoryLimit(max(limit, int64(live[0].Value.Uint64())*2))
		}
	}()
}
