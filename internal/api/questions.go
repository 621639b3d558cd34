package api

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
)

type askInput struct {
	Credentials
	Contract string `path:"id" maxLength:"128" doc:"The contract."`
	Key      string `header:"Idempotency-Key" required:"true" maxLength:"128" doc:"Names the question. The same key and body at any node give the same question."`
	Body     struct {
		Args json.RawMessage `json:"args" doc:"The arguments that the contract's template declares."`
	}
}

func (s *server) ask(ctx context.Context, in *askInput) (*client.Question, error) {
	r, err := asking(in.Contract, in.Key, in.Body.Args)
	if err != nil {
		return nil, err
	}
	if err := s.authenticate(ctx, in.Credentials, r); err != nil {
		return nil, err
	}
	return s.submitOn(ctx, record.QuestionFor(r.App, r.Key), r)
}

func asking(contract, key string, args []byte) (*record.Request, error) {
	r := &record.Request{Kind: record.Ask, Key: key, Subject: contract, Body: compact(args)}
	switch {
	case !bytes.HasPrefix(r.Body, []byte("{")):
		return nil, refuse(http.StatusUnprocessableEntity, "body.args", "they are not an object; send {} if there are none")
	case len(r.Body) > record.MaxArgs:
		return nil, refuse(http.StatusRequestEntityTooLarge, "body.args", "they have %d bytes; send at most %d", len(r.Body), record.MaxArgs)
	}
	return r, nil
}

type appealInput struct {
	Credentials
	ID   string `path:"id" doc:"The question."`
	Key  string `header:"Idempotency-Key" maxLength:"128" doc:"Names the appeal, so that sending it again does not file another."`
	Body struct {
		Reason string `json:"reason" maxLength:"1024"`
	}
}

func (s *server) appeal(ctx context.Context, in *appealInput) (*client.Question, error) {
	id, err := questionID(in.ID)
	if err != nil {
		return nil, err
	}
	r := &record.Request{Kind: record.Appeal, Key: in.Key, Subject: id.String(), Body: []byte(in.Body.Reason)}
	if r.Key == "" && in.Signature == "" {
		r.Key = rand.Text() // The node signs, so it may choose.
	}
	if err := s.authenticate(ctx, in.Credentials, r); err != nil {
		return nil, err
	}
	return s.submitOn(ctx, id, r)
}

// submitOn submits a request about a question, and shows the question after it.
func (s *server) submitOn(ctx context.Context, id record.QuestionID, r *record.Request) (*client.Question, error) {
	receipt, err := s.submit(ctx, r)
	if err != nil {
		return nil, err
	}
	seen, err := s.find(ctx, wish{id: id, fresh: true})
	seen.question.Receipt = receipt
	return &seen.question, err
}

type questionInput struct {
	ID      string `path:"id"`
	Wait    string `query:"wait" enum:"accepted,heard,final" doc:"Reply once the question has got this far, or has ended. heard: accepted and not disputed."`
	Timeout string `query:"timeout" doc:"How long to wait: 30s by default, and 2m at most." example:"30s"`
}

func (s *server) question(ctx context.Context, in *questionInput) (*client.Question, error) {
	id, err := questionID(in.ID)
	if err != nil {
		return nil, err
	}
	timeout := defaultWait
	if in.Timeout != "" {
		if timeout, err = time.ParseDuration(in.Timeout); err != nil || timeout < 0 {
			return nil, refuse(http.StatusUnprocessableEntity, "query.timeout", "it is not a duration; write it like 30s")
		}
	}
	if in.Wait == "" {
		timeout = 0
	}
	seen, err := s.find(ctx, wish{id: id, until: client.Until(in.Wait), timeout: min(timeout, maxWait)})
	return &seen.question, err
}

// questionID reads an id from a path. What is not an id names no question.
func questionID(text string) (record.QuestionID, error) {
	id, err := record.ParseQuestionID(text)
	if err != nil {
		return id, refuse(http.StatusNotFound, "path.id", "there is no such question: %v", err)
	}
	return id, nil
}

// compact drops white space from valid JSON, so that it is no part of what is signed.
func compact(data []byte) []byte {
	var out bytes.Buffer
	if json.Compact(&out, data) != nil {
		return data
	}
	return out.Bytes()
}
