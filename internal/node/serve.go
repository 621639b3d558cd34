package node

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/api/statements"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web"
)

// accessLogBytes is the size at which the access log starts a new file. It keeps four.
const accessLogBytes = 64 << 20

// operatorConnections are allowed to the metrics, and as many to the profiler.
const operatorConnections = 64

func (n *node) serveAPI(ctx context.Context) error {
	h := n.home
	return serve(ctx, h.Settings.API, api.ConnectionLimit(), n.newAPI(), h.Settings.TLSCert, h.Settings.TLSKey)
}

func (n *node) newAPI() http.Handler {
	h := n.home
	handler := api.New(api.Config{
		Network: h.Network, PublicKey: h.Genesis.Seal.Key, Self: h.Settings.Self, BehindTLSProxy: h.Settings.BehindTLSProxy,
		SiteRate: n.pages.Rate, DefaultRate: web.DefaultRate, DefaultMaxRate: web.DefaultMaxRate,
		Keeper: n.keeper, AccessLog: slog.New(slog.NewJSONHandler(n.accessLog, nil)), Webhooks: n.webhooks, Forked: n.compare, Trouble: n.trouble, Unreachable: n.unreachable,
		Release: Release(), Peers: n.peers, Transcript: n.transcripts.Find,
	}, backend{n})
	if n.hooks.HTTP != nil {
		handler = n.hooks.HTTP(handler)
	}
	return handler
}

func serve(ctx context.Context, addr string, connections int, handler http.Handler, certFile, keyFile string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return api.Serve(ctx, listener, connections, handler, certFile, keyFile)
}

// serveMetrics keeps what tells of a node's load off the address that the public can reach.
func (n *node) serveMetrics(ctx context.Context, metrics http.Handler) error {
	if n.home.Settings.Metrics == "" {
		return nil
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", metrics)
	return serve(ctx, n.home.Settings.Metrics, operatorConnections, mux, "", "")
}

func haltedMetrics(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/plain; version=0.0.4")
	_, _ = io.WriteString(w, "# TYPE tallyhall_halted gauge\ntallyhall_halted 1\n")
}

func (n *node) newKeeper() *statements.Keeper {
	dial := func(ctx context.Context, to record.Validator) (statements.Link, error) {
		return n.call(ctx, int(to), callKeeper)
	}
	return statements.New(n.home.Settings.Self, n.home.StatementsDir(), api.Rules(n.home.Network, backend{n}), dial, n.logger)
}

func profiler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
