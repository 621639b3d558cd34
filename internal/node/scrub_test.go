package node

import (
	"testing"
	"time"
)

func TestAProcessThatStoodStillGoesOnScrubbing(t *testing.T) {
	if rest := restAfter(5 * time.Millisecond); rest != 500*time.Millisecond {
		t.Errorf("after a moment's work it rests for %v, which is not a hundredth of a core", rest)
	}
	if rest := restAfter(time.Hour); rest > time.Minute {
		t.Errorf("after being frozen for an hour it rests for %v", rest)
	}
}
