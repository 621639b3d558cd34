package client

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Tokens are what model calls took, as the validators' providers counted them.
type Tokens struct {
	Input  uint64 `json:"input" doc:"Sent to models: the prompts and the pages."`
	Output uint64 `json:"output" doc:"In their replies."`
}

// TokensOf shows tokens as the log has them.
func TokensOf(t record.Tokens) Tokens { return Tokens{t.Input, t.Output} }

// Plus returns the sum.
func (t Tokens) Plus(more Tokens) Tokens { return Tokens{t.Input + more.Input, t.Output + more.Output} }

// A Cap limits what an application spends, in tokens of both kinds together. The zero Cap is no limit.
type Cap struct {
	Daily   uint64 `json:"daily,omitempty" maximum:"9007199254740991" doc:"Tokens in a day of UTC, input and output together. Absent, or 0, for no limit."`
	Monthly uint64 `json:"monthly,omitempty" maximum:"9007199254740991" doc:"The same, in a calendar month."`
	// PauseWatches makes the cap hold for watches too. It is off since a missed incident falls on the holder: turn it on
	// if the budget matters more. Not measured; see journal/counting-tokens.md.
	PauseWatches bool `json:"pause_watches,omitempty" doc:"At the cap, watches stop checking too, and may miss an incident. Otherwise they go on spending."`
}

// Spending is what validators' models have spent for an application. Days and months are those of UTC.
type Spending struct {
	Today     Tokens `json:"today"`
	Month     Tokens `json:"month" doc:"So far in this calendar month."`
	LastMonth Tokens `json:"last_month"`
	Total     Tokens `json:"total" doc:"Since it was enrolled."`

	Cap         Cap       `json:"cap"`
	CappedUntil time.Time `json:"capped_until,omitzero" required:"false" doc:"Present while it is at its cap: when that lifts by itself."`
}

// Spending returns what the application has spent, and its cap, as one node reports them.
func (c *Client) Spending(ctx context.Context) (*Spending, error) {
	return get[Spending]("spending", "/v1/account/spending").anywhere(ctx, c)
}

// SetCap replaces the application's cap. At the cap, its new questions are refused with [CodeCapReached].
// Those that were acknowledged go on, and so do appeals, and holders' and watches' claims.
func (c *Client) SetCap(ctx context.Context, limit Cap) error {
	body := marshal(limit)
	return c.acknowledge(ctx, record.Request{Kind: record.SetCap, Key: rand.Text(), Body: body}, "/v1/account/cap", body)
}
