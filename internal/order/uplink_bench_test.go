//go:build linux

package order

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// BenchmarkUplinks measures how fast real logs spread a block when each can send only so
// much, which loopback hides. Each answers a block with its part of the next. An iteration is a block:
//
//	go test -run '^$' -bench Uplinks -benchtime 40x ./internal/order
func BenchmarkUplinks(b *testing.B) {
	for _, network := range []struct {
		name                           string
		size, blockBytes, bytesASecond int
		delay                          func(a, b int) time.Duration // each way
	}{
		{"40_near", 40, 1e6, 10e6, apart(0)},
		{"40_far", 40, 1e6, 10e6, apart(40 * time.Millisecond)},
		{"40_far_light", 40, 100e3, 100e6, apart(40 * time.Millisecond)},
		{"60_regions", 60, 1e6, 100e6, inThreeRegions},
	} {
		b.Run(network.name, func(b *testing.B) {
			c, sent, failed := newCluster(b, network.size), new(atomic.Int64), new(failedRounds)
			var uplinks []uplink
			for i := range c.configs {
				c.configs[i].Pace, c.disks[i] = 0, vfs.Default
				uplinks = append(uplinks, uplink{rate.NewLimiter(rate.Limit(network.bytesASecond), 4*packetBytes), 0, sent})
			}
			c.configs[0].Watch = failed
			c.throttle(uplinks, network.delay)
			for _, node := range c.run().nodes {
				go func() {
					for height := node.Head(); node.Append(noise(network.blockBytes/network.size)) == nil; height++ {
						_, _ = node.Block(context.Background(), height+1) // If it fails, so does Append.
					}
				}()
			}
			const warmUp = 20
			first := c.block(0, c.nodes[0].Head()+warmUp).Height
			sent.Store(0)
			failed.count.Store(0)
			failed.late.Store(0)
			height, carried, firstCPU := first, 0, cpuTime()
			for b.Loop() {
				height++
				for _, entry := range c.block(0, height).Entries {
					carried += len(entry)
				}
			}
			b.ReportMetric(float64(carried)/1e6/b.Elapsed().Seconds(), "MB/s")
			b.ReportMetric(float64(sent.Load())/float64(carried*network.size), "copies/node")
			b.ReportMetric(float64(failed.count.Load())/float64(b.N), "failed-rounds")
			b.ReportMetric(float64(failed.late.Load())/float64(b.N), "late-tellers")
			b.ReportMetric((cpuTime()-firstCPU).Seconds()*1e3/float64(b.N*network.size), "cpu-ms")
		})
	}
}

func apart(delay time.Duration) func(a, b int) time.Duration {
	return func(int, int) time.Duration { return delay }
}

// inThreeRegions gives round trips of 80, 120 and 160 ms between them.
func inThreeRegions(a, b int) time.Duration {
	if a%3 == b%3 {
		return 0
	}
	return time.Duration(1+a%3+b%3) * 20 * time.Millisecond
}

const packetBytes = 32 << 10

// An uplink is shared by all of one node's links.
type uplink struct {
	limiter *rate.Limiter
	delay   time.Duration
	sent    *atomic.Int64
}

// throttle sends each node's traffic through its uplink. Call it before starting any node.
func (c *cluster) throttle(uplinks []uplink, delay func(a, b int) time.Duration) {
	direct := c.configs[0].Members
	for from := range c.configs {
		c.configs[from].Members = slices.Clone(direct)
		for _, to := range slices.Delete(c.all(), from, from+1) {
			l := sure(virtual.Net(c.t).Listen("127.0.0.1:0"))
			c.t.Cleanup(func() { l.Close() })
			c.configs[from].Members[to].Addr = l.Addr().String()
			there, back := uplinks[from], uplinks[to]
			there.delay, back.delay = delay(from, to), delay(to, from)
			go there.relay(virtual.Net(c.t), l, direct[to].Addr, back)
		}
	}
}

func (u uplink) relay(network virtual.Network, l net.Listener, addr string, back uplink) {
	for in, err := l.Accept(); err == nil; in, err = l.Accept() {
		if out, err := network.Dial(context.Background(), addr); err != nil {
			in.Close()
		} else {
			go u.carry(in, out)
			go back.carry(out, in)
		}
	}
}

func (u uplink) carry(src, dst net.Conn) {
	defer dst.Close()
	var from io.Reader = throttled{src, u}
	if u.delay > 0 {
		from = delayed(from, u.delay)
	}
	_, _ = io.CopyBuffer(struct{ io.Writer }{dst}, from, make([]byte, packetBytes)) // Either end may hang up.
}

type throttled struct {
	from io.Reader
	uplink
}

func (t throttled) Read(p []byte) (int, error) {
	n, err := t.from.Read(p[:min(len(p), packetBytes, t.limiter.Burst())])
	t.sent.Add(int64(n))
	time.Sleep(t.limiter.ReserveN(time.Now(), n).Delay())
	return n, err
}
