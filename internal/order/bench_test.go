//go:build unix

package order

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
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

// BenchmarkDebugLine measures what consensus does after each prevote of 400 validators.
func BenchmarkDebugLine(b *testing.B) {
	var validators []*types.Validator
	for range 400 {
		validators = append(validators, types.NewValidator(cmted.GenPrivKey().PubKey(), 1))
	}
	prevotes := types.NewVoteSet("log", 1, 0, cmtproto.PrevoteType, types.NewValidatorSet(validators))
	describe := func(b *testing.B) {
		for b.Loop() {
			_ = prevotes.StringShort()
		}
	}
	b.Run("with_bitmap", describe)
	discardBitmap(prevotes)
	b.Run("without", describe)
}

// BenchmarkDisk writes heights of 1 MB as consensus does: the block twice, and three syncs.
func BenchmarkDisk(b *testing.B) {
	cfg := diskConfig
	cfg.Dir = b.TempDir()
	d, err := openDisk(cfg, vfs.Default)
	if err != nil {
		b.Fatal(err)
	}
	defer d.close()
	block, firstCPU, firstWritten := make([]byte, 1<<20), cpuTime(), bytesWritten()
	rand.Read(block)
	var heights []time.Duration
	for b.Loop() {
		began := time.Now()
		d.Write(block)
		err := d.sync()
		d.Write(block[:64<<10])
		if err := errors.Join(err, d.sync(), d.appendBlock(block)); err != nil {
			b.Fatal(err)
		}
		heights = append(heights, time.Since(began))
		time.Sleep(10 * time.Millisecond)
	}
	slices.Sort(heights)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(heights[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(heights[b.N*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric((cpuTime()-firstCPU).Seconds()*1e3/float64(b.N), "cpu-ms/height")
	b.ReportMetric(float64(bytesWritten()-firstWritten)/float64(b.N*len(block)), "written/byte")
}

func bytesWritten() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return int64(usage.Oublock) * 512
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
