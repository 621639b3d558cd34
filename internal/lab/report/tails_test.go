package report

import (
	"testing"
	"time"
)

func TestTailsNameTheSlowestValidatorAndItsMachine(t *testing.T) {
	var readings []Reading
	add := func(at time.Duration, from Source, name string, value float64) {
		readings = append(readings, Reading{At: at, Source: from, Figures: map[string]float64{name: value}})
	}
	for v := range 20 {
		from := Source{Machine: v % 2, Validator: v}
		add(0, from, slowness, 500) // before the first question
		add(Step, from, slowness, float64(v))
		add(2*Step, from, slowness, float64(v+2))
		add(3*Step, from, slowness, float64(1000-v)) // after the last question arrived
	}
	add(Step, Source{0, WholeMachine}, "machine_busy", 0.5)
	add(Step, Source{1, WholeMachine}, "machine_busy", 0.9)

	tails := tailsOf(readings, 2*Step)
	if got, want := tails.Figures[slowness], (Spread{Of: 20, Least: 1, Median: 11, Ninety: 19, Most: 20}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if last := tails.Slowest[0]; len(tails.Slowest) != stragglers || last.Validator != 19 || last.Figures["machine_busy"] != 0.9 {
		t.Errorf("the slowest are %+v", tails.Slowest)
	}
}
