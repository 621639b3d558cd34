package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (s *server) routeOneOffs(api huma.API) {
	post(api, "ask-one-off", "/v1/one-offs", "Ask a one-off question, with no template or contract", 2*record.MaxArgs+slack, s.askOneOff)
}

// A OneOffBody is a one-off question as it is sent.
type OneOffBody struct {
	record.OneOff
	Metadata object `json:"metadata,omitempty" doc:"Up to 1 KiB of your own, which comes back with the question."`
}

type oneOffInput struct {
	Credentials
	Key  string `header:"Idempotency-Key" required:"true" pattern:"^[!-~]{1,128}$" example:"kessa-48" doc:"Names the question. The same key and body at any node give the same question."`
	Wait string `query:"wait" enum:"accepted,heard,final" doc:"Reply once the question has got this far, or after two minutes."`
	Body OneOffBody
}

func (s *server) askOneOff(ctx context.Context, in *oneOffInput) (*client.Question, error) {
	who, err := s.identify(ctx, in.Credentials, in.Signature != "", 0)
	if err != nil {
		return nil, err
	}
	args, err := in.Body.Args()
	if err != nil {
		return nil, refuse(http.StatusUnprocessableEntity, "body", "%v", err)
	}
	id := record.QuestionFor(who.app, in.Key)
	q, err := s.ask(ctx, &askInput{Credentials: in.Credentials, Contract: record.OneOffContract(id), Key: in.Key, Body: AskBody{Args: object{json.RawMessage(args)}, Metadata: in.Body.Metadata}})
	if err != nil || in.Wait == "" {
		return q, err
	}
	seen, err := s.find(ctx, wish{id: id, until: client.Until(in.Wait), timeout: maxWait})
	seen.question.Receipt = q.Receipt
	return &seen.question, err
}

// oneOffOf returns the contract of a one-off question, which the books forget once that has ended. It is nil for any other.
func oneOffOf(q *client.Question) *accounts.Contract {
	if !record.IsOneOff(q.Contract) {
		return nil
	}
	return accounts.OneOffOf(q.Contract, q.Owner, q.Args, q.AskedAt.UnixMilli())
}

// oneOff is [oneOffOf] by the contract's id. It is nil if this node knows no such question.
func (s *server) oneOff(ctx context.Context, contract string) (*accounts.Contract, error) {
	id, badID := questionID(contract[1:])
	seen, err := s.sighted(ctx, id)
	return oneOffOf(&seen.question), cmp.Or(badID, err)
}
