package report

import (
	"math"
	"slices"
	"time"
)

// A sample is a sorted list of times.
type sample []time.Duration

func sampleOf(rows []row, pick func(*row) (time.Duration, bool)) sample {
	var s sample
	for i := range rows {
		if d, ok := pick(&rows[i]); ok {
			s = append(s, d)
		}
	}
	slices.Sort(s)
	return s
}

// at returns a quantile in seconds, by nearest rank.
func (s sample) at(quantile float64) *float64 {
	if len(s) == 0 {
		return nil
	}
	rank := int(math.Ceil(quantile*float64(len(s)) - 1e-9))
	return new(s[max(rank, 1)-1].Seconds())
}

func ratio[N int | uint64](part N, whole int) *float64 {
	if whole == 0 {
		return nil
	}
	return new(float64(part) / float64(whole))
}

func larger(a, b *float64) *float64 {
	if a == nil || b != nil && *b > *a {
		return b
	}
	return a
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
