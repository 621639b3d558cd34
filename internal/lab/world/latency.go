package world

import (
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

type logNormal struct{ median, sigma float64 }

func newLogNormal(l scenario.Latency) logNormal {
	if l.Median == 0 {
		return logNormal{}
	}
	return logNormal{float64(l.Median), math.Log(float64(l.P99)/float64(l.Median)) / normalQuantile(0.99)}
}

func (l logNormal) draw(roll dice.Roll) time.Duration {
	z := normalQuantile(max(roll.Float(), 1e-12))
	return time.Duration(min(l.median*math.Exp(l.sigma*z), float64(24*time.Hour)))
}

func normalQuantile(p float64) float64 { return math.Sqrt2 * math.Erfinv(2*p-1) }
