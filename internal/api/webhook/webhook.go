// Package webhook tells applications what happens to their questions, by posting to
// their URLs in the manner of Standard Webhooks.
//
// No queue is stored. A hook is a cursor into the history of events, and it
// moves past an event only once the receiver has taken it and all before it.
// So a retry survives a restart, and a replay only moves the cursor back.
package webhook

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/web"
)

const (
	maxHooks  = 256
	maxPerApp = 8
	maxURL    = 2048
	saveEvery = time.Second // a crash repeats about this much
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// Config is an operator's settings. The zero value posts directly, and only to
// the public internet. The fields mean what they do in [web.Config].
type Config struct {
	Proxy string `json:"proxy,omitempty"`
	// AllowPrivate lets webhooks reach private addresses. It is off since any application could then post into your own network. Turn
	// it on in a dev cluster, or if you trust them all. Not measured, and in no journal entry.
	AllowPrivate bool `json:"allow_private,omitempty"`
	// Dial, if set, takes the place of the machine's network, for tests in virtual time. No file can set it.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error) `json:"-"`
}

// A Feed is the history of events, as each application may follow it.
type Feed interface {
	// Next waits until history goes on past a place. It returns the events
	// in the next stretch that concern app, and the place at which that stretch ends.
	// Those are on its own contracts and questions, and on the payers' contracts that name it.
	// Without notices it gives only results, for which it never has to wait for other nodes.
	Next(ctx context.Context, app string, payers []string, withNotices bool, after Place) (events []client.Event, through Place, err error)

	// Unbroken gives [Undone] or [PerhapsUndone], unless the event with this id is later than every recovery that may have given results up.
	Unbroken(id string) error

	// Live reports whether a key may still act for app, as of every event that Next has returned, and of a few seconds ago.
	Live(ctx context.Context, app string, key ed25519.PublicKey) (bool, error)
}

// A Place is how far a hook has read.
type Place struct {
	ID string // of the last event
	// Missed is the id after which the feed lacked events, until an event has said so to the receiver.
	// If they come before then, the feed goes back for them.
	Missed string
}

// A Refusal says what is wrong with a hook.
type Refusal struct{ Field, Detail string }

func (r *Refusal) Error() string { return r.Field + ": " + r.Detail }

// A Board holds one node's hooks. It is safe for concurrent use.
type Board struct {
	own     int           // the turns that each hook has, whatever the others do
	spare   chan struct{} // one for each turn that a hook has borrowed
	file    string
	private bool // receivers may have private addresses
	http    *http.Client
	ledger  Ledger
	secret  string // of the tags
	logger  *slog.Logger
	added   chan struct{}

	mu    sync.Mutex
	hooks []*hook
	moved bool // some cursor has moved since the last save

	changing map[string]chan struct{} // by application; full during a change
}

type hook struct {
	App string            `json:"app"`
	Key ed25519.PublicKey `json:"key"` // that set it; the hook lasts no longer. One of data format 1 has none, and lasts as long as its application
	client.Webhook
	Through string   `json:"through"`
	Serial  uint64   `json:"serial,omitempty"` // of the [Note] that it was set with
	Start   start    `json:"start,omitzero"`
	Pending *pending `json:"pending,omitempty"`
	Doubted bool     `json:"doubted,omitempty"` // see [DoubtCursors]
	Gone    bool     `json:"gone,omitempty"`    // its receiver has removed it, so it posts nothing and stays only until that is noted

	Passed time.Time `json:"passed,omitzero"` // the last recovery that it may go on from; see [Board.trustCursor]

	// These are not saved, so a restart tries every receiver again at once.
	standing standing
	troubles []*client.WebhookTrouble // that have not passed, the most lasting first
	stop     context.CancelFunc       // nil until it runs
}

// Open reads the hooks that are kept in a file, if it exists.
func Open(file string, cfg Config, sockets int, ledger Ledger, logger *slog.Logger) (*Board, error) {
	transport, err := web.Transport(web.Config{Proxy: cfg.Proxy, AllowPrivate: cfg.AllowPrivate})
	if err != nil {
		return nil, err
	}
	if cfg.Dial != nil {
		transport.DialContext = cfg.Dial
	}
	own, spare := turnsWithin(sockets)
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = spare, maxPosting+maxBorrowed
	b := &Board{own: own, spare: make(chan struct{}, spare), file: file, private: cfg.AllowPrivate, logger: logger, added: make(chan struct{}, 1), http: &http.Client{
		Transport: transport, Timeout: receiverLate,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	b.ledger, b.secret, b.changing = ledger, rand.Text(), map[string]chan struct{}{}
	if b.hooks, err = load(file, logger); err != nil {
		return nil, err
	}
	return b, nil
}

// Set adds one of app's hooks, and returns once that is on the disk. If the
// name is in use, the URL, the secret and the key change and the cursor stays, so
// setting a hook twice repeats and skips nothing. The caller must have synced, as for [Board.Remove].
func (b *Board) Set(ctx context.Context, app string, key ed25519.PublicKey, w client.Webhook, seen Seen) (*client.WebhookStatus, error) {
	w.After = cmp.Or(w.After, "0")
	if refusal := b.check(w); refusal != nil {
		return nil, refusal
	}
	h := &hook{App: app, Key: key, Webhook: w, Through: w.After, Passed: b.ledger.LastRecovery(), standing: current}
	if err := b.change(ctx, app, w.Name, h, seen); err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return h.status(), nil
}

func (b *Board) checkRoom(h *hook) error {
	others, own := b.without(b.find(h.App, h.Name)), 0
	for _, other := range others {
		if other.App == h.App {
			own++
		}
	}
	if own >= maxPerApp || len(others) >= maxHooks {
		return &Refusal{"name", fmt.Sprintf("a node keeps %d webhooks, and %d for one application; remove one, or use another node", maxHooks, maxPerApp)}
	}
	return nil
}

// Replay moves a hook's cursor to just after an event. It returns nil if app has no such hook. The caller must have synced.
func (b *Board) Replay(ctx context.Context, app, name, after string, seen Seen) (*client.WebhookStatus, error) {
	done, err := b.begin(ctx, app, seen)
	if err != nil {
		return nil, err
	}
	defer done()
	if b.Status(app, name) == nil {
		return nil, nil
	}
	note, err := b.writeNote(ctx, app, edit{replayed: name, after: after})
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	err = b.restart(app, note)
	if h := b.find(app, name); err == nil && h != nil && !h.Gone {
		return h.status(), nil
	}
	return nil, err
}

// clone returns a hook that has yet to run.
func (h *hook) clone() *hook {
	clone := *h
	clone.troubles, clone.stop = nil, nil
	return &clone
}

// List says how each of app's hooks is doing, by name.
func (b *Board) List(app string) []client.WebhookStatus {
	b.mu.Lock()
	defer b.mu.Unlock()
	list := []client.WebhookStatus{}
	for _, h := range b.hooks {
		if h.App == app {
			list = append(list, *h.status())
		}
	}
	slices.SortFunc(list, func(a, b client.WebhookStatus) int { return strings.Compare(a.Name, b.Name) })
	return list
}

// Remove forgets one of app's hooks, if there is one. The caller must have synced, so that the [Ledger] is current.
func (b *Board) Remove(ctx context.Context, app, name string, seen Seen) error {
	return b.change(ctx, app, name, nil, seen)
}

// Status says how one of app's hooks is doing, or returns nil.
func (b *Board) Status(app, name string) *client.WebhookStatus {
	b.mu.Lock()
	defer b.mu.Unlock()
	if h := b.find(app, name); h != nil {
		return h.status()
	}
	return nil
}

// Run delivers until ctx ends.
func (b *Board) Run(ctx context.Context, feed Feed) {
	defer b.http.CloseIdleConnections()
	defer b.saveCursors()
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { b.keepSettled(ctx) })
	for ctx.Err() == nil {
		b.mu.Lock()
		for _, h := range b.hooks {
			if h.stop == nil {
				life, stop := context.WithCancel(ctx)
				h.stop = stop
				running.Go(func() { b.follow(life, h, feed) })
			}
		}
		b.mu.Unlock()
		select {
		case <-b.added:
		case <-ctx.Done():
		case <-time.After(saveEvery):
			b.saveCursors()
		}
	}
}

func isSecret(text string) bool {
	encoded, prefixed := strings.CutPrefix(text, "whsec_")
	secret, err := base64.StdEncoding.DecodeString(encoded)
	return prefixed && err == nil && len(secret) >= 24 && len(secret) <= 64
}

func (b *Board) check(w client.Webhook) *Refusal {
	switch {
	case !validName.MatchString(w.Name):
		return &Refusal{"name", "use up to 128 letters, digits, dots, dashes and underscores"}
	case w.OldSecret != "" && !isSecret(w.OldSecret):
		return &Refusal{"old_secret", "send the secret that the webhook had, or leave this out"}
	case !isSecret(w.Secret):
		return &Refusal{"secret", "send whsec_ and then 24 to 64 random bytes, in base64"}
	case len(w.URL) > maxURL:
		return &Refusal{"url", fmt.Sprintf("send at most %d bytes", maxURL)}
	}
	if err := web.CheckURL(w.URL, b.private); err != nil {
		return &Refusal{"url", err.Error()}
	}
	return nil
}

func (h *hook) status() *client.WebhookStatus {
	status := &client.WebhookStatus{Name: h.Name, URL: h.URL, Types: h.Types, Payers: h.Payers, Through: h.Through}
	for i, trouble := range h.troubles {
		if i == 0 || trouble.Event == "" { // One that is of no event holds up them all.
			status.Trouble = new(*trouble)
		}
	}
	return status
}

func (b *Board) find(app, name string) *hook {
	if i := slices.IndexFunc(b.hooks, func(h *hook) bool { return h.App == app && h.Name == name }); i >= 0 {
		return b.hooks[i]
	}
	return nil
}

func (b *Board) without(old *hook) []*hook {
	return slices.DeleteFunc(slices.Clone(b.hooks), func(h *hook) bool { return h == old })
}

// replace changes the hooks, on the disk first, and stops the one that is gone.
func (b *Board) replace(old *hook, hooks []*hook) error {
	if err := save(b.file, hooks); err != nil {
		return fmt.Errorf("save the webhooks: %w", err)
	}
	b.hooks = hooks
	if old != nil && old.stop != nil {
		old.stop()
	}
	select {
	case b.added <- struct{}{}:
	default:
	}
	return nil
}

// saveCursors may fail without harm: an old cursor only repeats deliveries.
func (b *Board) saveCursors() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.moved {
		return
	}
	if err := save(b.file, b.hooks); err != nil {
		b.logger.Warn("cannot save the webhooks' cursors", "error", err)
		return
	}
	b.moved = false
}
