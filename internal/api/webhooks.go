package api

import (
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/record"
)

// maxSkew is how far a signed call's time may be from this node's.
const maxSkew = 2 * time.Minute

// errDisk stands in for the real error, whose paths are the operator's business.
var errDisk = errors.New("it cannot write to its disk")

func (s *server) routeWebhooks(api huma.API) {
	operation := func(id, method, path, summary string) huma.Operation {
		return huma.Operation{OperationID: id, Method: method, Path: path, Summary: summary, MaxBodyBytes: slack, Security: writers}
	}
	huma.Register(api, operation("set-webhook", http.MethodPost, "/v1/webhooks", "Add or change a webhook, at this node"), replying(s.setWebhook))
	huma.Register(api, operation("get-webhook", http.MethodGet, "/v1/webhooks/{name}", "Read how a webhook is doing"), replying(s.webhook))
	huma.Register(api, operation("remove-webhook", http.MethodDelete, "/v1/webhooks/{name}", "Remove a webhook"), replying(s.removeWebhook))
}

// A Caller is the headers that say whose webhook it is.
type Caller struct {
	Credentials
	Unix uint64 `header:"Tallyhall-Time" doc:"When the call was signed, in Unix seconds."`
}

type setWebhookInput struct {
	Caller
	Body client.Webhook
}

func (s *server) setWebhook(ctx context.Context, in *setWebhookInput) (*client.WebhookStatus, error) {
	w := in.Body
	app, err := s.caller(ctx, in.Caller, record.WebhookCall{Method: http.MethodPost, Name: w.Name, URL: w.URL, Secret: w.Secret, After: w.After})
	if err != nil {
		return nil, err
	}
	status, err := s.cfg.Webhooks.Set(app, w)
	if refusal, ok := errors.AsType[*webhook.Refusal](err); ok {
		return nil, refuse(http.StatusUnprocessableEntity, "body."+refusal.Field, "%s", refusal.Detail)
	} else if err != nil {
		return nil, unsure(errDisk)
	}
	return status, nil
}

type webhookInput struct {
	Caller
	Name string `path:"name" maxLength:"128"`
}

func (s *server) webhook(ctx context.Context, in *webhookInput) (*client.WebhookStatus, error) {
	app, err := s.caller(ctx, in.Caller, record.WebhookCall{Method: http.MethodGet, Name: in.Name})
	if err != nil {
		return nil, err
	}
	status := s.cfg.Webhooks.Status(app, in.Name)
	if status == nil {
		return nil, refuse(http.StatusNotFound, "path.name", "%s has no webhook named %q at this node", app, in.Name)
	}
	return status, nil
}

func (s *server) removeWebhook(ctx context.Context, in *webhookInput) (struct{}, error) {
	app, err := s.caller(ctx, in.Caller, record.WebhookCall{Method: http.MethodDelete, Name: in.Name})
	if err == nil && s.cfg.Webhooks.Remove(app, in.Name) != nil {
		err = unsure(errDisk)
	}
	return struct{}{}, err
}

// caller returns the application that made a call.
func (s *server) caller(ctx context.Context, from Caller, call record.WebhookCall) (app string, err error) {
	if s.cfg.Webhooks == nil {
		return "", refuse(http.StatusForbidden, "path", "this node sends no webhooks; use another")
	}
	if from.Signature == "" {
		bearer, err := s.bearer(from.Credentials)
		return bearer.App, err
	}
	key, err := s.keyOf(ctx, from.App)
	if err != nil {
		return "", err
	}
	if time.Since(time.Unix(int64(from.Unix), 0)).Abs() > maxSkew {
		return "", unauthorised("header."+client.HeaderTime, "it is over %s from this node's time; check your clock, and sign again", maxSkew)
	}
	call.Node, call.App, call.Unix = s.cfg.Self, from.App, from.Unix
	if signature, err := hex.DecodeString(from.Signature); err != nil || !call.SignedBy(s.cfg.Network, key, signature) {
		return "", unauthorised("header."+client.HeaderSignature, "it is not %s's signature of this call to validator %d; docs/API.md says what to sign", from.App, s.cfg.Self)
	}
	return from.App, nil
}
