//go:build linux

package order

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/node/outbox"
	"github.com/tallyhall/tallyhall/internal/record"
)

const mbit = 1e6 / 8 // in bytes

// slowLinks describe a network of logs, each behind a real outbox, and what its clients send.
type slowLinks struct {
	size    int
	uplink  func(member int) float64 // bytes a second
	delay   func(a, b int) time.Duration
	clients int           // the first so many members have some
	every   time.Duration // each sends a request so often
	bytes   int           // of this size
}

// A slowOutcome is the worst that any member saw under the load.
type slowOutcome struct {
	mu           sync.Mutex
	gap          time.Duration // between two blocks
	trip         time.Duration // of a nonce, which travels as a validator's votes do
	sent, landed int           // requests
}

func (o *slowOutcome) note(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
}

func (o *slowOutcome) String() string {
	return fmt.Sprintf("longest gap %v, longest trip %v, %d of %d requests landed", o.gap.Round(time.Millisecond), o.trip.Round(time.Millisecond), o.landed, o.sent)
}

// run loads the network for a minute, and then leaves it half a minute to clear.
func (s slowLinks) run(t *testing.T) *slowOutcome {
	c, seen := newCluster(t, s.size), new(slowOutcome)
	uplinks, boxes := make([]uplink, s.size), make([]*outbox.Outbox, s.size)
	for i := range c.configs {
		cfg := &c.configs[i]
		uplinks[i] = uplink{rate.NewLimiter(rate.Limit(s.uplink(i)), max(1500, int(s.uplink(i))/100)), 0, new(atomic.Int64)}
		boxes[i] = outbox.New(outbox.Config{
			Self: record.Validator(i), Key: cfg.Key,
			Append: func(entry []byte) error { return c.nodes[i].Append(entry) }, Demand: func(entry []byte) error { return c.nodes[i].Demand(entry) },
		})
		cfg.Pace, cfg.Lifetime, cfg.Made, cfg.LastCall = 0, outbox.Lifetime, boxes[i].TooLate, boxes[i].LastCall
		cfg.Proposed = func(b Block) { boxes[i].FirstCall(b.Height) }
	}
	c.throttle(uplinks, s.delay)
	c.run()

	var all sync.WaitGroup
	running, stop := context.WithCancel(t.Context())
	for i, box := range boxes {
		all.Go(func() { box.Run(running) })
		all.Go(func() { feedOutbox(running, c.nodes[i], box, seen) })
	}
	for _, box := range boxes {
		c.await("a greeting", box.Greeted)
	}
	seen.note(func() { seen.gap = 0 })
	loaded, unload := context.WithTimeout(running, time.Minute)
	defer unload()
	for i, box := range boxes {
		all.Go(func() { timeTrips(running, box, seen) })
		if i < s.clients {
			all.Go(func() { s.load(loaded, running, box, seen) })
		}
	}
	time.Sleep(time.Minute + 30*time.Second)
	stop()
	all.Wait()
	return seen
}

// feedOutbox tells an outbox of each block, and responds to one with entries as a validator does.
func feedOutbox(ctx context.Context, log *Comet, box *outbox.Outbox, seen *slowOutcome) {
	for height, last := log.Head(), time.Now(); ctx.Err() == nil; height, last = height+1, time.Now() {
		block, _ := log.Block(ctx, height) // It fails only at the end, where the gap counts all the same.
		var own []outbox.Arrival
		requests, landed := 0, 0
		for _, entry := range block.Entries {
			batch := sure(record.Peek(entry))
			if requests += len(batch.Requests); int(batch.From) == log.cfg.Self && outbox.Counts(batch, height) {
				own, landed = append(own, outbox.Arrival{Entry: entry, Batch: batch}), landed+len(batch.Requests)
			}
		}
		seen.note(func() { seen.gap, seen.landed = max(seen.gap, time.Since(last)), seen.landed+landed })
		box.Weigh(block.Entries)
		box.Applied(height, own, false)
		if requests > 0 {
			box.Say(record.Records{Shares: []record.Share{{Height: height, Signature: noise(48)}}})
		}
	}
}

func timeTrips(ctx context.Context, box *outbox.Outbox, seen *slowOutcome) {
	for sleep(ctx, time.Second) {
		sent := time.Now()
		select {
		case <-box.Fence():
		case <-ctx.Done():
		}
		seen.note(func() { seen.trip = max(seen.trip, time.Since(sent)) })
	}
}

// load sends requests whose callers each wait as long as the API lets them.
func (s slowLinks) load(loaded, running context.Context, box *outbox.Outbox, seen *slowOutcome) {
	for number := int64(0); sleep(loaded, s.every); number++ {
		request := record.Request{Kind: record.Ask, App: "app", Until: number, Signature: noise(ed25519.SignatureSize), Body: noise(s.bytes)}
		if s.bytes > record.MaxPolicies/2 {
			request.Kind = record.Create
		}
		call, end := context.WithCancel(running)
		time.AfterFunc(15*time.Second, end)
		_ = box.Carry(call, request) // One that is refused does not land.
		seen.note(func() { seen.sent++ })
	}
}

func everyone(bytesASecond float64) func(int) float64 {
	return func(int) float64 { return bytesASecond }
}

// firstOnly slows the first member's uplink, and leaves the others at 100 Mbit/s.
func firstOnly(bytesASecond float64) func(int) float64 {
	return func(member int) float64 {
		if member == 0 {
			return bytesASecond
		}
		return 100 * mbit
	}
}

// firstApart puts the first member far from the others.
func firstApart(delay time.Duration) func(a, b int) time.Duration {
	return func(a, b int) time.Duration {
		if a == 0 || b == 0 {
			return delay
		}
		return time.Millisecond
	}
}

// Each member's first batch is 64 kB, and every failed round offered it to two more proposers.
func TestBurstsOnSlowUplinksDoNotHaltTheLog(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		seen := slowLinks{size: 4, uplink: everyone(mbit), delay: apart(5 * time.Millisecond), clients: 4, every: 10 * time.Millisecond, bytes: 1000}.run(t)
		if seen.gap > time.Minute || seen.landed < 50 {
			t.Errorf("the log has halted: %v", seen)
		}
	})
}

func TestAMemberWithASlowUplinkIsHeardThroughItsBurst(t *testing.T) {
	known.Bug(t, "POST5", "it is not heard")
	virtual.Test(t, func(t *testing.T) {
		seen := slowLinks{size: 4, uplink: firstOnly(mbit), delay: apart(5 * time.Millisecond), clients: 4, every: 10 * time.Millisecond, bytes: 1000}.run(t)
		if seen.trip > 15*time.Second {
			t.Errorf("it is not heard: %v", seen)
		}
	})
}

var surveySlowLinks = flag.Bool("slowlinks", false, "run TestSurveyOfSlowLinks")

// TestSurveyOfSlowLinks prints how each load fares on each kind of network. The logs of four take about two minutes of one core.
//
//	go test -run SurveyOfSlowLinks/^4$ -v ./internal/order -slowlinks
func TestSurveyOfSlowLinks(t *testing.T) {
	if !*surveySlowLinks {
		t.Skip("it only prints figures; give -slowlinks")
	}
	const ms = time.Millisecond
	uneven := func(a, b int) time.Duration { return time.Duration((7*a+3*b)%5) * 150 * ms }
	for _, size := range []int{4, 10} {
		for links, s := range map[string]slowLinks{
			"all_1_Mbit":        {uplink: everyone(mbit), delay: apart(5 * ms)},
			"all_4_Mbit":        {uplink: everyone(4 * mbit), delay: apart(5 * ms)},
			"all_10_Mbit":       {uplink: everyone(10 * mbit), delay: apart(5 * ms)},
			"all_4_Mbit_200_ms": {uplink: everyone(4 * mbit), delay: apart(200 * ms)},
			"all_500_ms":        {uplink: everyone(100 * mbit), delay: apart(500 * ms)},
			"uneven_10_Mbit":    {uplink: everyone(10 * mbit), delay: uneven},
			"one_1_Mbit":        {uplink: firstOnly(mbit), delay: apart(5 * ms)},
			"one_600_ms":        {uplink: everyone(100 * mbit), delay: firstApart(600 * ms)},
			"one_1_Mbit_300_ms": {uplink: firstOnly(mbit), delay: firstApart(300 * ms)},
		} {
			for name, load := range map[string]slowLinks{
				"claims_at_one":   {clients: 1, every: 4 * ms, bytes: 1000},
				"claims_at_all":   {clients: size, every: 10 * ms, bytes: 1000},
				"policies_at_one": {clients: 1, every: 2 * time.Second, bytes: 200e3},
				"policies_at_all": {clients: size, every: 5 * time.Second, bytes: 200e3},
			} {
				load.size, load.uplink, load.delay = size, s.uplink, s.delay
				virtual.RunParallel(t, fmt.Sprint(size, "/", links, "/", name), func(t *testing.T) { t.Log(load.run(t)) })
			}
		}
	}
}
