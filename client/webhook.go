package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tallyhall/tallyhall/internal/record"
)

// HeaderTime holds the Unix time at which a call about a webhook was signed.
const HeaderTime = "Tallyhall-Time"

// A Webhook asks one node to post to a URL each question that ends on a
// contract that names the application. Events come in order, at least once.
// Set it at two nodes to outlast the loss of one.
type Webhook struct {
	Name   string `json:"name"`
	URL    string `json:"url"`
	Secret string `json:"secret" doc:"whsec_ and then 24 to 64 random bytes, in base64."`
	After  uint64 `json:"after,omitempty" doc:"The seq to start after. It is ignored if the webhook exists."`
}

// A WebhookStatus is how a webhook is doing.
type WebhookStatus struct {
	Name    string          `json:"name"`
	URL     string          `json:"url"`
	Through uint64          `json:"through" doc:"The receiver has taken all its events up to this seq."`
	Trouble *WebhookTrouble `json:"trouble,omitempty"`
}

// WebhookTrouble is why the next event has not been delivered.
type WebhookTrouble struct {
	Failures int       `json:"failures"`
	Last     string    `json:"last"`
	Retry    time.Time `json:"retry"`
}

// A WebhookEvent is the body that a receiver gets.
type WebhookEvent struct {
	Type      string    `json:"type" enum:"question.final,question.undetermined"`
	Timestamp time.Time `json:"timestamp" doc:"Of this delivery."`
	Data      Entry     `json:"data"`
}

// EventType names the event of a question that ended with this status.
func EventType(s Status) string { return "question." + string(s) }

// NewWebhookSecret returns a fresh secret for a [Webhook].
func NewWebhookSecret() string {
	secret := make([]byte, 32)
	rand.Read(secret)
	return "whsec_" + base64.StdEncoding.EncodeToString(secret)
}

// SetWebhookAt adds a webhook at one node, or changes its URL and secret.
func (c *Client) SetWebhookAt(ctx context.Context, node int, w Webhook) (*WebhookStatus, error) {
	return aboutWebhook[WebhookStatus](ctx, c, node, http.MethodPost, w)
}

// WebhookAt asks one node how a webhook is doing.
func (c *Client) WebhookAt(ctx context.Context, node int, name string) (*WebhookStatus, error) {
	return aboutWebhook[WebhookStatus](ctx, c, node, http.MethodGet, Webhook{Name: name})
}

// RemoveWebhookAt removes a webhook from one node, if it is there.
func (c *Client) RemoveWebhookAt(ctx context.Context, node int, name string) error {
	_, err := aboutWebhook[struct{}](ctx, c, node, http.MethodDelete, Webhook{Name: name})
	return err
}

func aboutWebhook[T any](ctx context.Context, c *Client, node int, method string, w Webhook) (*T, error) {
	status, err := c.StatusAt(ctx, node)
	if err != nil {
		return nil, err
	}
	k := &call[T]{Exchange: Exchange{Op: "webhook"}, method: method, path: "/v1/webhooks/" + url.PathEscape(w.Name)}
	if method == http.MethodPost {
		k.path, k.body = "/v1/webhooks", marshal(w)
	}
	if k.header, err = c.credentials(); err != nil {
		return nil, err
	}
	if c.cfg.Key != nil {
		signed := record.WebhookCall{
			Node: record.Validator(status.Validator), App: c.cfg.App, Method: method, Unix: uint64(time.Now().Unix()),
			Name: w.Name, URL: w.URL, Secret: w.Secret, After: w.After,
		}
		k.header.Set(HeaderTime, strconv.FormatUint(signed.Unix, 10))
		k.header.Set(HeaderSignature, hex.EncodeToString(ed25519.Sign(c.cfg.Key, signed.Message(c.network))))
	}
	return k.once(ctx, c, node)
}

// Webhook reads a delivery, and checks both its signature and its proof: the
// secret shows only that one node sent it. The question may be undetermined,
// and may have come before; its id tells.
func (v *Verifier) Webhook(r *http.Request, secret string) (*Entry, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxEvent))
	if err != nil {
		return nil, err
	}
	sender, err := standard.NewWebhook(secret)
	if err == nil {
		err = sender.Verify(body, r.Header)
	}
	if err != nil {
		return nil, fmt.Errorf("the webhook's signature: %w", err)
	}
	var event WebhookEvent
	if err := json.Unmarshal(body, &event); err != nil {
		return nil, fmt.Errorf("the webhook's body: %w", err)
	}
	if err := v.Entry(&event.Data); err != nil {
		return nil, err
	}
	return &event.Data, nil
}
