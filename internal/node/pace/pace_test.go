package pace

import (
	"context"
	"math"
	"testing"
	"time"
)

func TestADrillHearsEveryQuestionToItsEnd(t *testing.T) {
	d := newDrill()
	for range rounds {
		if seats, _ := d.round(); seats < questions*committee || seats > 2*questions*committee || d.hall.Open() > 0 {
			t.Errorf("%d seats revealed, and %d questions are open", seats, d.hall.Open())
		}
	}
}

func TestAMeterHasAStatementAtOnce(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var m Meter
	if m.Run(ctx); m.Seats() == 0 {
		t.Error("it states nothing")
	}
}

// The drill says 130,000. But the machine is shared, so each seat takes longer the more there are, and 30,000 take all of its time.
// Half of the statement is called each second, and those seats vote four seconds later.
func TestAStatementSettlesAtWhatACrowdedMachineCanDo(t *testing.T) {
	const drilled, most, delay = 130_000, 30_000, 4
	var e Estimate
	e.Drilled(drilled)
	called := make([]float64, delay)
	for second := range 120 {
		called = append(called, e.Pace()/2)
		load := min(called[second]/most, 1)
		busy := 0.1 + 0.4*load + 0.5*load*load*load
		e.Observe(load*most, time.Duration(busy*float64(tick)), tick)
		if second > 20 && math.Abs(busy-0.65) > 0.05 {
			t.Fatalf("in second %d it is busy for %.2f of the time", second, busy)
		}
	}
	for range 30 {
		e.Observe(100, tick, tick)
	}
	if e.Pace() > most {
		t.Errorf("busy with other work, it states %.0f", e.Pace())
	}
	for range 15 {
		e.Observe(100, tick/10, tick)
	}
	if e.Pace() != drilled {
		t.Errorf("15 s after the load it states %.0f", e.Pace())
	}
}

func TestWorkThatHasFewSeatsLowersNoStatement(t *testing.T) {
	var e Estimate
	e.Drilled(130_000)
	for range 60 {
		e.Observe(500, tick, tick)
	}
	if e.Pace() != 130_000 {
		t.Errorf("it states %.0f", e.Pace())
	}
}

func BenchmarkDrill(b *testing.B) {
	best := 0.0
	for b.Loop() {
		best = max(best, newDrill().run())
	}
	b.ReportMetric(float64(time.Second)/best, "ns/seat")
}
