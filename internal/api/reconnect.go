package api

import (
	"fmt"
	"net/http"

	"github.com/tallyhall/tallyhall/client"
)

// withReconnects keeps a browser's EventSource trying. That gives up for good on any status but 200, and comes back after a stream that ends.
// It can send no credentials. Whoever does gets the refusal, and can turn to another node.
func withReconnects(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		isStranger := r.Header.Get("Authorization") == "" && r.Header.Get(client.HeaderSignature) == ""
		if r.URL.Path == "/v1/events" && isStranger && r.Header.Get("Accept") == "text/event-stream" {
			w = &reconnection{ResponseWriter: w}
		}
		next.ServeHTTP(w, r)
	})
}

// A reconnection turns "try later" into a stream that says only when.
type reconnection struct {
	http.ResponseWriter
	putOff bool
}

func (r *reconnection) WriteHeader(status int) {
	r.putOff = status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
	if !r.putOff {
		r.ResponseWriter.WriteHeader(status)
		return
	}
	r.Header().Del("Content-Length")
	r.Header().Set("Content-Type", "text/event-stream")
	fmt.Fprintf(r.ResponseWriter, ": %s\nretry: %d\n\n", http.StatusText(status), 1000*max(client.RetryAfter(r.Header()), 1))
}

func (r *reconnection) Write(body []byte) (int, error) {
	if r.putOff {
		return len(body), nil
	}
	return r.ResponseWriter.Write(body)
}

func (r *reconnection) Unwrap() http.ResponseWriter { return r.ResponseWriter }
