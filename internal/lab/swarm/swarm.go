// Package swarm looks for the scenario that nobody thought of. It draws whole
// scenarios from numbers, runs each in the simulator, and holds it to what is
// promised in every world: no violation, no panic, no restored hall that differs, nothing paid twice or short,
// and no more cheaters paid than the network's published risk allows.
//
// The limits on wrong and undetermined answers suppose the default pages and models.
// A run that misses one is played again with those, and fails if it still does.
package swarm

import (
	"context"
	"errors"
	"fmt"
	"math"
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

// One trial in so many has a second hall, which about doubles its time. That is restored after one block in so many.
const twinOneIn, restartOneIn = 16, 32

// Run plays the trials of count numbers, one on each core, and hands over their
// results one at a time, as they finish.
func Run(ctx context.Context, from int64, count int, each func(Result)) error {
	var group errgroup.Group
	var turn sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := int64(0); i < int64(count) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			trial := Draw(from + i)
			if (from+i)%twinOneIn == 1 {
				trial.RestartOneIn = restartOneIn
			}
			result := trial.Play(ctx)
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
		result.Report, err = sim.Run(ctx, s, sim.Options{LogDelay: t.LogDelay, Cores: 1, RestartOneIn: t.RestartOneIn})
	}
	if result.Failure = err; err == nil {
		result.Failure = failureOf(s, result.Report)
	}
	if tamed := withoutExcuse(s, result.Failure); tamed != nil {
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

var (
	errCheated = errors.New("too many cheaters were paid")
	errMissed  = errors.New("a limit was missed by more than chance")
)

func failureOf(s *scenario.Scenario, r *report.Report) error {
	if r.Violations > 0 {
		var verdict strings.Builder
		r.Verdict.Print(&verdict)
		return errors.New(verdict.String())
	}
	if r.PaidTwice+r.Underpaid > 0 {
		return fmt.Errorf("%d losses were paid twice, and %d were paid short", r.PaidTwice, r.Underpaid)
	}
	// Where most sites give the falsehood, and models obey those that demand it, honest validators give it too.
	paid := r.CheatersPaid
	if s.Models.Gullible > mostWrong {
		paid -= r.CheatersVouchedFor
	}
	if allowed := cheatersAllowed(s, r.FraudClaims); paid > allowed {
		return fmt.Errorf("%w: %d of %d, and the published risk allows %d", errCheated, paid, r.FraudClaims, allowed)
	}
	for _, c := range r.Classes {
		if exceeds(c.Wrong, c.Final, s.Expect["wrong_share_worst_class"]) {
			return fmt.Errorf("%w: in %s, %d of %d answers were wrong", errMissed, c.Name, c.Wrong, c.Final)
		}
		if exceeds(c.UncontestedUndetermined, c.Uncontested, s.Expect["undetermined_share_worst_class"]) {
			return fmt.Errorf("%w: in %s, %d of %d clear claims were undetermined", errMissed, c.Name, c.UncontestedUndetermined, c.Uncontested)
		}
	}
	return nil
}

// exceeds reports whether so many of all are more than a share, by five standard deviations.
func exceeds(some, all int, share float64) bool {
	most := share * float64(all)
	return float64(some) > most+5*math.Sqrt(most)+1
}

// withoutExcuse returns a world without what could excuse a failure; or nil, if it has no such thing.
func withoutExcuse(s *scenario.Scenario, failure error) *scenario.Scenario {
	var tamed scenario.Scenario
	switch {
	case errors.Is(failure, errCheated):
		tamed = withoutFooling(*s)
	case errors.Is(failure, errMissed):
		tamed = withUsualAnswers(*s)
	default:
		return nil
	}
	if tamed.Web == s.Web && tamed.Models == s.Models {
		return nil
	}
	return &tamed
}

// withUsualAnswers returns a world whose pages and models are as good as by default, and as slow as they were.
func withUsualAnswers(s scenario.Scenario) scenario.Scenario {
	usual := scenario.Default()
	usual.Web.Latency, usual.Models.Latency = s.Web.Latency, s.Models.Latency
	usual.Models.Slots = max(s.Models.Slots*usual.Web.Sources/s.Web.Sources, s.Models.Slots)
	s.Web, s.Models = usual.Web, usual.Models
	return s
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

// withoutFooling returns a world without what is far outside the risk's assumption, that honest validators seldom
// give a false answer. That is when the only source lies, models often err, or a sixth of them or more share one mistake.
func withoutFooling(s scenario.Scenario) scenario.Scenario {
	if s.Web.Sources == 1 {
		s.Web.Misleading, s.Web.Injected = 0, 0
	}
	if s.Models.Families < 4 {
		s.Models.Hard = 0
	}
	s.Models.Wrong = min(s.Models.Wrong, mostWrong)
	return s
}

// Replay returns shell commands that write the trial's file, and run it.
func (t Trial) Replay() string {
	return fmt.Sprintf("cat > %[1]s.yaml <<EOF\n%[2]sEOF\ntallyhall-lab sim --scenario %[1]s.yaml --log-delay %[3]s --slowest 3\n",
		t.Scenario.Name, t.Scenario.YAML(), t.LogDelay)
}
