package order

import (
	"testing"
	"time"
)

func TestAWorkloadTurnsHeavyAndLightAgainOnlyWellBelow(t *testing.T) {
	const interval = 250 * time.Millisecond
	var w Workload
	date := time.Unix(1e9, 0)
	for _, stretch := range []struct {
		name   string
		blocks int
		share  float64
		heavy  bool
	}{
		{"a light load", 100, 0.15, false},
		{"a pause of five seconds", 1, 20, false},
		{"a rising load", 100, 0.35, false},
		{"a heavy one", 100, 0.45, true},
		{"a falling one", 100, 0.35, true},
		{"a light one again", 100, 0.25, false},
	} {
		for range stretch.blocks {
			date = date.Add(interval)
			w.Note(date, time.Duration(stretch.share*float64(interval)))
		}
		if w.IsHeavy() != stretch.heavy {
			t.Errorf("after %s, heavy is %t", stretch.name, !stretch.heavy)
		}
	}
}
