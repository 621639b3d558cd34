package api

import (
	"context"

	"github.com/tallyhall/tallyhall/internal/turns"
)

// newTurns returns a queue in which no client can hold every turn of several.
func newTurns(n int) *turns.Queue { return turns.New(n, max(n*3/4, 1)) }

// takeTurn waits for a request's turn, for at most turnLimit.
func takeTurn(ctx context.Context, queue *turns.Queue) (done func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, turnLimit)
	defer cancel()
	done, err = queue.Await(ctx, visitOf(ctx).client())
	if err != nil {
		return nil, unsure(errNoTurn)
	}
	return done, nil
}
