package api

import (
	"errors"
	"io"
	"net/http"
)

// withProbes answers supervisors and load balancers ahead of every limit, so
// that nobody restarts a node for being busy.
//
// An overloaded node is still ready: it serves reads and appeals, and load
// comes to all validators at once, so a balancer would be left with none.
func (s *server) withProbes(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" && r.URL.Path != "/readyz" {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		if r.URL.Path == "/readyz" && !s.backend.Health().isReady() {
			unsure(errors.New("it is behind the log or still fetching old results, or the log has halted, or takes nothing from it")).write(w)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"ok":true}`+"\n")
	})
}

func (h Health) isReady() bool { return h.CaughtUp && !h.Unheard && !h.LacksHistory }
