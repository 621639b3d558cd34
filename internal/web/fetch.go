// Package web fetches a page and reduces it to its article.
//
// Whoever writes a contract chooses its URLs, and whoever runs a site chooses
// what comes back, so both are treated as hostile: a fetch cannot reach the
// operator's own network, and its time and size are bounded.
package web

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
)

// Config is an operator's settings. The zero value fetches directly from the public web.
type Config struct {
	// Proxy is a URL such as http://user:password@host:3128. It may be a private
	// address. A proxy resolves names itself, so it must itself refuse those that
	// lead somewhere private; addresses spelled out in a URL are still refused here.
	Proxy        string          `json:"proxy,omitempty" yaml:"proxy,omitempty"`
	AllowPrivate bool            `json:"allow_private,omitempty" yaml:"allow_private,omitempty"`
	MaxBytes     int64           `json:"max_bytes,omitempty" yaml:"max_bytes,omitempty"` // after decompression; 2 MiB by default
	Timeout      config.Duration `json:"timeout,omitempty" yaml:"timeout,omitempty"`     // for a whole fetch; 5 s by default
}

const (
	defaultMaxBytes = 2 << 20
	defaultTimeout  = 5 * time.Second
	maxRedirects    = 5

	// Duties arrive a block at a time, so fetches come in bursts. A pool smaller
	// than a burst would dial afresh for most of each one.
	idleConnections = 256
)

// Why a fetch is refused.
var (
	ErrPrivate  = errors.New("the address is not on the public internet")
	ErrTooLarge = errors.New("the page is too large")
)

// A Fetcher is safe for concurrent use.
type Fetcher struct {
	client   http.Client
	maxBytes int64
	timeout  time.Duration
}

// New returns a fetcher. It ignores the environment's proxy variables.
func New(cfg Config) (*Fetcher, error) {
	if cfg.MaxBytes < 0 || cfg.Timeout < 0 {
		return nil, errors.New("web: max_bytes and timeout cannot be negative")
	}
	f := &Fetcher{maxBytes: cmp.Or(cfg.MaxBytes, defaultMaxBytes), timeout: cfg.Timeout.Or(defaultTimeout)}
	transport, err := Transport(cfg)
	if err != nil {
		return nil, err
	}
	f.client = http.Client{Transport: transport, CheckRedirect: limitRedirects}
	return f, nil
}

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

func limitRedirects(_ *http.Request, via []*http.Request) error {
	if len(via) > maxRedirects {
		return fmt.Errorf("more than %d redirects", maxRedirects)
	}
	return nil
}

var bodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Fetch returns the article at a URL, as [Extract] gives it. It tries once.
func (f *Fetcher) Fetch(ctx context.Context, url string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("User-Agent", "Tallyhall")
	request.Header.Set("Accept", "text/html, application/json;q=0.9, text/*;q=0.8")
	request.Header.Set("Cache-Control", "no-cache")
	response, err := f.client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()

	// An error page is read too, so that its connection can be used again.
	body := bodies.Get().(*bytes.Buffer)
	defer bodies.Put(body)
	body.Reset()
	size, err := body.ReadFrom(io.LimitReader(response.Body, f.maxBytes+1))
	switch {
	case response.StatusCode != http.StatusOK:
		return "", fmt.Errorf("get %s: HTTP %d", url, response.StatusCode)
	case err != nil:
		return "", fmt.Errorf("get %s: %w", url, err)
	case size > f.maxBytes:
		return "", fmt.Errorf("get %s: %w", url, ErrTooLarge)
	}
	return Extract(body.Bytes(), response.Header.Get("Content-Type"))
}

// Date returns the time by the clock of a URL's server, to the second.
func (f *Fetcher) Date(ctx context.Context, url string) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return time.Time{}, err
	}
	request.Header.Set("Cache-Control", "no-cache")
	response, err := f.client.Do(request)
	if err != nil {
		return time.Time{}, err
	}
	defer response.Body.Close()
	return http.ParseTime(response.Header.Get("Date"))
}

// Close drops the idle connections.
func (f *Fetcher) Close() { f.client.CloseIdleConnections() }
