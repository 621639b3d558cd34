package bench

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyhall/tallyhall/internal/lab/ports"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

var program string // the tallyhall binary

func TestMain(m *testing.M) {
	if flag.Parse(); !testing.Short() {
		dir, err := os.MkdirTemp("", "tallyhall-bench")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(dir)
		program = filepath.Join(dir, "tallyhall")
		if output, err := exec.Command("go", "build", "-o", program, "../../../cmd/tallyhall-lab").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v\n%s", err, output))
		}
	}
	m.Run()
}

// smoke returns options that run the smoke scenario on real processes.
func smoke(t *testing.T) Options {
	if testing.Short() {
		t.Skip("starts real validators")
	}
	s, err := scenario.ReadFile("../../../scenarios/smoke.yaml")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		processes, _ := procfs.AllProcs() // none where there is no /proc
		for _, p := range processes {
			if words, _ := p.CmdLine(); len(words) > 0 && words[0] == program {
				t.Errorf("process %d was left behind: %v", p.PID, words)
			}
		}
	})
	return Options{Scenario: s, Program: program, Progress: t.Output()}
}

func TestSmoke(t *testing.T) {
	options := smoke(t)
	options.Out = t.TempDir()
	drafts := &draftReader{T: t, dir: options.Out}
	options.Progress = drafts
	part, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	parts, err := Load(options.Out)
	if err != nil {
		t.Fatal(err)
	}
	r, err := Merge(parts, 0)
	if err != nil {
		t.Fatal(err)
	}
	r.Print(t.Output())
	if r.Violations > 0 || r.Unfinished > 0 || r.Final == 0 || len(part.Findings.Ledgers) != r.Validators {
		t.Errorf("%d violations, %d unfinished and %d final, with %d nodes compared", r.Violations, r.Unfinished, r.Final, len(part.Findings.Ledgers))
	}
	for _, name := range []string{"block_interval_seconds", "block_bytes", "block_apply_seconds", "cores", "rss_bytes", "validators"} {
		if spread := r.Steps[0].Figures[name]; spread.Median <= 0 {
			t.Errorf("the first step has %+v for %s", spread, name)
		}
	}
	if len(drafts.reports) != 2 {
		t.Fatalf("the shard left %d drafts", len(drafts.reports))
	}
	for _, draft := range drafts.reports {
		if draft.Acknowledged != r.Acknowledged || *draft.WaitP50 != *r.WaitP50 || draft.Violations < r.Validators {
			t.Errorf("a draft has %d acknowledged, a median wait of %v, and %d violations", draft.Acknowledged, *draft.WaitP50, draft.Violations)
		}
	}
	if last := drafts.reports[1]; last.RecordDigest != r.RecordDigest || last.Violations != r.Validators {
		t.Errorf("the last draft must lack only the validators' comparison: %+v", last.Verdict)
	}
}

// A draftReader reports on what a shard has saved by each of its last stages, as if it had then hung.
type draftReader struct {
	*testing.T
	dir     string
	reports []*report.Report
}

func (d *draftReader) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "checking the records") || strings.Contains(string(line), "the records are checked") {
		parts, err := Load(d.dir)
		r, merging := Merge(parts, 0)
		if err := errors.Join(err, merging); err != nil {
			d.Error(err)
		} else {
			d.reports = append(d.reports, r)
		}
	}
	return d.Output().Write(line)
}

// The news is corrected, and a validator is killed, while the claims are being paid.
func TestACatastropheIsPaidThroughACorrectionAndACrash(t *testing.T) {
	options := smoke(t)
	var err error
	options.Scenario, err = scenario.ReadFile("../../../scenarios/extra/squall-crash.yaml")
	if err != nil {
		t.Fatal(err)
	}
	part, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	r, err := Merge([]*Part{part}, 0)
	if err != nil {
		t.Fatal(err)
	}
	r.Print(t.Output())
	if len(r.Missed) > 0 || *r.WatchOwed < 16_000 || len(part.Findings.Ledgers) != r.Validators {
		t.Errorf("with %v owed and %d nodes compared, it missed %v", *r.WatchOwed, len(part.Findings.Ledgers), r.Missed)
	}
}

// progress cancels a run at its first report, by when some validator is paused.
type progress struct {
	once   sync.Once
	cancel func()
}

func (p *progress) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "acknowledged") {
		p.once.Do(p.cancel)
	}
	return len(line), nil
}

func TestInterruptLeavesNothingBehind(t *testing.T) {
	options := smoke(t)
	options.Scenario.Faults.Paused = scenario.Paused{Share: 0.3, For: time.Minute}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.Progress = &progress{cancel: cancel}
	if _, err := Run(ctx, options); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

// runWithACut runs every shard to its end, but a bare one only after a first run that is cut short.
func runWithACut(t *testing.T, options Options, cutShort func(Options)) []*Part {
	var running sync.WaitGroup
	for i := range options.Hosts {
		options := options
		options.Shard, options.Dir, options.Progress = i, t.TempDir(), t.Output()
		running.Go(func() {
			if options.bare() {
				cutShort(options)
			}
			if _, err := Run(t.Context(), options); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	parts, err := Load(options.Out)
	if err != nil {
		t.Fatal(err)
	}
	return parts
}

func TestABareShardResumes(t *testing.T) {
	options := smoke(t)
	options.Scenario.Duration, options.Scenario.Faults.Events = 10*time.Second, nil
	options.Hosts, options.Bare = slices.Repeat([]string{"127.0.0.1"}, 4), []int{3}
	options.Port, options.Start, options.Out = freePorts(t, 21), time.Now().Add(20*time.Second), t.TempDir()
	parts := runWithACut(t, options, func(first Options) {
		cut, cancel := context.WithDeadline(t.Context(), options.Start.Add(3*time.Second))
		defer cancel()
		if _, err := Run(cut, first); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
	r, err := Merge(parts, DefaultClockAllowance)
	if err != nil {
		t.Fatal(err)
	}
	notes := strings.Join(r.Notes, "\n")
	if r.Violations > 0 || r.Acknowledged != r.Questions || !strings.Contains(notes, "down: shard 3 from") || !strings.Contains(notes, "caught up 1 times") {
		t.Errorf("%d violations, and %d of %d acknowledged:\n%s", r.Violations, r.Acknowledged, r.Questions, notes)
	}
	if r, err = Merge(parts[:3], DefaultClockAllowance); err != nil || r.Violations != 1 {
		t.Errorf("without its part, its one validator must count as a violation: %v", err)
	}
}

// A fuse cuts a shard's power a while after it has fixed time zero.
type fuse struct{ cut func() }

func (f fuse) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "time zero") {
		time.AfterFunc(warning+10*time.Second, f.cut)
	}
	return len(line), nil
}

func TestShardsShareACatastropheThoughOneLosesPowerInAnEarlyRun(t *testing.T) {
	options := smoke(t)
	squall, err := scenario.ReadFile("../../../scenarios/extra/squall.yaml")
	if err != nil {
		t.Fatal(err)
	}
	options.Scenario, options.Hosts, options.Bare, options.Early = squall, slices.Repeat([]string{"127.0.0.1"}, 3), []int{2}, true
	options.Port, options.Start, options.Out = freePorts(t, 21), time.Now().Add(5*time.Minute), t.TempDir()
	parts := runWithACut(t, options, func(first Options) {
		ctx, cut := context.WithCancel(t.Context())
		defer cut()
		first.Progress = fuse{cut}
		if _, err := Run(ctx, first); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	})
	r, err := Merge(parts, DefaultClockAllowance)
	if err != nil {
		t.Fatal(err)
	}
	if r.Violations > 0 || *r.WatchOwed < 1600 || *r.WatchMissed+*r.WatchWrong > 0 || len(parts[2].Outages) != 1 {
		r.Print(t.Output())
		t.Fail()
	}
	if compared := parts[2].Findings.Ledgers[0].Count; compared < int(*r.WatchOwed)+r.Final {
		t.Errorf("only %d results were compared among the nodes", compared)
	}
}

// How soon the epoch begins depends on the machine, so this asks only that it does, with a clean history.
func TestShardsReplaceValidatorsTogether(t *testing.T) {
	options := smoke(t)
	s := options.Scenario
	s.Duration, s.Drain, s.Faults.Events, s.Faults.Replaced = 15*time.Second, 3*time.Minute, nil, 0.3
	options.Hosts = []string{"127.0.0.1", "127.0.0.1"}
	options.Port, options.Start = freePorts(t, 28), time.Now().Add(20*time.Second)
	parts := make([]*Part, len(options.Hosts))
	var running sync.WaitGroup
	for i := range parts {
		options := options
		options.Shard, options.Progress = i, t.Output()
		running.Go(func() {
			var err error
			if parts[i], err = Run(t.Context(), options); err != nil {
				t.Error(err)
			}
		})
	}
	if running.Wait(); t.Failed() {
		return
	}
	r, err := Merge(parts, DefaultClockAllowance)
	if err != nil {
		t.Fatal(err)
	}
	notes, compared := strings.Join(r.Notes, "\n"), len(parts[0].Findings.Ledgers)+len(parts[1].Findings.Ledgers)
	if r.Violations > 0 || compared != 7 || !strings.Contains(notes, "2 of 7 validators were replaced") {
		t.Errorf("%d nodes were compared, with the verdict %v and the notes:\n%s", compared, r.Verdict, notes)
	}
}

func TestSaysWhenAChangeShowsLessThanItShould(t *testing.T) {
	s, err := scenario.Parse([]byte("duration: 60s\ncluster: {validators: 10}\nfaults: {replaced: 0.2}"))
	if err != nil {
		t.Fatal(err)
	}
	for want, seen := range map[string]Replacement{
		"WERE NOT REPLACED":       {},
		"AFTER THE LAST QUESTION": {Height: 9, Began: 61 * time.Second, Votes: map[int]int{10: 1, 11: 1}},
		"1 NEWCOMERS NEVER VOTED": {Height: 9, Began: 30 * time.Second, Votes: map[int]int{11: 5}},
	} {
		if notes := replacements(s, []*Part{{Replacement: seen}}); !strings.Contains(strings.Join(notes, "\n"), want) {
			t.Errorf("got %q, want %q", notes, want)
		}
	}
}

func freePorts(t *testing.T, n int) int {
	first, err := ports.Reserve(n)
	if err != nil {
		t.Fatal(err)
	}
	return first
}

func TestOnlyLiarsAreGivenTheScenario(t *testing.T) {
	for source, want := range map[string]string{
		"faults: {liars: {cheat: 0.3}}":                                       "node",
		"faults: {liars: {cheat: 0.3}, events: [{do: clock_skew, share: 1}]}": "lab-node",
	} {
		s, err := scenario.Parse([]byte("cluster: {validators: 7}\n" + source))
		if err != nil {
			t.Fatal(err)
		}
		shard := &shard{Options: Options{Scenario: s}, cast: s.Cast()}
		for v := range shard.cast {
			command := shard.command(v, "dir")
			if slices.Contains(command, shard.scenarioFile()) == shard.honest(v) || shard.honest(v) && command[1] != want {
				t.Errorf("with %s, a validator whose role is %+v runs %v", source, shard.cast[v], command)
			}
		}
	}
}

func TestMergeNeedsOneWholeRun(t *testing.T) {
	part := func(shard int, network string) *Part { return &Part{Shard: shard, Shards: 3, Network: network} }
	for want, parts := range map[string][]*Part{
		"no shard":                nil,
		"shard 1 of 3 is missing": {part(2, "a"), part(0, "a")},
		"shard 2 of 3 is missing": {part(0, "a"), part(1, "a")},
		"shard 0 is there twice":  {part(0, "a"), part(0, "a"), part(1, "a")},
		"of different runs":       {part(0, "a"), part(1, "b"), part(2, "a")},
	} {
		if _, err := Merge(parts, 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestSaysWhenTheLabWasTheLimit(t *testing.T) {
	slowLoad, slowWorld := &Part{Shard: 1}, &Part{Shard: 2}
	slowLoad.Usage.LagP99, slowWorld.World.LateP99MS = time.Second, 900
	notes := strings.Join(limits([]*Part{{}, slowLoad, slowWorld}), "\n")
	if !strings.Contains(notes, "GENERATOR WAS A LIMIT on shard 1") || !strings.Contains(notes, "WORLD WAS A LIMIT on shard 2") {
		t.Error(notes)
	}
	robbed := &Part{Shard: 3}
	machine := machineTime{CPUStat: procfs.CPUStat{User: 5, Steal: 3, Idle: 4}}.since(machineTime{CPUStat: procfs.CPUStat{User: 1, Steal: 1}})
	robbed.Usage.MachineBusy, robbed.Usage.MachineStolen = machine["machine_busy"], machine["machine_stolen"]
	if notes := strings.Join(limits([]*Part{{}, robbed}), "\n"); !strings.Contains(notes, "60% busy") || !strings.Contains(notes, "on shard 3: it gave 20%") {
		t.Error(notes)
	}
	if notes := limits([]*Part{{}}); len(notes) != 1 {
		t.Error(notes)
	}
}

func TestALateShardKeepsTheAgreedTimeZero(t *testing.T) {
	agreed := time.Unix(1_800_000_000, 0)
	for _, late := range []time.Duration{-3 * time.Second, 3 * time.Second} {
		if zero := timeZero(agreed.Add(late), agreed); !zero.Equal(agreed) {
			t.Errorf("a shard that is %v late counts from %v, and the others from %v", late, zero, agreed)
		}
	}
}
