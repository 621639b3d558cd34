package node

import (
	"testing"
	"time"
)

func TestAProcessThatStoodStillGoesOnScrubbing(t *testing.T) {
	if rest := restAfter(5*time.Millisecond, 0); rest != 500*time.Millisecond {
		t.Errorf("after a moment's work it rests for %v, which is not a hundredth of a core", rest)
	}
	if rest := restAfter(time.Hour, 0); rest > time.Minute {
		t.Errorf("after being frozen for an hour it rests for %v", rest)
	}
}

func TestTheScrubKeepsUpWithThePeak(t *testing.T) {
	const peak, cost = 2000, 10 * time.Microsecond // for each result, on a slow machine
	began := time.Unix(0, 0)
	g := growth{since: began}
	rate := g.rate(60*peak, began.Add(time.Minute))
	if worked := 1000 * cost; worked+restAfter(worked, rate) > time.Second*1000/peak {
		t.Errorf("at %.0f results a second, it rests for %s after a thousand", rate, restAfter(worked, rate))
	}
}
