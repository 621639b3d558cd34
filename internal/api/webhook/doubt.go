package webhook

import (
	"errors"
	"fmt"
	"log/slog"
)

// PerhapsUndone is [Undone] for a hook whose receiver may have had more than its cursor shows. It is the cursor's seq.
type PerhapsUndone uint64

func (u PerhapsUndone) Error() string {
	return fmt.Sprintf("a recovery may have undone results above %d that this webhook had posted, and their questions may end again; see to any that you had, and replay it from %[1]d", uint64(u))
}

// DoubtCursors notes that the hooks in a stopped node's file may have posted more than it shows, as a backup's
// have. That only repeats events, unless a recovery has given those up: their questions would then end under new ids.
func DoubtCursors(file string) error {
	hooks, _ := load(file, slog.New(slog.DiscardHandler)) // No node starts on a file that cannot be read.
	if len(hooks) == 0 {
		return nil
	}
	for _, h := range hooks {
		h.Doubted = true
	}
	return save(file, hooks)
}

// trustCursor fails while a doubted cursor is from before a recovery. The hook has been confirmed, so the node knows of any.
func (b *Board) trustCursor(h *hook, feed Feed) error {
	if !h.Doubted {
		return nil
	}
	if err := feed.Unbroken(h.Through); err != nil {
		return errors.Join(errFeed, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	h.Doubted, b.moved = false, true
	return nil
}
