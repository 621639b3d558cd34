package api

import (
	"context"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/turns"
)

// newTurns returns a queue in which no client can hold every turn of several.
func newTurns(n int) *turns.Queue { return turns.New(n, max(n*3/4, 1)) }

// takeTurn waits for a request's turn, for at most turnLimit.
func takeTurn(ctx context.Context, queue *turns.Queue) (done func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, turnLimit)
	defer cancel()
	done, err = queue.Await(ctx, clientOf(visitOf(ctx)))
	if err != nil {
		return nil, unsure(errNoTurn)
	}
	return done, nil
}

// clientOf names an application once it has proved itself. Anyone can be a holder, so that goes by its address, as a stranger does.
func clientOf(v *visit) string {
	if app := v.caller.app; app != "" && record.HolderKey(app) == nil {
		return "application " + app
	}
	return clientAt(v.request.RemoteAddr).String()
}
