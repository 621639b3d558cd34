package webhook

import (
	"errors"
	"fmt"
	"log/slog"
	"time"
)

// PerhapsUndone is [Undone] for a hook whose receiver may have had more than its cursor shows. It is the cursor's seq.
type PerhapsUndone uint64

func (u PerhapsUndone) Error() string {
	return fmt.Sprintf("a recovery may have undone results above %d that this webhook had posted, and their questions may end again; see to any that you had, and replay it from %[1]d", uint64(u))
}

// trustCursor fails while a hook has yet to come past the last recovery. Its receiver may have had more than its cursor
// shows, and if the recovery gave those results up, their questions end again under new ids. Only a replay or [Spare]
// lets it go on, so it does not matter how the file came here. The hook has been confirmed, so the node knows of any recovery.
func (b *Board) trustCursor(h *hook, feed Feed) error {
	last := b.ledger.LastRecovery()
	if !h.Passed.Equal(last) {
		if err := feed.Unbroken(h.Through); err != nil {
			return errors.Join(errFeed, err)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.moved = b.moved || h.Doubted || !h.Passed.Equal(last)
	h.Passed, h.Doubted = last, false
	return nil
}

// Spare lets a stopped node's hooks go on past a recovery that lost nothing, if they had passed the previous one.
func Spare(file string, previous, recovery time.Time) error {
	return amend(file, func(h *hook) {
		if h.Passed.Equal(previous) && !h.Doubted {
			h.Passed = recovery
		}
		if h.Pending != nil && h.Pending.Passed.Equal(previous) && !h.Doubted {
			h.Pending.Passed = recovery
		}
	})
}

// DoubtCursors keeps the hooks of a disk that may be old from being spared, until they have run again.
func DoubtCursors(file string) error { return amend(file, func(h *hook) { h.Doubted = true }) }

func amend(file string, change func(*hook)) error {
	hooks, _ := load(file, slog.New(slog.DiscardHandler)) // No node starts on a file that cannot be read.
	if len(hooks) == 0 {
		return nil
	}
	for _, h := range hooks {
		change(h)
	}
	return save(file, hooks)
}
