package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An object is any JSON object, kept as the bytes that were signed.
type object struct{ json.RawMessage }

func (object) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{Type: huma.TypeObject, AdditionalProperties: true}
}

// An AskBody is a question as it is sent.
type AskBody struct {
	Args      object   `json:"args" doc:"The arguments that the contract's template declares; {} if there are none."`
	Metadata  object   `json:"metadata,omitempty" doc:"Up to 1 KiB of your own, which comes back with the question, its events and its proof. It goes on the log, so it should hold nothing personal."`
	Links     []string `json:"links,omitempty" maxItems:"8" maxLength:"512" pattern:"^https?://[!-~]+$" doc:"Articles for the validators to read too. The template says which it admits."`
	Statement string   `json:"statement,omitempty" maxLength:"2048" doc:"The claimant's own words, for people. They stay off the log, reach no model, and can be erased. With a token, args.statement means the same."`
	Salt      string   `json:"salt,omitempty" pattern:"^[0-9a-f]{32}$" doc:"Of the statement. Only a signed request sends it."`
}

type askInput struct {
	Credentials
	Contract string `path:"id" maxLength:"128" example:"kessa-port" doc:"The contract."`
	Key      string `header:"Idempotency-Key" required:"true" pattern:"^[!-~]{1,128}$" example:"claim-1041" doc:"Names the question. The same key and body at any node give the same question."`
	Body     AskBody
}

func (s *server) ask(ctx context.Context, in *askInput) (*client.Question, error) {
	l, err := s.asking(ctx, in.Credentials, in.Contract, in.Key, in.Body)
	if err != nil {
		return nil, err
	}
	return s.submitOn(ctx, *l)
}

// A submission is an ask or an appeal, with the words that stay off the log.
type submission struct {
	*record.Request
	from     identity
	text     record.Text
	question record.QuestionID
	contract string
}

// asking makes an authenticated submission of what was sent.
func (s *server) asking(ctx context.Context, from Credentials, contract, key string, body AskBody) (*submission, error) {
	r := &record.Request{Kind: record.Ask, Key: key, Subject: contract, Metadata: compact(body.Metadata.RawMessage), Links: body.Links}
	if string(r.Metadata) == "null" {
		r.Metadata = nil
	}
	args, lifted, err := record.LiftStatement(compact(body.Args.RawMessage))
	switch r.Body = args; {
	case err != nil:
		return nil, refuse(http.StatusUnprocessableEntity, "body.args.statement", "%v", err)
	case lifted != "" && (from.Signature != "" || body.Statement != ""):
		return nil, refuse(http.StatusUnprocessableEntity, "body.args.statement", "send it once, as statement beside args, since args go on the log")
	case from.Signature == "" && !bytes.HasPrefix(r.Body, []byte("{")):
		return nil, refuse(http.StatusUnprocessableEntity, "body.args", "they are not an object; send {} if there are none")
	}
	l := &submission{Request: r, contract: contract}
	if err := s.authenticateSubmission(ctx, from, l, "body.statement", body.Statement+lifted, body.Salt); err != nil {
		return nil, err
	}
	l.question = record.QuestionFor(r.App, r.Key)
	return l, nil
}

type appealInput struct {
	Credentials
	QuestionPath
	Key  string `header:"Idempotency-Key" pattern:"^[!-~]{0,128}$" doc:"Names the appeal, so that sending it again does not file another. A signed appeal must have one."`
	Body client.AppealBody
}

func (s *server) appeal(ctx context.Context, in *appealInput) (*client.Question, error) {
	id, err := questionID(in.ID)
	if err != nil {
		return nil, err
	}
	l := &submission{Request: &record.Request{Kind: record.Appeal, Key: in.keyOr(in.Key), Subject: id.String(), Links: in.Body.Links}, question: id}
	if in.Body.Overturns != nil {
		l.Overturns = *in.Body.Overturns
	}
	if err := s.authenticateSubmission(ctx, in.Credentials, l, "body.reason", in.Body.Reason, in.Body.Salt); err != nil {
		return nil, err
	}
	l.contract, err = s.contractOf(ctx, id)
	if err != nil && asProblem(err).Status == http.StatusNotFound {
		_, err = s.submit(ctx, l.Request) // The question may yet be asked, so the log must note the refusal.
		return nil, cmp.Or[error](err, unsure(errors.New("the question was asked meanwhile")))
	} else if err != nil {
		return nil, err
	}
	for {
		q, err := s.submitAppeal(ctx, *l)
		if err != nil && s.takingOf(l.Request) != nil { // The holder may have had a new key since.
			err = takenBut(err)
		}
		p, refused := errors.AsType[*problem](err)
		if !refused || p.Code != client.CodeAnswerChanged || in.Body.Overturns != nil || l.from.secret == nil {
			return q, err
		}
		l.Request = new(*l.Request) // A bearer that names no answer means the one that stands.
		l.Overturns++
		l.Sign(s.cfg.Network, l.from.secret)
	}
}

// submitAppeal tells a stranger nothing of how the question stands. A key may yet become the holder's, so the log must note its refusal.
func (s *server) submitAppeal(ctx context.Context, l submission) (*client.Question, error) {
	stranger := s.requireParty(ctx, l.App, l.contract)
	if stranger == nil {
		return s.submitOn(ctx, l)
	} else if asProblem(stranger).Status != http.StatusForbidden || record.HolderKey(l.App) == nil || s.takingOf(l.Request) != nil {
		return nil, stranger
	}
	_, err := s.carryForStranger(ctx, l, stranger)
	switch {
	case err == nil: // The key has become the holder's meanwhile, and its reason is still to be kept.
		return s.submitOn(ctx, l)
	case asProblem(err).Status > http.StatusUnprocessableEntity:
		return nil, err
	}
	return nil, stranger
}

// carryForStranger is [server.carry] for the appeal of a key that is no party. It takes as long, and costs as much, whether or
// not the question has ended. So it goes by what the books would say to that key's erasure, which is the same either way.
func (s *server) carryForStranger(ctx context.Context, l submission, stranger error) (*client.Receipt, error) {
	like := s.foretell(&record.Request{
		Kind: record.Erase, App: l.App, Key: rand.Text(), Subject: l.contract, Body: []byte(l.Subject), Signer: l.Signer, Until: l.Until,
	})
	switch {
	case like == nil || like.Code != accounts.Forbidden:
		return nil, unsure(errors.New("the key may have become the holder's, or its signature has expired"))
	case !like.Unsettled: // The policy has no holder.
		return nil, stranger
	case !s.affords(l.Request, like):
		return nil, unsure(errRepeats)
	}
	receipt, err := s.carryOnce(ctx, l.Request)
	if first, refused := errors.AsType[*problem](err); refused && first.cause != nil && l.ByNode {
		like.Covers = first.cause.Covers
		return s.renew(ctx, l.Request, like)
	}
	return receipt, err
}

// submitOn gets a submission taken, as it was first sent if that was under another of the application's keys.
func (s *server) submitOn(ctx context.Context, l submission) (*client.Question, error) {
	q, err := s.deliver(ctx, l)
	if p, ok := errors.AsType[*problem](err); !ok || p.Code != client.CodeKeyReused {
		return q, err
	} else if err := s.resalt(ctx, &l, p); err != nil {
		return nil, err
	}
	return s.deliver(ctx, l)
}

// deliver gets a submission's request on the log and its text on the keepers'
// disks, side by side, and shows the question after that.
func (s *server) deliver(ctx context.Context, l submission) (*client.Question, error) {
	q, err := s.deliverOnce(ctx, l)
	return q, s.withRefusalProof(ctx, l.Request, err)
}

func (s *server) deliverOnce(ctx context.Context, l submission) (*client.Question, error) {
	receipt, err := s.firstReceipt(ctx, l.Request)
	if err == nil && receipt == nil {
		err = s.screen(ctx, l.Request)
	}
	if err != nil {
		return nil, err
	}
	before, isRepeat := s.backend.Epoch().Number, receipt != nil
	if receipt == nil && l.Text != nil && s.foretell(l.Request) != nil { // It goes to the log only to be refused, most likely.
		if receipt, err = s.carry(ctx, l.Request); err != nil {
			return nil, err
		}
	}
	kept := s.keep(ctx, &l)
	if receipt == nil {
		receipt, err = s.carry(ctx, l.Request)
	}
	if err == nil {
		err = <-kept
	}
	if err == nil && s.backend.Epoch().Number != before { // A keeper that left could hand on only what was on the log by then.
		err = <-s.keep(ctx, &l)
	}
	if err != nil {
		return nil, err
	}
	seen, err := s.find(ctx, readOptions{id: l.question, fresh: true})
	seen.question.Receipt = receipt
	if s.hasLatestDate(l.question, receipt) {
		showsUnsealed(ctx)
	}
	if err == nil && record.HolderKey(l.App) != nil {
		err = s.stillHolds(ctx, l, isRepeat)
	}
	return &seen.question, err
}

// hasLatestDate reports whether a question took its date from the newest block, which came after its receipt's. A recovery
// could give that block up, and date the question after its cover has ended. Any earlier block is on over two thirds of the disks.
func (s *server) hasLatestDate(id record.QuestionID, receipt *client.Receipt) (has bool) {
	s.backend.Read(func(h *hall.Hall) {
		q := h.Record(id)
		has = q != nil && h.Now().Height > receipt.Proof.Height && q.Asked.Unix == h.Now().Unix
	})
	return has
}

// stillHolds keeps a holder's old key from reading a question by repeating a request.
func (s *server) stillHolds(ctx context.Context, l submission, mayBeBehind bool) error {
	if mayBeBehind {
		if err := visitOf(ctx).heedRevocations(); err != nil {
			return err
		}
	}
	if err := s.requireParty(ctx, l.App, l.contract); err != nil {
		return takenBut(err)
	}
	return nil
}

// takenBut keeps a 403 from passing for word that a request had no effect.
func takenBut(err error) error {
	if asProblem(err).Status != http.StatusForbidden {
		return err
	}
	const stands = "this same request was taken, and stands; the policy's holder has had a new key since, so read the question with that"
	return refuse(http.StatusConflict, "Idempotency-Key", stands).coded(client.CodeKeyReused)
}

// QuestionPath is the part of a path that names a question.
type QuestionPath struct {
	ID string `path:"id" doc:"The question."`
}

// read finds the question that a path names, for whoever is asking.
func (s *server) read(ctx context.Context, path QuestionPath, want readOptions) (questionView, error) {
	if want.until != client.Now {
		visitOf(ctx).due = time.Now().Add(want.timeout + waitSlack)
	}
	who, err := s.reader(ctx)
	if err != nil {
		return questionView{}, err
	}
	want.reader = who
	if want.id, err = questionID(path.ID); err != nil {
		return questionView{}, err
	}
	return s.find(ctx, want)
}

type questionInput struct {
	QuestionPath
	Wait    string `query:"wait" enum:"accepted,heard,final" doc:"Reply once the question has got this far, or has ended. heard: accepted and not disputed."`
	Timeout string `query:"timeout" pattern:"^(0|([0-9]{1,6}(\\.[0-9]+)?(ns|us|µs|ms|s|m|h)){1,3})$" patternDescription:"a duration, like 30s" doc:"How long to wait: 30s by default, and 2m at most." example:"30s"`

	Challenge string `header:"Tallyhall-Challenge" pattern:"^([0-9a-f]{32})?$" doc:"16 random bytes, in hexadecimal. An open question that has got as far as wait then has an open_proof, which is newer than they are."`
}

func (s *server) question(ctx context.Context, in *questionInput) (*client.Question, error) {
	timeout, err := time.ParseDuration(in.Timeout)
	if err != nil { // It is absent, or too long to hold.
		timeout = defaultWait
	}
	if in.Wait == "" {
		timeout = 0
	}
	want := readOptions{until: client.Until(in.Wait), timeout: min(timeout, maxWait)}
	if challenge, _ := hex.DecodeString(in.Challenge); len(challenge) == len(record.Challenge{}) && want.until != client.UntilFinal {
		want.challenge = (*record.Challenge)(challenge)
	}
	seen, err := s.read(ctx, in.QuestionPath, want)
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
