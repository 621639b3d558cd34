// Package swarm looks for the scenario that nobody thought of. It draws whole
// scenarios from numbers, runs each in the simulator, and holds it to what is
// promised in every world: no violation, no panic, and no more cheaters paid
// than the network's published risk allows.
//
// The other limits of a scenario are not promised in every world, and a run
// that misses them is only counted.
package swarm

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/sim"
)

// A Result is how a trial went.
type Result struct {
	Trial
	Report  *report.Report // nil if the run did not finish
	Failure error          `json:"-"`
}

// Run plays the trials of count numbers, one on each core, and hands over their
// results one at a time, as they finish.
func Run(ctx context.Context, from int64, count int, each func(Result)) error {
	var group errgroup.Group
	var turn sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := int64(0); i < int64(count) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			result := Draw(from + i).Play(ctx)
			turn.Lock()
			defer turn.Unlock()
			if ctx.Err() == nil {
				each(result)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// Play runs the trial on one core.
func (t Trial) Play(ctx context.Context) (result Result) {
	result.Trial = t
	defer func() {
		if reason := recover(); reason != nil {
			result.Failure = fmt.Errorf("panic: %v\n%s", reason, debug.Stack())
		}
	}()
	// Going by way of the YAML proves that the file which is printed replays the run.
	s, err := scenario.Parse(t.Scenario.YAML())
	if err == nil {
		result.Report, err = sim.Run(ctx, s, sim.Options{LogDelay: t.LogDelay, Cores: 1})
	}
	if result.Failure = err; err == nil {
		result.Failure = failureOf(s, result.Report)
	}
	if tamed := withoutFooling(s); errors.Is(result.Failure, errCheated) && tamed != nil {
		// The world is to blame only if the same liars and faults fail without it.
		result.Failure, t.Scenario = nil, tamed
		if err := t.Play(ctx).Failure; err != nil {
			result.Failure = fmt.Errorf("also without what excused this world: %w", err)
		}
	}
	return result
}

// mostWrong is how often an honest validator is assumed to give a false answer.
const mostWrong = 0.05

var errCheated = errors.New("too many cheaters were paid")

func failureOf(s *scenario.Scenario, r *report.Report) error {
	if r.Violations > 0 {
		var verdict strings.Builder
		r.Verdict.Print(&verdict)
		return errors.New(verdict.String())
	}
	// Where most sites give the falsehood, and models obey those that demand it, honest validators give it too.
	paid := r.CheatersPaid
	if s.Models.Gullible > mostWrong {
		paid -= r.CheatersVouchedFor
	}
	if allowed := cheatersAllowed(s, r.FraudClaims); paid > allowed {
		return fmt.Errorf("%w: %d of %d, and the published risk allows %d", errCheated, paid, r.FraudClaims, allowed)
	}
	return nil
}

// cheatersAllowed is the most that a network which only just kept to its
// published risk would pay, in all but one of 10,000 runs.
func cheatersAllowed(s *scenario.Scenario, claims int) (allowed int) {
	expected := float64(claims) * view.Reach(s.Cluster.Validators, s.Cluster.Committee, ballot.Strictness{Nines: 9}).FalsePayout
	// The chance of k or more is at most expected^k / k!.
	for more := expected; more > 1e-4 && allowed < claims; more *= expected / float64(allowed+1) {
		allowed++
	}
	return allowed
}

// withoutFooling returns a world without what is far outside the risk's assumption, that honest
// validators seldom give a false answer; or nil, if it has no such thing. That is when the only
// source lies, models often err, or a sixth of them or more share one mistake.
func withoutFooling(s *scenario.Scenario) *scenario.Scenario {
	tamed := *s
	if s.Web.Sources == 1 {
		tamed.Web.Misleading, tamed.Web.Injected = 0, 0
	}
	if s.Models.Families < 4 {
		tamed.Models.Hard = 0
	}
	tamed.Models.Wrong = min(s.Models.Wrong, mostWrong)
	if tamed.Web == s.Web && tamed.Models == s.Models {
		return nil
	}
	return &tamed
}

// Replay returns shell commands that write the trial's file, and run it.
func (t Trial) Replay() string {
	return fmt.Sprintf("cat > %[1]s.yaml <<EOF\n%[2]sEOF\ntallyhall-lab sim --scenario %[1]s.yaml --log-delay %[3]s --slowest 3\n",
		t.Scenario.Name, t.Scenario.YAML(), t.LogDelay)
}
