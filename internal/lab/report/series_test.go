package report

import (
	"testing"
	"time"
)

func TestAStretchCountsEndsByTheirTimeAndWaitsByTheirSending(t *testing.T) {
	const s = time.Second
	r := Report{fates: []fate{
		{sent: 1 * s, wait: 10 * s, final: 11 * s, seats: 5},
		{sent: 10 * s, wait: 30 * s, final: 40 * s, seats: 8},
		{sent: 12 * s, wait: 240 * s, refused: true},
		{sent: 20 * s, wait: 99 * s},
	}}
	got := r.stretch(10*s, 20*s)
	if got.Sent != 0.2 || got.Refused != 0.1 || got.Final != 0.1 || *got.WaitP99 != 30 || *got.Seats != 8 {
		t.Errorf("got %+v", got)
	}
}

func TestStretchesAreRisingPairsOfSeconds(t *testing.T) {
	var s Stretches
	if err := s.Set("0-20,35-60"); err != nil || len(s) != 2 || s[1].Until != time.Minute {
		t.Errorf("got %v, and %v", s, err)
	}
	for _, bad := range []string{"", "20", "60-35", "1-2-3", "1m-2m"} {
		if s.Set(bad) == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
