package webhook

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

const (
	ledgerLate  = 3 * time.Second // after which a hook that waits for the ledger says so
	settleEvery = time.Second
	settleLimit = 15 * time.Second // for one try
)

// A Ledger keeps, on the network, a note of the hooks that each application has at this node. The
// node's own file may come back from a backup of any age, and would then send private claims to
// receivers that their owner has dropped. So every change is noted before it is made, and a hook
// that was read from the file posts nothing until it has been held against the note.
type Ledger interface {
	// Sync returns once Read has all that was written before the call.
	Sync(context.Context) error
	Read(app string) Note
	// LastRecovery returns the time of the last recovery that may have given results up, or zero.
	LastRecovery() time.Time
	// Write fails unless the note's serial is one above the last. If it fails, the note may still be written.
	Write(ctx context.Context, app string, note Note) error
}

// A Note lists one application's hooks. Its serial is 0 if none was ever written.
type Note struct {
	Serial uint64
	Hooks  map[string]string // the [listing] of each, by the digest of its name
}

// A pending change is saved before its note is sent, since that may arrive after its caller has left or the node has
// restarted. The ledger decides: once it has reached the serial, the change is made if it is listed, and otherwise never.
// To undo a listed one would be unsafe, since this file may be a backup from the middle of a change that then succeeded.
type pending struct {
	Serial uint64    `json:"serial"`
	To     *hook     `json:"to,omitempty"`    // nil for a removal or a replay
	Passed time.Time `json:"passed,omitzero"` // the last recovery before it was asked for
}

// ErrUnnoted means that a change has not been made, since the network may not have heard of it. It will be if the network has.
var ErrUnnoted = errors.New("it could not note the change on the log")

// Seen is the [Board.Tag] from when a change was asked for, or nil to make it whatever has come between.
// Every change that succeeds writes a note, so no copy of it, or of one asked for earlier, is made afterward.
type Seen *uint64

// ErrOvertaken means that a change has not been made, since a note has followed the one that its caller had [Seen].
var ErrOvertaken = errors.New("the webhooks have changed since that serial")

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
	return digest(h.Key, h.URL, h.Secret+h.OldSecret, append([]string{""}, h.Payers...), fmt.Sprint(h.Types))
}

// review holds app's unchecked and unsettled hooks against its note. The caller has synced, and holds the lock.
func (b *Board) review(app string, note Note) error {
	if err := b.restart(app, note); err != nil {
		return err
	}
	for _, h := range b.hooks {
		decided := h.Pending != nil && h.Pending.Serial <= note.Serial
		if h.App != app || h.standing != unchecked && !decided && !h.Gone {
			continue
		}
		switch noted, _, listed := note.listed(h.Name); {
		case noted == h.digest(), note.Serial == 0, h.Serial > note.Serial: // A recovery can give a note up.
			h.standing = current
		case h.Pending != nil && h.Pending.To != nil && noted == h.Pending.To.digest():
			if err := b.put(h.Pending.To.clone(), note.Serial); err != nil {
				return err
			}
		case listed:
			h.standing = outdated
		default:
			if err := b.replace(h, b.without(h)); err != nil {
				return err
			}
			if !h.unsettled() {
				b.logger.Warn("a webhook that had been removed came back with an old file, and is dropped", "app", app, "name", h.Name)
			}
		}
		if decided {
			h.Pending, b.moved = nil, true
		}
	}
	return nil
}

// put makes a change that was noted under a serial. The cursor stays, if there is one.
func (b *Board) put(h *hook, serial uint64) error {
	old := b.find(h.App, h.Name)
	if old != nil {
		h.After, h.Through, h.Start, h.Doubted, h.Passed = old.After, old.Through, old.Start, old.Doubted, old.Passed
	}
	h.Serial, h.standing = serial, current
	return b.replace(old, append(b.without(old), h))
}

// confirm fails unless a hook is as its owner last left it.
func (b *Board) confirm(ctx context.Context, h *hook) error {
	if h.Gone {
		return errGone
	}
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
	trouble := &client.WebhookTrouble{Failures: 1, Last: errUnheard.Error(), Retry: time.Now().UTC()}
	b.mu.Lock()
	h.troubles = append(h.troubles, trouble)
	b.mu.Unlock()
	defer b.forget(h, trouble)
	return <-synced
}

func (h *hook) unsettled() bool { return h.Pending != nil || h.Gone }

// keepSettled ends each doubt as soon as the ledger answers, so that none is left to show at a later start.
func (b *Board) keepSettled(ctx context.Context) {
	for ctx.Err() == nil {
		var settling sync.WaitGroup
		for _, app := range b.unsettledApps() {
			settling.Go(func() {
				if err := b.settle(ctx, app); err != nil {
					b.logger.Debug("a change of a webhook is still in doubt", "app", app, "error", err)
				}
			})
		}
		settling.Wait()
		select {
		case <-ctx.Done():
		case <-time.After(settleEvery):
		}
	}
}

func (b *Board) unsettledApps() (apps []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, h := range b.hooks {
		if h.unsettled() && !slices.Contains(apps, h.App) {
			apps = append(apps, h.App)
		}
	}
	return apps
}

// settle notes app's hooks as they are. A pending change has then either come first or cannot follow.
func (b *Board) settle(ctx context.Context, app string) error {
	ctx, cancel := context.WithTimeout(ctx, settleLimit)
	defer cancel()
	if err := b.ledger.Sync(ctx); err != nil {
		return err
	}
	done, err := b.awaitTurn(ctx, app)
	if err != nil {
		return err
	}
	defer done()
	if !slices.Contains(b.unsettledApps(), app) { // The change was only under way.
		return nil
	}
	note, err := b.writeNote(ctx, app, edit{})
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.review(app, note)
}

// change puts a hook, or nil, in the place of app's hook of that name: in the ledger, and then here. The caller has synced.
func (b *Board) change(ctx context.Context, app, name string, h *hook, seen Seen) error {
	done, err := b.begin(ctx, app, seen)
	if err != nil {
		return err
	}
	defer done()
	note, err := b.writeNote(ctx, app, edit{name: name, to: h})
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
	}
	if err := b.checkRoom(h); err != nil { // Another application may have taken it.
		return err
	}
	return b.put(h, note.Serial)
}

// An edit replaces or removes the hook of some name, or else replays one.
type edit struct {
	name            string
	to              *hook
	replayed, after string
}

// writeNote makes a change the ledger's last word. It writes even a note that says nothing new, since one
// whose write failed, before a restart too, may still be on its way. No note was ever sent with a serial more
// than one above the ledger's, so once this one is in, none of those can follow it.
func (b *Board) writeNote(ctx context.Context, app string, e edit) (Note, error) {
	for {
		last := b.ledger.Read(app)
		note, newest, err := b.nextNote(last, app, e)
		if err != nil {
			return Note{}, err
		}
		err = b.ledger.Write(ctx, app, note)
		if err == nil && note.Serial > newest {
			return note, nil
		}
		// Go on if an earlier note has come first, or the ledger has yet to pass a pending change or the serials that a recovery gave up.
		if ctx.Err() != nil || b.ledger.Read(app).Serial == last.Serial {
			return Note{}, errors.Join(ErrUnnoted, err)
		}
	}
}

// nextNote returns the note that a change calls for, and the highest serial of app's hooks, which it must pass.
// It saves the change as pending. A hook has room for one, so while an earlier is undecided the note changes nothing.
func (b *Board) nextNote(last Note, app string, e edit) (_ Note, newest uint64, _ error) {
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
		settings, from := h.digest(), h.Start
		if h.standing == outdated {
			settings, _, _ = last.listed(h.Name)
		}
		if h.Name == e.replayed && h.Pending == nil {
			from = start{note.Serial, e.after}
		}
		if newest = max(newest, h.Serial, h.Start.Serial); !h.Gone {
			note.Hooks[digest(h.Name)] = listing(settings, from)
		}
	}
	name, changed := e.name, e.to
	old := b.find(app, cmp.Or(name, e.replayed))
	if old != nil && old.Pending != nil {
		return note, max(newest, old.Pending.Serial), nil
	}
	if old != nil && old.Gone && changed != nil { // Its removal comes first, or the new hook would get its cursor.
		return note, max(newest, note.Serial), nil
	}
	delete(note.Hooks, digest(name))
	if changed != nil {
		if err := b.checkRoom(changed); err != nil {
			return Note{}, 0, err
		}
		if changed.Start = (start{note.Serial, changed.After}); old != nil {
			changed.Start = old.Start
		}
		note.Hooks[digest(name)], changed = listing(changed.digest(), changed.Start), changed.clone()
	}
	if old != nil { // A new hook that is listed and not made stops nothing.
		old.Pending = &pending{Serial: note.Serial, To: changed, Passed: b.ledger.LastRecovery()}
		if err := save(b.file, b.hooks); err != nil {
			old.Pending = nil
			return Note{}, 0, fmt.Errorf("save the webhooks: %w", err)
		}
	}
	return note, newest, nil
}

// Tag stands for app's last note. Nobody can foresee the next, and so have a change signed that
// becomes good later. It also changes at a restart, and fits in a number of JSON.
func (b *Board) Tag(app string) uint64 {
	const exactInJSON = 1 << 53
	mac := hmac.New(sha256.New, []byte(b.secret))
	fmt.Fprintln(mac, app, b.ledger.Read(app).Serial)
	return binary.BigEndian.Uint64(mac.Sum(nil)) % exactInJSON
}

// begin takes app's turn for a change. It compares tags only then, since another change may have been under way.
func (b *Board) begin(ctx context.Context, app string, seen Seen) (done func(), err error) {
	if done, err = b.awaitTurn(ctx, app); err != nil {
		return nil, errors.Join(ErrUnnoted, err)
	} else if seen != nil && *seen != b.Tag(app) {
		done()
		return nil, ErrOvertaken
	}
	return done, nil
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
