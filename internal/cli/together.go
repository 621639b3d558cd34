package cli

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// A read waits for the log, which takes some blocks and next to no work, and all the reads that wait together at a node share one wait.
// So the speed of many reads is set by how many are under way, and only connections limit that. See journal/timing-the-features.md.
const (
	readsAtANode = 256 // The client keeps so many connections to each node open.
	readsInAll   = 8192
)

// eachTogether does so many reads, many at a time, and stops at the first error.
func (s session) eachTogether(ctx context.Context, n int, read func(ctx context.Context, i int) error) error {
	nodes := s.NodeCount()
	witnesses := max(nodes/3, 1) // After its first reply, a read asks so many more nodes at once.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(min(readsAtANode*nodes, readsInAll)/witnesses, 1))
	for i := range n {
		group.Go(func() error { return read(ctx, i) })
	}
	return group.Wait()
}
