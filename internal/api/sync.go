package api

import (
	"context"
	"errors"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
)

var errCatchingUp = errors.New("it is catching up")

// whole refuses a list while this node is catching up, since it would look complete.
func (s *server) whole() error {
	if !s.backend.Health().CaughtUp {
		return unsure(errCatchingUp)
	}
	return nil
}

// sync returns once this node has applied all that was ordered before the call.
// Its caller is about to read what no seal covers.
func (s *server) sync(ctx context.Context) error {
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	showsUnsealed(ctx)
	return nil
}

// catchUp is [server.sync] for a caller that may yet find only what is sealed.
func (s *server) catchUp(ctx context.Context) error {
	if err := s.whole(); err != nil {
		return err
	}
	if err := s.hearBack(ctx); err != nil {
		return err
	}
	if v, ok := ctx.Value(visitKey{}).(*visit); ok {
		v.synced.Store(true)
	}
	return nil
}

// showsUnsealed has the reply wait for a block after those that it was read from. Over two
// thirds of the disks have them by then. A recovery could otherwise give the last one up.
func showsUnsealed(ctx context.Context) {
	if v, ok := ctx.Value(visitKey{}).(*visit); ok {
		v.unsealed.Store(true)
		v.synced.Store(true)
	}
}

// waitSlack is how long after a reader's timeout it gets a reply, on a halted log too.
const waitSlack = time.Second

// untilDue limits a wait for the log, which also ends when the reply is due.
func untilDue(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	if v, ok := ctx.Value(visitKey{}).(*visit); ok && !v.due.IsZero() {
		limit = min(limit, time.Until(v.due))
	}
	return context.WithTimeout(ctx, limit)
}

const (
	// maxStale is how long after a key's revocation a reply that was under way, a stream or a webhook may go on with what it could read before.
	maxStale = 3 * time.Second
	// revocationsLimit is how long a node tries to hear of them.
	revocationsLimit = 3 * time.Second
)

// heedRevocations returns once this node has heard of every revocation from before the request came, and of all but the latest since.
func (v *visit) heedRevocations() error {
	ctx, cancel := untilDue(v.context(), revocationsLimit)
	defer cancel()
	if err := hearOfRevocations(ctx, v.server.backend, v.came); err != nil {
		return unsure(err)
	}
	return nil
}

func hearOfRevocations(ctx context.Context, backend Backend, before time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, revocationsLimit)
	defer cancel()
	if time.Since(before) > maxStale {
		before = time.Now().Add(-maxStale)
	}
	if backend.SyncAsOf(ctx, before) != nil {
		return errors.New("it is behind or cut off, and may have missed the revocation of a key, or of a right to read")
	}
	return nil
}

func (s *server) hearBack(ctx context.Context) error {
	ctx, cancel := untilDue(ctx, syncLimit)
	defer cancel()
	if err := s.backend.Sync(ctx); err != nil {
		return unsure(errors.New("it has not heard back from the log"))
	}
	return nil
}

// readSurely reads the hall. If read is not sure that newer blocks would leave
// its finding alone, it catches up and reads again.
func (s *server) readSurely(ctx context.Context, read func(*hall.Hall) (sure bool)) error {
	var sure bool
	s.backend.Read(func(h *hall.Hall) { sure = read(h) })
	if sure {
		return nil
	}
	if err := s.sync(ctx); err != nil {
		return err
	}
	s.backend.Read(func(h *hall.Hall) { read(h) })
	return nil
}
