package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/check"
)

// An overloadTally is what became of the claims of a run that are not contested.
type overloadTally struct {
	acknowledged, refused int
	outOfPatience         []*claim
	longestWait           time.Duration
	all                   []*claim
}

// tallyOverload plays a scenario to its end. The lab's checker must find nothing but what is excused.
func tallyOverload(t *testing.T, source string, o Options, excused ...check.Rule) (tally overloadTally) {
	t.Helper()
	sim := must(newSimulation(parse(source), o))
	var latest *bulletin
	for turn := 1; !sim.over(turn); turn++ {
		latest = sim.advance(latest, turn)
	}
	r := sim.conclude()
	for _, rule := range excused {
		delete(r.Verdict.Counts, rule)
	}
	if len(r.Verdict.Counts) > 0 {
		t.Fatalf("violations: %v", r.Verdict.Counts)
	}
	for _, c := range sim.clients.claims {
		switch {
		case c.Contested:
		case c.summary.Acked == 0:
			tally.refused++
		default:
			tally.acknowledged, tally.all = tally.acknowledged+1, append(tally.all, c)
			tally.longestWait = max(tally.longestWait, c.summary.Ended-c.At)
			if c.shown.Status == check.Undetermined && strings.Contains(c.shown.Reason, "patience") {
				tally.outOfPatience = append(tally.outOfPatience, c)
			}
		}
	}
	return tally
}

// Four honest validators, no fault, and twice the questions that they can hear, for longer than the patience.
// With 64 slots their queues for the model grow, and they refuse. With the scenarios' own 384, most_live
// is reached first. Nothing then refuses, and the surplus waits on disk until its patience is over.
func TestOverloadIsRefusedAndWhatWasTakenIsAnswered(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]struct{ slots, rate int }{
		"control, 64 slots": {64, 14},
		"384 slots":         {384, 84},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := tallyOverload(t, fmt.Sprintf(`
duration: 5m
drain: 20m
cluster: {validators: 4, patience: 2m}
policies: {count: 400, places: 40}
load: {rate: %d}
models: {slots: %d, latency: {median: 4s, p99: 12s}}
faults: {paused: {share: 0}}`, load.rate, load.slots), options())
			t.Logf("%d clear claims acknowledged, %d refused; the longest wait was %v", got.acknowledged, got.refused, got.longestWait.Round(time.Second))
			if n := len(got.outOfPatience); n > 0 {
				t.Errorf("with no fault at all, %d acknowledged clear claims ended undetermined, such as: %s", n, got.outOfPatience[0].shown.Reason)
			}
		})
	}
}

func burst(validators, rate int) string {
	return fmt.Sprintf(`
duration: 5s
drain: 30m
cluster: {validators: %d, patience: 30s}
policies: {count: 400, places: 40}
load: {rate: %d}
models: {slots: 2, latency: {median: 4s, p99: 12s}}
faults: {paused: {share: 0}}`, validators, rate)
}

// The sites let seven validators end one hearing a second, so the door allows a queue of 600. Its readings still seem long once the burst has drained to half of that.
func TestASmallNetworkTakesQuestionsAgainOnceABurstLeavesRoom(t *testing.T) {
	t.Parallel()
	got := tallyOverload(t, `
duration: 12m
drain: 15m
cluster: {validators: 7, patience: 1h}
policies: {count: 5000, places: 500}
load: {rate: 6, steps: [{at: 150s, rate: 0}, {at: 9m, rate: 0.2}]}
web: {rate: 1}
models: {latency: {median: 15s, p99: 45s}}`, options())
	late := 0
	for _, c := range got.all {
		late += int(bit(c.At > 9*time.Minute))
	}
	if got.refused == 0 || late < 25 {
		t.Errorf("%d claims were refused in all, and only %d of about 36 were taken after the burst", got.refused, late)
	}
}

var burstRates = map[int]int{4: 40, 40: 150} // by validators

// No queue has yet shown how little the models can do. The checker holds what is taken to its patience.
func TestABurstIntoAnIdleNetworkIsRefusedOrEndsInTime(t *testing.T) {
	t.Parallel()
	for validators, rate := range burstRates {
		if got := tallyOverload(t, burst(validators, rate), options()); got.acknowledged == 0 || len(got.outOfPatience) > 0 {
			t.Errorf("%d validators took %d clear claims, and %d ran out of patience", validators, got.acknowledged, len(got.outOfPatience))
		}
	}
}

func TestAThirdCanNeitherShutNorOpenTheDoorByWhatItSaysOfItsSlots(t *testing.T) {
	t.Parallel()
	taken := func(claimed uint16) int {
		o := options()
		o.tap = func(block hall.Block) hall.Block {
			for _, batch := range block.Batches {
				if batch.From < 2 && len(batch.Health) > 0 {
					batch.Health[len(batch.Health)-1].Slots = claimed
				}
			}
			return block
		}
		return tallyOverload(t, burst(7, 40), o).acknowledged
	}
	if few, truth, many := taken(1), taken(2), taken(1000); few != truth || many != truth {
		t.Errorf("the door takes %d claims, but %d if they say few, and %d if many", truth, few, many)
	}
}

// The models can do far less than the validators say, so a burst gets in, and takes them many times the patience.
// That is no fault, and must cost no answer.
func TestABurstThatOutlastsItsPatienceInTheModelsQueuesIsAnswered(t *testing.T) {
	t.Parallel()
	o := options()
	o.tap = func(block hall.Block) hall.Block {
		for _, batch := range block.Batches {
			for i := range batch.Health {
				batch.Health[i].Slots = 1000
			}
		}
		return block
	}
	for validators, rate := range burstRates {
		t.Run(fmt.Sprint(validators, " validators"), func(t *testing.T) {
			t.Parallel()
			got := tallyOverload(t, burst(validators, rate), o, check.EndsInTime)
			if n := len(got.outOfPatience); n > 0 || got.longestWait < 5*time.Minute {
				t.Errorf("%d of %d clear claims ran out of patience, and the longest wait was %v", n, got.acknowledged, got.longestWait)
			}
		})
	}
}

// The models are out for 20 s, and the patience is ten minutes. The network is busy, but refuses nothing
// and answers all that is asked afterward. What the outage parked is passed over until its patience ends.
func TestAShortOutageOnABusyNetworkCostsNoAnswer(t *testing.T) {
	t.Parallel()
	const outageEnds = time.Minute
	for name, events := range map[string]string{
		"control, no outage": "[]",
		"an outage of 20 s":  "[{at: 40s, do: model_outage, share: 1, for: 20s}]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := tallyOverload(t, `
duration: 12m
drain: 10m
cluster: {validators: 7, patience: 10m}
policies: {count: 700, places: 70}
load: {rate: 5}
models: {slots: 64, latency: {median: 6s, p99: 18s}}
faults: {paused: {share: 0}, events: `+events+`}`, options())
			var lastEarly time.Duration
			overtook := 0
			for _, c := range got.all {
				if c.At < outageEnds {
					lastEarly = max(lastEarly, c.summary.Ended)
				} else if c.summary.Final && c.summary.Ended < lastEarly {
					overtook++
				}
			}
			if lastEarly > outageEnds+4*time.Minute {
				t.Errorf("a claim from before the outage's end was open until %v, and %d later ones were final before it", lastEarly.Round(time.Second), overtook)
			}
			if n := len(got.outOfPatience); n > 0 {
				t.Errorf("%d clear claims ended undetermined, such as: %s", n, got.outOfPatience[0].shown.Reason)
			}
		})
	}
}
