package store

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrColdSilent means that cold storage has not answered in time. It may well have what was asked for.
var ErrColdSilent = errors.New("the disk of its old vote records does not answer")

// A limiter bounds the wait for a disk that may never answer. A call cannot be taken back, and
// holds a thread, so one that was given up keeps its place until it returns.
type limiter struct {
	places   chan struct{}
	patience time.Duration
}

func newLimiter(places int, patience time.Duration) limiter {
	return limiter{make(chan struct{}, places), patience}
}

func (l limiter) full() bool { return len(l.places) == cap(l.places) }

// within gives [ErrColdSilent] if call takes too long. That may outlive it, and so must not use the store.
func within[T any](l limiter, call func() (T, error)) (none T, _ error) {
	late := time.After(l.patience)
	select {
	case l.places <- struct{}{}:
	case <-late:
		return none, ErrColdSilent
	}
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		<-l.places
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-late:
		return none, ErrColdSilent
	}
}

func (l limiter) do(call func() error) error {
	_, err := within(l, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// syncBytes keeps each sync short, so that a slow disk does not pass for a silent one.
const syncBytes = 4 << 20

// A limitedFile is written through a limiter with one place. Once a call is given up, all fail.
type limitedFile struct {
	vfs.File
	writes   limiter
	unsynced int
	silent   bool
}

func (f *limitedFile) do(call func() error) error {
	if f.silent {
		return ErrColdSilent
	}
	err := f.writes.do(call)
	f.silent = errors.Is(err, ErrColdSilent)
	return err
}

func (f *limitedFile) Write(p []byte) (int, error) {
	own := bytes.Clone(p)
	if err := f.do(func() error { _, err := f.File.Write(own); return err }); err != nil {
		return 0, err
	}
	if f.unsynced += len(p); f.unsynced >= syncBytes {
		return len(p), f.Sync()
	}
	return len(p), nil
}

func (f *limitedFile) Sync() error {
	f.unsynced = 0
	return f.do(f.File.Sync)
}

func (f *limitedFile) Close() error {
	if !f.silent {
		return f.do(f.File.Close)
	}
	go func() {
		f.writes.places <- struct{}{}
		_ = f.File.Close() // Nothing depends on it.
		<-f.writes.places
	}()
	return ErrColdSilent
}
