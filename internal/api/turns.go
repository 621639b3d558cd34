package api

import (
	"context"
	"time"

	"github.com/tallyhall/tallyhall/internal/turns"
)

// newTurns returns a queue in which no client can hold every turn of several.
func newTurns(n int) *turns.Queue { return turns.New(n, max(n*3/4, 1)) }

// takeTurn waits for a request's turn, for at most turnLimit.
func takeTurn(ctx context.Context, queue *turns.Queue) (done func(), err error) {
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
	queue   *turns.Queue
	holders *room // which is never full
}

const strangersTurn = 2 * time.Second

func newLargeTurns() largeTurns { return largeTurns{newTurns(maxLarge), newRoom(maxRequests)} }

func (l largeTurns) take(ctx context.Context) (done func(), err error) {
	v := visitOf(ctx)
	client := v.client()
	waiting, stop := context.WithCancel(ctx)
	go func() {
		for tick := time.Tick(strangersTurn / 2); ; {
			select {
			case <-tick:
				l.holders.makeWay(client, strangersTurn)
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
	seat := l.holders.enter(client, v.evict)
	v.seats = append(v.seats, seat)
	return func() {
		seat.leave()
		release()
	}, nil
}
