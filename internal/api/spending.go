package api

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (s *server) routeSpending(api huma.API) {
	get(api, "get-spending", "/v1/account/spending", "Read how many tokens you have spent, and your cap", s.spending)
	post(api, "set-cap", "/v1/account/cap", "Cap the tokens that you spend in a day or a month", slack, s.setCap)
}

func (s *server) spending(ctx context.Context, _ *struct{}) (*client.Spending, error) {
	who, err := s.enrolled(ctx)
	if err != nil {
		return nil, err
	}
	if record.HolderKey(who.app) != nil {
		return nil, refuse(http.StatusForbidden, "application", "a holder has no bill; the policy's owner pays for its questions")
	}
	var spent accounts.Spending
	s.backend.Read(func(h *hall.Hall) { spent = h.Books().Spending(who.app) })
	shown := &client.Spending{
		Today: client.TokensOf(spent.Today), Month: client.TokensOf(spent.Month), LastMonth: client.TokensOf(spent.LastMonth),
		Total: client.TokensOf(spent.Always), Cap: client.Cap(spent.Cap),
	}
	if spent.Until != 0 {
		shown.CappedUntil = instant(spent.Until)
	}
	return shown, nil
}

type capInput struct {
	Keyed
	Body client.Cap
}

func (s *server) setCap(ctx context.Context, in *capInput) (*client.Acknowledgement, error) {
	body, _ := json.Marshal(in.Body) // Numbers always encode.
	return s.acknowledgeOnce(ctx, in.Keyed, &record.Request{Kind: record.SetCap, Body: body})
}
