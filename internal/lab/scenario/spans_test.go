package scenario

import (
	"testing"
	"time"
)

func TestSkewsFollowTheSchedule(t *testing.T) {
	s, err := Parse([]byte("faults: {events: [{at: 10s, do: clock_skew, share: 1, by: 30s, for: 5s}]}"))
	if err != nil {
		t.Fatal(err)
	}
	if skews := s.Skews()[3]; skews.At(9*time.Second) != 0 || skews.At(10*time.Second) != 30*time.Second || skews.At(15*time.Second) != 0 {
		t.Errorf("got %v, want a skew of 30 s, from 10 s to 15 s", skews)
	}
}
