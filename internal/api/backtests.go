package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/backtest"
)

const backtestsPath = "/v1/backtests"

func (s *server) routeBacktests(api huma.API) {
	huma.Register(api, huma.Operation{
		OperationID: "backtest", Method: http.MethodPost, Path: backtestsPath,
		Summary: "Work out what a book would have been paid over saved history", MaxBodyBytes: client.MaxBacktestBytes, Security: writers,
	}, replying(s.backtest))
}

// oversizeBacktest refuses a request unread, and says what to do instead. It returns nil for any other.
func oversizeBacktest(r *http.Request) *problem {
	if r.ContentLength < client.MaxBacktestBytes || r.URL.Path != backtestsPath {
		return nil
	}
	return refuse(http.StatusRequestEntityTooLarge, "body", "it must be under %d MiB; %v", client.MaxBacktestBytes>>20, backtest.ErrTooLarge)
}

func (s *server) backtest(ctx context.Context, in *struct{ Body client.Backtest }) (*client.BacktestReport, error) {
	if _, err := s.checker(ctx); err != nil {
		return nil, err
	} else if !visitOf(ctx).enrolled() {
		return nil, refuse(http.StatusForbidden, "header."+client.HeaderApp, "only an enrolled application may have a node run a back-test")
	}
	file, _, err := bookFile(in.Body.CSV, in.Body.File)
	if err != nil {
		return nil, err
	}
	next, err := takeTurn(ctx, s.backtestTurn)
	if err != nil {
		return nil, err
	}
	defer next()
	done, err := s.costly(ctx)
	if err != nil {
		return nil, err
	}
	defer done()

	report, err := backtest.Serve(ctx, &in.Body, file)
	switch {
	case ctx.Err() != nil:
		return nil, unsure(ctx.Err())
	case errors.Is(err, backtest.ErrTooLarge):
		return nil, refuse(http.StatusRequestEntityTooLarge, "body", "%v", err)
	case err != nil:
		return nil, refuse(http.StatusUnprocessableEntity, "body", "%v", err)
	}
	return report, nil
}
