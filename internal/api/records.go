package api

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
)

type recordInput struct {
	QuestionPath
	Encoded bool `query:"encoded" doc:"Add the bytes that an ended question's record_digest covers."`
}

func (s *server) record(ctx context.Context, in *recordInput) (*client.Record, error) {
	seen, err := s.read(ctx, in.QuestionPath, wish{record: true})
	if err != nil {
		return nil, err
	}
	if seen.record == nil {
		return nil, refuse(http.StatusGone, "path.id", "this node no longer keeps the votes on %s; its result and proof are kept for good, and another node may keep votes for longer", in.ID)
	}
	if in.Encoded {
		seen.record.Encoded = seen.encoded
	}
	view.Cite(seen.record, s.sources(seen.record))
	return seen.record, nil
}

func (s *server) export(ctx context.Context, in *QuestionPath) (*dossier.Dossier, error) {
	seen, err := s.read(ctx, *in, wish{record: true})
	switch {
	case err != nil:
		return nil, err
	case seen.stage != sealed:
		return nil, refuse(http.StatusConflict, "path.id", "question %s is still %s; export it once it has ended", in.ID, seen.question.Status).coded(client.CodeNotEnded)
	case seen.record == nil:
		return nil, refuse(http.StatusGone, "path.id", "this node no longer keeps the votes on %s; another node may keep them for longer", in.ID)
	}
	d, err := dossier.New(seen.question.Proof, seen.encoded, s.sources(seen.record))
	if err != nil {
		return nil, unsure(err)
	}
	return d, nil
}

// sources works out which pages a question sent its validators to. A contract
// that fails at this has none.
func (s *server) sources(r *client.Record) map[int]string {
	var template *contract.Template
	var params []byte
	s.backend.Read(func(h *hall.Hall) {
		if c := h.Books().Contract(r.Contract); c != nil {
			template, params = h.Books().Template(c.Template).Parsed(), c.Params(0)
		}
	})
	if template == nil {
		return nil
	}
	terms, err := template.Bind(params)
	if err != nil {
		return nil
	}
	asked, err := terms.Ask(r.Args)
	if err != nil {
		return nil
	}
	brief, _ := asked.Brief()
	return maps.Collect(slices.All(brief.Sources))
}
