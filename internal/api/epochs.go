package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/epoch"
)

// epochsPath takes writes from anyone: a document carries its own authority.
const epochsPath = "/v1/epochs"

func (s *server) routeEpochs(api huma.API) {
	get(api, "get-epoch", epochsPath+"/{number}", "Read an epoch that has begun, with its signed document", s.epoch)
	huma.Register(api, huma.Operation{
		OperationID: "hand-in-epoch", Method: http.MethodPost, Path: epochsPath, MaxBodyBytes: 2 * epoch.MaxDocument,
		Summary: "Hand in a change that the validators have signed, and wait until it has begun",
	}, replying(s.handIn))
}

type epochInput struct {
	Number uint64 `path:"number" doc:"The genesis is epoch 0. The status has the present one."`
}

func (s *server) epoch(ctx context.Context, in *epochInput) (*client.Epoch, error) {
	if in.Number > s.backend.Epoch().Number {
		if err := s.sync(ctx); err != nil {
			return nil, err
		}
	}
	document, first, ok := s.backend.Began(in.Number)
	if !ok {
		return nil, refuse(http.StatusNotFound, "number", "the network is in epoch %d", s.backend.Epoch().Number)
	}
	return &client.Epoch{Number: in.Number, First: first, Document: document}, nil
}

type handInInput struct{ Body client.Change }

// handIn may be repeated. A node that does not know an epoch's rules refuses it,
// so that nobody halts a network by handing in an upgrade too early.
func (s *server) handIn(ctx context.Context, in *handInInput) (*client.Epoch, error) {
	offered, err := epoch.Read(in.Body.Document)
	if err != nil {
		return nil, refuse(http.StatusUnprocessableEntity, "document", "%v", err)
	} else if err := s.sync(ctx); err != nil {
		return nil, err
	}
	if current := s.backend.Epoch(); offered.Number == 0 || offered.Number > current.Number {
		s.epochTurn.Lock()
		_, err := current.Next(in.Body.Document)
		s.epochTurn.Unlock()
		if err != nil {
			return nil, refuse(http.StatusUnprocessableEntity, "document", "%v", err)
		}
		ctx, cancel := context.WithTimeout(ctx, submitLimit)
		defer cancel()
		if err := s.backend.HandIn(ctx, offered.Number, in.Body.Document); err != nil {
			return nil, unsure(err)
		}
	}
	begun, err := s.epoch(ctx, &epochInput{offered.Number})
	if err != nil {
		return nil, err
	}
	if taken, err := epoch.Read(begun.Document); err != nil || taken.Digest != offered.Digest {
		return nil, refuse(http.StatusConflict, "document", "another change became epoch %d; propose this one again, after it", offered.Number)
	}
	return begun, nil
}
