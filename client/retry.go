package client

import (
	"context"
	"net/url"
)

// RetryKey is the key under which a claim is asked again. An application can thus retry it only once.
func RetryKey(id string) string { return id + "/retry" }

// A RetryPlan is what to ask, to retry one claim.
type RetryPlan struct {
	Questions []Row `json:"questions" nullable:"false" minItems:"1" doc:"Ask them in this order. The last is the retry. One before it puts the claim to the edition that it was first asked under."`
}

// PlanRetry returns the questions that retry an unresolved claim, as over a third of the nodes report them.
// It is refused with [CodeConflict] if a new question could be paid twice, or would not be the same claim.
func (c *Client) PlanRetry(ctx context.Context, id string) ([]Row, error) {
	k := get[RetryPlan]("retry", "/v1/questions/"+url.PathEscape(id)+"/retry")
	k.word = inFull
	plan, err := k.anywhere(ctx, c)
	if err != nil {
		return nil, err
	}
	return plan.Questions, nil
}

// Retry asks an unresolved claim again, and returns the new question. It asks nothing twice, so after any error call it again.
func (c *Client) Retry(ctx context.Context, id string) (retry *Question, _ error) {
	rows, err := c.PlanRetry(ctx, id)
	for i := 0; i < len(rows) && err == nil; i++ {
		retry, err = c.Ask(ctx, rows[i].Contract, rows[i].Key, rows[i].Args, WithMetadata(rows[i].Metadata), WithLinks(rows[i].Links...))
	}
	return retry, err
}
