package errand

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestOnlyACrowdOfErrandsWaitsForTheBeat(t *testing.T) {
	for underWay, want := range map[int]int{crowd - 1: 100, crowd: 3} {
		virtual.Bubble(t, func(t *testing.T) {
			var beat Beat
			for range underWay {
				beat.Begin()
			}
			var errands sync.WaitGroup
			went := make([]time.Time, 100)
			for i := range went {
				errands.Go(func() {
					time.Sleep(time.Duration(i) * time.Millisecond)
					came := time.Now()
					beat.Wait()
					went[i] = time.Now()
					if waited := time.Since(came); waited > period {
						t.Errorf("one waited %v", waited)
					}
				})
			}
			errands.Wait()
			if moments := len(slices.CompactFunc(went, time.Time.Equal)); moments != want {
				t.Errorf("with %d under way, they went on at %d moments", underWay, moments)
			}
		})
	}
}
