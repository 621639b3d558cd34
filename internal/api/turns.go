package api

import (
	"context"
	"time"

	"github.com/tallyhall/tallyhall/internal/api/limit"
	"github.com/tallyhall/tallyhall/internal/fairqueue"
)

// newTurns returns a queue in which no client can hold every turn of several.
func newTurns(n int) *fairqueue.Queue { return fairqueue.New(n, max(n*3/4, 1)) }

// takeTurn waits for a request's turn, for at most turnLimit.
func takeTurn(ctx context.Context, queue *fairqueue.Queue) (done func(), err error) {
	if err := ctx.Err(); err != nil { // or a free turn would be given to a request whose client has gone
		return nil, unsure(err)
	}
	ctx, cancel := context.WithTimeout(ctx, turnLimit)
	defer cancel()
	done, err = queue.Await(ctx, visitOf(ctx).client())
	if err != nil {
		return nil, unsure(errNoTurn)
	}
	return done, nil
}

// largeTurns are taken before a body is read, so a stranger could keep one by sending or reading nothing.
// One who has had it for strangersTurn gives it up to a client that waits.
type largeTurns struct {
	queue   *fairqueue.Queue
	holders *limit.Quota // which is never full
}

const strangersTurn = 2 * time.Second

func newLargeTurns() largeTurns {
	return largeTurns{newTurns(maxLarge), limit.NewQuota(maxRequests, maxEvicted)}
}

func (l largeTurns) take(ctx context.Context) (done func(), err error) {
	v := visitOf(ctx)
	client := v.client()
	waiting, stop := context.WithCancel(ctx)
	go func() {
		for tick := time.Tick(strangersTurn / 2); ; {
			select {
			case <-tick:
				l.holders.MakeWay(client, strangersTurn)
			case <-waiting.Done():
				return
			}
		}
	}()
	release, err := takeTurn(ctx, l.queue)
	stop()
	if err != nil {
		return nil, err
	}
	seat := l.holders.Enter(client, v.evict)
	v.seats = append(v.seats, seat)
	return func() {
		seat.Leave()
		release()
	}, nil
}
