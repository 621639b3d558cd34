package model

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/model/gather"
)

const (
	defaultTimeout = 30 * time.Second
	maxResponse    = 256 << 10

	// Over HTTP/1.1 each call in flight holds a connection, and all may come free at once.
	idleConnections = 1024

	statusOverloaded = 529 // Anthropic's
)

// A provider is one model at one address.
type provider struct {
	cfg       Config
	transport *http.Transport
	ask       protocol
	limits    limits
	health    health
}

// A protocol makes one call, through a vendor's own client.
type protocol func(ctx context.Context, instructions, material string) (string, error)

var errNoReply = errors.New("the response holds no reply")

func newProvider(cfg Config) (*provider, error) {
	base, err := url.Parse(cfg.BaseURL)
	switch {
	case err != nil || base.Host == "" || base.Scheme != "http" && base.Scheme != "https":
		return nil, errors.New("base_url must be a URL such as https://api.openai.com/v1 or https://api.anthropic.com")
	case cfg.Name == "":
		return nil, errors.New("name must say which of the provider's models to use")
	case min(cfg.MaxTokens, cfg.RequestsPerMinute, cfg.TokensPerMinute) < 0:
		return nil, errors.New("a limit cannot be negative")
	}
	if cfg.Key == "" && cfg.KeyEnv != "" {
		if cfg.Key = strings.TrimSpace(os.Getenv(cfg.KeyEnv)); cfg.Key == "" {
			return nil, fmt.Errorf("the environment variable %s must hold the key", cfg.KeyEnv)
		}
	}
	p := &provider{cfg: cfg, transport: newTransport(cfg)}
	p.limits.set(cfg)
	switch cfg.Protocol {
	case "", "openai":
		p.ask = speakOpenAI(cfg, p)
	case "anthropic":
		p.ask = speakAnthropic(cfg, p)
	default:
		return nil, errors.New("protocol must be openai or anthropic")
	}
	return p, nil
}

func newTransport(cfg Config) *http.Transport {
	timeout := cfg.Timeout.Or(defaultTimeout)
	transport := &http.Transport{
		Proxy:                  http.ProxyFromEnvironment,
		DialContext:            dial,
		ForceAttemptHTTP2:      true,
		TLSHandshakeTimeout:    timeout,
		MaxIdleConnsPerHost:    idleConnections,
		IdleConnTimeout:        time.Minute,
		MaxResponseHeaderBytes: 64 << 10,
		// A shared connection that dies silently would otherwise swallow every call.
		HTTP2: &http.HTTP2Config{SendPingTimeout: timeout, PingTimeout: timeout},
	}
	if cfg.HTTP2 {
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
	}
	return transport
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return gather.Writes(conn), nil
}

// complete waits a little for its limits to make room, if no other provider could take the call.
func (p *provider) complete(ctx context.Context, instructions, material string, mayWait bool) (reply string, err error) {
	call, cancel := context.WithTimeout(ctx, p.cfg.Timeout.Or(defaultTimeout))
	defer cancel()
	if err = p.limits.admit(call, (len(instructions)+len(material))/4, mayWait); err == nil {
		reply, err = p.ask(call, instructions, material)
	}
	if ctx.Err() == nil && !errors.Is(err, ErrBusy) {
		p.health.note(time.Now(), err == nil || errors.Is(err, ErrCutOff))
	}
	if err != nil {
		return "", fmt.Errorf("ask %s: %w", p.cfg.Name, err)
	}
	return reply, nil
}

// Do stands between a vendor's client and the provider. It bounds what the client
// would read whole, and reports a failure by its status, since gateways send error
// pages that the client cannot parse. It follows no redirect, which would carry the key.
func (p *provider) Do(request *http.Request) (*http.Response, error) {
	// These describe the operator's machine, and are most of a request's headers.
	maps.DeleteFunc(request.Header, func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Stainless-") })
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	response.Body = http.MaxBytesReader(nil, response.Body, maxResponse)
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The status is the failure; the body only explains it.
	if response.StatusCode == http.StatusTooManyRequests || response.StatusCode == statusOverloaded {
		p.limits.heed(time.Now(), response.Header.Get("Retry-After"))
		return nil, ErrBusy
	}
	reason := string(body)
	if p.cfg.Key != "" {
		reason = strings.ReplaceAll(reason, p.cfg.Key, "[key]") // Errors are logged.
	}
	return nil, fmt.Errorf("HTTP %d: %.200q", response.StatusCode, reason)
}
