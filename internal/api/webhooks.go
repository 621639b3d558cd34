package api

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// webhookScopes are what a key needs to set a webhook, and to keep it.
const webhookScopes = record.ScopeManage | record.ScopeRead

const webhooksPath = "/v1/webhooks"

// errDisk stands in for the real error, whose paths are the operator's business.
var errDisk = errors.New("it cannot write to its disk")

func (s *server) routeWebhooks(api huma.API) {
	operation := func(id, method, path, summary string) huma.Operation {
		return huma.Operation{OperationID: id, Method: method, Path: webhooksPath + path, Summary: summary, MaxBodyBytes: slack, Security: writers}
	}
	huma.Register(api, operation("set-webhook", http.MethodPost, "", "Add or change a webhook, at this node"), replying(s.setWebhook))
	huma.Register(api, operation("list-webhooks", http.MethodGet, "", "List your webhooks at this node"), replying(s.webhooks))
	huma.Register(api, operation("get-webhook", http.MethodGet, "/{name}", "Read how a webhook is doing"), replying(s.webhook))
	huma.Register(api, operation("replay-webhook", http.MethodPost, "/{name}/replay", "Send a webhook's events again"), replying(s.replayWebhook))
	huma.Register(api, operation("remove-webhook", http.MethodDelete, "/{name}", "Remove a webhook"), replying(s.removeWebhook))
}

// AtNode is the part of a query that keeps a signed call from being replayed at another node.
type AtNode struct {
	Validator string `query:"validator" pattern:"^[0-9]{1,5}$" doc:"This node's number, as in its status. A signed call must give it."`
}

// InOrder is the part of a query that keeps a late copy of a change from undoing a later one.
type InOrder struct {
	Serial string `query:"serial" pattern:"^[0-9]{1,18}$" doc:"As in the list of your webhooks at this node. The change is made only while that still holds, and otherwise gets 409. A signed call must give it."`
}

func (o InOrder) seen(who *reader) (webhook.Seen, error) {
	if serial, err := strconv.ParseUint(o.Serial, 10, 64); err == nil {
		return &serial, nil
	} else if who.secret == nil { // Whoever sees a signed call could send it again.
		return nil, refuse(http.StatusUnprocessableEntity, "query.serial", "list your webhooks, put that reply's serial in the query, and sign again")
	}
	return nil, nil
}

type setWebhookInput struct {
	AtNode
	InOrder
	Body client.Webhook
}

func (s *server) setWebhook(ctx context.Context, in *setWebhookInput) (*client.WebhookStatus, error) {
	who, err := s.webhookSetter(ctx, in.AtNode)
	if err != nil {
		return nil, err
	}
	after, err := s.eventPlace("body.after", in.Body.After)
	if err != nil {
		return nil, err
	}
	seen, err := in.seen(who)
	if err != nil {
		return nil, err
	}
	in.Body.After = after.String()
	ctx, cancel := context.WithTimeout(ctx, submitLimit)
	defer cancel()
	status, err := s.cfg.Webhooks.Set(ctx, who.app, who.key.Public, in.Body, seen)
	return status, unchanged(err)
}

// unchanged is the reply to a change of a webhook that has failed, or nil.
func unchanged(err error) error {
	switch refusal, refused := errors.AsType[*webhook.Refusal](err); {
	case err == nil:
		return nil
	case refused:
		return refuse(http.StatusUnprocessableEntity, "body."+refusal.Field, "%s", refusal.Detail)
	case errors.Is(err, webhook.ErrOvertaken):
		return refuse(http.StatusConflict, "query.serial", "%v; list them for the new one, and send the change again if you still want it", err)
	case errors.Is(err, webhook.ErrUnnoted):
		return unsure(webhook.ErrUnnoted)
	}
	return unsure(errDisk)
}

func (s *server) webhooks(ctx context.Context, in *AtNode) (*client.WebhookList, error) {
	who, err := s.webhookOwner(ctx, *in)
	if err != nil {
		return nil, err
	}
	return &client.WebhookList{Serial: s.cfg.Webhooks.Tag(who.app), Webhooks: s.cfg.Webhooks.List(who.app)}, nil
}

// WebhookPath is the part of a request that names a webhook.
type WebhookPath struct {
	AtNode
	Name string `path:"name" maxLength:"128" example:"books" doc:"The webhook."`
}

func (p WebhookPath) missing(app string) *problem {
	return refuse(http.StatusNotFound, "path.name", "%s has no webhook named %q at this node", app, p.Name)
}

func (s *server) webhook(ctx context.Context, in *WebhookPath) (*client.WebhookStatus, error) {
	who, err := s.webhookOwner(ctx, in.AtNode)
	if err != nil {
		return nil, err
	}
	status := s.cfg.Webhooks.Status(who.app, in.Name)
	if status == nil {
		return nil, in.missing(who.app)
	}
	return status, nil
}

type replayInput struct {
	WebhookPath
	InOrder
	Body client.Replay
}

func (s *server) replayWebhook(ctx context.Context, in *replayInput) (*client.WebhookStatus, error) {
	who, err := s.webhookSetter(ctx, in.AtNode)
	if err != nil {
		return nil, err
	}
	after, err := s.eventPlace("body.after", in.Body.After)
	if err != nil {
		return nil, err
	}
	seen, err := in.seen(who)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, submitLimit)
	defer cancel()
	status, err := s.cfg.Webhooks.Replay(ctx, who.app, in.Name, after.String(), seen)
	switch {
	case err != nil:
		return nil, unchanged(err)
	case status == nil:
		return nil, in.missing(who.app)
	}
	return status, nil
}

// Removed is the reply to removing something, whether or not it was there.
type Removed struct {
	Name string `json:"name"`
}

type removeWebhookInput struct {
	WebhookPath
	InOrder
}

func (s *server) removeWebhook(ctx context.Context, in *removeWebhookInput) (Removed, error) {
	who, err := s.webhookChanger(ctx, in.AtNode)
	if err != nil {
		return Removed{}, err
	}
	seen, err := in.seen(who)
	if err != nil {
		return Removed{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, submitLimit)
	defer cancel()
	return Removed{in.Name}, unchanged(s.cfg.Webhooks.Remove(ctx, who.app, in.Name, seen))
}

// webhookOwner returns who made a call. A webhook sends claims
// to any address, so setting one takes the right to read them too.
func (s *server) webhookOwner(ctx context.Context, at AtNode) (*reader, error) {
	who, err := s.caller(ctx, webhookScopes)
	switch {
	case err != nil:
		return nil, err
	case who.app == "":
		return nil, anonymous()
	case s.cfg.Webhooks == nil:
		return nil, refuse(http.StatusForbidden, "path", "this node sends no webhooks; use another")
	case record.HolderKey(who.app) != nil: // Anyone can be a holder.
		return nil, refuse(http.StatusForbidden, "application", "only an enrolled application may have webhooks; follow /v1/events instead")
	case who.secret == nil && at.Validator != strconv.Itoa(int(s.cfg.Self)):
		return nil, unauthorised("query.validator", "this is validator %d; put that in the query, and sign again", s.cfg.Self)
	}
	return who, nil
}

// webhookChanger also makes sure that the key has not been revoked, since what it does here would last.
func (s *server) webhookChanger(ctx context.Context, at AtNode) (*reader, error) {
	if _, err := s.webhookOwner(ctx, at); err != nil {
		return nil, err
	} else if err := s.sync(ctx); err != nil {
		return nil, err
	}
	return s.webhookOwner(ctx, at)
}

// webhookSetter also refuses a suspended application. That may still remove one, as it may revoke a key, so that it can stop a leak.
func (s *server) webhookSetter(ctx context.Context, at AtNode) (*reader, error) {
	who, err := s.webhookChanger(ctx, at)
	if err != nil {
		return nil, err
	}
	var suspended bool
	if s.backend.Read(func(h *hall.Hall) { suspended = h.Books().Suspended(who.app) }); suspended {
		return nil, refuse(http.StatusForbidden, "application", "the validators have suspended %q; retry once they resume it", who.app)
	}
	return who, nil
}

// Ledger returns the log as one validator's webhooks use it.
func Ledger(backend Backend, self record.Validator) webhook.Ledger { return hookLedger{backend, self} }

type hookLedger struct {
	backend Backend
	self    record.Validator
}

func (l hookLedger) Sync(ctx context.Context) error { return l.backend.Sync(ctx) }

func (l hookLedger) LastRecovery() time.Time { return l.backend.LastRecovery() }

func (l hookLedger) Read(app string) webhook.Note {
	var list record.HookList
	l.backend.Read(func(h *hall.Hall) { list = h.Books().HookList(l.self, app) })
	return webhook.Note{Serial: list.Serial, Hooks: list.Hooks}
}

func (l hookLedger) Write(ctx context.Context, app string, note webhook.Note) error {
	list := record.HookList{Validator: l.self, App: app, Serial: note.Serial, Hooks: note.Hooks}
	blank := make([]byte, ed25519.SignatureSize) // Every request has room for one, though only its batch's counts here.
	_, refusal, err := l.backend.Submit(ctx, &record.Request{Kind: record.ListHooks, Body: list.Encode(), Signature: blank})
	if refusal != nil {
		return errors.New(refusal.Detail)
	}
	return err
}
