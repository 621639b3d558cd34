package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

const crash = `
cluster: {validators: 40}
policies: {count: 400, places: 40}
load: {rate: 25, payable: 0.3}
faults:
  events: [{at: 10s, do: kill, share: 0.1, for: 15s}]
`

func playOnSlowMachines(t *testing.T, voteCost, duration time.Duration) (seats, refused, undetermined float64) {
	s, o := parse(crash), options()
	s.Duration, o.LogDelay, o.VoteCost = duration, 400*time.Millisecond, voteCost
	r := play(t, s, o)
	return *r.SeatsPerQuestion, *r.RefusedShare, *r.UndeterminedShare
}

// The short run shows what the crash itself costs. The long one shows a slide
// that begins only after the nodes are back, and takes a minute to reach refusals.
func TestACrashOnBusyMachinesDoesNotFeedOnItself(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{40 * time.Second, 80 * time.Second} {
		idle, _, _ := playOnSlowMachines(t, 0, duration)
		if seats, refused, _ := playOnSlowMachines(t, 500*time.Microsecond, duration); seats > 1.25*idle || refused > 0 {
			t.Errorf("over %v, %.1f seats a question against %.1f on idle machines, and %v refused", duration, seats, idle, refused)
		}
	}
}

func TestMachinesThatCannotKeepUpRefuseAndFinishTheRest(t *testing.T) {
	t.Parallel()
	if _, refused, undetermined := playOnSlowMachines(t, 1200*time.Microsecond, 40*time.Second); refused == 0 || undetermined > 0.005 {
		t.Errorf("%v refused, and %v undetermined", refused, undetermined)
	}
}

// These machines only just carry their load. The crash puts over a third of them
// behind, and with nothing to stop it they stayed so, and 38% were refused.
func TestMachinesAtTheirLimitRecoverFromACrash(t *testing.T) {
	t.Parallel()
	s, o := parse(crash), options()
	s.Seed, s.Duration, o.LogDelay, o.VoteCost = 5004, 200*time.Second, 400*time.Millisecond, 550*time.Microsecond
	if r := play(t, s, o); *r.RefusedShare > 0 {
		t.Errorf("%v refused", *r.RefusedShare)
	}
}

func TestALargeBlockMissesTurns(t *testing.T) {
	const gap = 100 * time.Millisecond
	block := []entry{{Batch: &record.Batch{Records: record.Records{Requests: []record.Request{{Kind: record.Ask, Body: make([]byte, 1000)}}}}}}
	_, bytes := fit(block)
	c, blocks := carriage{perByte: gap * 3 / 2 / time.Duration(bytes)}, 0
	for range 1000 {
		c.load(block)
		if _, arrived := c.unload(gap); arrived {
			blocks++
		}
	}
	if blocks != 400 {
		t.Errorf("%d blocks came in 1,000 turns, when each takes two and a half", blocks)
	}
}

func TestASlowLogCostsTimeAndNoAnswer(t *testing.T) {
	t.Parallel()
	s, o := parse(crash), options()
	s.Duration, o.LogDelay = 20*time.Second, 400*time.Millisecond
	free := play(t, s, o)
	for cost, leastSeconds := range map[time.Duration]float64{15 * time.Microsecond: 0, 20 * time.Microsecond: 1} {
		const steps = 4 // to the log, the draw's seal, commitments and reveals
		o.ByteCost = cost
		slow := play(t, s, o)
		longer := blockInterval(slow) - blockInterval(free)
		if longer < blockInterval(free)/2 || *slow.AcceptedP50 < *free.AcceptedP50+max(steps*longer, leastSeconds) || *slow.WrongShare > *free.WrongShare {
			t.Errorf("blocks took %.2f s longer, half were accepted in %v s against %v, and %v were wrong", longer, *slow.AcceptedP50, *free.AcceptedP50, *slow.WrongShare)
		}
	}
}

// blockInterval is that of seconds 10 to 15.
func blockInterval(r *report.Report) float64 {
	return r.Steps[2].Figures["block_interval_seconds"].Median
}

// This is a fiftieth of the peak's network. Its log carries about 50 questions a second, and its halls could apply any number.
func TestAFullLogRefusesASurgeAndTakesAPeak(t *testing.T) {
	t.Parallel()
	playAt := func(before, during, blockSeats int) *report.Report {
		o := options()
		o.LogDelay, o.ByteCost, o.Crowded, o.VoteCost = 200*time.Millisecond, 16*time.Microsecond, true, time.Microsecond
		o.Steer = func(s *steering.Settings) error { s.BlockSeats = blockSeats; return nil }
		return play(t, parse(fmt.Sprintf(`
duration: 60s
cluster: {validators: 16}
policies: {count: 800, places: 80}
load: {rate: %d, steps: [{at: 20s, rate: %d}]}`, before, during)), o)
	}
	ended := func(r *report.Report) (perSecond float64) {
		for _, step := range r.Steps[7:12] {
			perSecond += step.Final / 5
		}
		return perSecond
	}
	unbounded, bounded := playAt(20, 150, 100_000), playAt(20, 150, 400)
	t.Logf("%.0f ended a second, and %.0f with no bound on a block's seats", ended(bounded), ended(unbounded))
	if ended(bounded) < 1.4*ended(unbounded) || *bounded.RefusedShare == 0 {
		t.Errorf("the surge slowed it down, and %v were refused", *bounded.RefusedShare)
	}
	if peak := playAt(50, 76, 400); *peak.RefusedShare > 0 || peak.Steps[11].Figures["waiting_hearings"].Median == 0 {
		t.Errorf("of a little more than it can carry, %v were refused, and %v waited", *peak.RefusedShare, peak.Steps[11].Figures["waiting_hearings"].Median)
	}
}
