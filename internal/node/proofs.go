package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/register"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A challenged read is one whose challenge has come back on the log.
type challenged struct {
	backend
	question record.QuestionID
	joined   []byte
	page     *register.Page
	inPage   seal.Proof
}

func (b backend) Challenge(ctx context.Context, challenge record.Challenge, id record.QuestionID) (api.Prover, error) {
	if b.replica.SealsStalled() {
		return nil, b.Sync(ctx)
	}
	b.lookFor(id)
	sent, err := b.outbox.Challenge(challenge)
	if err != nil {
		return nil, err
	}
	c := &challenged{backend: b, question: id}
	// A batch that is too long goes in parts, and the one with its nonce may land first.
	for err = hearBack(ctx, sent.Back); err == nil; err = b.Sync(ctx) {
		c.joined = sent.Joined
		c.page, c.inPage = b.replica.Register().ProveChallenges(record.ChallengesDigest(c.joined))
		if c.page != nil {
			return c.prove, nil
		}
	}
	return nil, err
}

// lookFor has every validator enter a question in the register, if it is not there.
func (b backend) lookFor(id record.QuestionID) {
	if !b.replica.Register().Has(id) {
		b.outbox.Say(record.Records{Looks: []record.QuestionID{id}})
	}
}

func (c *challenged) prove(ctx context.Context) (*client.OpenProof, error) {
	page, entry, err := c.replica.Entry(c.question)
	if errors.Is(err, replica.ErrNotEntered) { // It may have changed just then.
		page, entry, err = c.replica.Entry(c.question)
	}
	for errors.Is(err, replica.ErrNotEntered) {
		c.lookFor(c.question)
		if err := c.Sync(ctx); err != nil {
			return nil, err
		}
		page, entry, err = c.replica.Entry(c.question)
	}
	if page == nil {
		return nil, err
	}
	var seals [2]seal.Proof
	for i, page := range [...]*register.Page{c.page, page} {
		if seals[i], err = c.replica.Sealed(ctx, page); err != nil {
			return nil, fmt.Errorf("it has no seal of height %d: %w", page.Height, err)
		}
	}
	return &client.OpenProof{Challenges: c.joined, Since: c.inPage.Under(seals[0]), Entry: entry.Under(seals[1]), Time: page.ProveReading().Under(seals[1])}, nil
}
