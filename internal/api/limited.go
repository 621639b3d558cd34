package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/tallyhall/tallyhall/client"
)

// limitedRoutes are those that show a contract or a question only if a [reader] sees it, and nothing else of its
// application's. A key with a [record.Limit] is refused at any other that looks at credentials, and so at a new one.
var limitedRoutes = []string{
	"GET /v1/account", "GET /v1/overview", "GET /v1/search", "GET /v1/dissents",
	"GET /v1/contracts", "GET /v1/contracts/{id}", "GET /v1/contracts/{id}/history", "GET /v1/contracts/{id}/questions",
	"GET /v1/questions", "GET /v1/questions/totals", "GET /v1/questions/{id}", "GET /v1/questions/{id}/record", "GET /v1/questions/{id}/export",
	"GET /v1/questions/{id}/adjustment", "GET /v1/contracts/{id}/rights", "GET /v1/events", "GET /v1/events/page", "GET /v1/history",
}

// admitsLimited reports whether a key with a limit may make the request. A keeper that is asked by a peer has no visit.
func admitsLimited(ctx context.Context) bool {
	v, ok := ctx.Value(visitKey{}).(*visit)
	return ok && slices.Contains(limitedRoutes, v.route)
}

func beyondLimit(field string, who identity) *problem {
	const reason = "this token can only read the policies %s, with their questions and events; this needs one with no limit"
	return refuse(http.StatusForbidden, field, reason, who.key.Limit).coded(client.CodeInsufficientScope)
}
