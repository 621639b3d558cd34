package swarm

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// Of each kind of trial, the first few are in the usual run, and the others are long.
const firstFew = 4

var trials = map[int64]int{1: 200, Wider: 60, Widest: 20} // by the first one's number

func TestSwarm(t *testing.T) {
	for from := range trials {
		try(t, from, firstFew)
	}
}

func TestTheRestOfTheSwarm(t *testing.T) {
	known.Long(t)
	for from, count := range trials {
		try(t, from+firstFew, count-firstFew)
	}
}

func try(t *testing.T, from int64, count int) {
	err := Run(t.Context(), from, count, func(r Result) {
		if r.Failure != nil {
			t.Errorf("%s: %v\n%s", r.Scenario.Name, r.Failure, r.Replay())
		} else if r.Report.Questions < 500 {
			t.Errorf("%s had only %d questions", r.Scenario.Name, r.Report.Questions)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// TestPastFailures keeps each trial that once failed as a file, so that it
// outlives any change to the draw. Its first line is the log's delay.
func TestPastFailures(t *testing.T) {
	if racing {
		t.Skip("scripts/check runs these without the race detector")
	}
	files, _ := filepath.Glob("testdata/*.yaml")
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".yaml"), func(t *testing.T) {
			t.Parallel()
			if err := readTrial(t, file).Play(t.Context()).Failure; err != nil {
				t.Error(err)
			}
		})
	}
}

func readTrial(t *testing.T, file string) (trial Trial) {
	source, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	first, _, _ := strings.Cut(string(source), "\n")
	if trial.LogDelay, err = time.ParseDuration(strings.TrimPrefix(first, "# --log-delay ")); err != nil {
		t.Fatal(err)
	}
	if trial.Scenario, err = scenario.Parse(source); err != nil {
		t.Fatal(err)
	}
	return trial
}

func TestEveryDrawIsAFairScenario(t *testing.T) {
	for number := range int64(500) {
		s, err := scenario.Parse(Draw(number).Scenario.YAML())
		if err != nil {
			t.Fatalf("%d: %v", number, err)
		}
		if len(s.Faults.Events) == 0 {
			t.Errorf("%d has no fault", number)
		}
		draining, paused := s.Duration+s.Drain/2, 0
		for _, a := range s.Schedule() {
			if a.Do != scenario.Pause && a.Until > s.Duration {
				t.Errorf("%d has a %s in its drain", number, a.Do)
			} else if !a.Undo && a.At <= draining && draining < a.Until {
				paused += len(a.Victims)
			}
		}
		if 3*paused >= s.Cluster.Validators {
			t.Errorf("%d keeps %d of %d validators paused", number, paused, s.Cluster.Validators)
		}
	}
}

func TestTheRiskAllowsCheatersOnlyInSmallNetworks(t *testing.T) {
	s := scenario.Default()
	for validators, none := range map[int]bool{4: false, 10: false, 40: true} {
		s.Cluster.Validators = validators
		if allowed := cheatersAllowed(s, 100); (allowed == 0) != none || allowed > 50 {
			t.Errorf("%d validators may pay %d of 100 cheaters", validators, allowed)
		}
	}
}

// These models can do very little, and nothing shows that before the first questions are in. Some are read
// again and again, and appealed. That takes long on only a few seeds, so the trial's own is followed by others.
func TestABurstIntoAnIdleNetworkIsRefusedOrEndsInTime(t *testing.T) {
	t.Parallel()
	for i := range int64(24) {
		trial := Draw(720348)
		trial.Scenario.Seed += i
		if err := trial.Play(t.Context()).Failure; err != nil {
			t.Fatalf("on seed %d: %v", trial.Scenario.Seed, err)
		}
	}
}

// About one seed in 300 still leaves a question open. Any change to the course of a run may move that to another.
func TestAQuestionThatTheDoorTookEndsInTimeOnAHardSeed(t *testing.T) {
	known.BugByTiming(t, "V1", "an acknowledged submission ends")
	trial := Draw(720348)
	trial.Scenario.Seed = 720432
	if err := trial.Play(t.Context()).Failure; err != nil {
		t.Fatal(err)
	}
}

// Liars can keep an appeal waiting for its patience and its last hearing. A drain that is shorter calls that a violation.
func TestADrainOutlastsTheWaitOfOneAppeal(t *testing.T) {
	known.Bug(t, "DRAIN2", "an appeal may wait for")
	s := Draw(10000050).Scenario
	var q certificate.Question
	q.Limits.Patience = s.Patience()
	if wait := q.Limits.Patience + q.LastHearing(); s.Drain < wait {
		t.Errorf("the drain is %v, and an appeal may wait for %v", s.Drain, wait)
	}
}

// A last try may outlast the patience by a minute, and this trial's drain leaves it about 15 s.
func TestADrainOutlastsALastTryAmongSilentLiars(t *testing.T) {
	known.Long(t)
	known.BugByTiming(t, "DRAIN2", "an acknowledged submission ends")
	playSilentLiars(t, 0)
}

// The mark above would also let a question pass that never ends.
func TestEveryLastTryAmongSilentLiarsEnds(t *testing.T) {
	known.Long(t)
	t.Parallel()
	playSilentLiars(t, 90*time.Second)
}

// playSilentLiars plays a past failure on three other seeds, with the same patience and so much more drain.
func playSilentLiars(t *testing.T, more time.Duration) {
	for seed := int64(1111); seed <= 1113; seed++ {
		trial := readTrial(t, "testdata/silent-liars-use-every-second-1105.yaml")
		s := trial.Scenario
		s.Seed, s.Cluster.Patience, s.Drain = seed, s.Patience(), s.Drain+more
		if err := trial.Play(t.Context()).Failure; err != nil {
			t.Fatalf("on seed %d: %v", seed, err)
		}
	}
}

// The first questions fill the models for longer than the arrivals last. Neither the few that end together, nor
// those that an outage parks, may open the door again. With the time for an answer and its appeal, all end.
func TestTheDoorStaysShutBehindABurstThatFillsTheModels(t *testing.T) {
	wantFewAfterTheBurst(t, 160*time.Second, 0) // With this patience the door takes enough to fill them.
}

// With the trial's own patience the first questions do not fill the models, so more may follow. It takes 15 to fill them.
func TestTheDoorTakesFewBehindABurstThatLeavesRoom(t *testing.T) {
	wantFewAfterTheBurst(t, Draw(720348).Scenario.Patience(), 15)
}

// wantFewAfterTheBurst lets the door take half as many again as it did at first, or so many in all.
func wantFewAfterTheBurst(t *testing.T, patience time.Duration, inAll float64) {
	for i := range int64(24) {
		trial := Draw(720348)
		s := trial.Scenario
		s.Seed, s.Cluster.Patience, s.Drain = s.Seed+i, patience, 2*s.Patience()
		t.Run(fmt.Sprint(s.Seed), func(t *testing.T) {
			t.Parallel()
			result := trial.Play(t.Context())
			if result.Failure != nil {
				t.Fatal(result.Failure)
			}
			first := result.Report.Steps[0]
			if burst := (first.Sent - first.Refused) * first.Until; float64(result.Report.Acknowledged) > max(1.5*burst, inAll) {
				t.Errorf("it took %.0f questions at first, and %d in all", burst, result.Report.Acknowledged)
			}
		})
	}
}
