package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// FollowUps are the questions that have taken up one which got no answer.
type FollowUps struct {
	Retry      string `json:"retry,omitempty" doc:"The question whose retry_of this is."`
	Ruling     string `json:"ruling,omitempty" doc:"The question whose ruling_of this is."`
	Unresolved bool   `json:"unresolved" doc:"It is undetermined, and waits for one or the other."`
}

// FollowUps returns those of a question, as one node reports them.
func (c *Client) FollowUps(ctx context.Context, id string) (*FollowUps, error) {
	return get[FollowUps]("follow-ups", "/v1/questions/"+url.PathEscape(id)+"/follow-ups").anywhere(ctx, c)
}

// Unresolved returns the undetermined questions that a filter picks, and that have had no retry or ruling, oldest first.
func (c *Client) Unresolved(ctx context.Context, f Filter) (questions []Question, _ error) {
	f.Unresolved = true
	for q, err := range c.Questions(ctx, f) {
		if err != nil {
			return nil, err
		}
		questions = append(questions, q)
	}
	slices.Reverse(questions)
	return questions, nil
}

// Retry asks again some questions that got no answer. It needs only their ID and Contract, and returns what [Client.AskAll] does.
// The network copies each one's args, metadata and links, and judges it as of when it was first asked. None is ever retried twice.
func (c *Client) Retry(ctx context.Context, questions ...Question) (retries []*Question, refused []*RowError, err error) {
	rows := make([]Row, len(questions))
	for i, q := range questions {
		rows[i] = Row{Contract: q.Contract, Key: q.ID + "/retry", Args: record.Tie{RetryOf: q.ID}.Encode()}
	}
	return c.AskAll(ctx, rows)
}

// A Ruling is an adjuster's answer to a question that validators could not settle.
type Ruling struct {
	Answer  json.RawMessage // the facts, as a result would show them. The policy works out the sum.
	Reason  string          // for people. It stays off the log, as the new question's statement.
	Version int             // of the policy, as the adjuster read it; 0 for the present one
}

// Adjust rules on a question, as its policy's adjuster. It returns a new question, which is accepted at once and open to appeal.
// After any error it is safe to send the same ruling again. Another is refused.
func (c *Client) Adjust(ctx context.Context, id string, ruling Ruling) (*Question, error) {
	q, err := c.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	if ruling.Version == 0 {
		policy, err := c.Contract(ctx, q.Contract)
		if err != nil {
			return nil, err
		}
		ruling.Version = policy.Version
	}
	row, err := ruling.On(q)
	if err != nil {
		return nil, err
	}
	return c.Ask(ctx, row.Contract, row.Key, row.Args, WithStatement(row.Statement))
}

// On returns the row by which [Client.AskAll] rules on one of many questions. The ruling must have its Version.
func (r Ruling) On(q *Question) (Row, error) {
	if !json.Valid(r.Answer) {
		return Row{}, fmt.Errorf("%w: the answer is not JSON", errUnsendable)
	}
	tie := record.Tie{RulingOf: q.ID, Version: r.Version, Answer: r.Answer}
	return Row{Contract: q.Contract, Key: q.ID + "/ruling", Args: tie.Encode(), Statement: r.Reason}, nil
}

// WitnessedContract is [Client.Contract], with over a third of the nodes bearing out its terms, editions and adjuster.
func (c *Client) WitnessedContract(ctx context.Context, id string) (*Contract, error) {
	k := get[Contract]("contract", "/v1/contracts/"+url.PathEscape(id))
	k.word = func(p *Contract) string {
		return inFull(&[]any{p.Version, p.Template, p.Params, p.Editions, p.Adjuster})
	}
	return k.anywhere(ctx, c)
}

// WitnessedSource returns a published template's text, as over a third of the nodes report it.
func (c *Client) WitnessedSource(ctx context.Context, name string) ([]byte, error) {
	k := get[Template]("template", "/v1/templates/"+url.PathEscape(name))
	k.word = func(t *Template) string { return inFull(&t.Source) }
	t, err := k.anywhere(ctx, c)
	if err != nil {
		return nil, err
	}
	return []byte(t.Source), nil
}

// hasSigned reports whether a question shows what a receipt says was sent. A follow-up's sender signs only its part of the tie.
func (q *Question) hasSigned(r *Receipt) bool {
	tie := record.TieIn(q.Args)
	if q.RetryOf != tie.RetryOf || q.RulingOf != tie.RulingOf {
		return false
	} else if tie.Of() == "" {
		return sameJSON(q.Args, []byte(r.Body)) && sameJSON(q.Metadata, []byte(r.Metadata)) && slices.Equal(q.Links, r.Links)
	}
	tie.Claim, tie.AsOf = "", 0
	return sameJSON(tie.Encode(), record.TieIn([]byte(r.Body)).Encode())
}
