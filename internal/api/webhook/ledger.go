package webhook

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
)

// A Ledger keeps, on the network, a note of the hooks that each application has at this node. The
// node's own file may come back from a backup of any age, and would then send private claims to
// receivers that their owner has dropped. So every change is noted before it is made, and a hook
// that was read from the file posts nothing until it has been held against the note.
type Ledger interface {
	// Sync returns once Read has all that was written before the call.
	Sync(context.Context) error
	Read(app string) Note
	// Write fails unless the note's serial is above the last. If it fails, the note may still be written.
	Write(ctx context.Context, app string, note Note) error
}

// A Note lists one application's hooks. Its serial is 0 if none was ever written.
type Note struct {
	Serial uint64
	Hooks  map[string]string // digests: of each one's settings, by that of its name
}

// ErrUnnoted means that a change was not made, since the network may not have heard of it.
var ErrUnnoted = errors.New("it could not note the change on the log")

// errOutdated holds a hook where it is, so that its owner loses nothing.
var errOutdated = errors.New("this node has lost the last change to this webhook, as it does when it is restored from a backup; set it again")

// A standing is what the ledger has shown of a hook.
type standing int

const (
	unchecked standing = iota
	current
	outdated
)

func digest(of ...any) string {
	encoded, _ := json.Marshal(of) // They are all strings and bytes.
	sum := sha256.Sum256(encoded)
	return fmt.Sprintf("%x", sum[:16])
}

// digest hides the URL, since it covers the secret too. The file does not tell an empty list from none.
func (h *hook) digest() string {
	return digest(h.Key, h.URL, h.Secret, append([]string{""}, h.Payers...), fmt.Sprint(h.Types))
}

// review holds app's unchecked hooks against its note. The caller has synced, and holds the lock.
func (b *Board) review(app string, note Note) error {
	for _, h := range b.hooks {
		if h.App != app || h.standing != unchecked {
			continue
		}
		switch noted, listed := note.Hooks[digest(h.Name)]; {
		case noted == h.digest(), note.Serial == 0, h.Serial > note.Serial: // A recovery can give a note up.
			h.standing = current
		case listed:
			h.standing = outdated
		default:
			if err := b.replace(h, b.without(h)); err != nil {
				return err
			}
			b.logger.Warn("a webhook that had been removed came back with an old file, and is dropped", "app", app, "name", h.Name)
		}
	}
	return nil
}

// confirm fails unless a hook is as its owner last left it.
func (b *Board) confirm(ctx context.Context, h *hook) error {
	b.mu.Lock()
	checked := h.standing != unchecked
	b.mu.Unlock()
	var note Note
	if !checked {
		if err := b.ledger.Sync(ctx); err != nil {
			return errors.Join(errFeed, err)
		}
		note = b.ledger.Read(h.App)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !checked {
		if err := b.review(h.App, note); err != nil {
			return errors.Join(errFeed, err)
		}
	}
	if h.standing != current {
		return errOutdated
	}
	return nil
}

// change puts a hook, or nil, in the place of app's hook of that name: in the ledger, and then here. The caller has synced.
func (b *Board) change(ctx context.Context, app, name string, h *hook) error {
	done, err := b.awaitTurn(ctx, app)
	if err != nil {
		return errors.Join(ErrUnnoted, err)
	}
	defer done()
	last := b.ledger.Read(app)
	note, err := b.nextNote(last, app, name, h)
	if err != nil {
		return err
	}
	if note.Serial > last.Serial {
		if err := b.ledger.Write(ctx, app, note); err != nil {
			return errors.Join(ErrUnnoted, err)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	old := b.find(app, name)
	switch {
	case h == nil && old == nil:
		return nil
	case h == nil:
		return b.replace(old, b.without(old))
	case old != nil:
		h.After, h.Through = old.After, old.Through
	}
	if err := b.checkRoom(h); err != nil { // Another application may have taken it.
		return err
	}
	h.Serial = note.Serial
	return b.replace(old, append(b.without(old), h))
}

// nextNote returns the note that a change calls for. It has the last one's serial if that will do.
func (b *Board) nextNote(last Note, app, name string, changed *hook) (Note, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.review(app, last); err != nil {
		return Note{}, err
	}
	note := Note{Serial: last.Serial, Hooks: map[string]string{}}
	for _, h := range b.hooks {
		if h.App != app {
			continue
		}
		note.Serial, note.Hooks[digest(h.Name)] = max(note.Serial, h.Serial), h.digest()
		if h.standing == outdated {
			note.Hooks[digest(h.Name)] = last.Hooks[digest(h.Name)]
		}
	}
	had := b.find(app, name) != nil
	delete(note.Hooks, digest(name))
	if changed != nil {
		if err := b.checkRoom(changed); err != nil {
			return Note{}, err
		}
		note.Hooks[digest(name)] = changed.digest()
	}
	if note.Serial > last.Serial || !maps.Equal(note.Hooks, last.Hooks) || last.Serial == 0 && had {
		note.Serial++
	}
	return note, nil
}

// awaitTurn lets an application make one change at a time.
func (b *Board) awaitTurn(ctx context.Context, app string) (done func(), _ error) {
	b.mu.Lock()
	if b.changing[app] == nil {
		b.changing[app] = make(chan struct{}, 1)
	}
	turn := b.changing[app]
	b.mu.Unlock()
	select {
	case turn <- struct{}{}:
		return func() { <-turn }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
