package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/record"
)

// The headers of a write.
const (
	HeaderKey       = "Idempotency-Key"
	HeaderApp       = "Tallyhall-App"
	HeaderSignature = "Tallyhall-Signature"
)

// Ask submits a question, and returns once it is on the log. The same key and
// arguments always name the same question, so after any error it is safe to
// call Ask again. Nil args are {}.
//
// A refusal is a [*Problem]. One with status 429 means that two nodes were
// too busy; a slow node that was tried before them may still get the question in.
func (c *Client) Ask(ctx context.Context, contract, key string, args json.RawMessage) (*Question, error) {
	r, err := asking(contract, key, args)
	if err != nil {
		return nil, err
	}
	k, err := post[Question](c, &r, "/v1/contracts/"+url.PathEscape(contract)+"/questions", fmt.Appendf(nil, `{"args":%s}`, r.Body))
	if err != nil {
		return nil, err
	}
	k.check = func(q *Question) (bool, error) {
		err := c.asked(q, r)
		return err == nil && c.verifier != nil, err
	}
	return k.anywhere(ctx, c)
}

func asking(contract, key string, args json.RawMessage) (record.Request, error) {
	if len(args) == 0 {
		args = json.RawMessage("{}")
	}
	var body bytes.Buffer
	if err := json.Compact(&body, args); err != nil {
		return record.Request{}, fmt.Errorf("the arguments are not JSON: %w", err)
	}
	return record.Request{Kind: record.Ask, Key: key, Subject: contract, Body: body.Bytes()}, nil
}

// asked checks that q is the question that r asked, with its receipt.
func (c *Client) asked(q *Question, r record.Request) error {
	taken, err := c.took(q.Receipt, r)
	if err != nil {
		return err
	}
	if q.Contract != r.Subject || q.Request != taken.Digest().String() {
		return fmt.Errorf("%w: the reply is about another request", ErrBadProof)
	}
	_, err = c.believe(q, QuestionID(taken.App, r.Key))
	return err
}

// Decide asks a question and waits for its end. If the error is nil, the
// question is final.
func (c *Client) Decide(ctx context.Context, contract, key string, args json.RawMessage) (*Question, error) {
	q, err := c.Ask(ctx, contract, key, args)
	if err != nil {
		return nil, err
	}
	return c.Wait(ctx, q.ID, UntilFinal)
}

// Appeal asks for an accepted outcome to be heard again, and returns once that
// is on the log. Each appeal needs a key of its own. If it comes too late, the
// error is a [*Problem] with status 409.
func (c *Client) Appeal(ctx context.Context, id, key, reason string) (*Question, error) {
	r := record.Request{Kind: record.Appeal, Key: key, Subject: id, Body: []byte(reason)}
	k, err := post[Question](c, &r, "/v1/questions/"+url.PathEscape(id)+"/appeals", marshal(map[string]string{"reason": reason}))
	if err != nil {
		return nil, err
	}
	k.ID = id
	k.check = func(q *Question) (bool, error) {
		if _, err := c.took(q.Receipt, r); err != nil {
			return false, err
		}
		_, err := c.believe(q, id)
		return err == nil && c.verifier != nil, err
	}
	return k.anywhere(ctx, c)
}

// Publish registers a template, given as YAML. Publishing it again is harmless.
func (c *Client) Publish(ctx context.Context, source []byte) (*Template, error) {
	r := record.Request{Kind: record.Publish, Body: source}
	k, err := post[Template](c, &r, "/v1/templates", marshal(map[string]string{"source": string(source)}))
	if err != nil {
		return nil, err
	}
	k.check = func(t *Template) (bool, error) { return c.acknowledged(t.Receipt, r) }
	return k.anywhere(ctx, c)
}

// Create makes contracts from a template, any number of them. They go in
// requests of some hundreds, each taken whole or not at all. Creating the same
// contract again is harmless, so after an error call Create again.
func (c *Client) Create(ctx context.Context, template string, policies ...Policy) error {
	lists, err := pack(policies)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4)
	for _, list := range lists {
		group.Go(func() error {
			r := record.Request{Kind: record.Create, Subject: template, Body: list}
			return c.acknowledge(ctx, r, "/v1/templates/"+url.PathEscape(template)+"/contracts", fmt.Appendf(nil, `{"contracts":%s}`, list))
		})
	}
	return group.Wait()
}

// pack encodes policies as JSON arrays that each fit in one request.
func pack(policies []Policy) (lists [][]byte, err error) {
	var list []byte
	for _, policy := range policies {
		if len(policy.Params) == 0 {
			policy.Params = json.RawMessage("{}")
		}
		item, err := json.Marshal(policy)
		if err != nil {
			return nil, fmt.Errorf("contract %s: %w", policy.ID, err)
		}
		if list != nil && len(list)+len(item)+len(",]") > record.MaxPolicies {
			lists, list = append(lists, append(list, ']')), nil
		}
		if list == nil {
			list = append([]byte{'['}, item...)
		} else {
			list = append(append(list, ','), item...)
		}
	}
	if list != nil {
		lists = append(lists, append(list, ']'))
	}
	return lists, nil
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
	_, err = k.anywhere(ctx, c)
	return err
}

func (c *Client) acknowledged(receipt *Receipt, r record.Request) (proved bool, err error) {
	_, err = c.took(receipt, r)
	return err == nil && c.verifier != nil, err
}

// took checks that the receipt is for r, and returns r with its application.
func (c *Client) took(receipt *Receipt, r record.Request) (*record.Request, error) {
	if receipt == nil {
		return nil, fmt.Errorf("%w: no receipt", ErrBadProof)
	}
	if r.App == "" {
		r.App = receipt.App // Only the node knows whose token it was.
	}
	if receipt.Request != r.Digest().String() {
		return nil, fmt.Errorf("%w: the receipt is for another request", ErrBadProof)
	}
	if c.verifier != nil {
		return &r, c.verifier.Receipt(receipt)
	}
	return &r, nil
}

// post prepares a write, in the application's name.
func post[T any](c *Client, r *record.Request, path string, body []byte) (*call[T], error) {
	header, err := c.credentials()
	if err == nil {
		err = c.sign(r)
	}
	if err != nil {
		return nil, err
	}
	if r.Key != "" {
		header.Set(HeaderKey, r.Key)
	}
	if r.Signature != nil {
		header.Set(HeaderSignature, hex.EncodeToString(r.Signature))
	}
	return &call[T]{
		Exchange: Exchange{Op: r.Kind.String(), Key: r.Key},
		method:   http.MethodPost, path: path, header: header, body: body,
	}, nil
}

var errUnsendable = errors.New("the request cannot be sent")

// sign checks r and makes it the application's. With only a token, it is left
// for the node to sign.
func (c *Client) sign(r *record.Request) error {
	r.App = c.cfg.App
	if err := r.Check(); err != nil {
		return fmt.Errorf("%w: %w", errUnsendable, err)
	}
	if strings.ContainsFunc(r.Key, func(c rune) bool { return c <= ' ' || c > '~' }) {
		return fmt.Errorf("%w: an idempotency key is printable ASCII, without spaces", errUnsendable)
	}
	if c.cfg.Key != nil {
		r.Sign(c.network, c.cfg.Key)
	}
	return nil
}

// credentials returns the headers that every write has.
func (c *Client) credentials() (http.Header, error) {
	header := http.Header{"Content-Type": {"application/json"}}
	switch {
	case c.cfg.Key != nil:
		header.Set(HeaderApp, c.cfg.App)
	case c.cfg.Token != "":
		header.Set("Authorization", "Bearer "+c.cfg.Token)
	default:
		return nil, errors.New("a write needs an application's key or a token")
	}
	return header, nil
}

func marshal(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("client: our own types must encode: %v", err))
	}
	return data
}
