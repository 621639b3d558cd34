package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

const batchPath = "/v1/questions"

func (s *server) routeBatch(api huma.API) {
	huma.Register(api, huma.Operation{
		OperationID: "ask-batch", Method: http.MethodPost, Path: batchPath, Summary: "Ask many questions, each taken or refused on its own",
		Security:         writers,
		MaxBodyBytes:     client.MaxBatchBytes + 1, // huma refuses a body that reaches this, and the SDKs fill a batch to the last byte.
		SkipValidateBody: true,                     // One bad row must not fail the others.
	}, replying(s.askBatch))
}

// A rawRow is documented as a row, but read only when its turn comes.
type rawRow struct{ json.RawMessage }

func (rawRow) Schema(registry huma.Registry) *huma.Schema {
	return registry.Schema(reflect.TypeFor[client.SignedRow](), true, "")
}

func (r rawRow) signed() bool {
	var row struct{ Signature string }
	return json.Unmarshal(r.RawMessage, &row) == nil && mayBeSignature(row.Signature)
}

type batchInput struct {
	Authorization string `header:"Authorization" hidden:"true"`
	App           string `header:"Tallyhall-App" doc:"The application that signed the rows."`
	Signer        string `header:"Tallyhall-Key" doc:"Which of its keys did, if not the first."`
	Body          struct {
		Questions []rawRow       `json:"questions" nullable:"false" minItems:"1" maxItems:"500" doc:"From 1 to 500 of them, in at most 1 MiB."`
		Bundle    *client.Bundle `json:"bundle,omitempty" doc:"One signature for the rows that have none of their own. Not needed with a token."`
	}
}

// credentials returns those of the rows that have no signature of their own.
func (in *batchInput) credentials() (Credentials, error) {
	from, sent := Credentials{Authorization: in.Authorization, App: in.App, Signer: in.Signer}, in.Body.Bundle
	if sent == nil || in.Authorization != "" {
		return from, nil
	}
	from.Signature, from.Until = sent.Signature, strconv.FormatInt(sent.Until, 10)
	if n := len(sent.Requests); n == 0 || n > client.MaxBatch {
		return from, refuse(http.StatusUnprocessableEntity, "body.bundle.requests", "there are %d; list from 1 to %d", n, client.MaxBatch)
	}
	digests := make([]record.Digest, len(sent.Requests))
	for i, text := range sent.Requests {
		digest, err := hex.DecodeString(text)
		if err != nil || len(digest) != len(digests[i]) {
			return from, refuse(http.StatusUnprocessableEntity, fmt.Sprintf("body.bundle.requests[%d]", i), "send a request's digest, as 64 hexadecimal digits")
		}
		digests[i] = record.Digest(digest)
	}
	from.bundle = &bundle{Bundle: record.NewBundle(digests)}
	return from, nil
}

// askBatch does for each row just what ask does, so a row can be sent again
// alone, or in any other batch.
func (s *server) askBatch(ctx context.Context, in *batchInput) (*client.BatchReply, error) {
	rows := in.Body.Questions
	from, malformed := in.credentials()
	signed := slices.ContainsFunc(rows, rawRow.signed) || mayBeSignature(from.Signature)
	who, unknown := s.identify(ctx, from, from.Authorization == "" && from.App != "", record.ScopeAsk)
	if signed && signerLacksScope(who, unknown) {
		unknown = nil // Each row is refused once its signature is verified.
	}
	if err := cmp.Or(unknown, malformed); err != nil {
		refusal := asProblem(err)
		refusal.final = !signed
		return nil, refusal
	} else if len(rows) == 0 || len(rows) > client.MaxBatch {
		return nil, refuse(http.StatusUnprocessableEntity, "body.questions", "there are %d; send from 1 to %d", len(rows), client.MaxBatch)
	} else if err := s.whole(); err != nil {
		return nil, err
	}

	reply := &client.BatchReply{Results: make([]client.RowResult, len(rows))}
	firsts := map[string]*submission{}          // by key; without this, two rows would race for one
	later := map[*client.RowResult]submission{} // signed rows whose key an earlier row has, which only the books can refuse
	submit := func(result *client.RowResult, l submission) {
		if q, err := s.submitOn(ctx, l); err != nil {
			result.Problem = rowProblem(result.Row, err)
		} else {
			result.Question = q
		}
	}
	var submitting sync.WaitGroup
	for i, raw := range rows {
		result := &reply.Results[i]
		result.Row = i + 1
		switch r, err := s.readRow(ctx, from, raw); {
		case err != nil:
			result.Problem = rowProblem(result.Row, err)
		case firsts[r.Key] == nil || firsts[r.Key].Digest() == r.Digest():
			firsts[r.Key] = r
			submitting.Go(func() { submit(result, *r) })
		case r.from.secret == nil:
			later[result] = *r
		default:
			reused := refuse(http.StatusConflict, "key", "an earlier row uses it for another question; use a new key")
			result.Problem = rowProblem(result.Row, reused.coded(client.CodeKeyReused))
		}
	}
	submitting.Wait()
	for result, l := range later {
		submitting.Go(func() { submit(result, l) })
	}
	submitting.Wait()
	return reply, nil
}

func (s *server) readRow(ctx context.Context, from Credentials, raw rawRow) (*submission, error) {
	const shape = "send an object with a contract, a key, perhaps a signature, and what one question has"
	var row client.SignedRow
	asking := func() (*submission, error) {
		return s.asking(ctx, from, row.Contract, row.Key, AskBody{object{row.Args}, object{row.Metadata}, row.Links, row.Statement, row.Salt})
	}
	if from.Authorization != "" { // The node signs, and from.App is unchecked.
		if err := strictjson.UnmarshalPlain(raw.RawMessage, &row); err != nil {
			return nil, refuse(http.StatusUnprocessableEntity, "row", shape+": %v", err)
		} else if row.Contract == "" {
			return nil, refuse(http.StatusUnprocessableEntity, "row", shape)
		} else if !record.Printable(row.Key) {
			return nil, refuse(http.StatusUnprocessableEntity, "key", "send printable ASCII, without spaces")
		}
		return asking()
	}
	if json.Unmarshal(raw.RawMessage, &row) != nil {
		return nil, unverified(refuse(http.StatusUnprocessableEntity, "row", shape))
	}
	if row.Signature != "" {
		from.Signature, from.Until, from.bundle = row.Signature, strconv.FormatInt(row.Until, 10), nil
	}
	l, err := asking()
	if err != nil {
		return nil, temperFor(from.Signature, "signature", asProblem(err))
	}
	return l, nil
}

func rowProblem(row int, err error) *client.Problem {
	p := asProblem(err)
	p.Detail = fmt.Sprintf("row %d: %s", row, p.Detail)
	return &p.Problem
}
