package node

import (
	"context"
	"errors"
	"time"

	"github.com/tallyhall/tallyhall/internal/sums"
)

// keepSums builds the index of results by class wherever it is behind, and checks a leaf of it now and then.
// Lists are right meanwhile, only slower. So a result that cannot be read just now is tried again, and a disk that has failed is others' to report.
func (n *node) keepSums(ctx context.Context) error {
	const catchUpEvery, checkEvery = time.Second, time.Minute
	for checked := time.Now(); ctx.Err() == nil; sleep(ctx, catchUpEvery) {
		if n.replica.EndedCount() > n.store.Sums().Through {
			_ = n.store.ForClients().CatchUpSums(restingHalfTheTime(ctx))
		}
		if time.Since(checked) < checkEvery {
			continue
		}
		checked = time.Now()
		if err := n.store.ForClients().CheckSums(); errors.Is(err, sums.ErrDamaged) {
			n.logger.Warn("the index for lists and totals was wrong, so it is being built again", "error", err)
		}
	}
	return ctx.Err()
}

func restingHalfTheTime(ctx context.Context) func() error {
	began := time.Now()
	return func() error {
		sleep(ctx, min(time.Since(began), time.Second))
		began = time.Now()
		return ctx.Err()
	}
}
