package webhook

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

const (
	ledgerLate  = 3 * time.Second  // after which a hook that waits for the ledger says so
	relistLimit = 15 * time.Second // for one try
)

// A Ledger keeps, on the network, a note of the hooks that each application has at this node. The
// node's own file may come back from a backup of any age, and would then send private claims to
// receivers that their owner has dropped. So every change is noted before it is made, and a hook
// that was read from the file posts nothing until it has been held against the note.
type Ledger interface {
	// Sync returns once Read has all that was written before the call.
	Sync(context.Context) error
	Read(app string) Note
	// Write fails unless the note's serial is one above the last. If it fails, the note may still be written.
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

var errUnheard = errors.New("this node has not heard back from the log since it started, and posts nothing until it has")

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
		if err := b.awaitLedger(ctx, h); err != nil {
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

// awaitLedger syncs, and shows a long wait as a hook's trouble. To fail instead would leave it pausing once the ledger is back.
func (b *Board) awaitLedger(ctx context.Context, h *hook) error {
	synced := make(chan error, 1)
	go func() { synced <- b.ledger.Sync(ctx) }()
	select {
	case err := <-synced:
		return err
	case <-time.After(ledgerLate):
	}
	show := func(trouble *client.WebhookTrouble) {
		b.mu.Lock()
		defer b.mu.Unlock()
		h.trouble = trouble
	}
	show(&client.WebhookTrouble{Failures: 1, Last: errUnheard.Error(), Retry: time.Now().UTC()})
	defer show(nil)
	return <-synced
}

// relist tells the ledger of a hook that its receiver has removed. That one is gone from the file already.
func (b *Board) relist(ctx context.Context, h *hook) {
	b.persist(ctx, h, "", func() error {
		ctx, cancel := context.WithTimeout(ctx, relistLimit)
		defer cancel()
		if err := b.ledger.Sync(ctx); err != nil {
			return err
		}
		return b.change(ctx, h.App, "", nil) // It names no hook, since its owner may have set that one again.
	})
}

// change puts a hook, or nil, in the place of app's hook of that name: in the ledger, and then here. The caller has synced.
func (b *Board) change(ctx context.Context, app, name string, h *hook) error {
	done, err := b.awaitTurn(ctx, app)
	if err != nil {
		return errors.Join(ErrUnnoted, err)
	}
	defer done()
	note, err := b.writeNote(ctx, app, name, h)
	if err != nil {
		return err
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

// writeNote makes a change the ledger's last word. It writes even a note that says nothing new, since one
// whose write failed, before a restart too, may still be on its way. No note was ever sent with a serial more
// than one above the ledger's, so once this one is in, none of those can follow it.
func (b *Board) writeNote(ctx context.Context, app, name string, changed *hook) (Note, error) {
	for {
		last := b.ledger.Read(app)
		note, newest, err := b.nextNote(last, app, name, changed)
		if err != nil {
			return Note{}, err
		}
		err = b.ledger.Write(ctx, app, note)
		if err == nil && note.Serial > newest {
			return note, nil
		}
		// Go on if an earlier note has come first, or the ledger has yet to pass the serials that a recovery gave up.
		if ctx.Err() != nil || b.ledger.Read(app).Serial == last.Serial {
			return Note{}, errors.Join(ErrUnnoted, err)
		}
	}
}

// nextNote returns the note that a change calls for, and the highest serial of app's hooks.
func (b *Board) nextNote(last Note, app, name string, changed *hook) (_ Note, newest uint64, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.review(app, last); err != nil {
		return Note{}, 0, err
	}
	note := Note{Serial: last.Serial + 1, Hooks: map[string]string{}}
	for _, h := range b.hooks {
		if h.App != app {
			continue
		}
		newest, note.Hooks[digest(h.Name)] = max(newest, h.Serial), h.digest()
		if h.standing == outdated {
			note.Hooks[digest(h.Name)] = last.Hooks[digest(h.Name)]
		}
	}
	delete(note.Hooks, digest(name))
	if changed != nil {
		if err := b.checkRoom(changed); err != nil {
			return Note{}, 0, err
		}
		note.Hooks[digest(name)] = changed.digest()
	}
	return note, newest, nil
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
