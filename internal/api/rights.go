package api

import (
	"context"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

type rightsInput struct {
	ID       string `path:"id" maxLength:"128" example:"kessa-port" doc:"The contract."`
	Question string `query:"question" pattern:"^([0-9a-f]{32})?$" doc:"One of its questions."`
}

func (s *server) rights(ctx context.Context, in *rightsInput) (*client.Rights, error) {
	who, err := s.reader(ctx)
	if err != nil {
		return nil, err
	}
	id, _ := record.ParseQuestionID(in.Question) // No question has the id zero.
	rights := new(client.Rights)
	read := who.readContract
	if record.IsOneOff(in.ID) {
		read = who.readOneOff
	}
	err = read(ctx, in.ID, func(h *hall.Hall, c *accounts.Contract) {
		rights.MayRule = who.app != "" && who.app == c.Adjuster && who.key.Scopes.Has(record.ScopeAsk|record.ScopeManage) && !h.Books().Held(c.ID)
		if !c.MayAppeal(who.app) {
			return
		}
		side := certificate.Claimant
		if who.app == c.Owner {
			side = certificate.Payer
		}
		rights.Side = side.String()
		rights.MayAsk = who.key.Scopes&record.ScopeAsk != 0 && c.MayAsk(who.app) && !h.Books().Held(c.ID) && !record.IsOneOff(c.ID)
		if q := h.Record(id); q != nil && q.Contract == c.ID && q.Status == certificate.Accepted {
			rights.Window = view.OwnWindow(h, q, side, who.app)
			rights.MayAppeal = who.key.Scopes&record.ScopeAppeal != 0 && !rights.Window.Until.IsZero()
		}
	})
	return rights, err
}
