package bench

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

// DefaultClockAllowance suits machines whose clocks are kept by NTP.
const DefaultClockAllowance = 100 * time.Millisecond

// Beyond these, the lab rather than the cluster shaped the numbers.
const (
	tolerableLag      = 100 * time.Millisecond
	tolerableLateness = 200 * time.Millisecond
	tolerableBusy     = 0.85
	tolerableStolen   = 0.05
)

// departures names all that differs from an operator's defaults, besides addresses and slots.
const departures = "the clients had the SDK's default settings, and the validators an operator's, but for model.http2 and a GOMAXPROCS that shares out their machine"

// A Part is all that one shard leaves.
type Part struct {
	Shard, Shards int
	Bare          []int
	Network       string // differs from run to run
	Scenario      []byte
	// Lacks is set in a draft, and says what its shard had yet to do. A draft stands in for a part that was never finished.
	Lacks string

	Summaries []report.Summary
	Watches   []report.Watches
	Findings  check.Findings
	World     server.Stats
	Usage     Usage
	Notes     []string

	Footprints map[int]*Footprint
	Readings   []report.Reading

	LiarActs      map[scenario.Behaviour]int
	HonestBenched []float64 // one, or none if it had nothing to measure; gob would drop a pointer to 0

	Outages  []Outage
	Restarts []Restart
	Laggards []Laggard

	Replacement Replacement
}

// Save writes the part into dir, under a name that no other shard uses.
func (p *Part) Save(dir string) error {
	var file bytes.Buffer
	packer, err := zstd.NewWriter(&file, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(packer).Encode(p), packer.Close()); err != nil {
		return err
	}
	name := filepath.Join(dir, fmt.Sprintf("shard-%d", p.Shard))
	if p.Lacks != "" {
		return replace(name+draftExt, file.Bytes())
	}
	if err := replace(name+partExt, file.Bytes()); err != nil {
		return err
	}
	return os.RemoveAll(name + draftExt)
}

const partExt, draftExt = ".part", ".draft"

// Load reads every part that lies in or under the directories, and the draft of each shard that has no part.
func Load(dirs ...string) (parts []*Part, err error) {
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(name string, _ os.DirEntry, err error) error {
			if err != nil || filepath.Ext(name) != partExt && filepath.Ext(name) != draftExt {
				return err
			}
			part, err := loadPart(name)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			parts = append(parts, part)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	finished := map[int]bool{}
	for _, p := range parts {
		finished[p.Shard] = finished[p.Shard] || p.Lacks == ""
	}
	return slices.DeleteFunc(parts, func(p *Part) bool { return p.Lacks != "" && finished[p.Shard] }), nil
}

func loadPart(name string) (*Part, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unpacker, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	part := new(Part)
	return part, gob.NewDecoder(unpacker).Decode(part)
}

// Merge finishes the checks across shards, and scores the run. It needs the part
// of every shard that had clients: a report on some of them would be silent about the rest.
func Merge(parts []*Part, clockAllowance time.Duration) (*report.Report, error) {
	lost, err := complete(parts)
	if err != nil {
		return nil, err
	}
	s, err := scenario.Parse(parts[0].Scenario)
	if err != nil {
		return nil, err
	}
	run := report.Run{Scenario: s, Traffic: traffic.New(s, world.New(s)), Mode: "bench", Cost: new(report.Cost)}
	run.LiarActs = map[scenario.Behaviour]int{}
	var findings []check.Findings
	for _, p := range parts {
		findings, run.Summaries = append(findings, p.Findings), append(run.Summaries, p.Summaries...)
		run.Fetches, run.ModelCalls, run.PagesRead = run.Fetches+p.World.Fetches, run.ModelCalls+p.World.ModelCalls, run.PagesRead+p.World.PagesRead
		run.Watches = append(run.Watches, p.Watches...)
		run.Tokens += p.World.Tokens
		run.Cost.LogBytes, run.Cost.MaxRSS = max(run.Cost.LogBytes, p.Usage.LogBytes), max(run.Cost.MaxRSS, p.Usage.MaxRSS)
		run.Cost.CoresPerValidator += p.Usage.ValidatorCores / float64(s.Cluster.Validators)
		run.Readings = append(run.Readings, p.Readings...)
		for _, f := range p.Footprints {
			run.Cost.Cores, run.Cost.PeakMB = append(run.Cost.Cores, f.Cores), append(run.Cost.PeakMB, float64(f.PeakRSS)/(1<<20))
		}
		for behaviour, acts := range p.LiarActs {
			run.LiarActs[behaviour] += acts
		}
		if len(p.HonestBenched) > 0 {
			run.HonestBenched = &p.HonestBenched[0]
		}
		for _, note := range p.Notes {
			run.Notes = append(run.Notes, fmt.Sprintf("shard %d: %s", p.Shard, note))
		}
	}
	run.Notes = slices.Concat(run.Notes, []string{departures}, limits(parts), recoveries(parts), replacements(s, parts))
	if run.Cost.LogBytes == 0 {
		run.Notes = append(run.Notes, "THE LOG'S BYTES WERE NOT COUNTED, so no limit on them was checked: that takes an honest validator which is never restarted")
	}
	setup := check.SetupFor(s, run.Traffic)
	unread, unfinished := check.New(setup), slices.Clone(lost)
	for _, p := range parts {
		if p.Lacks != "" {
			unfinished = append(unfinished, p.Shard)
			run.Notes = append(run.Notes, fmt.Sprintf("SHARD %d LEFT ONLY A DRAFT OF ITS PART: its waits count, but %s", p.Shard, p.Lacks))
		}
	}
	for v, role := range s.Cast() {
		if shard := v % parts[0].Shards; role.Liar == scenario.Honest && slices.Contains(unfinished, shard) {
			unread.Unread(v, fmt.Errorf("shard %d left no finished part", shard))
		}
	}
	if len(unfinished) > 0 {
		findings = append(findings, unread.Findings())
	}
	if len(lost) > 0 {
		run.Notes = append(run.Notes, fmt.Sprintf("THE BARE SHARDS %v LEFT NO PART: their validators were not compared, and their CPU, fetches and model calls are not counted", lost))
	}
	if len(parts) > 1 {
		setup.ClockAllowance = clockAllowance
		run.Notes = append(run.Notes, fmt.Sprintf("%d shards; the order of events on different machines was checked with an allowance of %v for their clocks", len(parts), clockAllowance))
	}
	run.Verdict = check.Conclude(setup, findings...)
	return report.New(run), nil
}

// complete sorts the parts, and checks that they are all those of one run, but for the bare shards that it returns.
func complete(parts []*Part) (lost []int, err error) {
	if len(parts) == 0 {
		return nil, errors.New("found no shard-N.part file")
	}
	slices.SortFunc(parts, func(a, b *Part) int { return a.Shard - b.Shard })
	first := parts[0]
	for i, p := range parts {
		switch {
		case p.Network != first.Network || !bytes.Equal(p.Scenario, first.Scenario) || !slices.Equal(p.Bare, first.Bare):
			return nil, fmt.Errorf("shards %d and %d are of different runs", first.Shard, p.Shard)
		case i > 0 && p.Shard == parts[i-1].Shard:
			return nil, fmt.Errorf("shard %d is there twice", p.Shard)
		}
	}
	for i := range first.Shards {
		switch {
		case slices.ContainsFunc(parts, func(p *Part) bool { return p.Shard == i }):
		case slices.Contains(first.Bare, i):
			lost = append(lost, i)
		default:
			return nil, fmt.Errorf("shard %d of %d is missing", i, first.Shards)
		}
	}
	return lost, nil
}

// limits says what the lab itself cost, and whether it held the run back.
func limits(parts []*Part) (notes []string) {
	worst := func(of func(*Part) float64) *Part {
		return slices.MaxFunc(parts, func(a, b *Part) int { return cmp.Compare(of(a), of(b)) })
	}
	say := func(format string, args ...any) { notes = append(notes, fmt.Sprintf(format, args...)) }
	lagging := worst(func(p *Part) float64 { return p.Usage.LagP99.Seconds() })
	late := worst(func(p *Part) float64 { return p.World.LateP99MS })
	busy := worst(func(p *Part) float64 { return p.Usage.MachineBusy })
	lag, lateness := lagging.Usage.LagP99.Round(time.Millisecond), time.Duration(late.World.LateP99MS)*time.Millisecond

	say("the busiest machine was %.0f%% busy: validators %.1f cores, world %.1f, load %.1f; at p99, questions were sent %v late and the world replied %v late",
		100*busy.Usage.MachineBusy, busy.Usage.ValidatorCores, busy.Usage.WorldCores, busy.Usage.LoadCores, lag, lateness)
	if lag > tolerableLag {
		say("THE LOAD GENERATOR WAS A LIMIT on shard %d: it fell behind its schedule, and the waits include that", lagging.Shard)
	}
	if p := worst(func(p *Part) float64 { return float64(p.Usage.Starved) }); p.Usage.Starved > 0 {
		say("THE LOAD GENERATOR WAS A LIMIT on shard %d: %d requests found no free socket; raise ulimit -n", p.Shard, p.Usage.Starved)
	}
	if lateness > tolerableLateness {
		say("THE WORLD WAS A LIMIT on shard %d: it replied later than the scenario says", late.Shard)
	}
	if busy.Usage.MachineBusy > tolerableBusy {
		say("THE MACHINE WAS A LIMIT on shard %d: validators, world and load were competing for its cores", busy.Shard)
	}
	if p := worst(func(p *Part) float64 { return p.Usage.MachineStolen }); p.Usage.MachineStolen > tolerableStolen {
		say("THE HOST WAS A LIMIT on shard %d: it gave %.0f%% of that machine's time to others", p.Shard, 100*p.Usage.MachineStolen)
	}
	return notes
}
