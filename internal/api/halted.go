package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/seal"
)

const (
	forksPath    = "/v1/forks"
	maxForkBytes = 256 << 10
)

// Halted is all that a node serves once it has stopped on purpose: its status,
// and 503 for the rest. It is healthy, since a restart would change nothing.
// If results is not nil, that is still asked for questions, their records and their exports.
func Halted(status client.NodeStatus, results http.Handler) http.Handler {
	mux := http.NewServeMux()
	reply := func(body any) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			w.Header().Set("Cache-Control", "no-store")
			_ = json.NewEncoder(w).Encode(body) // The client has gone, if anything.
		}
	}
	mux.Handle("GET /v1/status", reply(status))
	mux.Handle("GET /healthz", reply(map[string]bool{"ok": true}))
	if results != nil {
		for _, path := range []string{"", "/record", "/export"} {
			mux.Handle("GET /v1/questions/{id}"+path, results)
		}
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		unsure(errors.New("it has halted: " + status.Halted)).write(w)
	})
	return mux
}

func (s *server) routeForks(api huma.API) {
	huma.Register(api, huma.Operation{
		OperationID: "report-fork", Method: http.MethodPost, Path: forksPath, MaxBodyBytes: maxForkBytes, DefaultStatus: http.StatusAccepted,
		SkipValidateBody: true, // It would refuse an empty path, and only the seals matter.
		Summary:          "Show this node two seals that contradict each other, which halts the network",
	}, replying(s.reportFork))
}

// reportFork needs no credentials, since only the seal's key can make the evidence.
func (s *server) reportFork(_ context.Context, in *struct{ Body seal.Fork }) (*seal.Fork, error) {
	s.epochTurn.Lock()
	defer s.epochTurn.Unlock()
	if s.cfg.Forked == nil || !s.cfg.Forked(in.Body.One, in.Body.Other) {
		return nil, refuseAll(http.StatusUnprocessableEntity, []client.Fault{{Location: "body", Message: "these proofs show no fork, or one that has been dealt with"}})
	}
	return &in.Body, nil
}
