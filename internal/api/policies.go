package api

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (s *server) routePolicies(api huma.API) {
	post(api, "amend", "/v1/contracts/{id}/amendments", "Amend a policy, from now on", record.MaxChange+slack, changing[client.Amendment](s, record.Amend))
	post(api, "renew", "/v1/contracts/{id}/renewals", "Renew a policy", record.MaxChange+slack, changing[client.Renewal](s, record.Renew))
	post(api, "cancel", "/v1/contracts/{id}/cancellations", "Cancel a policy, from now on", slack, changing[client.Cancellation](s, record.Cancel))
	get(api, "get-policy-history", "/v1/contracts/{id}/history", "Read every revision of a policy", s.policyHistory)
	s.routeMoves(api)
	s.routeAudits(api)
	s.routeTimesheets(api)
	s.routeWatches(api)
}

// A verbatim is documented and checked as a T, but keeps the bytes that the application signed.
type verbatim[T any] struct{ json.RawMessage }

func (verbatim[T]) Schema(registry huma.Registry) *huma.Schema {
	return registry.Schema(reflect.TypeFor[T](), true, "")
}

// ContractPath is the part of a path that names a contract.
type ContractPath struct {
	ID string `path:"id" maxLength:"128" example:"kessa-port" doc:"The contract."`
}

type changeInput[T any] struct {
	Keyed
	ContractPath
	Body verbatim[T]
}

// changing returns the handler of a write whose subject is a contract, and whose body is a T.
func changing[T any](s *server, kind record.Kind) func(context.Context, *changeInput[T]) (*client.Acknowledgement, error) {
	return func(ctx context.Context, in *changeInput[T]) (*client.Acknowledgement, error) {
		return s.acknowledgeOnce(ctx, in.Keyed, &record.Request{Kind: kind, Subject: in.ID, Body: compact(in.Body.RawMessage)})
	}
}

func (s *server) policyHistory(ctx context.Context, in *ContractPath) (*client.PolicyHistory, error) {
	var c *accounts.Contract
	var template *accounts.Template
	err := s.readContract(ctx, in.ID, func(h *hall.Hall, found *accounts.Contract) { c, template = found, h.Books().Template(found.Template) })
	if err != nil {
		return nil, err
	}
	history := new(client.PolicyHistory)
	for i, span := range c.Covers(template, len(c.History)) {
		r := &c.History[i]
		shown := client.Revision{Version: i + 1, Kind: r.Kind.String(), At: instant(r.At), From: instant(r.From)}
		if r.Kind == record.Create || r.Kind == record.Renew {
			shown.State = c.State(i)
		}
		if r.Kind != record.Cancel {
			shown.Until, shown.Params, shown.Terms = instant(r.Until), c.Params(i), c.Binding(template, i).Terms.String()
			shown.Original = originalParams(c, i)
		}
		if span.From < span.Until {
			shown.Covers = &client.Span{From: instant(span.From), Until: instant(span.Until)}
		}
		history.Revisions = append(history.Revisions, shown)
	}
	return history, nil
}

// originalParams returns a revision's under the edition that it was made in, or nil if that is the newest.
func originalParams(c *accounts.Contract, revision int) []byte {
	moves := slices.IndexFunc(c.Moves, func(m accounts.Move) bool { return revision < len(m.Params) })
	if moves < 0 {
		return nil
	}
	return c.Under(c.Edition(moves)).Params(revision)
}

// lapses returns the gaps between the spans that a policy's revisions cover.
func lapses(covers []accounts.Span) (gaps []client.Span) {
	covers = slices.DeleteFunc(covers, func(s accounts.Span) bool { return s.From >= s.Until })
	for i := 1; i < len(covers); i++ {
		if end := covers[i-1].Until; end < covers[i].From {
			gaps = append(gaps, client.Span{From: instant(end), Until: instant(covers[i].From)})
		}
	}
	return gaps
}

// instant reads Unix milliseconds. A time too far off to be written, as the end of endless cover is, is zero.
func instant(unix int64) time.Time {
	if unix > lastInstant {
		return time.Time{}
	}
	return time.UnixMilli(unix).UTC()
}

// showLife adds to a contract all that has to do with time.
func showLife(shown *client.Contract, books *accounts.Books, c *accounts.Contract) {
	template := books.Template(c.Template)
	shown.Status, shown.Version, shown.MadeAt = policyStatus(c, template, books.Now.Unix), len(c.History), instant(c.History[0].At)
	shown.Cover = client.Cover{From: instant(c.Start()), Until: instant(c.End())}
	shown.Lapses = lapses(c.Covers(template, len(c.History)))
	if c.Waiting > 0 {
		shown.Cover.Waiting, shown.CoversFrom = c.Waiting.String(), instant(c.CoversFrom(template))
	}
	shown.Holder, shown.Public, shown.Quarantined, shown.Owed = hex.EncodeToString(c.Holder), c.Public, books.Held(c.ID), c.Owed
	showMoves(shown, books, c)
	if w := books.WatchOf(c); w != nil {
		shown.Watch = new(showWatch(w))
	}
}

func policyStatus(c *accounts.Contract, template *accounts.Template, now int64) client.PolicyStatus {
	current := c.RevisionAt(now)
	r, span := &c.History[current], c.Covers(template, len(c.History))[current]
	switch {
	case now >= c.End() && c.IsCancelled():
		return client.PolicyCancelled
	case now >= c.End():
		return client.PolicyExpired
	case now < r.From || now >= r.Until:
		return client.PolicyUpcoming
	case now < span.From:
		return client.PolicyWaiting
	}
	return client.PolicyActive
}
