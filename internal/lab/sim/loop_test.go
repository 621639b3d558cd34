package sim

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/scenarios"
)

func TestAClosedLoopMakesBlocksGrowWithWhatTheirBytesCost(t *testing.T) {
	run := func(changes string) (gain, step, lastStep float64) {
		s := must(parse(string(scenarios.Source("peak"))).With(scenario.Overrides{Validators: 16}))
		s.Duration, s.Stories = 30*time.Second, nil
		r := must(Run(t.Context(), s, Options{LogDelay: LoopDelay, Loop: must(ParseLoop(changes))}))
		if r.Violations > 0 || r.Unfinished > 0 {
			t.Fatalf("%s: %d violations, and %d unfinished", changes, r.Violations, r.Unfinished)
		}
		return *r.LoopGain, *r.StepSeconds, r.Steps[s.Duration/report.Step-1].Figures["step_seconds"].Median
	}
	freeGain, freeStep, _ := run("rules4,spread=0,apply=0,work=0")
	realGain, realStep, _ := run("rules4")
	if freeGain > 0.3 || realGain < 0.5 || realStep < 1.5*freeStep {
		t.Errorf("with free bytes the gain is %.2f and the step %.2f s; with real costs they are %.2f and %.2f s", freeGain, freeStep, realGain, realStep)
	}
	if _, step, _ := run("rules4,early=1,rest=0"); step > 0.9*realStep {
		t.Errorf("with bytes streamed ahead the step is %.2f s, against %.2f s", step, realStep)
	}
	_, _, waiting := run("rules4,apply=300ms")
	if _, _, step := run("rules4,apply=300ms,fuse=true"); step > waiting/2 {
		t.Errorf("with heavy halls the step ends at %.2f s if proposers stop waiting, and %.2f s if not", step, waiting)
	}
}

// Thin traffic packs less well, so it is somewhat the dearer.
func TestThinTrafficCostsTheLogWhatThePeaksWould(t *testing.T) {
	t.Parallel()
	step := func(rate float64, changes string) float64 {
		s := must(parse(string(scenarios.Source("peak"))).With(scenario.Overrides{Validators: 16, Rate: rate}))
		s.Duration, s.Stories = 20*time.Second, nil
		return *play(t, s, Options{LogDelay: LoopDelay, Loop: must(ParseLoop(changes))}).StepSeconds
	}
	if whole, quarter, thin := step(80, "real"), step(20, "real"), step(20, "thin=4"); thin < whole*9/10 || thin > whole*3/2 || quarter > whole*9/10 {
		t.Errorf("the step is %.2f s at the peak's rate, %.2f s at a quarter of it, and %.2f s if that stands for the whole", whole, quarter, thin)
	}
}

func TestALoopTakesOnlyCostsThatItKnows(t *testing.T) {
	if l := must(ParseLoop("far=240ms,lobby=true")); l.Far != 240*time.Millisecond || !l.Lobby || l.Spread != must(ParseLoop("real")).Spread {
		t.Errorf("got %+v", l)
	}
	for _, bad := range []string{"fast", "far=-1s", "cap=0", "early=-1", "backlog=NaN", "far=soon", "stolen=1", "stolen=NaN", "thin=0", "thin=NaN"} {
		if _, err := ParseLoop(bad); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}

func TestMachinesThatLoseTimeToTheirHostsFallBehindAndAreDrawnLast(t *testing.T) {
	t.Parallel()
	drawnLast := func(changes string) (sum float64) {
		s := must(parse(string(scenarios.Source("peak"))).With(scenario.Overrides{Validators: 20}))
		s.Duration, s.Stories = 25*time.Second, nil
		r := play(t, s, Options{LogDelay: LoopDelay, Loop: must(ParseLoop(changes))})
		for _, step := range r.Steps[:s.Duration/report.Step] {
			sum += step.Figures["drawn_last"].Median
		}
		return sum
	}
	if quiet, robbed := drawnLast("stolen=0"), drawnLast("stolen=0.15"); robbed < quiet+5 {
		t.Errorf("over five readings, %v were drawn last on quiet hosts, and %v on busy ones", quiet, robbed)
	}
}
