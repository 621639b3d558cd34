// Package control is how an operator's commands reach the node that runs in their
// directory. The node listens on loopback, and leaves the port and a fresh token in
// a file that only its own user can read. So whoever could read its keys can
// command it, and nobody else.
package control

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
)

// ErrNotRunning means that no node runs in the directory.
var ErrNotRunning = errors.New("its node is not running")

// ErrNoAnswer means that a node runs, and has dropped the command or not heard it.
var ErrNoAnswer = errors.New("does not answer; it may be starting")

// The commands.
const (
	Backup = "backup"  // the reply is the archive
	HandIn = "hand-in" // an epoch's document; the reply is its number, once it has begun
	Rules  = "rules"   // the reply is the newest version that the running program knows
	Vote   = "vote"    // for an [Order]; the reply is how far that has come
	Vouch  = "vouch"   // that the disk was not rolled back
	Orders = "orders"  // the reply lists them

	DroppedPacks = "dropped-packs" // the reply lists the packs whose history has left the node's disk
	ListBills    = "bills"         // for a month; the reply is its [Bills]
)

// An Order is an emergency order, with its votes so far.
type Order struct {
	Action record.OrderAction `json:"action"`
	Target string             `json:"target"`
	// Serial tells it from earlier and later orders on its target. Nil means the next.
	Serial *uint64 `json:"serial"`

	Carried bool     `json:"carried"`
	Votes   int      `json:"votes,omitempty"`
	Needed  int      `json:"needed,omitempty"`
	Missing []string `json:"missing,omitempty"` // validators, by name
}

// A Handler carries out one command. If it fails after it has begun to reply, the
// caller sees the reply break off.
type Handler func(ctx context.Context, request []byte, reply io.Writer) error

// JSON makes a handler of a function.
func JSON[Request, Reply any](do func(context.Context, Request) (Reply, error)) Handler {
	return func(ctx context.Context, body []byte, w io.Writer) error {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return err
		}
		reply, err := do(ctx, request)
		if err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(reply)
	}
}

type address struct {
	Addr  string `json:"addr"`
	Token string `json:"token"`
}

// Serve answers commands until ctx ends.
func Serve(ctx context.Context, h *home.Home, handlers map[string]Handler) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	at := address{listener.Addr().String(), rand.Text()}
	if err := home.WritePrivate(h.ControlFile(), at); err != nil {
		return err
	}
	server := &http.Server{BaseContext: func(net.Listener) context.Context { return ctx }}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler := handlers[strings.TrimPrefix(r.URL.Path, "/")]
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(at.Token)) != 1 || handler == nil {
			http.Error(w, "the node does not take this command; is it of another release?", http.StatusForbidden)
			return
		}
		answer(w, r, handler)
	})
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func answer(w http.ResponseWriter, r *http.Request, handler Handler) {
	reply := &replyWriter{w: w}
	request, err := io.ReadAll(r.Body)
	if err == nil {
		err = handler(r.Context(), request, reply)
	}
	if err != nil && (reply.begun || r.Context().Err() != nil) { // A node that is closing has refused nothing.
		panic(http.ErrAbortHandler)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

type replyWriter struct {
	w     io.Writer
	begun bool
}

func (r *replyWriter) Write(p []byte) (int, error) {
	r.begun = true
	return r.w.Write(p)
}

// direct never uses a proxy.
var direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Open gives the node in dir a command, and returns its reply to be read.
func Open(ctx context.Context, dir, command string, request any) (io.ReadCloser, error) {
	h := &home.Home{Dir: dir}
	if h.Holder() == 0 {
		return nil, fmt.Errorf("%s: %w", dir, ErrNotRunning)
	}
	var at address
	if err := home.ReadPrivate(h.ControlFile(), &at); err != nil {
		return nil, err
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+at.Addr+"/"+command, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	call.Header.Set("Authorization", at.Token)
	reply, err := direct.Do(call)
	if err != nil {
		return nil, fmt.Errorf("the node in %s %w: %w", dir, ErrNoAnswer, err)
	}
	if reply.StatusCode != http.StatusOK {
		defer reply.Body.Close()
		refusal, _ := io.ReadAll(reply.Body)
		return nil, errors.New(strings.TrimSpace(string(refusal)))
	}
	return reply.Body, nil
}

// Call is [Open] for a command whose reply is JSON.
func Call[Reply any](ctx context.Context, dir, command string, request any) (reply Reply, _ error) {
	body, err := Open(ctx, dir, command, request)
	if err != nil {
		return reply, err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(&reply)
	return reply, err
}
