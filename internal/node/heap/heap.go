// Package heap tunes the runtime, and above all its collector, for a process that holds many small objects.
package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// A validator must stay within 2.5 GB. Its stacks, its program, its databases' buffers and the gaps in its heap take about 450 MB of that.
const (
	NodeGrowth = 200 // per cent
	NodeLimit  = 1750 << 20
)

// A plan says how large the heap may be when it is collected.
type plan struct {
	growth      int64 // per cent of what is live
	least, most int64 // bytes
}

// goal gives way to a process that needs more than the most, which would otherwise spend all its time collecting.
func (p plan) goal(live int64) int64 {
	const leastGrowth = 50 // per cent
	return max(min(max(live+live*p.growth/100, p.least), p.most), live+live*leastGrowth/100)
}

// Tune lets the heap grow by a percentage between collections, but not past a limit in bytes, until ctx ends. GOGC or GOMEMLIMIT overrides it.
func Tune(ctx context.Context, growth int, limit int64) {
	plan{growth: int64(growth), most: limit}.follow(ctx)
}

// TuneNode is [Tune] for a node among so many validators. It also takes at once the memory that such a network needs at its peak. The first
// touch of a page is slow, above all in a virtual machine, and a heap that grew with the load would pay for that at the worst time.
//
// A node that serves no profiler has no use for samples of its allocations, and takes none.
func TuneNode(ctx context.Context, validators int, isProfiled bool) {
	if !isProfiled {
		runtime.MemProfileRate = 0
	}
	planFor(validators).follow(ctx)
}

func planFor(validators int) plan {
	const fullSize = 400 // validators
	return plan{growth: NodeGrowth, least: NodeLimit / fullSize * int64(min(validators, fullSize)), most: NodeLimit}
}

// follow sets no memory limit, near which the runtime keeps giving back pages that it must soon touch again.
func (p plan) follow(ctx context.Context) {
	calmMonitor()
	go keepHuge(ctx)
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	prepare(p.most+p.most/8, p.least) // An eighth is for stacks and gaps.
	debug.SetGCPercent(int(p.growth))
	go func() {
		const leastLive = 4 << 20 // The runtime takes its percentage of no less.
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
		bytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
		for set, tick := p.growth, time.Tick(100*time.Millisecond); ctx.Err() == nil; <-tick {
			metrics.Read(samples)
			live := max(bytes(0)+bytes(1)+bytes(2), leastLive)
			// Each setting stops the world, which on a crowded machine waits for threads that have no core. These change once a collection.
			if percent := 100 * (p.goal(live) - live) / live; percent != set {
				debug.SetGCPercent(int(percent))
				set = percent
			}
		}
	}()
}
