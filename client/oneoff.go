package client

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A OneOff is a question that needs no template or contract. Its answer is {"value": …}.
type OneOff = record.OneOff

// AskOneOff is [Client.Ask] for a one-off question.
func (c *Client) AskOneOff(ctx context.Context, key string, question OneOff, options ...Option) (*Question, error) {
	args, err := question.Args()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnsendable, err)
	}
	return c.Ask(ctx, record.OneOffContract(record.QuestionFor(c.cfg.App, key)), key, args, options...)
}

// DecideOneOff is [Client.Decide] for a one-off question.
func (c *Client) DecideOneOff(ctx context.Context, key string, question OneOff, options ...Option) (*Question, error) {
	q, err := c.AskOneOff(ctx, key, question, options...)
	if err != nil {
		return nil, err
	}
	return c.Wait(ctx, q.ID, UntilFinal)
}

// Pin returns a source's address such that validators take only these very bytes from it.
func Pin(address string, document []byte) string {
	return fmt.Sprintf("%s#sha256=%x", address, sha256.Sum256(document))
}

// IsOneOff reports whether the question was asked with no template or contract.
func (q *Question) IsOneOff() bool { return record.IsOneOff(q.Contract) }
