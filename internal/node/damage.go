package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
)

const (
	scrubHaste = 10 * time.Second // of work at full speed after a start, which is all of a small store, even on a busy machine
	scrubNap   = time.Second      // the longest rest, since time in which the process stood still looks like work
	scrubPause = 10 * time.Minute // between two passes over everything

	// From then on it takes a share of one core. That is scrubAResult for each new result, which is about twice what one
	// costs, so it reads history faster than that grows. At the peak the share is 3%.
	leastScrubShare, mostScrubShare = 0.01, 0.1
	scrubAResult                    = 15 * time.Microsecond

	// rebuildBackoff is waited for each damaged copy but the first, so that a disk
	// that spoils all it is given does not keep the peers busy.
	rebuildBackoff = 5 * time.Second
)

// scrub reads all the data over and over, so that damage is found while the peers
// can still repair it, and not when a result is wanted.
func (n *node) scrub(ctx context.Context) error {
	worked, began, growth := -scrubHaste, time.Now(), growth{ended: n.replica.EndedCount(), since: time.Now()}
	rest := func(ctx context.Context) error {
		worked += time.Since(began)
		if worked > time.Millisecond {
			sleep(ctx, restAfter(worked, growth.rate(n.replica.EndedCount(), time.Now())))
			worked = 0
		}
		began = time.Now()
		return ctx.Err()
	}
	for pass := 0; ; pass++ {
		if err := n.skim(ctx, rest); err != nil {
			return err
		}
		n.metrics.scrubs.Inc()
		if pass == 0 {
			n.logger.Info("all the data has been read, and found sound")
		}
		sleep(ctx, scrubPause)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		worked, began = 0, time.Now()
	}
}

func (n *node) skim(ctx context.Context, rest func(context.Context) error) error {
	if err := n.replica.Skim(ctx, rest); err != nil {
		return err
	}
	return n.log.Scrub(ctx, rest)
}

// readAll checks everything thoroughly, and at full speed.
func (n *node) readAll(ctx context.Context) error {
	if err := n.replica.Scrub(ctx, context.Context.Err); err != nil {
		return err
	}
	return n.log.Scrub(ctx, context.Context.Err)
}

// followSuspicions reads all the data at once when a backup has met damage. That was in a copy, which proves nothing of the original.
func (n *node) followSuspicions(ctx context.Context) error {
	for {
		select {
		case reason := <-n.suspicions:
			n.logger.Warn("a backup has failed its check; reading all the data", "error", reason)
			sleep(ctx, time.Second) // so that the operator is told why before the node starts over
			n.store.Forget()
			if err := n.readAll(ctx); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func restAfter(worked time.Duration, resultsASecond float64) time.Duration {
	share := min(max(resultsASecond*scrubAResult.Seconds(), leastScrubShare), mostScrubShare)
	return min(time.Duration(float64(worked)/share), scrubNap)
}

// A growth measures how fast results are added.
type growth struct {
	ended     uint64
	since     time.Time
	perSecond float64
}

// rate returns the results a second, over the last few seconds.
func (g *growth) rate(ended uint64, now time.Time) float64 {
	const window = 10 * time.Second
	if elapsed := now.Sub(g.since); elapsed >= window {
		*g = growth{ended, now, float64(ended-g.ended) / elapsed.Seconds()}
	}
	return g.perSecond
}

// startOver marks a damaged database, and runs this program again in the same
// process. Nothing less would be rid of a database that has failed while open, or
// of a block that is half applied. It returns only if it cannot, or if the node was told to stop.
func startOver(ctx context.Context, logger *slog.Logger, damage *durable.Damage) error {
	logger.Error("the data is damaged; setting it aside, to rebuild it from peers", "error", damage)
	program, err := os.Executable()
	if err == nil {
		err = custody.MarkDamaged(damage)
	}
	if err == nil && ctx.Err() != nil {
		return damage
	} else if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	return fmt.Errorf("%v; remove that directory and start the node, since it could not do so itself: %w", damage, err)
}

// awaitRebuilt deletes the damaged data once the node has caught up without it, and has read all that replaces it.
func (n *node) awaitRebuilt(ctx context.Context) error {
	for !n.caughtUp() || n.lacksHistory() {
		sleep(ctx, 100*time.Millisecond)
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	n.rebuilding.Store(false)
	if custody.Copies(n.home) == 0 {
		return nil
	}
	if err := n.readAll(ctx); err != nil {
		return err
	}
	if err := n.awaitRecords(ctx); err != nil {
		return err
	}
	recovered, err := lastRecovery(n.home)
	if err != nil {
		return err
	} else if recovered.Equal(n.knownRecovery) {
		err = custody.DropDamaged(n.home, recovered)
	} else {
		err = custody.KeepDamaged(n.home) // It had missed a recovery, so its old data may be of another history.
	}
	if err == nil {
		n.logger.Info("the damaged data has been rebuilt")
	}
	return err
}

// awaitRecords waits for the vote records that a snapshot came without, unless no peer has them.
func (n *node) awaitRecords(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep(ctx, time.Second) {
		if lacking, err := n.store.NextLacking(n.forgone.Load() + 1); err != nil || lacking == 0 {
			return err
		}
	}
	return ctx.Err()
}

// watchForRecoveries ends the node if one has given up results that its store had at the start.
// The log tells that only of its own blocks, which may have been lost.
func (n *node) watchForRecoveries(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep(ctx, rescueInterval) {
		if err := n.checkNotGivenUp(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (n *node) checkNotGivenUp() error {
	if n.isGivenUp() {
		return fmt.Errorf("this node's store has come to block %d, and %w", n.had.Applied, order.ErrGivenUp)
	}
	return nil
}

func (n *node) isGivenUp() bool { return custody.IsGivenUp(n.had, n.log.Recoveries()) }

// lastRecovery returns the time of the last one that may have given blocks up, or zero.
func lastRecovery(h *home.Home) (last time.Time, _ error) {
	mark, err := h.Mark()
	for _, r := range mark.Recoveries() {
		if !r.Planned {
			last = r.Time
		}
	}
	return last, err
}

// sleep returns early if ctx ends.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
