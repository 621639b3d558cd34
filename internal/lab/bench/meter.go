package bench

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

const meterEvery = 500 * time.Millisecond

// Usage is what one shard used, and how well it kept its own schedule. Cores
// are averaged over the time of the arrivals; all are 0 where there is no /proc.
type Usage struct {
	ValidatorCores, WorldCores, LoadCores float64
	MachineBusy                           float64 // the share of all its cores, whoever used them
	MachineStolen                         float64 // the part of that share which a virtual machine's host gave to others
	MaxRSS                                uint64  // of any validator, in bytes
	LogBytes                              uint64  // of the whole network, as one of its nodes counted
	LagP99                                time.Duration
	Starved                               int64
}

// A Footprint is what one validator used.
type Footprint struct {
	Cores   float64
	PeakRSS uint64

	seconds float64 // of CPU, so far
}

// A meter watches a shard's processes, and prints its progress.
type meter struct {
	*shard
	used     Usage
	seconds  Usage           // of CPU, in place of cores
	before   server.Stats    // of the copies of the world that were lost in an outage
	cpu      map[int]float64 // seconds, by process, when last seen
	counter  string          // the URL of the node that counts the log's bytes, if one can
	logBytes uint64          // at the start

	each     map[int]*Footprint // by validator
	readings []report.Reading
}

func (s *shard) newMeter(ctx context.Context) *meter {
	m := &meter{shard: s, cpu: map[int]float64{}, each: map[int]*Footprint{}}
	s.write(func(b *logbook) { m.used, m.seconds, m.before = b.Used, b.Seconds, b.World })
	if s.bare() {
		return m
	}
	for _, node := range s.cluster.Nodes {
		// A node that restarts counts anew.
		if s.honest(node.Index) && s.stays(node.Index) && len(s.down[node.Index]) == 0 {
			m.counter = node.MetricsURL()
		}
	}
	m.logBytes = m.readLogBytes(ctx)
	return m
}

func (m *meter) run(ctx context.Context, l *load, payers *receivers) {
	var following sync.WaitGroup
	defer following.Wait()
	for _, node := range m.nodes() {
		following.Go(func() { m.follow(ctx, node) })
	}
	first := meterEvery
	if began := m.now(); len(m.book.Outages) > 0 {
		first += began.Truncate(meterEvery) // and what its processes have used so far counts
	} else {
		sleepUntil(ctx, m.start)
		m.sample(new(Usage))
		clear(m.each)
	}
	atStart := readMachineTime()
	readMachine := m.machineReader()
	arriving := m.used.ValidatorCores == 0
	for tick := first; sleepUntil(ctx, m.start.Add(tick)) || arriving; tick += meterEvery {
		m.sample(&m.seconds)
		if arriving && (tick >= m.Scenario.Duration || ctx.Err() != nil) {
			arriving = false
			elapsed := m.now().Seconds()
			m.used.ValidatorCores, m.used.WorldCores, m.used.LoadCores = m.seconds.ValidatorCores/elapsed, m.seconds.WorldCores/elapsed, m.seconds.LoadCores/elapsed
			machine := readMachineTime().since(atStart)
			m.used.MachineBusy, m.used.MachineStolen = machine["machine_busy"], machine["machine_stolen"]
			for _, f := range m.each {
				f.Cores = f.seconds / elapsed
			}
		}
		if tick%report.Step == 0 {
			m.add(tick, report.WholeMachine, readMachine())
		}
		if m.bare() {
			m.enter(ctx)
		} else if tick%report.Step == 0 && ctx.Err() == nil {
			sent, ended, refused := l.sent.Load(), l.ended.Load(), l.refused.Load()
			m.say("%6v  sent %-7d acknowledged %-7d ended %-7d refused %-6d open %d%s", tick, sent, l.acked.Load(), ended, refused, sent-ended-refused, payers.progress())
		}
	}
}

// machineReader returns a function that says what the machine and the lab itself have used since it was last called.
func (m *meter) machineReader() func() map[string]float64 {
	before, earlier := m.seconds, readMachineTime()
	return func() map[string]float64 {
		machine := readMachineTime()
		elapsed := max(machine.at.Sub(earlier.at), meterEvery).Seconds()
		world, load := (m.seconds.WorldCores-before.WorldCores)/elapsed, (m.seconds.LoadCores-before.LoadCores)/elapsed
		validators := (m.seconds.ValidatorCores - before.ValidatorCores) / elapsed
		figures := machine.since(earlier)
		figures["world_cores"], figures["load_cores"], figures["other_cores"] = world, load, max(0, figures["machine_cores"]-validators-world-load)
		before, earlier = m.seconds, machine
		return figures
	}
}

// enter puts the readings in the logbook.
func (m *meter) enter(ctx context.Context) {
	world, err := m.readWorlds(ctx)
	if err != nil {
		return // the last entry stands, and says when it was made
	}
	m.write(func(b *logbook) { b.Used, b.Seconds, b.World = m.used, m.seconds, world })
	if err := m.saveLogbook(); err != nil {
		m.tell("%v", err)
	}
}

func (m *meter) readWorlds(ctx context.Context) (total server.Stats, failure error) {
	total = m.before
	for _, w := range m.worlds {
		stats, err := server.FetchStats(ctx, w.url)
		total.Add(stats)
		failure = errors.Join(failure, err)
	}
	return total, failure
}

func (m *meter) worldStats(ctx context.Context) server.Stats {
	stats, err := m.readWorlds(ctx)
	if err != nil {
		m.note("a copy of the world failed, so its fetches and model calls are not counted: %v", err)
	}
	return stats
}

// sample adds to seconds the CPU time that was used since the last sample.
func (m *meter) sample(seconds *Usage) {
	read := func(pid int, total *float64) (rss uint64) {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0
		}
		stat, err := process.Stat()
		if err != nil {
			return 0
		}
		*total += stat.CPUTime() - m.cpu[pid]
		m.cpu[pid] = stat.CPUTime()
		return uint64(stat.ResidentMemory())
	}
	for _, node := range m.nodes() {
		if m.each[node.Index] == nil {
			m.each[node.Index] = new(Footprint)
		}
		f, before := m.each[node.Index], seconds.ValidatorCores
		f.PeakRSS = max(f.PeakRSS, read(node.PID(), &seconds.ValidatorCores))
		f.seconds += seconds.ValidatorCores - before
		m.used.MaxRSS = max(m.used.MaxRSS, f.PeakRSS)
	}
	for _, w := range m.worlds {
		read(w.cmd.Process.Pid, &seconds.WorldCores)
	}
	read(os.Getpid(), &seconds.LoadCores)
}

// readLogBytes returns 0 if the node cannot say.
func (m *meter) readLogBytes(ctx context.Context) uint64 {
	return uint64(m.scrape(ctx, m.counter)["log_bytes_total"])
}

// usage returns the totals, once the meter and the load have stopped.
func (m *meter) usage(ctx context.Context, l *load) Usage {
	if total := m.readLogBytes(ctx); total > m.logBytes {
		m.used.LogBytes = total - m.logBytes
	}
	lags := []time.Duration{0}
	for _, a := range l.askers {
		lags = append(lags, a.lag)
	}
	slices.Sort(lags)
	m.used.LagP99, m.used.Starved = lags[len(lags)*99/100], l.starved.Load()
	return m.used
}
