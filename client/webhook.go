package client

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

// A Webhook asks one node to post to a URL the events on the application's
// contracts, and on the questions that it asked. They come at least once, and in order on each contract.
// Set it at two nodes to outlast the loss of one.
type Webhook struct {
	Name      string      `json:"name" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$" example:"books"`
	URL       string      `json:"url" maxLength:"2048" pattern:"^https?://[!-~]+$" example:"https://insurer.example/hooks/tallyhall"`
	Secret    string      `json:"secret" pattern:"^whsec_([A-Za-z0-9+/]{4}){8,21}([A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?$" doc:"whsec_ and then 24 to 64 random bytes, in base64."`
	OldSecret string      `json:"old_secret,omitempty" pattern:"^whsec_([A-Za-z0-9+/]{4}){8,21}([A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?$" doc:"The secret that this one replaces. Deliveries have both signatures, until you set the webhook without it."`
	Types     []EventType `json:"types,omitempty" enum:"question.accepted,question.appealed,question.upheld,question.overturned,question.parked,question.final,question.undetermined" doc:"The events to send; all by default."`
	Payers    []string    `json:"payers,omitempty" maxItems:"64" maxLength:"128" doc:"Other applications whose events to send too, on those of their contracts that name you."`
	After     string      `json:"after,omitempty" pattern:"^(now|[0-9]{1,18}(-[0-9]{1,18}-[0-9]{1,9})?)$" doc:"The id of the event to start after, or now; 0 by default. It is ignored if the webhook exists."`
}

// A WebhookStatus is how a webhook is doing.
type WebhookStatus struct {
	Name    string          `json:"name"`
	URL     string          `json:"url"`
	Types   []EventType     `json:"types,omitempty"`
	Payers  []string        `json:"payers,omitempty"`
	Through string          `json:"through" doc:"The receiver has taken all its events up to the one with this id."`
	Trouble *WebhookTrouble `json:"trouble,omitempty"`
}

// WebhookTrouble is why an event has not been delivered.
type WebhookTrouble struct {
	Event    string    `json:"event,omitempty" doc:"Its id."`
	Failures int       `json:"failures"`
	Last     string    `json:"last"`
	Retry    time.Time `json:"retry"`
}

// A WebhookList is an application's webhooks at one node.
type WebhookList struct {
	Serial   uint64          `json:"serial" doc:"A random number, which is new after every change to them. Give it with the next."`
	Webhooks []WebhookStatus `json:"webhooks"`
}

// A Replay asks for a webhook's events to be sent again.
type Replay struct {
	After string `json:"after" pattern:"^(now|[0-9]{1,18}(-[0-9]{1,18}-[0-9]{1,9})?)$" doc:"The id of the event to start again after. 0 sends them all, and now skips those that wait."`
}

// A WebhookEvent is the body that a receiver gets.
type WebhookEvent struct {
	Type      EventType `json:"type"`
	Timestamp time.Time `json:"timestamp" doc:"When it happened, by the log's time."`
	Data      Event     `json:"data"`
}

// NewWebhookSecret returns a fresh secret for a [Webhook].
func NewWebhookSecret() string {
	secret := make([]byte, 32)
	rand.Read(secret)
	return "whsec_" + base64.StdEncoding.EncodeToString(secret)
}

// SetWebhookAt adds a webhook at one node, or changes its URL, secret, types and payers.
func (c *Client) SetWebhookAt(ctx context.Context, node int, w Webhook) (*WebhookStatus, error) {
	return changeWebhook[WebhookStatus](ctx, c, node, http.MethodPost, "", marshal(w))
}

// WebhookAt asks one node how a webhook is doing.
func (c *Client) WebhookAt(ctx context.Context, node int, name string) (*WebhookStatus, error) {
	return aboutWebhooks[WebhookStatus](ctx, c, node, http.MethodGet, "/"+url.PathEscape(name), "", nil)
}

// WebhooksAt lists the application's webhooks at one node.
func (c *Client) WebhooksAt(ctx context.Context, node int) ([]WebhookStatus, error) {
	list, err := aboutWebhooks[WebhookList](ctx, c, node, http.MethodGet, "", "", nil)
	if err != nil {
		return nil, err
	}
	return list.Webhooks, nil
}

// ReplayWebhookAt has a node send every event again that follows the one with this id.
func (c *Client) ReplayWebhookAt(ctx context.Context, node int, name, after string) (*WebhookStatus, error) {
	return changeWebhook[WebhookStatus](ctx, c, node, http.MethodPost, "/"+url.PathEscape(name)+"/replay", marshal(Replay{after}))
}

// RemoveWebhookAt removes a webhook from one node, if it is there.
func (c *Client) RemoveWebhookAt(ctx context.Context, node int, name string) error {
	_, err := changeWebhook[struct{}](ctx, c, node, http.MethodDelete, "/"+url.PathEscape(name), nil)
	return err
}

// ErrChangeInDoubt means that a change of a webhook may or may not have been made, and will not be from now on.
// It is not sent afresh, since it could then undo a change that another client has made after it.
var ErrChangeInDoubt = errors.New("the change may have been made, and the webhooks have changed since it was first sent; list them, and send it again if you still want it")

// changeWebhook names the serial that the change follows. So once it has returned, the node takes no copy of it, or of an earlier change.
func changeWebhook[T any](ctx context.Context, c *Client, node int, method, path string, body []byte) (*T, error) {
	if err := c.knows(node); err != nil {
		return nil, err
	}
	// One at a time, so that a client's own changes do not put each other in doubt.
	if err := c.changing[node].Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.changing[node].Release(1)
	list, err := aboutWebhooks[WebhookList](ctx, c, node, http.MethodGet, "", "", nil)
	if err != nil {
		return nil, err
	}
	reply, err := aboutWebhooks[T](ctx, c, node, method, path, fmt.Sprintf("&serial=%d", list.Serial), body)
	if StatusCode(err) == http.StatusConflict { // Another copy may have come first, even one that a proxy made.
		return nil, ErrChangeInDoubt
	}
	return reply, err
}

// aboutWebhooks names the validator in what it signs, so that the call is no good at
// another. The node is not asked for its number, since it could give another's.
func aboutWebhooks[T any](ctx context.Context, c *Client, node int, method, path, moreQuery string, body []byte) (*T, error) {
	if err := c.knows(node); err != nil {
		return nil, err
	}
	validator, named := c.cfg.Validators[c.cfg.Nodes[node]]
	if !named {
		return nil, fmt.Errorf("client: a call about a webhook needs the number of the validator at %s, in Config.Validators", c.cfg.Nodes[node])
	}
	k := get[T]("webhook", fmt.Sprintf("/v1/webhooks%s?validator=%d%s", path, validator, moreQuery))
	k.method, k.body = method, body
	for {
		reply, err := k.once(ctx, c, node)
		if StatusCode(err) != http.StatusServiceUnavailable || ctx.Err() != nil { // No other node can answer for this one.
			return reply, err
		}
		sleep(ctx, time.Second)
	}
}

// Webhook reads a delivery and checks its signature, which shows only that one
// node sent it. So it checks a result's proof too, and that the contract is
// owner's: anyone can have the network prove a payout on a contract of their own.
//
// Any other event is that node's word. An event may come twice; its id tells, since
// a result can come under no other, and no other event under a result's.
func (v *Verifier) Webhook(r *http.Request, secret, owner string) (*Event, error) {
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
	var delivery WebhookEvent
	if err := json.Unmarshal(body, &delivery); err != nil {
		return nil, fmt.Errorf("the webhook's body: %w", err)
	}
	event := &delivery.Data
	if event.Question.Owner != owner {
		return nil, fmt.Errorf("%w: the contract is %q's, and not %q's", ErrBadProof, event.Question.Owner, owner)
	}
	if ids := r.Header.Values(standard.HeaderWebhookID); len(ids) != 1 || ids[0] != event.ID {
		return nil, fmt.Errorf("%w: the delivery has another event's id", ErrBadProof)
	}
	if _, err := checkEvent(v, event); err != nil {
		return nil, err
	}
	return event, nil
}
