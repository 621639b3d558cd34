package api

import (
	"context"
	"net/http"

	"github.com/tallyhall/tallyhall/internal/api/dossier"
)

type exportInput struct {
	ID string `path:"id"`
}

func (s *server) export(ctx context.Context, in *exportInput) (*dossier.Dossier, error) {
	id, err := questionID(in.ID)
	if err != nil {
		return nil, err
	}
	seen, err := s.find(ctx, search{id: id, record: true})
	switch {
	case err != nil:
		return nil, err
	case seen.stage != sealed:
		return nil, refuse(http.StatusConflict, "path.id", "question %s is still %s; export it once it has ended", id, seen.question.Status)
	case seen.record == nil:
		return nil, refuse(http.StatusGone, "path.id", "this node no longer keeps the votes on %s; another node may keep them for longer", id)
	}
	d, err := dossier.New(seen.question.Proof, seen.encoded, s.sources(seen.record))
	if err != nil {
		return nil, unsure(err)
	}
	return d, nil
}
