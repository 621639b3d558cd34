package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/opentree"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// mostLooks is how often a read has its question looked for. Other readers may be using up this node's share of looks.
const mostLooks = 2

// A challenged read is one whose challenge has come back on the log. It is an [api.Prover].
type challenged struct {
	backend
	question record.QuestionID
	joined   []byte
	page     *opentree.Page
	inPage   seal.Proof
}

func (b backend) Challenge(ctx context.Context, challenge record.Challenge, id record.QuestionID) (api.Prover, error) {
	if b.divergence.cause != nil || b.replica.SealsStalled() || b.replica.IsClosed() {
		return nil, api.ErrNoProof
	}
	sent, err := b.outbox.Challenge(challenge, b.lookFor(id))
	if err != nil {
		return nil, err
	}
	// A batch that is too long goes in parts, and the one with its nonce may land first.
	for err = hearBack(ctx, sent.Back); err == nil; err = b.Sync(ctx) {
		page, inPage := b.replica.OpenTree().ProveRecent(record.Statement{Challenges: new(record.ChallengesDigest(sent.Joined))})
		if page != nil {
			return &challenged{b, id, sent.Joined, page, inPage}, nil
		}
	}
	return nil, err
}

// lookFor returns what has every validator enter a question in the tree of open questions, if it is not there.
func (b backend) lookFor(id record.QuestionID) (look record.Records) {
	if !b.replica.OpenTree().Has(id) {
		look.Looks = []record.QuestionID{id}
	}
	return look
}

func (c *challenged) Open(ctx context.Context) (*client.OpenProof, error) {
	page, entry, err := c.replica.Entry(c.question)
	for looks := 0; errors.Is(err, replica.ErrNotEntered); looks++ {
		if looks == mostLooks {
			return nil, api.ErrNoProof
		}
		c.outbox.Say(c.lookFor(c.question))
		if err := c.Sync(ctx); err != nil {
			return nil, err
		}
		page, entry, err = c.replica.Entry(c.question)
	}
	if page == nil {
		return nil, err
	}
	return c.sealed(ctx, page, entry)
}

func (c *challenged) Unknown(ctx context.Context) (*client.OpenProof, error) {
	for looks := 1; ; looks++ {
		page, unknown := c.replica.OpenTree().ProveRecent(record.Statement{Unknown: &c.question})
		if page != nil && page.Height >= c.page.Height {
			return c.sealed(ctx, page, unknown)
		} else if looks == mostLooks {
			return nil, api.ErrNoProof
		}
		c.outbox.Say(c.lookFor(c.question))
		if err := c.Sync(ctx); err != nil {
			return nil, err
		}
	}
}

func (c *challenged) sealed(ctx context.Context, page *opentree.Page, entry seal.Proof) (_ *client.OpenProof, err error) {
	var seals [2]seal.Proof
	for i, page := range [...]*opentree.Page{c.page, page} {
		if seals[i], err = c.replica.Sealed(ctx, page); err != nil {
			return nil, fmt.Errorf("it has no seal of height %d: %w", page.Height, err)
		}
	}
	return &client.OpenProof{Challenges: c.joined, Since: c.inPage.Under(seals[0]), Entry: entry.Under(seals[1]), Time: page.ProveReading().Under(seals[1])}, nil
}

func (b backend) ProveRecent(ctx context.Context, statement record.Statement) (*seal.Proof, error) {
	if b.replica.SealsStalled() {
		return nil, api.ErrNoProof
	}
	page, inPage := b.replica.OpenTree().ProveRecent(statement)
	if page == nil {
		return nil, nil
	}
	sealed, err := b.replica.Sealed(ctx, page)
	if err != nil {
		return nil, err
	}
	return new(inPage.Under(sealed)), nil
}
