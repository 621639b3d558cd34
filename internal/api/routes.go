package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/internal/record"
)

// slack is room for a body's envelope and white space.
const slack = 4 << 10

// escaped is the most bytes in which JSON spells one of a text.
const escaped = 6

// writers are the two ways to act as an application.
var writers = []map[string][]string{{"token": {}}, {"app": {}, "signature": {}}}

func (s *server) route(api huma.API) {
	post(api, "ask", "/v1/contracts/{id}/questions", "Ask a question", 2*record.MaxArgs+escaped*record.MaxText+slack, s.ask)
	post(api, "ask-one-off", "/v1/one-offs", "Ask a one-off question, with no template or contract", escaped*record.MaxArgs+slack, s.askOneOff)
	s.routeBatch(api)
	get(api, "get-question", "/v1/questions/{id}", "Read a question, or wait for it", s.question)
	post(api, "appeal", "/v1/questions/{id}/appeals", "Appeal an accepted outcome", escaped*record.MaxText+2*slack, s.appeal)
	get(api, "get-record", "/v1/questions/{id}/record", "Read a question's rounds and votes", s.record)
	get(api, "plan-retry", "/v1/questions/{id}/retry", "Read what to ask, to retry an unresolved claim", s.planRetry)
	get(api, "get-adjustment", "/v1/questions/{id}/adjustment", "Read where a claim stands with its policy's adjuster", s.adjustment)
	get(api, "export", "/v1/questions/{id}/export", "Export an ended question's whole record, to verify offline", s.export)
	get(api, "list-statements", "/v1/questions/{id}/statements", "Read what the parties wrote about a question", s.statements)
	post(api, "erase", "/v1/questions/{id}/erasures", "Erase what was written about a question", slack, s.erase)
	s.routeLists(api)
	s.routeEvents(api)
	s.routeWebhooks(api)
	get(api, "list-history", "/v1/history", "Page through this node's ended questions, in the order that they ended", s.history)

	post(api, "publish", "/v1/templates", "Publish a template", escaped*record.MaxTemplate+slack, s.publish)
	get(api, "list-templates", "/v1/templates", "List templates by name", s.templates)
	get(api, "get-template", "/v1/templates/{name}", "Read a template", s.template)
	post(api, "create-contract", "/v1/contracts", "Create a contract", record.MaxPolicies, s.createOne)
	post(api, "create-contracts", "/v1/templates/{name}/contracts", "Create many contracts, all or none", 2*record.MaxPolicies, s.createMany)
	s.routeChecks(api)
	get(api, "list-contracts", "/v1/contracts", "List contracts by id", s.contracts)
	get(api, "get-contract", "/v1/contracts/{id}", "Read a contract and its state", s.contract)
	get(api, "get-rights", "/v1/contracts/{id}/rights", "Read what you may do on a contract", s.rights)

	post(api, "enrol", "/v1/applications", "Enrol an application", record.MaxReason+slack, s.enrol)
	get(api, "list-applications", "/v1/applications", "List applications by name", s.applications)
	s.routeKeys(api)
	s.routeSpending(api)
	s.routePolicies(api)
	get(api, "list-peers", "/v1/peers", "List each validator's state and release, as this node finds them", s.peers)
	get(api, "list-validators", "/v1/validators", "List the validators and their standing, as this node last saw it", s.validators)
	s.routeEpochs(api)
	s.routeForks(api)
	get(api, "get-status", "/v1/status", "Read how this node and its network are doing", s.status)
	get(api, "get-overview", "/v1/overview", "Read the load, the waits and the disputes, as this node lately saw them", s.overview)
	get(api, "search", "/v1/search", "Look for questions and contracts", s.search)
}

// A reply is a response with a JSON body and no headers of its own.
type reply[T any] struct{ Body T }

func get[I, O any](api huma.API, id, path, summary string, handle func(context.Context, *I) (O, error)) {
	huma.Register(api, huma.Operation{OperationID: id, Method: http.MethodGet, Path: path, Summary: summary}, replying(handle))
}

func post[I, O any](api huma.API, id, path, summary string, maxBody int64, handle func(context.Context, *I) (O, error)) {
	huma.Register(api, huma.Operation{
		OperationID: id, Method: http.MethodPost, Path: path, Summary: summary,
		DefaultStatus: http.StatusAccepted, MaxBodyBytes: maxBody,
		Security: writers,
	}, replying(handle))
}

func replying[I, O any](handle func(context.Context, *I) (O, error)) func(context.Context, *I) (*reply[O], error) {
	return func(ctx context.Context, in *I) (*reply[O], error) {
		body, err := handle(ctx, in)
		if p, refused := errors.AsType[*problem](err); refused {
			return nil, visitOf(ctx).temper(p)
		} else if err != nil {
			return nil, err
		}
		return &reply[O]{body}, nil
	}
}
