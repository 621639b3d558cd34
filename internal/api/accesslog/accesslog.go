// Package accesslog writes a node's requests to a file that cannot fill the disk.
package accesslog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	flushEvery = time.Second
	maxPending = 8 << 20
	oldFiles   = 3
)

// A File gathers lines in memory, so that no request waits for the disk. When it
// has grown to its limit it becomes NAME.1, and that NAME.2, and so on.
type File struct {
	path  string
	limit int64

	mu      sync.Mutex
	pending []byte
	dropped int
}

// New returns a log at path, which with its older files takes about four times limit.
func New(path string, limit int64) *File { return &File{path: path, limit: limit} }

// Write takes one line. It drops the line, and says so later, if the disk is far behind.
func (f *File) Write(line []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.pending) > maxPending {
		f.dropped++
	} else {
		f.pending = append(f.pending, line...)
	}
	return len(line), nil
}

// Run writes the lines out until ctx ends. A failure costs only lines.
func (f *File) Run(ctx context.Context, logger *slog.Logger) {
	for failing := false; ctx.Err() == nil; {
		select {
		case <-time.After(flushEvery):
		case <-ctx.Done():
		}
		err := f.flush()
		if err != nil && !failing {
			logger.Warn("the access log is losing lines", "error", err)
		}
		failing = err != nil
	}
}

func (f *File) flush() error {
	f.mu.Lock()
	lines, dropped := f.pending, f.dropped
	f.pending, f.dropped = nil, 0
	f.mu.Unlock()
	if len(lines) == 0 {
		return nil
	}
	if info, err := os.Stat(f.path); err == nil && info.Size() >= f.limit {
		f.rotate()
	}
	// Opening it each time lets an operator's own tools move it away.
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	if err == nil && dropped > 0 {
		err = fmt.Errorf("the disk was too slow for %d lines", dropped)
	}
	return errors.Join(err, file.Close())
}

func (f *File) rotate() {
	for n := oldFiles; n > 1; n-- {
		_ = os.Rename(fmt.Sprint(f.path, ".", n-1), fmt.Sprint(f.path, ".", n)) // It may not exist yet.
	}
	_ = os.Rename(f.path, f.path+".1") // Otherwise the file grows, until the next try.
}
