package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A LossDate is when both sides of a policy say that the loss behind an unresolved claim began. See [Move].
type LossDate = record.LossDate

// An Adjustment is where a claim stands with its policy's adjuster. It is one node's word.
type Adjustment struct {
	Adjuster string `json:"adjuster,omitempty" doc:"The policy's, if it has one."`
	Awaits   bool   `json:"awaits_ruling" doc:"The claim ended unresolved, and can have a ruling once the policy has an adjuster."`
	Ruling   string `json:"ruling,omitempty" doc:"The id of its ruling, if it has had one."`

	BeganFrom  time.Time `json:"began_from,omitzero" required:"false" doc:"A ruled loss counts as having begun at any time from this one to began_until."`
	BeganUntil time.Time `json:"began_until,omitzero" required:"false"`
	Signed     bool      `json:"signed,omitempty" doc:"Both sides have signed that date."`
}

// Adjustment says whether a claim can be ruled on, and for what time.
func (c *Client) Adjustment(ctx context.Context, id string) (*Adjustment, error) {
	return get[Adjustment]("adjustment", "/v1/questions/"+url.PathEscape(id)+"/adjustment").anywhere(ctx, c)
}

// Adjust rules on an unresolved claim, as its policy's adjuster. The answer has the facts, as a result would show them, and the policy works
// out the sum. It returns a new question, which both sides can appeal. Give a reason with [WithStatement]. After any error, call it again.
func (c *Client) Adjust(ctx context.Context, id string, answer json.RawMessage, options ...Option) (*Question, error) {
	claim, err := c.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	row, err := c.RulingRow(ctx, claim, answer)
	if err != nil {
		return nil, err
	}
	return c.Ask(ctx, row.Contract, row.Key, row.Args, append([]Option{WithMetadata(row.Metadata), WithLinks(row.Links...)}, options...)...)
}

// RulingRow returns the row by which [Client.AskAll] rules on one claim of many. Its key is
// ID/ruling, or ID/dated-ruling once both sides have signed a date, since the claim may then have one more.
func (c *Client) RulingRow(ctx context.Context, q *Question, answer json.RawMessage) (Row, error) {
	row := Row{Contract: q.Contract, Key: q.ID + "/ruling", Links: q.Links}
	stands, err := c.Adjustment(ctx, q.ID)
	if err != nil {
		return row, err
	} else if stands.Signed {
		row.Key = q.ID + "/dated-ruling"
	}
	given := record.Adjustment{Claim: q.ID, AskedAt: q.AskedAt, Answer: answer}
	if _, earlier := record.CutAdjustment(q.Args); earlier != nil {
		given.AskedAt = earlier.AskedAt
	}
	copied, metadata := strictjson.RespellClaim(q.Args, q.Metadata) // Earlier rules took what today's refuse.
	if stands.Ruling != "" && (!bytes.Equal(copied, q.Args) || !bytes.Equal(metadata, q.Metadata)) {
		ruling, err := c.Get(ctx, stands.Ruling)
		if err != nil {
			return row, err
		}
		copied, metadata = ruling.Args, ruling.Metadata // A repeat is spelled like the first, whichever rules took that.
	}
	row.Metadata = metadata
	args := map[string]json.RawMessage{}
	_ = json.Unmarshal(copied, &args) // They were taken.
	if args[record.RulingArg], err = json.Marshal(given); err != nil {
		return row, fmt.Errorf("%w: the answer: %w", ErrUnsendable, err)
	}
	row.Args, err = json.Marshal(args)
	return row, err
}

// RulingOf returns the id of the claim that a question is an adjuster's ruling on, or "".
func (q *Question) RulingOf() string {
	if _, given := record.CutAdjustment(q.Args); given != nil {
		return given.Claim
	}
	return ""
}

// IsAdjusted reports whether the answer is an adjuster's word. A proof then shows that the adjuster said so, and not that it is true.
func (q *Question) IsAdjusted() bool {
	return slices.Contains(strings.Split(q.Note, ","), record.NoteAdjusted)
}
