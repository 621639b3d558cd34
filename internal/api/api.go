// Package api serves a validator to applications, over HTTP.
//
// It keeps two rules. A write is acknowledged only once it is on the log, with
// a sealed receipt. And whatever could be out of date (an open question, a
// "not found", a "too late") is said only after the node has made sure that it
// is not behind; when it cannot, it says 503.
package api

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"errors"
	"hash/maphash"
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

// Bounds on what a client can make a node hold. The first two are divided
// among clients: see [shares].
const (
	maxConnections = 16_384
	maxRequests    = 8192 // in progress; past it, 503
	smallBody      = 16 << 10
	maxLarge       = 16 // requests in progress whose bodies may be larger than that
	defaultWait    = 30 * time.Second
	maxWait        = 2 * time.Minute
	syncLimit      = 8 * time.Second  // to make sure that this node is not behind
	submitLimit    = 15 * time.Second // to get a request on the log and sealed
)

// Config is what the API must know besides its [Backend].
type Config struct {
	Network   record.Network
	PublicKey seal.PublicKey
	Self      record.Validator
	Bearers   []Bearer
	Metrics   http.Handler   // for GET /metrics; may be nil
	Webhooks  *webhook.Board // may be nil
}

// A Bearer lets whoever has a token write as an application: the node signs
// for them. An operator should hold only the keys of its own applications.
type Bearer struct {
	TokenHash string             `json:"token_sha256"` // see [HashToken]
	App       string             `json:"app"`
	Key       ed25519.PrivateKey `json:"key"`
}

// HashToken returns what a node stores in place of a token. Tokens must be
// long and random, since the hash is a fast one.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

type server struct {
	cfg       Config
	backend   Backend
	bearers   map[string]Bearer // by token hash
	risk      riskCache
	vetting   sync.Mutex
	bulk      chan struct{} // admits a few costly requests at a time
	scanning  chan struct{} // admits one pass over the hall at a time
	streams   *shares
	lookups   *rate.Limiter
	overviews overviewCache
}

// New returns the handler of the whole API, with the explorer at its root.
func New(cfg Config, backend Backend) http.Handler {
	s := &server{cfg: cfg, backend: backend, bearers: map[string]Bearer{}, bulk: make(chan struct{}, 4)}
	s.scanning, s.streams = make(chan struct{}, 1), newShares(maxStreams)
	s.lookups = rate.NewLimiter(lookupsPerSecond, lookupsPerSecond)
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

// guard bounds the requests in progress, turns anonymous writes away unread,
// and gives the mux's own errors the form of every other.
func guard(mux *http.ServeMux) http.Handler {
	slots, large := newShares(maxRequests), make(chan struct{}, maxLarge)
	seed, ownTurns := maphash.MakeSeed(), make([]chan struct{}, 256)
	for i := range ownTurns {
		ownTurns[i] = make(chan struct{}, maxLarge*3/4)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store") // A cached read could go backward.
		release, ok := slots.take(r.RemoteAddr)
		if !ok {
			unsure(errors.New("it is serving too many requests")).write(w)
			return
		}
		defer release()
		if _, pattern := mux.Handler(r); pattern == "" {
			noRoute(mux, r).write(w)
			return
		}
		if r.Method == http.MethodPost && r.URL.Path != epochsPath && r.Header.Get("Authorization") == "" && r.Header.Get(client.HeaderApp) == "" {
			anonymous().write(w)
			return
		}
		// A signature covers the body, so a stranger can have any body decoded.
		// Even a short batch is hundreds of requests.
		if r.Method == http.MethodPost && (r.ContentLength < 0 || r.ContentLength > smallBody || r.URL.Path == batchPath) {
			// Each client queues with itself first, so that it cannot hold every turn.
			own := ownTurns[maphash.Comparable(seed, clientAt(r.RemoteAddr))%uint64(len(ownTurns))]
			late := time.After(syncLimit)
			for _, turns := range []chan struct{}{own, large} {
				select {
				case turns <- struct{}{}:
					defer func() { <-turns }()
				case <-late:
					unsure(errors.New("it is busy with other large requests")).write(w)
					return
				}
			}
		}
		// Every body is JSON, and curl -d calls it a form.
		r.Header.Set("Content-Type", "application/json")
		mux.ServeHTTP(w, r)
	})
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
