package errand

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestACrewKeepsAsManyGoroutinesAsWereBusyAtOnce(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		var crew Crew
		var done atomic.Int32
		errand := func() {
			time.Sleep(time.Second)
			done.Add(1)
		}
		for _, burst := range []int32{5, 3, 5} {
			before := done.Load()
			for range burst {
				crew.Go(errand)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			if ended := done.Load() - before; ended != burst || len(crew.idle) != 5 {
				t.Errorf("of %d errands %d have ended, and %d goroutines are idle", burst, ended, len(crew.idle))
			}
		}
		crew.Go(errand)
		crew.Close() // The test also fails if a goroutine is left.
		if done.Load() != 14 {
			t.Error("it closed before its last errand had ended")
		}
	})
}
