package api

import (
	"net"
	"net/http"
)

// A token is a private key, so whoever overhears one can sign with it. A node cannot stop a client from sending one in the
// clear. But if that never works, no application is built on it.

var inTheClear = unauthorised("header.Authorization", "this node takes no token over plain HTTP, and whoever overheard this one can use it, so revoke it; "+
	"use HTTPS, or an SDK, which signs with a token and never sends it")

// refuseTokensInTheClear lets a token through only over TLS or loopback, unless a proxy in front of the node has decrypted it.
func (s *server) refuseTokensInTheClear(next http.Handler) http.Handler {
	if s.cfg.BehindTLSProxy {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		local, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
		if _, isBearer := cutBearer(r.Header.Get("Authorization")); isBearer && r.TLS == nil && isTCP && !local.IP.IsLoopback() {
			inTheClear.write(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}
