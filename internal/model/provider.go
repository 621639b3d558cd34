package model

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/tallyhall/tallyhall/internal/errand"
	"github.com/tallyhall/tallyhall/internal/model/gather"
)

const (
	defaultTimeout = 30 * time.Second
	maxResponse    = 1 << 20
	maxRefused     = 256 // schemas remembered

	// Over HTTP/1.1 each call in flight holds a connection, and all may come free at once.
	idleConnections = 1024
)

// A provider is one model at one address.
type provider struct {
	cfg       Config
	protocol  protocol
	header    http.Header
	transport *http.Transport
	limits    limits
	health    health
	room      room
	beat      errand.Beat

	// refused holds the schemas that it would not take. They are told apart,
	// lest one template's odd schema switch structured output off for all.
	refused *lru.Cache[string, struct{}]

	// needsOldLimit is set once a reply has passed max_completion_tokens, which some servers ignore.
	needsOldLimit atomic.Bool

	frames *lru.Cache[string, frame] // by their instructions
}

// A protocol is how one vendor words a call and its reply.
type protocol interface {
	address(base string) string
	headers() http.Header
	encode(*Config, Request) map[string]any
	decode(body []byte) (Reply, error)
}

var protocols = map[string]protocol{"": openAI{}, "openai": openAI{}, "anthropic": anthropic{}}

func newProvider(cfg Config) (*provider, error) {
	base, err := url.Parse(cfg.BaseURL)
	switch {
	case err != nil || base.Host == "" || base.Scheme != "http" && base.Scheme != "https":
		return nil, errors.New("base_url must be a URL such as https://api.openai.com/v1 or https://api.anthropic.com")
	case cfg.Name == "":
		return nil, errors.New("name must say which of the provider's models to use")
	case protocols[cfg.Protocol] == nil:
		return nil, errors.New("protocol must be openai or anthropic")
	case min(cfg.MaxTokens, cfg.RequestsPerMinute, cfg.TokensPerMinute) < 0:
		return nil, errors.New("a limit cannot be negative")
	}
	for _, ours := range []string{"model", "messages", "system", "stream"} {
		if _, given := cfg.Parameters[ours]; given {
			return nil, fmt.Errorf("parameters cannot set %q", ours)
		}
	}
	if cfg.Key == "" && cfg.KeyEnv != "" {
		cfg.Key = strings.TrimSpace(os.Getenv(cfg.KeyEnv))
		if cfg.Key == "" {
			return nil, fmt.Errorf("the environment variable %s must hold the key", cfg.KeyEnv)
		}
	}
	p := &provider{cfg: cfg, protocol: protocols[cfg.Protocol], room: room{probing: semaphore.NewWeighted(1)}}
	p.transport = p.newTransport()
	p.refused, _ = lru.New[string, struct{}](maxRefused) // The size is positive.
	p.frames, _ = lru.New[string, frame](maxFrames)
	p.limits.set(cfg)
	p.header = p.protocol.headers()
	p.header.Set("Content-Type", "application/json")
	for name, value := range cfg.Headers {
		p.header.Set(name, value)
	}
	switch {
	case cfg.Key == "":
	case cfg.KeyHeader == "":
		p.header.Set("Authorization", "Bearer "+cfg.Key)
	default:
		p.header.Set(cfg.KeyHeader, cfg.Key)
	}
	return p, nil
}

func (p *provider) newTransport() *http.Transport {
	timeout := p.cfg.Timeout.Or(defaultTimeout)
	transport := &http.Transport{
		Proxy:                  http.ProxyFromEnvironment,
		DialContext:            p.dial,
		ForceAttemptHTTP2:      true,
		TLSHandshakeTimeout:    timeout,
		MaxIdleConnsPerHost:    idleConnections,
		IdleConnTimeout:        time.Minute,
		MaxResponseHeaderBytes: 64 << 10,
		// A shared connection that dies silently would otherwise swallow every call.
		HTTP2: &http.HTTP2Config{SendPingTimeout: timeout, PingTimeout: timeout},
	}
	if p.cfg.HTTP2 {
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
	}
	return transport
}

func (p *provider) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return gather.Reads(gather.Writes(conn), p.beat.Wait), nil
}

// complete returns a reply only if the model had the whole request, and ended by itself.
// It waits a little for the limits to make room, if no other provider could take the call.
func (p *provider) complete(ctx context.Context, r Request, mayWait bool) (Reply, error) {
	if err := p.limits.admit(ctx, r.size(), mayWait); err != nil {
		return Reply{}, fmt.Errorf("ask %s: %w", p.cfg.Name, err)
	}
	reply, err := p.call(ctx, r)
	counted := reply.Input
	if err == nil || errors.Is(err, ErrCutOff) {
		reply.Tokens = Tokens{cmp.Or(counted, r.size()), cmp.Or(reply.Output, tokensIn(reply.Text))}
	}
	if err == nil {
		err = p.room.check(ctx, r, counted, func(longer Request) (int, error) {
			probe, err := p.call(ctx, longer) // Behind a limit that other calls keep full, it would never be sent.
			reply.Tokens = reply.plus(probe.Tokens)
			return probe.Input, err
		})
	}
	if ctx.Err() == nil && !errors.Is(err, ErrBusy) {
		p.health.note(time.Now(), err == nil || errors.Is(err, ErrCutOff) || errors.Is(err, ErrRejected))
	}
	if err != nil {
		return Reply{Tokens: reply.Tokens}, fmt.Errorf("ask %s: %w", p.cfg.Name, err)
	}
	return reply, nil
}

// call holds the model to the request's schema, unless the provider will not have it.
func (p *provider) call(ctx context.Context, r Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, p.cfg.Timeout.Or(defaultTimeout))
	defer cancel()
	plain := Request{Instructions: r.Instructions, Material: r.Material}
	if r.Schema == nil || p.cfg.NoSchema {
		return p.post(ctx, plain)
	}
	var held Reply
	var failure error
	if !p.refused.Contains(string(r.Schema)) {
		held, failure = p.post(ctx, r)
		if !mayBeTheSchemas(failure) {
			return held, failure
		}
	}
	reply, err := p.post(ctx, plain)
	if err == nil && !errors.Is(failure, errSchemaSlipped) {
		p.refused.Add(string(r.Schema), struct{}{})
	}
	reply.Tokens, reply.Unheld = reply.plus(held.Tokens), true
	return reply, err
}

// post makes one request. It follows no redirect, which would carry the key.
func (p *provider) post(ctx context.Context, r Request) (Reply, error) {
	body, err := p.bodyOf(r)
	if err != nil {
		return Reply{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.protocol.address(p.cfg.BaseURL), body)
	if err != nil {
		return Reply{}, err
	}
	request.Header = p.header
	p.beat.Begin()
	defer p.beat.End()
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return Reply{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponse))
	if response.StatusCode != http.StatusOK {
		p.limits.heed(time.Now(), response.Header)
		if strings.Contains(string(text), oldLimit) {
			p.needsOldLimit.Store(false)
		}
		return Reply{}, failure(response.StatusCode, p.withoutKey(text))
	}
	if err != nil {
		return Reply{}, err
	}
	reply, err := p.protocol.decode(text)
	reply.Tokens = reply.believable(r, p.cfg.MaxTokens)
	if p.cfg.MaxTokens > 0 && reply.Output > p.cfg.MaxTokens {
		p.needsOldLimit.Store(true)
	}
	switch {
	case errors.Is(err, errNoReply): // Some gateways send an error with the status 200.
		return reply, fmt.Errorf("%w: %w", errNoReply, failure(response.StatusCode, p.withoutKey(text)))
	case err == nil && strings.TrimSpace(reply.Text) == "":
		return reply, errEmpty
	}
	return reply, err
}

// withoutKey makes a response fit for the log.
func (p *provider) withoutKey(body []byte) string {
	if p.cfg.Key == "" {
		return string(body)
	}
	return strings.ReplaceAll(string(body), p.cfg.Key, "[key]")
}
