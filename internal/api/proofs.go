package api

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"github.com/tallyhall/tallyhall/client"
)

// A lazyProver puts a reader's challenge on the log when it is first called, and so has synced. It gives nil if there is to be no proof.
type lazyProver func() (Prover, error)

func (s *server) proverFor(ctx context.Context, want readOptions) lazyProver {
	return sync.OnceValues(func() (Prover, error) {
		if want.challenge == nil {
			return nil, nil
		} else if err := s.whole(); err != nil {
			return nil, err
		}
		ctx, cancel := untilDue(ctx, syncLimit)
		defer cancel()
		prover, err := s.backend.Challenge(ctx, *want.challenge, want.id)
		if errors.Is(err, ErrNoProof) {
			return nil, s.sync(ctx)
		} else if err != nil {
			return nil, unsure(err)
		}
		visitOf(ctx).synced.Store(true)
		return prover, nil
	})
}

// withProof returns an open question as it is proved to stand now, if that is wanted and can be. It may have ended since it was seen.
func withProof(ctx context.Context, seen questionView, lazily lazyProver) (questionView, error) {
	prover, err := lazily()
	if err != nil {
		return questionView{}, err
	} else if prover == nil {
		return unproved(ctx, seen), nil
	}
	ctx, cancel := untilDue(ctx, syncLimit)
	defer cancel()
	proof, err := prover.Open(ctx)
	switch {
	case errors.Is(err, ErrNoProof):
		return unproved(ctx, seen), nil
	case err != nil:
		return questionView{}, unsure(err)
	case proof == nil:
		return questionView{stage: unsealed}, nil
	}
	if seen.question, err = seen.question.Proving(proof); err != nil {
		return questionView{}, unsure(err)
	}
	return seen, nil
}

func unproved(ctx context.Context, seen questionView) questionView {
	if seen.question.Status != client.Pending { // which a receipt shows
		showsUnsealed(ctx)
	}
	return seen
}

// provesUnknown reports whether a 404 is to have a proof. That has every validator look, which no stranger may cause.
func (w readOptions) provesUnknown(ctx context.Context) bool {
	return w.challenge != nil && visitOf(ctx).enrolled()
}

// neverAsked refuses a read of a question that this node lacks, though it is not behind.
func neverAsked(ctx context.Context, want readOptions, lazily lazyProver) *problem {
	p := refuse(http.StatusNotFound, "path.id", "no question %s was ever acknowledged; check the id, or ask it again", want.id)
	if !want.provesUnknown(ctx) {
		return p
	}
	ctx, cancel := untilDue(ctx, syncLimit)
	defer cancel()
	if prover, _ := lazily(); prover != nil {
		p.OpenProof, _ = prover.Unknown(ctx) // Without that, it is this node's word.
	}
	if p.OpenProof == nil {
		showsUnsealed(ctx)
	}
	return p
}
