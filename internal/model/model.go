// Package model asks a language model for one completion, over the
// OpenAI-compatible API. It never retries: the caller knows what else is waiting.
package model

import (
	"cmp"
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

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"github.com/tallyhall/tallyhall/internal/gather"
)

// Config is an operator's settings.
type Config struct {
	BaseURL   string        `json:"base_url" yaml:"base_url"` // such as https://api.openai.com/v1
	Name      string        `json:"name" yaml:"name"`
	Key       string        `json:"key,omitempty" yaml:"key,omitempty"`
	KeyEnv    string        `json:"key_env,omitempty" yaml:"key_env,omitempty"`       // the variable that holds the key, if Key is empty
	Timeout   time.Duration `json:"timeout,omitempty" yaml:"timeout,omitempty"`       // for a whole call; 30 s by default
	MaxTokens int           `json:"max_tokens,omitempty" yaml:"max_tokens,omitempty"` // of a reply; the provider's limit by default

	// HTTP2 says that a provider at an http:// URL speaks HTTP/2, so that all calls
	// can share one connection. At an https:// URL this is negotiated.
	HTTP2 bool `json:"http2,omitempty" yaml:"http2,omitempty"`
}

const (
	defaultTimeout = 30 * time.Second
	maxResponse    = 256 << 10

	// Over HTTP/1.1 each call in flight holds a connection, and all may come free at once.
	idleConnections = 1024
)

// Failures that a caller may treat differently from the rest.
var (
	ErrBusy   = errors.New("the provider has no capacity (HTTP 429)")
	ErrCutOff = errors.New("the reply was cut off")
)

// A Client is safe for concurrent use.
type Client struct {
	cfg       Config
	transport *http.Transport
	sdk       openai.Client
}

// New returns a client. It reads no key from the environment but the one that
// KeyEnv names, so a key for one provider is never sent to another.
func New(cfg Config) (*Client, error) {
	if base, err := url.Parse(cfg.BaseURL); err != nil || base.Host == "" || base.Scheme != "http" && base.Scheme != "https" {
		return nil, errors.New("model: base_url must be a URL such as https://api.openai.com/v1")
	}
	if cfg.Name == "" {
		return nil, errors.New("model: name must say which of the provider's models to use")
	}
	if cfg.Key == "" && cfg.KeyEnv != "" {
		if cfg.Key = os.Getenv(cfg.KeyEnv); cfg.Key == "" {
			return nil, fmt.Errorf("model: the environment variable %s must hold the key", cfg.KeyEnv)
		}
	}
	cfg.Timeout = cmp.Or(cfg.Timeout, defaultTimeout)
	c := &Client{cfg: cfg, transport: &http.Transport{
		Proxy:                  http.ProxyFromEnvironment,
		DialContext:            dial,
		ForceAttemptHTTP2:      true,
		TLSHandshakeTimeout:    cfg.Timeout,
		MaxIdleConnsPerHost:    idleConnections,
		IdleConnTimeout:        time.Minute,
		MaxResponseHeaderBytes: 64 << 10,
		// A shared connection that dies silently would otherwise swallow every call.
		HTTP2: &http.HTTP2Config{SendPingTimeout: cfg.Timeout, PingTimeout: cfg.Timeout},
	}}
	if cfg.HTTP2 {
		c.transport.Protocols = new(http.Protocols)
		c.transport.Protocols.SetHTTP2(true)
		c.transport.Protocols.SetUnencryptedHTTP2(true)
	}
	// openai.NewClient would add settings from the environment.
	c.sdk.Options = []option.RequestOption{
		option.WithBaseURL(cfg.BaseURL),
		option.WithAPIKey(cfg.Key),
		option.WithMaxRetries(0),
		option.WithHTTPClient(guard{c.transport}),
	}
	return c, nil
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return gather.Writes(conn), nil
}

// question is all that we put in a request. The SDK's own type encodes each level
// apart and scans it again at the next, so a page would be copied five times.
type question struct {
	Model     string     `json:"model"`
	Messages  [2]message `json:"messages"`
	MaxTokens int        `json:"max_completion_tokens,omitempty"`
}

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

// completion is the little that we need of a response. The SDK's own type keeps
// the raw text of every field, which adds a fifth to a call's allocations.
type completion struct {
	Choices []struct {
		Message      struct{ Content string }
		FinishReason string `json:"finish_reason"`
	}
}

// Complete returns the model's reply to some material, under instructions that outrank it.
func (c *Client) Complete(ctx context.Context, instructions, material string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, c.cfg.Timeout)
	defer cancel()
	request := question{c.cfg.Name, [2]message{{"system", instructions}, {"user", material}}, max(0, c.cfg.MaxTokens)}
	var reply completion
	if err := c.sdk.Post(ctx, "chat/completions", &request, &reply); err != nil {
		return "", fmt.Errorf("ask %s: %w", c.cfg.Name, err)
	}
	switch {
	case len(reply.Choices) == 0:
		return "", fmt.Errorf("ask %s: the response holds no reply", c.cfg.Name)
	case reply.Choices[0].FinishReason == "length":
		return "", ErrCutOff
	}
	return reply.Choices[0].Message.Content, nil
}

// Close drops the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// A guard stands between the SDK and the provider. It bounds what the SDK would
// read whole, and reports a failure by its status, since gateways send error
// pages that the SDK cannot parse. It follows no redirect, which would carry the key.
type guard struct{ transport http.RoundTripper }

func (g guard) Do(request *http.Request) (*http.Response, error) {
	// These describe the operator's machine, and are most of a request's headers.
	maps.DeleteFunc(request.Header, func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Stainless-") })
	response, err := g.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	response.Body = http.MaxBytesReader(nil, response.Body, maxResponse)
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The status is the failure; the body only explains it.
	if response.StatusCode == http.StatusTooManyRequests {
		return nil, ErrBusy
	}
	return nil, fmt.Errorf("HTTP %d: %.200q", response.StatusCode, body)
}
