package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/check"
)

const (
	// linger is how long a shard's validators outlast the final meeting, so that
	// the others can still read that it took place.
	linger = 8 * time.Second
	// warning is how long after the last shard is ready an early run begins, so that all have heard of it.
	warning = 6 * time.Second
	// tardiness is how long a shard is waited for at that meeting, beyond the recovery of its nodes.
	tardiness = time.Minute
)

func (s *shard) everyShard() (all []int) {
	for i := range s.shards {
		all = append(all, i)
	}
	return all
}

// meet returns once the given shards have come to the same stage, and says when the last did, by the log's clock.
// The machines share nothing but the network under test, so each says that it has
// arrived by creating a contract there, which is never asked anything.
func (s *shard) meet(ctx context.Context, stage string, shards []int) (last time.Time, _ error) {
	if s.shards == 1 {
		return time.Now(), nil
	}
	arrivals := make([]time.Time, s.shards)
	flag := func(shard int) string { return fmt.Sprintf("bench-%s-%d", stage, shard) }
	await := func(witness *client.Client, other int) error {
		return check.Retry(ctx, pollEvery, func() error {
			made, err := witness.Contract(ctx, flag(other))
			if err != nil {
				return fmt.Errorf("shard %d was not %s in time: %w", other, stage, err)
			}
			arrivals[other] = made.MadeAt
			return nil
		})
	}
	if slices.Contains(shards, s.Shard) {
		like := s.traffic.Policies[0]
		err := check.Retry(ctx, pollEvery, func() error {
			return s.witness(ctx).Create(ctx, like.Template, client.Policy{ID: flag(s.Shard), Params: like.Params})
		})
		if err != nil {
			return last, fmt.Errorf("tell the other shards that this one is %s: %w", stage, err)
		}
	} else if err := await(s.witness(ctx), shards[0]); err != nil { // an onlooker comes early, and must not add to the load
		return last, err
	}
	witness := s.witness(ctx)
	var waiting errgroup.Group // side by side, since each read waits for the log
	for _, other := range shards {
		waiting.Go(func() error { return await(witness, other) })
	}
	err := waiting.Wait()
	return slices.MaxFunc(arrivals, time.Time.Compare), err
}

func (s *shard) meetOrNote(ctx context.Context, stage string, shards []int, by time.Time) {
	ctx, cancel := context.WithDeadline(ctx, by)
	defer cancel()
	if _, err := s.meet(ctx, stage, shards); err != nil {
		s.note("%v", err)
	}
}

// leave returns once no other shard needs this one's validators.
func (s *shard) leave(ctx context.Context) {
	if s.shards == 1 {
		return
	}
	waiting, cancel := context.WithTimeout(ctx, s.Recovery+tardiness)
	defer cancel()
	if _, err := s.meet(waiting, "checked", s.everyShard()); err != nil {
		s.tell("%v", err)
	}
	sleepUntil(ctx, time.Now().Add(linger))
}
