package api

import (
	"context"
	"time"

	"github.com/tallyhall/tallyhall/internal/fairqueue"
	"github.com/tallyhall/tallyhall/internal/hall"
)

const (
	scanShare  = 10                     // all scans together get one part in so many of the hall's time
	scanCredit = 100 * time.Millisecond // of the hall's time, which they may use without a rest after a quiet while
)

// A scanner lends the hall to reads whose work grows with the number of questions or contracts. No block
// can be applied meanwhile, so they read in pieces, take turns, and rest in between.
type scanner struct {
	turn   *fairqueue.Queue
	rested time.Time // when they have rested for all the time that they have had; guarded by the turn
}

// scan lends the hall for one piece of a long read. It fails once the client has gone.
func (s *server) scan(ctx context.Context, read func(*hall.Hall)) error {
	done, err := takeTurn(ctx, s.scans.turn)
	if err != nil {
		return err
	}
	var took time.Duration
	defer func() { time.AfterFunc(s.scans.restAfter(took, time.Now()), done) }()
	s.backend.Read(func(h *hall.Hall) {
		began := time.Now()
		read(h)
		took = time.Since(began)
	})
	return nil
}

// restAfter returns how long the next scan must wait, after one that has just taken so long.
func (s *scanner) restAfter(took time.Duration, now time.Time) time.Duration {
	if earliest := now.Add(-took - scanShare*scanCredit); s.rested.Before(earliest) {
		s.rested = earliest
	}
	s.rested = s.rested.Add(scanShare * took)
	return s.rested.Sub(now)
}
