package api

import (
	"context"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/hall"
)

func (s *server) followUps(ctx context.Context, in *QuestionPath) (*client.FollowUps, error) {
	if err := s.sync(ctx); err != nil {
		return nil, err
	}
	seen, err := s.read(ctx, *in, wish{fresh: true})
	if err != nil {
		return nil, err
	}
	return new(s.followUpsOf(&seen.question)), nil
}

func (s *server) followUpsOf(q *client.Question) (found client.FollowUps) {
	s.backend.Read(func(h *hall.Hall) { found = client.FollowUps(h.Books().FollowUps(q.ID)) })
	return found
}

// passesUnresolved is the part of a filter that needs the books.
func (l *listing) passesUnresolved(q *client.Question) bool {
	if !l.Unresolved {
		return true
	}
	return q.Status == client.Undetermined && l.who.server.followUpsOf(q).Unresolved
}
