package client

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestLotsGoOnlyAsFastAsTheLinkCarriesThem(t *testing.T) {
	for _, alone := range []time.Duration{10 * time.Millisecond, time.Second, 6 * time.Second} {
		virtual.Bubble(t, func(t *testing.T) {
			const lots, receipt = 200, 500 * time.Millisecond
			var open atomic.Int64
			began := time.Now()
			err := eachLot(make([]int, lots), lotsAtOnce, func(int) error {
				took := receipt + alone*time.Duration(open.Add(1))
				defer open.Add(-1)
				time.Sleep(took)
				if took > replyLimit {
					return errors.New("it was cut off")
				}
				return nil
			})
			if took := time.Since(began); err != nil || took > 2*lots*alone+20*receipt {
				t.Errorf("at %s a lot, they took %s: %v", alone, took, err)
			}
		})
	}
}
