package pace

import (
	"context"
	"testing"
	"time"
)

func TestADrillHearsEveryQuestionToItsEnd(t *testing.T) {
	d := newDrill()
	if seats, _ := d.run(); seats < questions*committee || seats > 2*questions*committee || d.hall.Open() > 0 {
		t.Errorf("%d seats revealed, and %d questions are open", seats, d.hall.Open())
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
	best := time.Hour
	for b.Loop() {
		seats, took := newDrill().run()
		best = min(best, took/time.Duration(seats))
	}
	b.ReportMetric(float64(best), "ns/seat")
}
