package mesh

import (
	"context"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// The greedy member asks for large frames a thousand times a second, and hangs up on each. The other's are small.
func TestAGreedyMemberTakesOnlyItsShareOfAnAllowance(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		const perSecond, greedy, honest = 1 << 20, 0, 1
		a := NewAllowance(perSecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				go func() {
					call, hangUp := context.WithTimeout(ctx, 2*time.Millisecond)
					defer hangUp()
					_ = a.Spend(call, greedy, 256<<10)
				}()
			}
		}()
		got := 0
		for a.Spend(ctx, honest, 1000) == nil {
			got += 1000
		}
		if share := 60 * perSecond / 2; got < share*9/10 || got > share*11/10 {
			t.Errorf("in a minute the honest member got %d bytes, and its share is %d", got, share)
		}
		time.Sleep(time.Second) // for the last turns
	})
}
