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

// rulingOn reports whether an unresolved claim awaits a ruling, and returns the one that it has had, or nil.
func (r *reader) rulingOn(q *client.Question) (awaits bool, _ *client.Question, _ error) {
	var claim *accounts.Unresolved
	r.server.backend.Read(func(h *hall.Hall) { claim = unresolved(h, q) })
	if claim == nil || awaitsRuling(claim) {
		return claim != nil, nil, nil
	}
	ruling, err := r.server.look(claim.Ruling, false)
	if err != nil {
		return false, nil, err
	}
	return false, &ruling.question, nil
}

// resolves reports whether a ruling has resolved its claim, or may yet. One that has ended unresolved, for any cause, has not.
func resolves(ruling *client.Question) bool {
	return ruling != nil && (!ruling.Status.Ended() || ruling.Outcome != client.OutcomeUnresolved)
}
