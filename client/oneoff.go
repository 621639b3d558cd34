package client

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A OneOff is a question that needs no template or contract. Its answer is {"value": …}, unless its outcome is unresolved.
type OneOff = record.OneOff

// A Quote is a passage that a validator gave for its answer.
type Quote = record.Quote

// AskOneOff is [Client.Ask] for a one-off question.
func (c *Client) AskOneOff(ctx context.Context, key string, question OneOff, options ...Option) (*Question, error) {
	args, err := question.Args()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsendable, err)
	}
	return c.Ask(ctx, record.OneOffContract(record.QuestionFor(c.cfg.App, key)), key, args, options...)
}

// DecideOneOff is [Client.Decide] for a one-off question. It waits out the appeal window. That
// is one second, unless the question names its own, or has appellants and so gets the network's.
func (c *Client) DecideOneOff(ctx context.Context, key string, question OneOff, options ...Option) (*Question, error) {
	q, err := c.AskOneOff(ctx, key, question, options...)
	if err != nil {
		return nil, err
	}
	return c.Wait(ctx, q.ID, UntilFinal)
}

// Pin returns the source of a one-off question, such that validators take only these very bytes from its address.
func Pin(address string, document []byte) string {
	return fmt.Sprintf("%s#sha256=%x", address, sha256.Sum256(document))
}

// IsOneOff reports whether the question was asked with no template or contract.
func (q *Question) IsOneOff() bool { return record.IsOneOff(q.Contract) }
