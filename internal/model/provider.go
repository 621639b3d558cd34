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
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyhall/tallyhall/internal/errand"
	"github.com/tallyhall/tallyhall/internal/model/gather"
)

const (
	maxResponse = 1 << 20

	// A server that cannot be reached in this time is down, and not slow.
	connectTimeout = 10 * time.Second
	// Over HTTP/1.1 each call in flight holds a connection, and all may come free at once.
	idleConnections = 1024
)

// A provider is one model at one address.
type provider struct {
	cfg       Config
	isLast    bool // it has no fallback
	base      *url.URL
	address   string // of its calls
	protocol  protocol
	header    http.Header
	transport *http.Transport
	limits    limits
	timeout   Timeout
	health    health
	room      *room
	habits    *habits
	beat      errand.Beat

	// checkedInput and checkedOutput are the tokens of probes and pieces that no reply has yet been charged with.
	checkedInput, checkedOutput atomic.Int64

	frames *lru.Cache[frameKey, frame]
}

// A protocol is how one vendor words a call and its reply.
type protocol interface {
	path(base string) string
	headers() http.Header
	encode(*Config, Request) map[string]any
	decode(body []byte) (Reply, error)
}

var protocols = map[string]protocol{"": openAI{}, "openai": openAI{}, "anthropic": anthropic{}}

func newProvider(life context.Context, cfg Config) (*provider, error) {
	base, err := url.Parse(cfg.BaseURL)
	switch {
	case err != nil || base.Host == "" || base.Scheme != "http" && base.Scheme != "https":
		return nil, errors.New("base_url must be a URL such as https://api.openai.com/v1 or https://api.anthropic.com")
	case cfg.Name == "":
		return nil, errors.New("name must say which of the provider's models to use")
	case protocols[cfg.Protocol] == nil:
		return nil, errors.New("protocol must be openai or anthropic")
	case min(cfg.MaxTokens, cfg.ContextTokens, cfg.RequestsPerMinute, cfg.TokensPerMinute) < 0 || cfg.Timeout < 0:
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
	p := &provider{cfg: cfg, base: base, protocol: protocols[cfg.Protocol], habits: newHabits()}
	calls := *base // with its query, in which Azure names a version
	calls.Path, calls.RawPath = p.protocol.path(strings.TrimSuffix(base.Path, "/")), p.protocol.path(strings.TrimSuffix(base.EscapedPath(), "/"))
	p.address, p.transport, p.room = calls.String(), p.newTransport(), newRoom(life, p, cfg.ContextTokens)
	p.frames, _ = lru.New[frameKey, frame](maxFrames) // The size is positive.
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
	transport := &http.Transport{
		Proxy:                  http.ProxyFromEnvironment,
		DialContext:            p.dial,
		ForceAttemptHTTP2:      true,
		TLSHandshakeTimeout:    connectTimeout,
		MaxIdleConnsPerHost:    idleConnections,
		IdleConnTimeout:        time.Minute,
		MaxResponseHeaderBytes: 64 << 10,
		// A shared connection that dies silently would otherwise swallow every call.
		HTTP2: &http.HTTP2Config{SendPingTimeout: leastTimeout, PingTimeout: leastTimeout},
	}
	if p.cfg.HTTP2 {
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
	}
	return transport
}

func (p *provider) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return gather.Reads(gather.Writes(conn), p.beat.Wait), nil
}

// complete returns a reply only if the model had the whole request, and ended by itself.
// It waits a little for the limits to make room, if no other provider could take the call.
func (p *provider) complete(ctx context.Context, r Request) (Reply, error) {
	if err := p.limits.admit(ctx, r.size(), p.isLast); err != nil {
		return Reply{}, fmt.Errorf("ask %s: %w", p.cfg.Name, err)
	}
	p.room.prepare(r)
	reply, err := p.call(ctx, r)
	counted := reply.counted
	if err == nil || errors.Is(err, ErrCutOff) {
		reply.Tokens = Tokens{cmp.Or(reply.Input, r.size()), cmp.Or(reply.Output, tokensIn(reply.Text))}
	}
	if err == nil {
		err = p.room.check(ctx, r, counted)
	}
	reply.Tokens = reply.plus(Tokens{int(p.checkedInput.Swap(0)), int(p.checkedOutput.Swap(0))})
	if ctx.Err() == nil && !errors.Is(err, ErrBusy) {
		p.health.note(time.Now(), isSignOfLife(err))
	}
	if err != nil {
		return Reply{Tokens: reply.Tokens}, fmt.Errorf("ask %s: %w", p.cfg.Name, err)
	}
	return reply, nil
}

// count heeds the provider's word on when to come back, but not the operator's limits. Other calls could keep those full for ever.
func (p *provider) count(ctx context.Context, r Request) (int, error) {
	if err := sleep(ctx, p.limits.heldFor(time.Now())); err != nil {
		return 0, err
	}
	reply, err := p.call(ctx, r)
	p.checkedInput.Add(int64(reply.Input))
	p.checkedOutput.Add(int64(reply.Output))
	return reply.counted, err
}

// call gives a request as long as the operator allows, or else as long as the provider has shown that it needs.
func (p *provider) call(ctx context.Context, r Request) (Reply, error) {
	began, limit := time.Now(), p.cfg.Timeout.Or(p.timeout.Limit())
	timed, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	reply, err := p.callUnderSchema(timed, r)
	switch {
	case err == nil:
		p.timeout.Replied(time.Since(began))
	case timed.Err() != nil && ctx.Err() == nil:
		if p.isLast { // A fallback should not wait ever longer for a provider that hangs.
			p.timeout.Expired(limit)
		}
		err = fmt.Errorf("%w within %v: %w", ErrSlow, limit.Round(time.Millisecond), context.DeadlineExceeded)
	}
	return reply, err
}

// callUnderSchema holds the model to the request's schema, unless the provider will not have it.
func (p *provider) callUnderSchema(ctx context.Context, r Request) (Reply, error) {
	plain := r
	plain.Schema = nil
	if r.Schema == nil || p.cfg.NoSchema {
		return p.callInDialect(ctx, plain)
	}
	var held Reply
	var failure error
	if p.habits.takes(r.Schema) {
		if held, failure = p.callInDialect(ctx, r); failure == nil {
			p.habits.note(r.Schema, true)
		}
		if !mayBeTheSchemas(failure) {
			return held, failure
		}
	}
	reply, err := p.callInDialect(ctx, plain)
	if err == nil && failure != nil && !errors.Is(failure, errSchemaSlipped) {
		p.habits.note(r.Schema, false)
	}
	reply.Tokens, reply.Unheld = reply.plus(held.Tokens), true
	return reply, err
}

// callInDialect asks once more if the provider rejects a field that can be left out, and remembers if that worked.
func (p *provider) callInDialect(ctx context.Context, r Request) (Reply, error) {
	spoken := p.habits.current()
	reply, err := p.post(ctx, r, spoken)
	if rejection, ok := errors.AsType[*statusError](err); ok && errors.Is(err, ErrRejected) {
		if other := spoken.after(rejection.body, isSignOfLife(err)); other != spoken {
			if reply, err = p.post(ctx, r, other); err == nil {
				p.habits.change(func(d *dialect) { *d = other })
			}
		}
	}
	if ignoresLimit := p.cfg.MaxTokens > 0 && reply.limited > p.cfg.MaxTokens; ignoresLimit || reply.wroteCache {
		p.habits.change(func(d *dialect) {
			d.needsOldLimit, d.chargesForCache = d.needsOldLimit || ignoresLimit, d.chargesForCache || reply.wroteCache
		})
	}
	return reply, err
}

// post makes one request. It follows no redirect, which would carry the key.
func (p *provider) post(ctx context.Context, r Request, in dialect) (Reply, error) {
	body, err := p.bodyOf(r, in)
	if err != nil {
		return Reply{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.address, body)
	if err != nil {
		return Reply{}, err
	}
	request.Header = p.header
	p.beat.Begin()
	defer p.beat.End()
	response, err := p.transport.RoundTrip(request)
	if errors.Is(err, syscall.ECONNREFUSED) {
		p.room.restart()
	}
	if err != nil {
		return Reply{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponse))
	refusal := func(status int) error {
		if !r.isProbe { // A probe may be over a quota that no page comes near.
			p.limits.heed(time.Now(), response.Header)
		}
		return failure(status, p.withoutKey(text))
	}
	if response.StatusCode != http.StatusOK {
		return Reply{}, refusal(response.StatusCode)
	}
	if err != nil {
		return Reply{}, err
	}
	reply, err := p.protocol.decode(text)
	reply.Tokens = reply.believable(r, p.cfg.MaxTokens)
	reply.counted, reply.limited = reply.Input, min(reply.limited, reply.Output)
	switch {
	case errors.Is(err, errNoReply): // Some gateways send an error with the status 200.
		return reply, fmt.Errorf("%w: %w", errNoReply, refusal(statusWithin(text)))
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
