// Package model asks a language model for one completion, over OpenAI's protocol
// or Anthropic's. It may turn to another provider, but never retries a failure:
// the caller knows what else is waiting.
package model

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
)

// Config is an operator's settings. docs/MODELS.md has examples.
type Config struct {
	Protocol  string          `json:"protocol,omitempty" yaml:"protocol"` // openai (the default) or anthropic
	BaseURL   string          `json:"base_url" yaml:"base_url"`           // such as https://api.openai.com/v1
	Name      string          `json:"name" yaml:"name"`
	Key       string          `json:"key,omitempty" yaml:"key"`
	KeyEnv    string          `json:"key_env,omitempty" yaml:"key_env"`       // the variable that holds the key, if Key is empty
	Timeout   config.Duration `json:"timeout,omitempty" yaml:"timeout"`       // for a call to this provider; learned from its replies by default
	MaxTokens int             `json:"max_tokens,omitempty" yaml:"max_tokens"` // of a reply
	// ContextTokens is the size of the model's context. It spares a server that does not state one all probes but the first.
	ContextTokens int `json:"context_tokens,omitempty" yaml:"context_tokens"`

	// Parameters, such as a reasoning effort, are laid over the body of each request, and Headers over its headers.
	Parameters map[string]any    `json:"parameters,omitempty" yaml:"parameters"`
	Headers    map[string]string `json:"headers,omitempty" yaml:"headers"`
	// KeyHeader names the header that takes the bare key, if it is not to be a bearer token.
	KeyHeader string `json:"key_header,omitempty" yaml:"key_header"`
	// NoSchema is for a server that fails on structured output without saying that it is to blame.
	// It is off since a schema keeps replies in form, and a server that refuses one plainly is asked again
	// without (journal/faults-of-models.md).
	NoSchema bool `json:"no_schema,omitempty" yaml:"no_schema"`

	// Limits to stay within; none by default.
	// A validator learns its provider's own from 429s. Set these to leave part of a plan for other uses, or
	// to bound a bill. See journal/fitting-a-provider.md.
	RequestsPerMinute int `json:"requests_per_minute,omitempty" yaml:"requests_per_minute"`
	TokensPerMinute   int `json:"tokens_per_minute,omitempty" yaml:"tokens_per_minute"` // sent, at four bytes each

	// HTTP2 says that a provider at an http:// URL speaks HTTP/2, so that all calls
	// can share one connection. At an https:// URL this is negotiated.
	// It cut the client's CPU for a fetch and a call from 10.2 to 1.3 ms (journal/extraction.md). It is off since a server that
	// lacks it would fail every call. Turn it on for a busy local server that has it.
	HTTP2 bool `json:"http2,omitempty" yaml:"http2"`

	// Fallback takes the calls that this provider fails, or has no room for.
	// Name one to keep voting through an outage. There is none by default: it needs an account, and if all share
	// one, they share its mistakes. Not measured, and in no journal entry.
	Fallback *Config `json:"fallback,omitempty" yaml:"fallback"`
}

// Providers returns the settings of each provider alone, in the order that they are tried.
func (cfg Config) Providers() []Config {
	var all []Config
	for next := &cfg; next != nil; next = next.Fallback {
		alone := *next
		alone.Fallback = nil
		all = append(all, alone)
	}
	return all
}

// A Request is some material, under instructions that outrank it.
type Request struct {
	Instructions, Material string
	// Schema, if set, is a JSON Schema that the reply is held to, where the provider
	// can do that. Not all can, so the instructions must describe it too.
	Schema json.RawMessage

	isProbe bool
}

func (r Request) bytes() int { return len(r.Instructions) + len(r.Material) + len(r.Schema) }

func (r Request) size() int { return tokensIn(r.Instructions) + tokensIn(r.Material) }

// Estimate returns the tokens of a request and its reply, for a model that does not count them.
func (r Request) Estimate(reply string) Tokens { return Tokens{r.size(), tokensIn(reply)} }

func tokensIn(text string) int { return (len(text) + 3) / 4 }

// A Reply is what a model said, and what that cost.
type Reply struct {
	Text  string
	Model string // as the server names it, if it does
	Tokens
	// Unheld says that the provider would not take the request's schema, and was asked without.
	Unheld bool

	counted    int  // tokens of input, by the server's own word, in the request that gave this text
	limited    int  // tokens of output that max_tokens should have bounded
	wroteCache bool // the provider charged for keeping the prompt
}

// Tokens are as the provider counted them, or else estimated at four bytes each.
type Tokens struct{ Input, Output int }

func (t Tokens) plus(more Tokens) Tokens { return Tokens{t.Input + more.Input, t.Output + more.Output} }

// A Client is safe for concurrent use.
type Client struct {
	providers []*provider
	stop      context.CancelFunc // ends their probes
}

// New returns a client. It reads no key from the environment but those that
// KeyEnv names, so a key for one provider is never sent to another.
func New(cfg Config) (*Client, error) {
	life, stop := context.WithCancel(context.Background())
	c, field := &Client{stop: stop}, "model"
	for _, alone := range cfg.Providers() {
		p, err := newProvider(life, alone)
		if err != nil {
			stop()
			return nil, fmt.Errorf("%s: %w", field, err)
		}
		c.providers, field = append(c.providers, p), field+".fallback"
	}
	c.providers[len(c.providers)-1].isLast = true
	return c, nil
}

// Complete returns the model's reply. If every provider fails, the error joins
// theirs, and the reply holds only the tokens that were spent.
func (c *Client) Complete(ctx context.Context, r Request) (Reply, error) {
	var spent Tokens
	var failures error
	for _, p := range c.providers {
		if !p.isLast && p.health.resting(time.Now()) {
			continue
		}
		reply, err := p.complete(ctx, r)
		spent = spent.plus(reply.Tokens)
		if err == nil {
			reply.Tokens = spent
			return reply, nil
		}
		failures = errors.Join(failures, err)
		if ctx.Err() != nil {
			break
		}
	}
	return Reply{Tokens: spent}, failures
}

// Close ends any probe, and drops the idle connections.
func (c *Client) Close() {
	c.stop()
	for _, p := range c.providers {
		p.transport.CloseIdleConnections()
	}
}
