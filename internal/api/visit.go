package api

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"time"
)

// A visit is one HTTP request, as its handler and the access log see it.
type visit struct {
	http.ResponseWriter
	request *http.Request
	body    []byte // only of a call about a webhook, whose signature covers it
	status  int
	caller  identity // once that is proved
}

type visitKey struct{}

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

// note records who made the request. A batch's rows all say the same, one at a time.
func (v *visit) note(who identity) { v.caller = who }

func (v *visit) WriteHeader(status int) {
	v.status = status
	v.ResponseWriter.WriteHeader(status)
}

// Unwrap lets a stream flush, and set its deadlines.
func (v *visit) Unwrap() http.ResponseWriter { return v.ResponseWriter }

// withVisits gives every request its visit, and a line in the access log.
func (s *server) withVisits(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := &visit{ResponseWriter: w, request: r, status: http.StatusOK}
		if s.cfg.AccessLog != nil {
			defer s.logAccess(v, time.Now())
		}
		if r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, webhooksPath) {
			v.body, _ = io.ReadAll(io.LimitReader(r.Body, slack)) // A longer or a broken one is refused later.
			r.Body = io.NopCloser(bytes.NewReader(v.body))
		}
		next.ServeHTTP(v, r.WithContext(context.WithValue(r.Context(), visitKey{}, v)))
	})
}

// logAccess says who asked for what. It holds no body, token or signature.
func (s *server) logAccess(v *visit, began time.Time) {
	const longest = 512
	target := v.request.URL.RequestURI()
	s.cfg.AccessLog.LogAttrs(context.Background(), slog.LevelInfo, "request",
		slog.String("from", v.request.RemoteAddr), slog.String("app", v.caller.app), slog.String("key", v.caller.key.Name),
		slog.String("method", v.request.Method), slog.String("target", target[:min(len(target), longest)]),
		slog.Int("status", v.status), slog.Int64("ms", time.Since(began).Milliseconds()))
}
