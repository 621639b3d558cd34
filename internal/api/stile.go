package api

import (
	"context"
	"errors"
	"hash/maphash"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
)

const (
	slowLog      = 2 * time.Second        // to hear back from it
	idleLap      = 200 * time.Microsecond // a turn that comes round so soon shows that a processor is free
	longestYield = 250 * time.Millisecond // so that clients are served even if none ever is
)

// A stile lets the log go before the clients, when there are too few processors for both.
//
// Go gives all goroutines equal turns. With thousands of requests ready to run, each step of the log would wait for
// all of them, its rounds would time out, and the clients would send everything again. So while the log is slow, only one
// request for each processor passes at a time, once other work has had its turn. That costs an idle node nothing.
type stile struct {
	slow  atomic.Bool // the log was, the last time
	all   gate
	lanes [256]gate // so that a flood has only a few ahead of anyone else
	seed  maphash.Seed
}

type gate chan struct{}

func newStile() *stile {
	width := runtime.GOMAXPROCS(0)
	s := &stile{all: make(gate, width), seed: maphash.MakeSeed()}
	for i := range s.lanes {
		s.lanes[i] = make(gate, width)
	}
	return s
}

var errShort = errors.New("it is short of processors, and its log comes first")

// pass waits behind an address's earlier reads, or its writes, for at most turnLimit.
// An appeal never waits: the log that went ahead of it would close its window.
func (s *stile) pass(r *http.Request) error {
	if !s.slow.Load() || strings.HasSuffix(r.URL.Path, "/appeals") {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), turnLimit)
	defer cancel()
	lane := clientAt(r.RemoteAddr) + " " + r.Method
	for _, g := range []gate{s.lanes[maphash.String(s.seed, lane)%uint64(len(s.lanes))], s.all} {
		select {
		case g <- struct{}{}:
			defer func() { <-g }()
		case <-ctx.Done():
			return errShort
		}
	}
	for began := time.Now(); s.slow.Load() && time.Since(began) < longestYield; {
		yielded := time.Now()
		if runtime.Gosched(); time.Since(yielded) < idleLap {
			break
		}
	}
	return nil
}

// timed is a [Backend] that tells a stile how its log is doing.
type timed struct {
	Backend
	stile *stile
}

func (t timed) Sync(ctx context.Context) error {
	began := time.Now()
	err := t.Backend.Sync(ctx)
	if slow := time.Since(began) > slowLog; slow || err == nil {
		t.stile.slow.Store(slow)
	}
	return err
}
