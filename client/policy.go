package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Cover is the time in which an incident must begin for a policy to pay.
type Cover struct {
	From    time.Time `json:"from,omitzero" required:"false" doc:"When cover begins: when the policy is made, unless this says otherwise. It may be in the past."`
	Until   time.Time `json:"until,omitzero" required:"false" doc:"When it ends. Leave it out for cover with no end."`
	Waiting string    `json:"waiting,omitempty" example:"14d" doc:"A waiting period: incidents that begin this soon after the start of cover are not covered."`
	Starts  string    `json:"starts,omitempty" doc:"In place of from: a date, which begins in the policy's zone or else in UTC, or a time from now such as +30d."`
	Ends    string    `json:"ends,omitempty" doc:"In place of until: the last day of cover in the policy's zone, or a time from now such as +30d. With no zone, a date is its first moment in UTC."`
}

// A Schedule has the network ask a policy's question by itself, and claim when it would pay.
type Schedule struct {
	Every string          `json:"every" example:"1m" doc:"From 5s to 7d."`
	Args  json.RawMessage `json:"args,omitempty" doc:"The arguments to ask with; {} by default."`
}

// A PolicyStatus says where a policy is in its life. Whatever that is, a claim can be
// made on it: an incident is judged by the terms in force when it began.
type PolicyStatus string

const (
	PolicyUpcoming  PolicyStatus = "upcoming" // its cover has yet to begin, or to begin again
	PolicyWaiting   PolicyStatus = "waiting"  // it is in its waiting period
	PolicyActive    PolicyStatus = "active"
	PolicyExpired   PolicyStatus = "expired"
	PolicyCancelled PolicyStatus = "cancelled"
)

// An Amendment changes a policy from now on, or from a later moment.
type Amendment struct {
	Params  json.RawMessage `json:"params,omitempty" doc:"Those that change. Those that say what is asked or where need a move."`
	From    time.Time       `json:"from,omitzero" required:"false" doc:"Never in the past. Leave it out to mean now."`
	Until   time.Time       `json:"until,omitzero" required:"false" doc:"A new end of cover."`
	Public  *bool           `json:"public,omitempty" doc:"Whether anyone may read the policy and its questions. It takes effect at once."`
	Version int             `json:"version,omitempty" minimum:"0" doc:"Refuse the change unless this is still the policy's version."`
	Starts  string          `json:"starts,omitempty" doc:"In place of from: a date, which begins in the policy's zone or else in UTC, or a time from now such as +30d."`
	Ends    string          `json:"ends,omitempty" doc:"In place of until: the last day of cover in the policy's zone, or a time from now such as +30d. With no zone, a date is its first moment in UTC."`
}

// A Renewal gives a policy a new period of cover, with a fresh state.
type Renewal struct {
	Until   time.Time       `json:"until,omitzero" required:"false" doc:"When the new period ends. Give this or ends."`
	From    time.Time       `json:"from,omitzero" required:"false" doc:"By default the end of cover, or now if that has passed. After a gap, the waiting period runs again."`
	Params  json.RawMessage `json:"params,omitempty" doc:"Those that change."`
	Version int             `json:"version,omitempty" minimum:"0" doc:"Refuse the change unless this is still the policy's version."`
	Starts  string          `json:"starts,omitempty" doc:"In place of from: a date, which begins in the policy's zone or else in UTC, or a time from now such as +30d."`
	Ends    string          `json:"ends,omitempty" doc:"In place of until: the last day of cover in the policy's zone, or a time from now such as +30d. With no zone, a date is its first moment in UTC."`
}

// A Cancellation ends a policy's cover. Incidents that began earlier stay covered.
type Cancellation struct {
	From    time.Time `json:"from,omitzero" required:"false" doc:"Never in the past. Leave it out to mean now."`
	Version int       `json:"version,omitempty" minimum:"0" doc:"Refuse the change unless this is still the policy's version."`
	Starts  string    `json:"starts,omitempty" doc:"In place of from: a date, which begins in the policy's zone or else in UTC, or a time from now such as +30d."`
}

// A Revision is one step in the life of a policy.
type Revision struct {
	Version int       `json:"version" doc:"From 1."`
	Kind    string    `json:"kind" enum:"create,amend,renew,cancel"`
	At      time.Time `json:"at" doc:"When it reached the log."`
	From    time.Time `json:"from" doc:"When it takes effect."`
	Until   time.Time `json:"until,omitzero" required:"false" doc:"The end of cover that it gave."`

	Covers   *Span           `json:"covers,omitempty" doc:"The incidents that it judges, after the waiting period and later changes. Absent if there are none."`
	Params   json.RawMessage `json:"params,omitempty" doc:"Under the policy's newest edition."`
	Original json.RawMessage `json:"original,omitempty" doc:"Its params as they were made, if the policy has since moved."`
	Terms    string          `json:"terms,omitempty" doc:"The digest that a result under these terms has."`
	State    json.RawMessage `json:"state,omitempty" doc:"Of the period of cover that it began, which the amendments after it share."`
}

// A Span is a stretch of time. Until is not included.
type Span struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until,omitzero" required:"false" doc:"Absent if there is no end."`
}

// A PolicyHistory is every revision of a policy, oldest first.
type PolicyHistory struct {
	Revisions []Revision `json:"revisions"`
}

// Amend changes a policy, never backward. Each change needs a key of its own,
// and after any error it is safe to send it again with the same one.
func (c *Client) Amend(ctx context.Context, contract, key string, change Amendment) error {
	return c.change(ctx, record.Amend, contract, key, "/amendments", change)
}

// Renew gives a policy another period of cover. See [Client.Amend] for the key.
func (c *Client) Renew(ctx context.Context, contract, key string, renewal Renewal) error {
	return c.change(ctx, record.Renew, contract, key, "/renewals", renewal)
}

// Cancel ends a policy's cover. See [Client.Amend] for the key.
func (c *Client) Cancel(ctx context.Context, contract, key string, cancellation Cancellation) error {
	return c.change(ctx, record.Cancel, contract, key, "/cancellations", cancellation)
}

func (c *Client) change(ctx context.Context, kind record.Kind, contract, key, path string, change any) error {
	body, err := json.Marshal(change)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnsendable, err)
	}
	return c.acknowledge(ctx, record.Request{Kind: kind, Key: key, Subject: contract, Body: body}, contractPath(contract)+path, body)
}

func contractPath(id string) string { return "/v1/contracts/" + url.PathEscape(id) }

// PolicyHistory returns every revision of a policy, oldest first, as one node reports them.
func (c *Client) PolicyHistory(ctx context.Context, contract string) ([]Revision, error) {
	history, err := get[PolicyHistory]("history", contractPath(contract)+"/history").anywhere(ctx, c)
	if err != nil {
		return nil, err
	}
	return history.Revisions, nil
}
