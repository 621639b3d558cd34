// Package bench runs a scenario on real validator processes, through the
// public API, with real faults.
//
// A run is made of shards, one for each machine. A shard has its share of the
// validators, copies of the world for them, and its share of the questions. It
// checks its own questions and nodes, and leaves a small [Part]; [Merge] makes
// a report of the parts. On one machine there is simply one shard.
//
// A bare shard has validators but no questions. Its machine may lose power,
// since no client's record would go with it, and it can be run again in mid-run.
//
//	setting up  network.go world.go wires.go
//	the run     bench.go load.go payers.go faults.go meter.go gauges.go liars.go meet.go
//	a change    replace.go replacement.go
//	lost power  logbook.go resume.go
//	afterwards  examine.go compare.go part.go recoveries.go
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

const (
	setupLimit = 5 * time.Minute // on one machine; shards have until their start
	pollEvery  = 250 * time.Millisecond

	// RecoveryLimit is how long a node has to catch up, once every fault is undone.
	RecoveryLimit = 2 * time.Minute
)

// Options describe one shard of a run. All shards need the same Scenario,
// Hosts, Bare, Port, Start, Early and Outside.
type Options struct {
	Scenario *scenario.Scenario

	Hosts []string  // one for each shard; none for a run on this machine alone
	Shard int       // this machine's index in Hosts
	Bare  []int     // the shards that carry no clients
	Port  int       // validator v listens at Port+2v and the port after
	Start time.Time // the scenario's time zero; without Hosts, as soon as all is ready
	Early bool      // begin before Start, once every shard is ready

	// Outside is for how long, in all, faults that the scenario does not know will cut anyone off.
	Outside time.Duration

	// Recovery is how long a node that is behind at the end is waited for. If it is
	// less than [RecoveryLimit], one that is still advancing then is only reported.
	Recovery time.Duration

	Out      string         // for the part and a bare shard's logbook; may be empty on one machine
	Dir      string         // for the validators, and kept; by default a temporary one
	Program  string         // the tallyhall-lab binary; by default this one
	History  *check.History // may be nil
	Records  io.Writer      // for vote records, one JSON object a line; may be nil
	Progress io.Writer
	Profile  string // host:port at which this machine's first validator serves Go's profiler
}

func (o *Options) check() error {
	validators, newcomers := o.Scenario.Cluster.Validators, len(o.Scenario.Leavers())
	ports := 3*(validators+newcomers) + min(newcomers, 1)
	switch {
	case 3*newcomers >= validators:
		return fmt.Errorf("one change can replace under a third of the validators, and not %d of %d", newcomers, validators)
	case newcomers > 0 && (len(o.Bare) > 0 || slices.ContainsFunc(o.Scenario.Cast(), func(r scenario.Role) bool { return r.Liar != scenario.Honest })):
		return errors.New("the lab cannot replace validators in a run with liars, or with --bare")
	case len(o.Hosts) == 0 && o.Shard == 0 && len(o.Bare) == 0:
		return nil
	case o.Shard < 0 || o.Shard >= len(o.Hosts):
		return fmt.Errorf("--shard is %d, but --hosts names %d machines", o.Shard, len(o.Hosts))
	case len(o.Hosts) > validators:
		return fmt.Errorf("%d machines cannot share %d validators", len(o.Hosts), validators)
	case o.Port < 1 || o.Port+ports > 1<<16:
		return fmt.Errorf("%d validators need %d ports from --port on", validators, ports)
	case slices.ContainsFunc(o.Bare, func(i int) bool { return i < 0 || i >= len(o.Hosts) }):
		return fmt.Errorf("--bare names a shard that is not among the %d", len(o.Hosts))
	case len(o.loaded()) == 0:
		return errors.New("--bare leaves no shard to carry the clients")
	case o.bare() && (o.Dir == "" || o.Out == ""):
		return errors.New("a bare shard needs --dir and --out, to find its disks and its logbook again")
	case time.Until(o.Start) <= 0 && (!o.bare() || o.Start.IsZero()):
		return errors.New("--hosts needs a --start that leaves time to start the validators")
	}
	return nil
}

func (o *Options) bare() bool { return slices.Contains(o.Bare, o.Shard) }

// loaded returns the shards that carry the clients. They take the questions in turn.
func (o *Options) loaded() (shards []int) {
	for i := range max(1, len(o.Hosts)) {
		if !slices.Contains(o.Bare, i) {
			shards = append(shards, i)
		}
	}
	return shards
}

// A shard is one machine's part of a run, while it runs.
type shard struct {
	Options
	shards  int
	traffic *traffic.Traffic
	cast    []scenario.Role  // by validator, newcomers included
	down    []scenario.Spans // the same
	leavers []int

	*network
	checker *check.Checker
	start   time.Time

	replaced atomic.Bool // the newcomers' epoch has begun

	mu        sync.Mutex
	book      logbook
	newcomers []*cluster.Node
}

// Run runs one shard, and leaves no process behind, however it ends.
func Run(ctx context.Context, options Options) (part *Part, err error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	s := &shard{Options: options, shards: max(1, len(options.Hosts)), cast: options.Scenario.Cast(), down: options.Scenario.Downtime()}
	s.leavers = s.Scenario.Leavers()
	for _, v := range s.leavers {
		s.cast, s.down = append(s.cast, s.cast[v]), append(s.down, nil)
	}
	s.Recovery, s.book.Run = cmp.Or(s.Recovery, RecoveryLimit), s.runName()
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
	begin := s.prepare
	if s.bare() && s.hasBegun() {
		begin = s.resume
	}
	if err := begin(ctx); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return s.play(ctx)
}

// play runs from time zero to the end of the checks.
func (s *shard) play(ctx context.Context) (*Part, error) {
	deadline := s.start.Add(s.Scenario.Duration + s.Scenario.Drain)
	timed, finish := context.WithDeadline(ctx, deadline)
	defer finish()
	load, meter, payers := s.newLoad(), s.newMeter(ctx), s.beginReceiving(ctx)
	defer payers.finish()
	injecting := background(func() { s.inject(timed) })
	metering := background(func() { meter.run(timed, load, payers) })
	var benched *float64
	watching := background(func() { benched = s.watchBench(timed) })
	comparison := s.beginComparison(ctx)
	defer comparison.stop()
	var tending sync.WaitGroup
	replacing := background(func() { s.replace(timed, &tending) })

	load.run(timed)
	payers.awaitPayments(timed)
	sleepUntil(timed, s.start.Add(s.Scenario.Duration))
	s.saveDraft(&Part{
		Lacks:     "its records were not checked, nor its validators compared, so the checks of order and payment see gaps",
		Summaries: summariesOf(load.askers),
	}, meter)
	<-replacing
	for _, n := range s.newcomers {
		comparison.add(n)
	}
	s.meetOrNote(ctx, "drained", s.loaded(), deadline.Add(RecoveryLimit))
	finish()
	<-injecting
	<-metering
	<-watching
	tending.Wait()
	s.write(func(*logbook) { s.cluster.Nodes, s.newcomers = append(s.cluster.Nodes, s.newcomers...), nil })
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}

	s.tell("checking the records, and comparing the honest nodes")
	s.settle(ctx, deadline)
	part := s.label(new(Part))
	part.World, part.Usage = meter.worldStats(ctx), meter.usage(ctx, load)
	part.Footprints, part.Readings = meter.each, meter.readings
	part.LiarActs = s.liarActs()
	if benched != nil {
		part.HonestBenched = []float64{*benched}
	}
	part.Summaries = s.examineRecords(ctx, load.askers, payers.toAudit())
	draft := *part
	draft.Lacks, draft.Findings = "its validators were not compared", s.checker.FindingsSoFar()
	s.saveDraft(&draft, meter)
	s.tell("the records are checked")
	comparison.finish()
	s.seeOff(ctx)

	// The others need two thirds of the validators for as long as they check.
	leaving := background(func() { s.leave(ctx) })
	defer func() { <-leaving }()
	comparison.wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	part.Watches = payers.finish()
	part.Findings = s.checker.Findings()
	s.write(func(b *logbook) {
		part.Notes, part.Outages, part.Restarts, part.Laggards = slices.Clone(b.Notes), b.Outages, slices.Clone(b.Restarts), comparison.laggards
		part.Replacement = b.Replacement
	})
	if s.Out == "" {
		return part, nil
	}
	defer s.tell("checked")
	return part, part.Save(s.Out)
}

// label says in a part which shard of which run it is from.
func (s *shard) label(part *Part) *Part {
	part.Shard, part.Shards, part.Bare, part.Network, part.Scenario = s.Shard, s.shards, s.Bare, s.cluster.Network.String(), s.Scenario.YAML()
	return part
}

// saveDraft keeps what the clients have seen, before the shard waits for other machines or for its own validators.
// Either wait can outlast the run, and a run cannot be reported without all of its questions.
func (s *shard) saveDraft(draft *Part, m *meter) {
	if s.Out == "" || s.bare() {
		return
	}
	s.write(func(b *logbook) { draft.Notes, draft.Readings = slices.Clone(b.Notes), slices.Clone(m.readings) })
	if err := s.label(draft).Save(s.Out); err != nil {
		s.note("its draft was not saved: %v", err)
	}
}

// now returns the scenario's time.
func (s *shard) now() time.Duration { return time.Since(s.start) }

func (s *shard) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.Progress, format+"\n", args...)
}

// tell is say, with the scenario's time.
func (s *shard) tell(format string, args ...any) {
	s.say("%6v  %s", s.now().Round(time.Second), fmt.Sprintf(format, args...))
}

// note tells the report's reader of something that bears on the numbers.
func (s *shard) note(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.book.Notes = append(s.book.Notes, fmt.Sprintf(format, args...))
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
