package api

import (
	"context"
	"sync"

	"github.com/tallyhall/tallyhall/internal/record"
)

// turns lets a few do something at a time. Each client queues with itself first, so
// that it can neither hold every turn of several, nor make the queue long for others.
type turns struct {
	all chan struct{}

	mu  sync.Mutex
	own map[string]*line // by client, while it holds or awaits a turn
}

type line struct {
	turns chan struct{}
	users int
}

func newTurns(n int) *turns { return &turns{all: make(chan struct{}, n), own: map[string]*line{}} }

// take waits for a turn, for at most turnLimit.
func (t *turns) take(ctx context.Context) (done func(), err error) {
	own, leave := t.join(clientOf(visitOf(ctx)))
	ctx, cancel := context.WithTimeout(ctx, turnLimit)
	defer cancel()
	select {
	case own <- struct{}{}:
	case <-ctx.Done():
		leave()
		return nil, unsure(errNoTurn)
	}
	select {
	case t.all <- struct{}{}:
		return func() { <-t.all; <-own; leave() }, nil
	case <-ctx.Done():
		<-own
		leave()
		return nil, unsure(errNoTurn)
	}
}

func (t *turns) join(client string) (own chan struct{}, leave func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.own[client]
	if l == nil {
		l = &line{turns: make(chan struct{}, max(cap(t.all)*3/4, 1))}
		t.own[client] = l
	}
	l.users++
	return l.turns, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		l.users--
		if l.users == 0 {
			delete(t.own, client)
		}
	}
}

// clientOf names an application once it has proved itself. Anyone can be a holder, so that goes by its address, as a stranger does.
func clientOf(v *visit) string {
	if app := v.caller.app; app != "" && record.HolderKey(app) == nil {
		return "application " + app
	}
	return clientAt(v.request.RemoteAddr).String()
}
