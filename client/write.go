package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"

	"github.com/tallyhall/tallyhall/internal/record"
)

// An Option adds something to a question, beside its arguments.
type Option func(*Row)

// WithMetadata adds a JSON object that comes back with the question, its events
// and its proof. It goes on the log, so it should hold nothing personal.
func WithMetadata(object json.RawMessage) Option { return func(r *Row) { r.Metadata = object } }

// WithStatement adds the claimant's own words, for people to read. They stay off
// the log, reach no model, and can be erased.
func WithStatement(words string) Option { return func(r *Row) { r.Statement = words } }

// WithLinks adds addresses for the validators to read.
func WithLinks(links ...string) Option { return func(r *Row) { r.Links = links } }

// Ask submits a question, and returns once it is on the log. The same key and
// arguments always name the same question, so after any error it is safe to
// call Ask again. Nil args are {}.
//
// Asks that come within 10 ms of each other share a signature and a request, for which they wait
// up to 10 ms. A lone ask does not, and nor does any of a client with an observer, or from [Client.From].
//
// A refusal is a [*Problem]. One with status 429 means that two nodes were
// too busy, and no other that was asked has acknowledged it.
func (c *Client) Ask(ctx context.Context, contract, key string, args json.RawMessage, options ...Option) (*Question, error) {
	row := Row{Contract: contract, Key: key, Args: args}
	for _, option := range options {
		option(&row)
	}
	if q := c.askInBundle(ctx, row); q != nil {
		return q, nil
	}
	q, err := c.ask(ctx, row, nil)
	if salt := firstSalt(err); salt != nil {
		return c.ask(ctx, row, salt)
	}
	return q, err
}

// firstSalt returns the salt with which a refused text was first sent, or nil. A salt follows
// from the signer's secret, so that was another if the application has changed its key since.
func firstSalt(refusal error) (salt []byte) {
	if p, ok := errors.AsType[*Problem](refusal); ok && p.Salt != "" {
		salt, _ = hex.DecodeString(p.Salt)
	}
	return salt
}

func (c *Client) ask(ctx context.Context, row Row, salt []byte) (*Question, error) {
	r, members, err := c.asking(row, salt)
	if err != nil {
		return nil, err
	}
	k, err := post[Question](c, &r, "/v1/contracts/"+url.PathEscape(row.Contract)+"/questions", fmt.Appendf(nil, "{%s}", members))
	if err != nil {
		return nil, err
	}
	k.check = func(q *Question) (bool, error) {
		err := c.asked(q, r)
		return err == nil && c.verifier != nil, err
	}
	return c.submit(ctx, k)
}

// asking returns a row's request, and the members of the JSON object that carries it.
// A nil salt is the usual one.
func (c *Client) asking(row Row, salt []byte) (r record.Request, members []byte, err error) {
	if c.cfg.Key == nil {
		return r, nil, errAnonymous
	}
	r = record.Request{Kind: record.Ask, Key: row.Key, Subject: row.Contract, Links: row.Links}
	if r.Body, err = compact(row.Args, "{}"); err != nil {
		return r, nil, fmt.Errorf("%w: the arguments are not JSON: %w", ErrUnsendable, err)
	}
	if r.Metadata, err = compact(row.Metadata, ""); err != nil {
		return r, nil, fmt.Errorf("%w: the metadata is not JSON: %w", ErrUnsendable, err)
	}
	var lifted string
	if r.Body, lifted, err = record.LiftStatement(r.Body); err != nil {
		return r, nil, fmt.Errorf("%w: the arguments: %w", ErrUnsendable, err)
	}
	text := record.NewText(cmp.Or(row.Statement, lifted), &r, c.cfg.Key)
	if salt != nil {
		text.Salt = salt
	}
	if err := text.Check(); err != nil {
		return r, nil, fmt.Errorf("%w: the statement: %w", ErrUnsendable, err)
	}
	r.Text = text.Hash()

	// Marshalling the arguments would escape them, and they are signed as they are.
	members = fmt.Appendf(nil, `"args":%s`, r.Body)
	if r.Metadata != nil {
		members = fmt.Appendf(members, `,"metadata":%s`, r.Metadata)
	}
	if len(r.Links) > 0 {
		members = fmt.Appendf(members, `,"links":%s`, marshal(r.Links))
	}
	if r.Text != nil {
		members = fmt.Appendf(members, `,"statement":%s,"salt":"%x"`, marshal(text.Words), text.Salt)
	}
	return r, members, nil
}

func compact(data json.RawMessage, otherwise string) ([]byte, error) {
	if len(data) == 0 {
		return append([]byte(nil), otherwise...), nil
	}
	var out bytes.Buffer
	err := json.Compact(&out, data)
	return out.Bytes(), err
}

// asked checks that q is the question that r asked, with its receipt.
func (c *Client) asked(q *Question, r record.Request) error {
	if err := c.took(q.Receipt, r); err != nil {
		return err
	}
	if q.Contract != r.Subject || q.Request != q.Receipt.Request {
		return fmt.Errorf("%w: the reply is about another request", ErrBadProof)
	}
	_, err := c.believe(q, QuestionID(r.App, r.Key))
	return err
}

// Decide asks a question and waits for its end. If the error is nil, the
// question is final.
func (c *Client) Decide(ctx context.Context, contract, key string, args json.RawMessage, options ...Option) (*Question, error) {
	q, err := c.Ask(ctx, contract, key, args, options...)
	if err != nil {
		return nil, err
	}
	return c.Wait(ctx, q.ID, UntilFinal)
}

// An AppealBody is an appeal as it is sent.
type AppealBody struct {
	Reason string   `json:"reason,omitempty" maxLength:"2048" doc:"For people. It stays off the log, reaches no model, and can be erased."`
	Salt   string   `json:"salt,omitempty" pattern:"^[0-9a-f]{32}$" doc:"Of the reason. Only a signed request sends it."`
	Links  []string `json:"links,omitempty" maxItems:"8" maxLength:"512" pattern:"^https?://[!-~]+$" doc:"Articles for the validators to read too, such as a correction. The template says which it admits."`

	Overturns *uint64 `json:"overturns,omitempty" doc:"Names the answer that is appealed: the question's overturns, as you read it, or 0 if it had none. Without it a signed appeal is of the first answer, and a bearer's of the one that stands."`
}

// Appeal asks for an accepted outcome to be heard again, and returns once that
// is on the log. Each appeal needs a key of its own. The validators read the
// sources afresh, and the links too; the reason is only for people. If it comes
// too late, the error is a [*Problem] with status 409.
//
// It appeals the answer that stands during the call. To appeal only one that you have read, use [Client.AppealAnswer].
func (c *Client) Appeal(ctx context.Context, id, key, reason string, links ...string) (*Question, error) {
	for answer := (Question{ID: id}); ; answer.Overturns++ {
		if q, err := c.AppealAnswer(ctx, &answer, key, reason, links...); ErrorCode(err) != CodeAnswerChanged {
			return q, err
		}
	}
}

// AppealAnswer is [Client.Appeal], of the answer that read shows. If that has since been overturned, the refusal has [CodeAnswerChanged].
func (c *Client) AppealAnswer(ctx context.Context, read *Question, key, reason string, links ...string) (*Question, error) {
	if c.cfg.Key == nil {
		return nil, errAnonymous
	}
	r := record.Request{Kind: record.Appeal, Key: key, Subject: read.ID, Links: links, Overturns: uint64(read.Overturns)}
	text := record.NewText(reason, &r, c.cfg.Key)
	if err := text.Check(); err != nil {
		return nil, fmt.Errorf("%w: the reason: %w", ErrUnsendable, err)
	}
	q, err := c.appeal(ctx, r, text)
	if salt := firstSalt(err); salt != nil {
		return c.appeal(ctx, r, record.Text{Salt: salt, Words: reason})
	}
	return q, err
}

func (c *Client) appeal(ctx context.Context, r record.Request, reason record.Text) (*Question, error) {
	id := r.Subject
	r.Text = reason.Hash()
	body := marshal(AppealBody{Reason: reason.Words, Salt: hex.EncodeToString(reason.Salt), Links: r.Links, Overturns: &r.Overturns})
	k, err := post[Question](c, &r, "/v1/questions/"+url.PathEscape(id)+"/appeals", body)
	if err != nil {
		return nil, err
	}
	k.ID = id
	k.check = func(q *Question) (bool, error) {
		if err := c.took(q.Receipt, r); err != nil {
			return false, err
		}
		_, err := c.believe(q, id)
		return err == nil && c.verifier != nil, err
	}
	return c.submit(ctx, k)
}

// Publish registers a template, given as YAML. Publishing it again is harmless.
// The name that it returns is proved.
func (c *Client) Publish(ctx context.Context, source []byte) (*Template, error) {
	r := record.Request{Kind: record.Publish, Body: source}
	k, err := post[Template](c, &r, "/v1/templates", marshal(map[string]string{"source": string(source)}))
	if err != nil {
		return nil, err
	}
	k.check = func(t *Template) (bool, error) {
		proved, err := c.acknowledged(t.Receipt, r)
		if err == nil && (t.Source != string(source) || t.checkBinding() != nil) {
			return false, fmt.Errorf("%w: the reply is about another template", ErrBadProof)
		}
		return proved, err
	}
	k.word = func(t *Template) string { return unlessFresh(t.Receipt, k.write) }
	return k.anywhere(ctx, c)
}

// Enrol lets another application sign requests. Only an admin may.
func (c *Client) Enrol(ctx context.Context, app Application) error {
	body := marshal(app)
	return c.acknowledge(ctx, record.Request{Kind: record.Enrol, Body: body}, "/v1/applications", body)
}

func (c *Client) acknowledge(ctx context.Context, r record.Request, path string, body []byte) error {
	k, err := post[Acknowledgement](c, &r, path, body)
	if err != nil {
		return err
	}
	k.check = func(a *Acknowledgement) (bool, error) { return c.acknowledged(a.Receipt, r) }
	k.word = func(a *Acknowledgement) string { return unlessFresh(a.Receipt, k.write) }
	k.patient = r.Kind == record.Create
	_, err = k.anywhere(ctx, c)
	return err
}

func (c *Client) acknowledged(receipt *Receipt, r record.Request) (proved bool, err error) {
	err = c.took(receipt, r)
	return err == nil && c.verifier != nil, err
}

// took checks that the receipt is for r.
func (c *Client) took(receipt *Receipt, r record.Request) error {
	switch {
	case receipt == nil:
		return fmt.Errorf("%w: no receipt", ErrBadProof)
	case receipt.Request != r.Digest().String():
		return fmt.Errorf("%w: the receipt is for another request", ErrBadProof)
	case c.verifier == nil:
		return nil
	}
	return c.verifier.Receipt(receipt)
}

func marshal(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("client: our own types must encode: %v", err))
	}
	return data
}
