//go:build linux

package order

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// crowdVariable holds the plan of the process that plays the crowd.
const crowdVariable = "TALLYHALL_TEST_CROWD"

// A crowdPlan is what the real node and the crowd must agree on.
type crowdPlan struct {
	Addrs      []string // by member
	EntryBytes int
	Genesis    time.Time
}

// BenchmarkCrowd measures what a block costs one real log, on a real disk, in a network of any size.
// A second process holds all the other keys, and speaks for them over TLS. An iteration is a block:
//
//	go test -run '^$' -bench Crowd/400_1.4MB -benchtime 40x -cpu 2 ./internal/order
//
// The crowd sets the pace, so the time for a block says nothing of a real network's. The node's own part in that is in the median times
// from a tally of prevotes until it is passed on (relay-ms) and answered (precommit-ms), and from one of precommits to the next height (commit-ms).
// With -cpu 1, those are of a node whose other cores are busy.
func BenchmarkCrowd(b *testing.B) {
	if said := os.Getenv(crowdVariable); said != "" {
		var plan crowdPlan
		sure(0, json.Unmarshal([]byte(said), &plan))
		go func() { newCrowd(plan.config(b)).run(plan.EntryBytes) }()
		sure(io.ReadAll(os.Stdin)) // until the parent ends
		return
	}
	for _, load := range []struct {
		name             string
		size, entryBytes int
	}{
		{"40_light", 40, 150},
		{"400_light", 400, 150},
		{"400_1.4MB", 400, 3500},
		{"1000_4MB", 1000, 4000},
	} {
		b.Run(load.name, func(b *testing.B) {
			plan := crowdPlan{EntryBytes: load.entryBytes, Genesis: time.Now()}
			for range load.size {
				plan.Addrs = append(plan.Addrs, freeAddr(b))
			}
			plan.measure(b)
		})
	}
}

// config describes the real node, which is the last to propose, and returns everybody's keys.
func (p crowdPlan) config(b *testing.B) (cfg Config, keys []ed25519.PrivateKey) {
	cfg = Config{Dir: b.TempDir(), SignStateFile: newSignStateFile(b), Network: "crowd", Genesis: p.Genesis}
	for i, addr := range p.Addrs {
		seed := sha256.Sum256(fmt.Append(nil, i))
		keys = append(keys, ed25519.NewKeyFromSeed(seed[:]))
		cfg.Members = append(cfg.Members, Member{keys[i].Public().(ed25519.PublicKey), addr})
	}
	cfg.Self = newRoster(cfg).turns[len(p.Addrs)-1]
	cfg.Key = keys[cfg.Self]
	return cfg, keys
}

func (p crowdPlan) measure(b *testing.B) {
	others := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkCrowd$", "-test.benchtime=1x")
	others.Env, others.Stderr = append(os.Environ(), "GOMAXPROCS=4", crowdVariable+"="+string(sure(json.Marshal(p)))), os.Stderr
	leash, timings := sure(others.StdinPipe()), new(strings.Builder)
	others.Stdout = timings
	sure(0, others.Start())
	defer func() {
		leash.Close()
		others.Wait()
		reportMedians(b, timings.String())
	}()

	cfg, _ := p.config(b)
	meter := new(meter)
	cfg.Watch = meter
	sure(0, Found(cfg.SignStateFile, cfg.Members[cfg.Self].Key))
	node := sure(Open(cfg))
	defer node.Close()
	var height uint64
	answerBlock := func() { // with one entry, as a validator does
		ctx, cancel := context.WithTimeout(b.Context(), patience)
		defer cancel()
		height++
		if _, err := node.Block(ctx, height); err != nil {
			b.Fatalf("block %d: %v", height, err)
		}
		sure(0, node.Append(noise(p.EntryBytes)))
	}
	const warmUp = 10
	for range warmUp {
		answerBlock()
	}
	before := meter.read()
	for b.Loop() {
		answerBlock()
	}
	for unit, after := range meter.read() {
		b.ReportMetric((after-before[unit])/float64(b.N), unit)
	}
}

// reportMedians takes what the crowd's [stopwatch] has printed.
func reportMedians(b *testing.B, printed string) {
	times := map[string][]float64{}
	for line := range strings.Lines(printed) {
		var unit string
		var ms float64
		if _, err := fmt.Sscan(line, &unit, &ms); err == nil && strings.HasSuffix(unit, "-ms") {
			times[unit] = append(times[unit], ms)
		}
	}
	for unit, all := range times {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2], unit)
	}
}

// sure ends the process at an error, since most of the rig runs where no test can be failed.
func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A meter reads what this process has used.
type meter struct {
	unwatched
	syncs atomic.Int64
}

func (m *meter) Wrote(time.Duration, bool) { m.syncs.Add(1) }

func (m *meter) read() map[string]float64 {
	var usage syscall.Rusage
	var memory runtime.MemStats
	sure(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	runtime.ReadMemStats(&memory)
	moved := map[string]float64{}
	for line := range strings.Lines(string(sure(os.ReadFile("/proc/self/io")))) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
		moved[name] = sure(strconv.ParseFloat(value, 64))
	}
	return map[string]float64{
		"cpu-ms": cpuTime().Seconds() * 1e3, "sleeps": float64(usage.Nvcsw), "alloc-kB": float64(memory.TotalAlloc) / 1e3,
		"read-kB": moved["rchar"] / 1e3, "disk-kB": moved["write_bytes"] / 1e3, "writes": moved["syscw"], "syncs": float64(m.syncs.Load()),
	}
}
