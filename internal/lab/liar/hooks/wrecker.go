package hooks

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/liar"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/order/wrecker"
)

// wrecking returns the hooks of a validator that is honest in all but the log,
// which it attacks from the scenario's time zero on. It counts its acts in dir.
func wrecking(dir string, now func() time.Duration) node.Hooks {
	acts, stop := new(atomic.Int64), func() {}
	liar.KeepActs(dir, acts.Load)
	return node.Hooks{Log: func(cfg *order.Config) {
		stop() // The node has started afresh from a snapshot.
		var ctx context.Context
		ctx, stop = context.WithCancel(context.Background())
		w := &wrecker.Wrecker{Begun: func() bool { return now() >= 0 }, Acts: acts}
		if err := w.Start(ctx, cfg); err != nil {
			panic(fmt.Sprintf("a wrecker that cannot attack would pass for one that failed: %v", err))
		}
	}}
}
