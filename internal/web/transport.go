package web

import (
	"errors"
	"net"
	"net/http"
	"net/url"
	"time"
)

// Duties arrive a block at a time, so fetches come in bursts. A pool smaller
// than a burst would dial afresh for most of each one.
const idleConnections = 256

// ErrPrivate is why a fetch from the operator's own network is refused.
var ErrPrivate = errors.New("the address is not on the public internet")

// Transport returns a transport that keeps to cfg's proxy and its rule on private
// addresses, for anything that goes to a URL of a stranger's choosing.
func Transport(cfg Config) (*http.Transport, error) {
	timeout := cfg.Timeout.Or(defaultTimeout)
	dialer := &net.Dialer{Timeout: timeout}
	transport := &http.Transport{
		DialContext:            dialer.DialContext,
		ForceAttemptHTTP2:      true,
		TLSHandshakeTimeout:    timeout,
		MaxIdleConns:           idleConnections,
		MaxIdleConnsPerHost:    idleConnections,
		IdleConnTimeout:        time.Minute,
		MaxResponseHeaderBytes: 64 << 10,
		ReadBufferSize:         32 << 10, // most pages in one read
	}
	if cfg.Proxy != "" {
		proxy, err := url.Parse(cfg.Proxy)
		if err != nil || proxy.Host == "" {
			// The parser's error would repeat the password.
			return nil, errors.New("web: the proxy must be a URL such as http://user:password@host:3128")
		}
		// The transport asks this about every request, redirected ones included.
		transport.Proxy = func(r *http.Request) (*url.URL, error) {
			if !cfg.AllowPrivate && !publicName(r.URL.Hostname()) {
				return nil, ErrPrivate
			}
			return proxy, nil
		}
	} else if !cfg.AllowPrivate {
		dialer.Control = dialPublicOnly
	}
	return transport, nil
}
