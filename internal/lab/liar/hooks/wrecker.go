package hooks

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/order/wrecker"
)

// wrecking returns the hooks of a validator that is honest in all but the log,
// which it attacks from the scenario's time zero on.
func wrecking(now func() time.Duration) node.Hooks {
	stop := func() {}
	return node.Hooks{Log: func(cfg *order.Config) {
		stop() // The node has started afresh from a snapshot.
		var ctx context.Context
		ctx, stop = context.WithCancel(context.Background())
		if _, err := wrecker.Start(ctx, cfg, func() bool { return now() >= 0 }); err != nil {
			panic(fmt.Sprintf("a wrecker that cannot attack would pass for one that failed: %v", err))
		}
	}}
}
