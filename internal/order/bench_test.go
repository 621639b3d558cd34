//go:build unix

package order

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkLatency measures the time from Append to Block on the same node,
// with real disks and default settings. An iteration is one second of load:
//
//	go test -run '^$' -bench Latency -benchtime 15x ./internal/order
func BenchmarkLatency(b *testing.B) {
	for _, load := range []struct {
		name                     string
		size, dead, bytesASecond int
	}{
		{"7", 7, 0, 200e3},
		{"40", 40, 0, 200e3},
		{"40_heavy", 40, 0, 2e6},
		{"40_one_dead", 40, 1, 200e3},
		{"40_third_dead", 40, 13, 200e3},
		{"80", 80, 0, 500e3},
	} {
		b.Run(load.name, func(b *testing.B) {
			c := newCluster(b, load.size)
			for i := range c.configs {
				c.configs[i].Pace, c.disks[i] = 0, vfs.Default
			}
			c.run().stop(c.all()[load.size-load.dead:]...)
			measure(b, c.nodes[:load.size-load.dead], load.bytesASecond)
		})
	}
}

func measure(b *testing.B, nodes []*Comet, bytesASecond int) {
	const entriesASecond = 10 // from each node
	ctx, stop := context.WithCancel(context.Background())
	start, firstHeight, firstCPU := time.Now(), nodes[0].Head(), cpuTime()
	latencies := make([][]time.Duration, len(nodes))
	var wg sync.WaitGroup
	for i, node := range nodes {
		wg.Go(func() {
			time.Sleep(time.Second / entriesASecond * time.Duration(i) / time.Duration(len(nodes)))
			for sleep(ctx, time.Second/entriesASecond) {
				entry := make([]byte, bytesASecond/entriesASecond/len(nodes))
				rand.Read(entry)
				binary.BigEndian.PutUint64(entry, uint64(i))
				binary.BigEndian.PutUint64(entry[8:], uint64(time.Since(start)))
				if err := node.Append(entry); err != nil {
					b.Error(err)
				}
			}
		})
		wg.Go(func() {
			for height := firstHeight + 1; ctx.Err() == nil; height++ {
				block, _ := node.Block(ctx, height)
				for _, entry := range block.Entries {
					if binary.BigEndian.Uint64(entry) == uint64(i) {
						latencies[i] = append(latencies[i], time.Since(start)-time.Duration(binary.BigEndian.Uint64(entry[8:])))
					}
				}
			}
		})
	}
	for b.Loop() {
		time.Sleep(time.Second)
	}
	stop()
	wg.Wait()

	all, elapsed := slices.Sorted(slices.Values(slices.Concat(latencies...))), time.Since(start)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(all[len(all)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(all[len(all)*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(elapsed.Milliseconds())/float64(nodes[0].Head()-firstHeight), "ms/block")
	b.ReportMetric(float64(cpuTime()-firstCPU)/float64(elapsed)/float64(len(nodes)), "cores/node")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
