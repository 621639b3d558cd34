// Package bench runs a scenario on real validator processes, through the
// public API, with real faults.
//
// A run is made of shards, one for each machine. A shard has its share of the
// validators, copies of the world for them, and its share of the questions. It
// checks its own questions and nodes, and leaves a small [Part]; [Merge] makes
// a report of the parts. On one machine there is simply one shard.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

const (
	setupLimit    = 5 * time.Minute // on one machine; shards have until their start
	recoveryLimit = 2 * time.Minute // for a node to catch up, once every fault is undone
)

// Options describe one shard of a run. All shards need the same Scenario,
// Rules, Hosts, Port and Start.
type Options struct {
	Scenario *scenario.Scenario
	Rules    string

	Hosts []string  // one for each shard; none for a run on this machine alone
	Shard int       // this machine's index in Hosts
	Port  int       // validator v listens at Port+2v and the port after
	Start time.Time // the scenario's time zero; without Hosts, as soon as all is ready

	Dir      string         // for the validators, and kept; by default a temporary one
	Program  string         // the tallyhall binary; by default this one
	History  *check.History // may be nil
	Records  io.Writer      // for vote records, one JSON object a line; may be nil
	Progress io.Writer
	Profile  string // host:port at which this machine's first validator serves Go's profiler
}

func (o *Options) check() error {
	switch validators := o.Scenario.Cluster.Validators; {
	case len(o.Hosts) == 0 && o.Shard == 0:
		return nil
	case o.Shard < 0 || o.Shard >= len(o.Hosts):
		return fmt.Errorf("--shard is %d, but --hosts names %d machines", o.Shard, len(o.Hosts))
	case len(o.Hosts) > validators:
		return fmt.Errorf("%d machines cannot share %d validators", len(o.Hosts), validators)
	case o.Port < 1 || o.Port+2*validators > 1<<16:
		return fmt.Errorf("%d validators need %d ports from --port on", validators, 2*validators)
	case time.Until(o.Start) <= 0:
		return errors.New("--hosts needs a --start that leaves time to start the validators")
	}
	return nil
}

// A shard is one machine's part of a run, while it runs.
type shard struct {
	Options
	shards  int
	traffic *traffic.Traffic
	cast    []scenario.Role

	*network
	checker *check.Checker
	start   time.Time
}

// Run runs one shard, and leaves no process behind, however it ends.
func Run(ctx context.Context, options Options) (part *Part, err error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	s := &shard{Options: options, shards: max(1, len(options.Hosts)), cast: options.Scenario.Cast()}
	s.traffic = traffic.New(s.Scenario, world.New(s.Scenario))
	if s.Program == "" {
		if s.Program, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if s.Dir == "" {
		if s.Dir, err = os.MkdirTemp("", "tallyhall-bench-"); err != nil {
			return nil, err
		}
		defer func() {
			if ctx.Err() == nil && part != nil && part.Findings.Verdict.Total() > 0 {
				s.say("the validators' logs and disks are kept in %s", s.Dir)
			} else {
				os.RemoveAll(s.Dir)
			}
		}()
	}

	s.network = new(network)
	defer s.network.stop()
	if err := s.prepare(ctx); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	part = s.play(ctx)
	return part, ctx.Err()
}

// play runs from time zero to the end of the checks.
func (s *shard) play(ctx context.Context) *Part {
	deadline := s.start.Add(s.Scenario.Duration + s.Scenario.Drain)
	timed, finish := context.WithDeadline(ctx, deadline)
	defer finish()
	load, meter := s.newLoad(), s.newMeter(ctx)
	injecting := background(func() { s.inject(timed) })
	metering := background(func() { meter.run(timed, load) })

	load.run(timed)
	sleepUntil(timed, s.start.Add(s.Scenario.Duration))
	s.meetOrNote(ctx, "drained", deadline.Add(recoveryLimit))
	finish()
	<-injecting
	<-metering
	if ctx.Err() != nil {
		return nil
	}

	s.say("checking the records, and comparing the honest nodes")
	s.settle(ctx, deadline)
	part := &Part{
		Shard: s.Shard, Shards: s.shards, Network: s.cluster.Network.String(),
		Scenario: s.Scenario.YAML(), Rules: s.Rules, MaxRounds: s.cluster.Genesis.Hall.MaxRounds,
	}
	part.World, part.Usage = s.worldStats(ctx), meter.usage(ctx, load)
	part.Summaries = s.examineRecords(ctx, load.askers)
	s.examineNodes(ctx)
	part.Findings = s.checker.Findings()

	// The others need two thirds of the validators for as long as they check.
	s.meetOrNote(ctx, "checked", time.Now().Add(2*recoveryLimit))
	if s.shards > 1 {
		sleepUntil(ctx, time.Now().Add(linger))
	}
	part.Notes = s.notes
	return part
}

// now returns the scenario's time.
func (s *shard) now() time.Duration { return time.Since(s.start) }

func (s *shard) say(format string, args ...any) { fmt.Fprintf(s.Progress, format+"\n", args...) }

// note tells the report's reader of something that bears on the numbers.
func (s *shard) note(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notes = append(s.notes, fmt.Sprintf(format, args...))
}

// background runs work, and closes the channel when it is done.
func background(work func()) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	return done
}

// sleepUntil reports whether the time came before ctx ended.
func sleepUntil(ctx context.Context, at time.Time) bool {
	if wait := time.Until(at); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// retry repeats try until it works, and returns its last failure if ctx ends first.
func retry(ctx context.Context, try func() error) error {
	var last error
	for {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !sleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
			return last
		}
	}
}
