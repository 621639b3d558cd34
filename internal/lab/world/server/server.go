// Package server puts the simulated world on HTTP: its sites as real HTML, and
// its models behind the OpenAI-compatible API.
//
//	GET http://SITE/section/place/incident   as a proxy or a virtual host
//	GET http://SITE/feed.xml                 its latest articles; also /sitemap.xml and /search?q=kessa
//	GET http://SITE/news/…                   an [Article]
//	GET http://SITE/robots.txt               the scenario's rate
//	GET http://SITE/static/sheet-0.css       a style sheet
//	GET http://SITE/out?to=URL               a redirect
//	GET /SITE/section/place/incident         the same page, for a person
//	POST /v1/chat/completions                the stub models
//	POST /stories                            publish a [Story]
//	POST, DELETE /quirks                     add a [Quirk], or end them all
//	POST /start                              set the scenario's time zero
//	GET /replies?place=kessa                 each recent [Reply]
//	GET /stats                               [Stats]
//
// A reader names itself "reader-N", as the proxy's user and as the API key.
// Nothing is authenticated: the world belongs on loopback or a lab's own network.
package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/saved"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/model/gather"
)

// A Server is one copy of the world. It is safe for concurrent use.
type Server struct {
	world     *world.World
	mux       *http.ServeMux
	start     atomic.Pointer[time.Time]
	readers   []reader // the validators, and last of all any stranger
	saved     saved.Pages
	news      newsroom
	quirks    quirks
	envelopes envelopes
	recent    recentReplies
	meter     meter
}

type reader struct {
	index          int
	fetches, calls atomic.Uint64 // the nonces of its draws
	slotsHeld      atomic.Int64

	mu    sync.Mutex
	quota world.Quota
}

// New returns a server whose scenario starts now.
func New(w *world.World) *Server {
	s := &Server{world: w, mux: http.NewServeMux(), readers: make([]reader, w.Scenario().Cluster.Validators+1)}
	for i := range s.readers {
		s.readers[i].index = i
	}
	s.SetStart(time.Now())
	s.mux.HandleFunc("POST /v1/chat/completions", s.serveCompletion)
	s.mux.HandleFunc("POST /stories", command(s.Post))
	s.mux.HandleFunc("POST /quirks", command(s.AddQuirk))
	s.mux.HandleFunc("DELETE /quirks", func(w http.ResponseWriter, _ *http.Request) {
		s.EndQuirks()
		w.WriteHeader(http.StatusNoContent)
	})
	s.mux.HandleFunc("POST /start", command(func(body startBody) error {
		if body.At.IsZero() {
			return errors.New(`"at" must be a time such as 2027-01-04T10:00:00Z`)
		}
		s.SetStart(body.At)
		return nil
	}))
	s.mux.HandleFunc("GET /stats", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, s.Stats()) })
	s.mux.HandleFunc("GET /replies", func(w http.ResponseWriter, r *http.Request) { writeJSON(w, s.Replies(r.FormValue("place"))) })
	s.mux.HandleFunc("GET /{site}/{section}/{place}/{incident}", s.showPage)
	return s
}

// SetStart moves the scenario's time zero. Until then the world stands still.
func (s *Server) SetStart(at time.Time) { s.start.Store(&at) }

func (s *Server) elapsed(now time.Time) time.Duration { return max(0, now.Sub(*s.start.Load())) }

// Serve answers on a listener until the context ends.
//
// It offers HTTP/2, which [ModelConfig] relies on. Forty busy validators have
// 15,000 calls in flight, and a socket for each is more than a process may open.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{Handler: s, BaseContext: func(net.Listener) context.Context { return ctx }}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(gather.Listener{Listener: listener}); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == "PRI" {
		s.serveCalls(w, r)
		return
	}
	if (r.Method == http.MethodGet || r.Method == http.MethodHead) && (r.URL.IsAbs() || strings.HasSuffix(r.Host, ".example")) {
		if !s.serveSaved(w, r) && !s.serveNews(w, r) {
			s.servePage(w, r)
		}
		return
	}
	s.mux.ServeHTTP(w, r)
}

const readerPrefix = "reader-"

func (s *Server) reader(name string) *reader {
	index, err := strconv.Atoi(strings.TrimPrefix(name, readerPrefix))
	if err != nil || index < 0 || index >= len(s.readers) {
		index = len(s.readers) - 1
	}
	return &s.readers[index]
}

// waitUntil reports whether the client was still there when its reply fell due.
func waitUntil(ctx context.Context, due time.Time) bool {
	if wait := time.Until(due); wait > 0 {
		timer := time.NewTimer(wait)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
