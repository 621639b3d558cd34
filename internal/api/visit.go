package api

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/limit"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/fairqueue"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A visit is one HTTP request, as its handler and the access log see it.
//
// Every reply leaves through [visit.Write], which keeps three rules for all routes: what a slow client makes
// a node hold is counted, nothing goes to a key that has ended, and nothing is told of the newest block.
type visit struct {
	http.ResponseWriter
	server   *server
	request  *http.Request
	route    string // the pattern that it matched
	came     time.Time
	reached  certificate.Moment // by this node's hall as it came; only of a write
	cancel   context.CancelFunc // tells the handler that nobody is listening
	seats    []*limit.Seat      // that it holds, besides its connection's
	body     []byte             // only of a call, whose signature covers it
	caller   identity           // once that is proved
	reading  bool               // the reply is for the caller's key alone
	follows  bool               // it reads events, so even a stranger's right to those may end meanwhile
	unsealed atomic.Bool        // see showsUnsealed
	synced   atomic.Bool        // the node is known to have been level with the log as the request came
	due      time.Time          // of the reply, if the reader has set a timeout

	status   int
	begun    bool // the status has been sent
	withheld bool // and it was not the handler's
}

type visitKey struct{}

var errNoRoom = errors.New("it is holding too many large replies for slow readers")

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

// note records who made the request. A batch's rows all say the same, while the earlier ones are under way and read it.
func (v *visit) note(who identity) {
	if v.caller.app != "" {
		return
	}
	v.caller = who
	if !v.enrolled() {
		return
	}
	for _, seat := range v.seats {
		seat.Keep()
	}
	if c := v.connection(); c != nil {
		c.seat.Keep()
	}
}

// connection is nil unless the request came by way of [Serve].
func (v *visit) connection() *connection {
	c, _ := v.request.Context().Value(connectionKey{}).(*connection)
	return c
}

// evict ends a stranger's request, whatever it is waiting for.
func (v *visit) evict() {
	v.cancel()
	if c := v.connection(); c != nil {
		c.hangUp()
	}
}

// enrolled reports whether an application has proved itself. Anyone can be a holder, so that counts as a stranger.
func (v *visit) enrolled() bool { return v.caller.app != "" && record.HolderKey(v.caller.app) == nil }

// client names whose share the request uses.
func (v *visit) client() string {
	if v.enrolled() {
		return "application " + v.caller.app
	}
	return fairqueue.ClientAt(v.request.RemoteAddr)
}

// hold counts memory that the client can keep in use by reading slowly.
func (v *visit) hold(bytes int) (release func(), _ *problem) {
	if bytes <= smallReply {
		return func() {}, nil
	}
	release, ok := v.server.replyBytes.take(v, bytes)
	if !ok {
		return nil, unsure(errNoRoom)
	}
	return release, nil
}

// linger counts a request that stays on purpose. Those get only a part of the quota, so that an appeal finds some.
func (v *visit) linger() (release func(), _ *problem) {
	release, ok := v.server.lingering.Take(fairqueue.ClientAt(v.request.RemoteAddr), 1)
	if !ok {
		return nil, unsure(errors.New("it is holding too many waits and streams"))
	}
	return release, nil
}

// WriteHeader sends nothing, since the reply may yet be withheld.
func (v *visit) WriteHeader(status int) {
	if !v.begun {
		v.status = status
	}
}

// Write checks the key after the reply was read from the node's state. If it may
// read now, nothing in the reply was written after it lost that right.
func (v *visit) Write(reply []byte) (int, error) {
	isPrivate := (v.reading || v.follows) && v.status < http.StatusBadRequest
	if isPrivate && !v.withheld && (v.begun || !v.synced.Load()) {
		if err := v.heedRevocations(); err != nil {
			return 0, v.withhold(asProblem(err))
		}
	}
	if v.reading && !v.server.stillLive(v.caller) {
		return 0, v.withhold(noSuchKey("header.Authorization", v.caller.app))
	}
	release, refusal := v.hold(len(reply))
	if refusal != nil {
		return 0, v.withhold(refusal)
	}
	defer release()
	if v.unsealed.Swap(false) && v.status < http.StatusInternalServerError {
		if err := v.server.hearBack(v.context()); err != nil {
			return 0, v.withhold(asProblem(err))
		}
	}
	if v.withheld {
		return 0, http.ErrBodyNotAllowed
	}
	v.begin()
	return v.ResponseWriter.Write(reply)
}

func (v *visit) context() context.Context {
	return context.WithValue(v.request.Context(), visitKey{}, v)
}

func (v *visit) begin() {
	if !v.begun {
		v.begun = true
		v.ResponseWriter.WriteHeader(v.status)
	}
}

// withhold sends a problem in place of the reply. If part of that has gone, it
// breaks the connection, so that the part never looks like the whole.
func (v *visit) withhold(p *problem) error {
	if v.withheld {
		return p
	} else if v.begun {
		panic(http.ErrAbortHandler)
	}
	v.status, v.begun, v.withheld = p.Status, true, true
	v.cancel()
	v.Header().Del("Content-Length")
	v.Header().Del("Content-Disposition")
	p.write(v.ResponseWriter)
	return p
}

// SetReadDeadline is how huma limits the time for a body. Once that has ended, net/http reads only to see whether the
// client leaves. It would take a deadline for that, and cancel this request and every later one on the connection.
func (v *visit) SetReadDeadline(deadline time.Time) error {
	if v.body != nil || v.request.ContentLength == 0 {
		return nil
	}
	return http.NewResponseController(v.ResponseWriter).SetReadDeadline(deadline)
}

// Unwrap lets a stream flush, and set its deadlines.
func (v *visit) Unwrap() http.ResponseWriter { return v.ResponseWriter }

// withVisits gives every request its visit, and a line in the access log.
func (s *server) withVisits(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		v := &visit{ResponseWriter: w, server: s, request: r, came: time.Now(), cancel: cancel, status: http.StatusOK}
		if r.Method != http.MethodGet && (bearsToken(r) || r.Header.Get(client.HeaderApp) != "") {
			v.reached = s.now()
		}
		if s.cfg.AccessLog != nil {
			defer s.logAccess(v)
		}
		next.ServeHTTP(v, r.WithContext(context.WithValue(ctx, visitKey{}, v)))
		v.begin()
	})
}

// logAccess says who asked for what. It holds no body, token or signature.
func (s *server) logAccess(v *visit) {
	const longest = 512
	target := v.request.URL.RequestURI()
	s.cfg.AccessLog.LogAttrs(context.Background(), slog.LevelInfo, "request",
		slog.String("from", v.request.RemoteAddr), slog.String("app", v.caller.app), slog.String("key", v.caller.key.Name),
		slog.String("method", v.request.Method), slog.String("target", target[:min(len(target), longest)]),
		slog.Int("status", v.status), slog.Int64("ms", time.Since(v.came).Milliseconds()))
}
