package api

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A OneOffBody is a one-off question as it is sent.
type OneOffBody struct {
	record.OneOff
	Metadata object `json:"metadata,omitempty" doc:"Up to 1 KiB of your own, which comes back with the question."`
}

type oneOffInput struct {
	Credentials
	Key  string `header:"Idempotency-Key" required:"true" pattern:"^[!-~]{1,128}$" example:"kessa-48" doc:"Names the question. The same key and body at any node give the same question."`
	Wait string `query:"wait" enum:"accepted,heard,final" doc:"Reply once the question has got this far, or after two minutes. If its appeal window is longer than that, final replies at acceptance, and appealable_until says when to come back."`
	Body OneOffBody
}

func (s *server) askOneOff(ctx context.Context, in *oneOffInput) (*client.Question, error) {
	who, _, err := s.identifyWriter(ctx, in.Credentials) // A limit is refused by ask.
	if err != nil {
		return nil, err
	}
	args, err := in.Body.Args()
	if err != nil {
		return nil, refuse(http.StatusUnprocessableEntity, "body", "%v", err)
	}
	id := record.QuestionFor(who.app, in.Key)
	body := AskBody{Args: object{json.RawMessage(args)}, Metadata: in.Body.Metadata}
	q, err := s.ask(ctx, &askInput{Credentials: in.Credentials, Contract: record.OneOffContract(id), Key: in.Key, Body: body})
	if err != nil || in.Wait == "" {
		return q, err
	}
	return s.awaitOneOff(ctx, q, client.Until(in.Wait)), nil
}

// awaitOneOff returns a question as far as it has got. It has been taken, so a wait that fails must not look like a refusal.
func (s *server) awaitOneOff(ctx context.Context, q *client.Question, until client.Until) *client.Question {
	id, _ := record.ParseQuestionID(q.ID) // This node wrote it.
	due := time.Now().Add(maxWait)
	visitOf(ctx).due = due.Add(waitSlack)
	for _, stage := range []client.Until{client.UntilAccepted, until} {
		if q.Reached(until) || stage == client.UntilFinal && q.AppealableUntil.After(due) {
			break
		}
		seen, err := s.find(ctx, readOptions{id: id, until: stage, timeout: max(time.Until(due), 0)})
		if err != nil {
			break
		}
		seen.question.Receipt, q = q.Receipt, &seen.question
	}
	return q
}

// oneOffOf returns the contract of a one-off question, which the books forget once that has ended.
func oneOffOf(q *client.Question) *accounts.Contract {
	return accounts.OneOffOf(q.Contract, q.Owner, q.Args)
}

// oneOffOwner returns the application that asked a one-off question, or "".
func (s *server) oneOffOwner(contract string) (string, error) {
	id, _ := record.ParseQuestionID(contract[1:]) // What is no id finds no question.
	seen, err := s.look(id, false)
	return seen.question.Owner, err
}

func (r *reader) permitOneOff(q *client.Question) error {
	switch {
	case r.reads(oneOffOf(q)):
		return nil
	case r.key.Limit != nil:
		return beyondLimit("path.id", r.identity)
	case r.app == "":
		return anonymous()
	}
	return notAParty(r.app)
}

// findOneOff returns the question that has a contract to itself. Only what never changes of it is sure.
func (s *server) findOneOff(ctx context.Context, contract string) (*client.Question, error) {
	id, err := questionID(contract[1:])
	if err != nil {
		return nil, err
	}
	q, err := s.glance(ctx, id)
	return &q, err
}

func (s *server) requireOneOffParty(ctx context.Context, app, contract string) error {
	q, err := s.findOneOff(ctx, contract)
	if err == nil && !oneOffOf(q).IsParty(app) {
		return notAParty(app)
	}
	return err
}

// readOneOff is [reader.readContract] for the contract of a one-off question.
func (r *reader) readOneOff(ctx context.Context, contract string, read func(*hall.Hall, *accounts.Contract)) error {
	if err := r.server.sync(ctx); err != nil {
		return err
	}
	q, err := r.server.findOneOff(ctx, contract)
	if err != nil {
		return err
	} else if err := r.permitOneOff(q); err != nil {
		return err
	}
	r.server.backend.Read(func(h *hall.Hall) { read(h, oneOffOf(q)) })
	return nil
}
