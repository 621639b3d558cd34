package statements

import (
	"context"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// repeatsLast is how long a keeper remembers a message that it has acted on.
const repeatsLast = 10 * time.Second

// A taking is the work on one message that asks to keep a text.
type taking struct {
	done       chan struct{}
	kept       bool
	generation uint64 // of the safe, before the text went into it
}

// keepOnce keeps a text, unless the very same message has just made it do so. An SDK sends a text to as many as 13 nodes,
// and each passes it on, so most messages need neither a check of their signature nor a look at the disk.
func (k *Keeper) keepOnce(ctx context.Context, m *message) error {
	name := record.Hash("keep", message{Request: m.Request, Text: m.Text}.encode())
	own := &taking{done: make(chan struct{}), generation: k.safe.generation.Load()}
	found, isRepeat := k.taken.LoadOrStore(name, own)
	if !isRepeat {
		defer func() {
			close(own.done)
			if own.kept {
				time.AfterFunc(repeatsLast, func() { k.taken.Delete(name) })
			} else {
				k.taken.Delete(name)
			}
		}()
		err := k.keep(ctx, m.Request, m.Text)
		own.kept = err == nil
		return err
	}
	first := found.(*taking)
	select {
	case <-first.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if first.kept && first.generation == k.safe.generation.Load() {
		return nil
	}
	return k.keep(ctx, m.Request, m.Text)
}
