package api

import (
	"testing"
	"time"
)

func TestScansGetATenthOfTheHallsTime(t *testing.T) {
	for _, piece := range []time.Duration{time.Millisecond, 50 * time.Millisecond, time.Second} {
		var s scanner
		var had time.Duration
		began := time.Unix(1e9, 0)
		now := began
		for now.Sub(began) < time.Minute {
			had, now = had+piece, now.Add(piece)
			rest := s.restAfter(piece, now)
			if had <= scanCredit && rest > 0 {
				t.Errorf("pieces of %v: it rests after only %v", piece, had)
			}
			now = now.Add(max(rest, 0))
		}
		if share := now.Sub(began) / 10; had < share || had > share+scanCredit {
			t.Errorf("pieces of %v: scans had %v of %v", piece, had, now.Sub(began))
		}
	}
}
