package node

import (
	"context"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	standstill = 4 * time.Second // without a block, after which the log no longer says who is there
	rollLimit  = 3 * time.Second // for a validator to answer
	rollKeeps  = 5 * time.Second // so that any number of readers cost each peer one call in that time
)

// A rollCall is what came of last calling every validator.
type rollCall struct {
	mu          sync.Mutex
	taken       time.Time
	unreachable []bool // by number
}

// unreachable is [api.Config.Unreachable].
func (n *node) unreachable() []bool {
	if n.working.Load() == nil || time.Since(*n.moved.Load()) < standstill {
		return nil
	}
	n.roll.mu.Lock()
	defer n.roll.mu.Unlock()
	if time.Since(n.roll.taken) < rollKeeps {
		return n.roll.unreachable
	}
	current := n.replica.Epoch()
	unreachable := make([]bool, len(current.Validators))
	var calls sync.WaitGroup
	for _, v := range current.Members() {
		calls.Go(func() { unreachable[v] = v != n.home.Settings.Self && !n.reaches(v) })
	}
	calls.Wait()
	n.roll.taken, n.roll.unreachable = time.Now(), unreachable
	return unreachable
}

func (n *node) reaches(v record.Validator) bool {
	ctx, cancel := context.WithTimeout(context.Background(), rollLimit)
	defer cancel()
	link, err := n.log.Call(ctx, int(v))
	if err == nil {
		link.Close()
	}
	return err == nil
}
