package node

import (
	"context"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/tallyhall/tallyhall/internal/api"
)

func (n *node) serveAPI(ctx context.Context) error {
	h := n.home
	handler := api.New(api.Config{
		Network: h.Network, PublicKey: h.Genesis.Seal.Key, Self: h.Settings.Self,
		Bearers: h.Keys.Bearers, Metrics: n.metrics.handler, Webhooks: n.webhooks, Forked: n.compare, Trouble: n.trouble,
	}, backend{n})
	if n.hooks.HTTP != nil {
		handler = n.hooks.HTTP(handler)
	}
	return serve(ctx, h.Settings.API, handler, h.Settings.TLSCert, h.Settings.TLSKey)
}

func serve(ctx context.Context, addr string, handler http.Handler, certFile, keyFile string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return api.Serve(ctx, listener, handler, certFile, keyFile)
}

func profiler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
