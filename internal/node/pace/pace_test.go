package pace

import (
	"context"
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

func BenchmarkDrill(b *testing.B) {
	best := 0.0
	for b.Loop() {
		best = max(best, newDrill().run())
	}
	b.ReportMetric(float64(time.Second)/best, "ns/seat")
}
