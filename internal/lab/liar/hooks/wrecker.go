package hooks

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/liar"
	"github.com/tallyhall/tallyhall/internal/lab/wrecker"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/order"
)

// wrecking returns the hooks of a validator that is honest in all but the log,
// which it attacks from the scenario's time zero on.
func wrecking(dir string, now func() time.Duration) node.Hooks {
	stop := func() {}
	var mu sync.Mutex
	var wreckers []*wrecker.Wrecker
	liar.KeepActs(dir, func() (acts int64) {
		mu.Lock()
		defer mu.Unlock()
		for _, w := range wreckers {
			acts += w.Acts()
		}
		return acts
	})
	return node.Hooks{Log: func(cfg *order.Config) {
		stop() // The node has started afresh from a snapshot.
		var ctx context.Context
		ctx, stop = context.WithCancel(context.Background())
		w, err := wrecker.Start(ctx, cfg, func() bool { return now() >= 0 })
		if err != nil {
			panic(fmt.Sprintf("a wrecker that cannot attack would pass for one that failed: %v", err))
		}
		mu.Lock()
		defer mu.Unlock()
		wreckers = append(wreckers, w)
	}}
}
