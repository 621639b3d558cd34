package order

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkTrades runs 40 validators with one setting changed at a time:
//
//	go test -run '^$' -bench Trades -benchtime 5x ./internal/order
func BenchmarkTrades(b *testing.B) {
	const size, light, heavy = 40, 200e3, 2e6
	run := func(name string, dead, bytesASecond int, set func(*Config)) {
		b.Run(name, func(b *testing.B) {
			c := newCluster(b, size)
			for i := range c.configs {
				c.configs[i].Pace, c.disks[i] = 0, vfs.Default
				set(&c.configs[i])
			}
			c.run().stop(c.all()[size-dead:]...)
			began, read := time.Now(), bytesRead()
			measure(b, c.nodes[:size-dead], bytesASecond)
			b.ReportMetric(float64(bytesRead()-read)/1e3/time.Since(began).Seconds()/float64(size-dead), "kB/s/node")
		})
	}
	for _, load := range []struct {
		name               string
		dead, bytesASecond int
	}{{"light", 0, light}, {"heavy", 0, heavy}, {"4_dead", 4, light}, {"13_dead", 13, light}} {
		run("straight_"+load.name, load.dead, load.bytesASecond, func(*Config) {})
		run("flood_"+load.name, load.dead, load.bytesASecond, func(c *Config) { c.Flood = true })
	}
	for _, peers := range []int{4, 8, 12} {
		run(fmt.Sprint("peers_", peers), 0, light, func(c *Config) { c.Peers = peers })
	}
	for _, peers := range []int{4, 8} {
		run(fmt.Sprint("peers_", peers, "_13_dead"), 13, light, func(c *Config) { c.Peers = peers })
	}
	for _, pace := range []time.Duration{50, 200, 400} {
		run(fmt.Sprint("pace_", int(pace)), 0, light, func(c *Config) { c.Pace = pace * time.Millisecond })
	}
}

// bytesRead is what the process has read, which here is nearly all from sockets.
func bytesRead() (n int64) {
	stats, _ := os.ReadFile("/proc/self/io")
	fmt.Sscanf(string(stats), "rchar: %d", &n)
	return n
}
