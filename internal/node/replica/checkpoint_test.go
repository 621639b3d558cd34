package replica

import (
	"testing"
	"time"
)

func TestTheLogBringsACheckpointForwardOnlyOnceItOutgrowsHalfAMinuteOfThePeak(t *testing.T) {
	const halfAMinute = 30 * 2500 * 850 // seconds, questions and bytes
	s := newStory(t)
	s.genesis.CheckpointEvery = time.Hour
	s.Replica = s.open(s.disk)
	s.found()
	for _, want := range []bool{false, true} {
		s.logBytes.Add(halfAMinute)
		s.block(s.shares()...)
		if s.Rest(); (s.taken != nil) != want {
			t.Fatalf("after %d bytes, one has been taken: %v", s.LogBytes(), !want)
		}
	}
}
