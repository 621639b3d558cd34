package hall

import (
	"fmt"
	"iter"
	"slices"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// Freeze returns the snapshot of this moment, in pieces. Every node gets the same bytes at the same height,
// whether or not it has been restored along the way. It only copies what later blocks could change.
// The encoding, which takes far longer, is done as the pieces are read, and may run beside Apply.
func (h *Hall) Freeze() iter.Seq[[]byte] {
	workers := kernel.Workers(kernel.InTurn)
	if h.host.Spread != nil {
		workers = h.host.Spread
	}
	parts := [...]iter.Seq[[]byte]{3: slices.Values([][]byte{record.Encode(h.clock)})}
	workers.Do(func() { parts[0] = h.books.Freeze() }, func() { parts[1] = h.kernel.Freeze(workers) }, func() { parts[2] = h.steering.Freeze() })
	return func(yield func([]byte) bool) {
		for _, part := range parts {
			for piece := range part {
				if !yield(piece) {
					return
				}
			}
		}
	}
}

// Restore returns the hall that made a snapshot, given the config then in force.
// The caller must know the snapshot to be genuine, for example by its sealed digest.
func Restore(cfg Config, host Host, snapshot []byte) (*Hall, error) {
	h, err := &Hall{cfg: cfg, host: host.withDefaults()}, cfg.Check()
	if err == nil {
		h.books, snapshot, err = accounts.Restore(cfg.accounts(), host.Host, snapshot)
	}
	if err == nil {
		h.kernel, snapshot, err = kernel.Restore(h.kernelHost(), snapshot)
	}
	if err == nil {
		h.steering, snapshot, err = steering.Restore(h.kernel, cfg.Steering, snapshot)
	}
	if err == nil {
		err = record.Decode(snapshot, &h.clock)
	}
	if err != nil {
		return nil, fmt.Errorf("restoring the hall: %w", err)
	}
	h.view, h.steering.Timesheet = &h.kernel.View, &h.books.Timesheet
	if known := len(h.Roster().Members); known != len(cfg.Members) {
		return nil, fmt.Errorf("the snapshot has %d validators, and the network %d", known, len(cfg.Members))
	}
	return h, nil
}
