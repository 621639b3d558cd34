// Package api serves a validator to applications, over HTTP.
//
// It keeps two rules. A write is acknowledged only once it is on the log, with
// a sealed receipt. And whatever could be out of date (an open question, a
// "not found", a "too late") is said only after the node has made sure that it
// is not behind; when it cannot, it says 503.
package api

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"golang.org/x/time/rate"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/explorer"
	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// How long a client can make a node hold its request.
const (
	defaultWait = 30 * time.Second
	maxWait     = 2 * time.Minute
	syncLimit   = 8 * time.Second  // to make sure that this node is not behind
	submitLimit = 15 * time.Second // to get a request on the log and sealed
)

// Config is what the API must know besides its [Backend].
type Config struct {
	Network   record.Network
	PublicKey seal.PublicKey
	Self      record.Validator
	Bearers   []Bearer
	Metrics   http.Handler   // for GET /metrics; may be nil
	Webhooks  *webhook.Board // may be nil

	// Forked reports whether proofs show a fork, and if so halts the node. It may be nil.
	Forked func(...seal.Proof) bool
	// Trouble says why the node is not caught up, and what to do. It may be nil.
	Trouble func() (trouble, nextStep string)
}

type server struct {
	cfg     Config
	backend Backend
	bearers map[string]Bearer // by token hash

	risk      riskCache
	overviews overviewCache

	// What any stranger can ask for must not crowd out the log.
	costlyTurns chan struct{} // see costly
	scanTurn    chan struct{} // see scan
	epochTurn   sync.Mutex    // one core, for the signatures on documents that are handed in
	streams     *shares
	searches    *rate.Limiter
}

// New returns the handler of the whole API, with the explorer at its root.
func New(cfg Config, backend Backend) http.Handler {
	s := &server{
		cfg: cfg, backend: backend, bearers: map[string]Bearer{},
		costlyTurns: make(chan struct{}, maxCostly), scanTurn: make(chan struct{}, 1),
		streams: newShares(maxStreams), searches: rate.NewLimiter(searchesPerSecond, searchesPerSecond),
	}
	for _, bearer := range cfg.Bearers {
		s.bearers[bearer.TokenHash] = bearer
	}

	mux := http.NewServeMux()
	s.route(humago.New(mux, document()))
	explorer.Mount(mux)
	if cfg.Metrics != nil {
		mux.Handle("GET /metrics", cfg.Metrics)
	}
	return s.withProbes(guard(mux))
}

func document() huma.Config {
	config := huma.DefaultConfig("Tallyhall", "1")
	config.Info.Description = "Post a judgment question on a contract, and get one final answer with its proof. See docs/API.md."
	// No $schema links in replies, and no page that loads scripts from elsewhere.
	config.CreateHooks, config.SchemasPath, config.DocsPath = nil, "", ""
	format := huma.Format{
		Marshal: func(w io.Writer, v any) error {
			encoder := json.NewEncoder(w)
			encoder.SetEscapeHTML(false)
			return encoder.Encode(v)
		},
		Unmarshal: json.Unmarshal,
	}
	config.Formats = map[string]huma.Format{"application/json": format, "json": format}
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{
		"token":     {Type: "http", Scheme: "bearer", Description: "Good at a node that holds the application's key."},
		"signature": {Type: "apiKey", In: "header", Name: client.HeaderSignature, Description: "With Tallyhall-App. Good at every node."},
	}
	return config
}

// Serve answers on listener until ctx ends, with TLS if it is given a
// certificate and its key.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, certFile, keyFile string) error {
	web := &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		TLSConfig:         &tls.Config{MinVersion: tls.VersionTLS12},
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       30 * time.Second,
		WriteTimeout:      maxWait + 30*time.Second,
		IdleTimeout:       90 * time.Second,
		MaxHeaderBytes:    16 << 10,
	}
	defer context.AfterFunc(ctx, func() { web.Close() })()

	listener = sharedListener{listener, newShares(maxConnections)}
	var err error
	if certFile == "" && keyFile == "" {
		err = web.Serve(listener)
	} else {
		err = web.ServeTLS(listener, certFile, keyFile)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
