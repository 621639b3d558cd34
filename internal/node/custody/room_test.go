package custody

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAJobThatOutgrowsItsRoomIsStopped(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		for writes, want := range map[int]error{400: nil, 1000: syscall.ENOSPC} {
			var free atomic.Int64
			free.Store(1000)
			err := withinRoom(t.Context(), func() (int64, error) { return free.Load(), nil }, 100, func(ctx context.Context) error {
				for i := 0; i < writes && ctx.Err() == nil; i++ {
					free.Add(-1)
					time.Sleep(time.Millisecond)
				}
				return ctx.Err()
			})
			if !errors.Is(err, want) || free.Load() < 490 {
				t.Errorf("a job of %d left %d, and gave %v", writes, free.Load(), err)
			}
		}
		time.Sleep(time.Second) // for the last look at the disk
	})
}
