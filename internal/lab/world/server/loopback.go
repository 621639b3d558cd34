package server

import (
	"net/http"
	"net/http/httputil"
	"net/netip"
)

// ReachLoopback lets validators read, through the world, what is served on this machine's loopback. Call it before the server serves.
func (s *Server) ReachLoopback() {
	s.loopback = &httputil.ReverseProxy{
		Rewrite:   func(*httputil.ProxyRequest) {},
		Transport: &http.Transport{DisableCompression: true, DisableKeepAlives: true},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	if err != nil {
		return host == "localhost"
	}
	return address.IsLoopback()
}
