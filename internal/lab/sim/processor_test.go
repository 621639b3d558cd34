package sim

import (
	"testing"
	"time"
)

const crash = `
duration: 40s
cluster: {validators: 40}
policies: {count: 400, places: 40}
load: {rate: 25, payable: 0.3}
faults:
  events: [{at: 10s, do: kill, share: 0.1, for: 15s}]
`

func playOnSlowMachines(t *testing.T, voteCost time.Duration) (seats, refused, undetermined float64) {
	o := options("ladder")
	o.LogDelay, o.VoteCost = 400*time.Millisecond, voteCost
	r := play(t, parse(crash), o)
	return *r.SeatsPerQuestion, *r.RefusedShare, *r.UndeterminedShare
}

func TestACrashOnBusyMachinesDoesNotFeedOnItself(t *testing.T) {
	t.Parallel()
	idle, _, _ := playOnSlowMachines(t, 0)
	if seats, refused, _ := playOnSlowMachines(t, 500*time.Microsecond); seats > 1.25*idle || refused > 0 {
		t.Errorf("%.1f seats a question against %.1f on idle machines, and %v refused", seats, idle, refused)
	}
}

func TestMachinesThatCannotKeepUpRefuseAndFinishTheRest(t *testing.T) {
	t.Parallel()
	if _, refused, undetermined := playOnSlowMachines(t, 1200*time.Microsecond); refused == 0 || undetermined > 0.005 {
		t.Errorf("%v refused, and %v undetermined", refused, undetermined)
	}
}
