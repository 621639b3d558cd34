package api

import (
	"context"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (s *server) adjustment(ctx context.Context, in *QuestionPath) (*client.Adjustment, error) {
	seen, err := s.read(ctx, *in, readOptions{terms: true})
	if err != nil {
		return nil, err
	}
	shown, q := new(client.Adjustment), &seen.question
	if q.IsOneOff() {
		return shown, nil
	}
	err = s.readContract(ctx, q.Contract, func(h *hall.Hall, c *accounts.Contract) {
		claim := unresolved(h, q)
		if shown.Adjuster, shown.Awaits = c.Adjuster, awaitsRuling(claim); claim == nil {
			return
		} else if !shown.Awaits {
			shown.Ruling = claim.Ruling.String()
		}
		if span := h.Books().SpanOf(c, claim); span != (contract.Span{}) {
			shown.BeganFrom, shown.BeganUntil, shown.Signed = time.Unix(span.First, 0).UTC(), time.Unix(span.Last, 0).UTC(), claim.Signed != contract.Span{}
		}
	})
	return shown, err
}

func unresolved(h *hall.Hall, q *client.Question) *accounts.Unresolved {
	id, _ := record.ParseQuestionID(q.ID) // It was written from one.
	return h.Books().Unresolved(q.Contract, id)
}

func awaitsRuling(claim *accounts.Unresolved) bool {
	return claim != nil && claim.Ruling == record.QuestionID{}
}

// isToRule reports whether an ended claim awaits the ruling of an adjuster that its policy has.
func (r *reader) isToRule(q *client.Question) (awaits bool) {
	if q.Outcome == client.OutcomeUnresolved {
		r.server.backend.Read(func(h *hall.Hall) {
			awaits = awaitsRuling(unresolved(h, q)) && h.Books().Peek(q.Contract).Adjuster != ""
		})
	}
	return awaits
}

// hasRuling reports whether an adjuster has taken an unresolved claim up. A ruling that has itself ended unresolved does not count.
func (r *reader) hasRuling(q *client.Question) (has bool) {
	r.server.backend.Read(func(h *hall.Hall) {
		claim := unresolved(h, q)
		has = claim != nil && !awaitsRuling(claim) && h.Books().Unresolved(q.Contract, claim.Ruling) == nil
	})
	return has
}
