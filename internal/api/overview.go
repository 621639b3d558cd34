package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	overviewKeeps = time.Second
	oldestShown   = 10
	latestShown   = 100
)

// An overviewCache lets any number of readers cost a node one visit to its
// open questions a second.
type overviewCache struct {
	mu    sync.Mutex
	taken time.Time
	last  *client.Overview
}

// overview, like status, never waits for the log.
func (s *server) overview(ctx context.Context, _ *struct{}) (*client.Overview, error) {
	cache := &s.overviews
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if time.Since(cache.taken) < overviewKeeps {
		return cache.last, nil
	}
	status, err := s.status(ctx, nil)
	if err != nil {
		return nil, err
	}
	o := &client.Overview{Node: *status, BacklogS: s.backend.Health().Backlog.Seconds()}
	s.backend.Read(func(h *hall.Hall) {
		census, pulse := h.Census(oldestShown), h.Pulse()
		o.Pending, o.Accepted, o.Disputed = census.Pending, census.Accepted, census.Disputed
		o.Benched, o.Absent, o.Seats = pulse.Benched, pulse.Absent, pulse.Seats
		o.Oldest, o.Disputes = glanceAtOpen(h, census.Oldest), glanceAtOpen(h, census.Disputes)
	})
	if o.Latest, err = s.glanceAtLatest(status.Ended); err != nil {
		return nil, err
	}
	cache.taken, cache.last = time.Now(), o
	return o, nil
}

func glanceAtOpen(h *hall.Hall, questions []*hall.Question) []client.Glance {
	glances := make([]client.Glance, len(questions))
	for i, q := range questions {
		glances[i] = glance(view.Question(q), q.Asked, h.Now())
	}
	return glances
}

func (s *server) glanceAtLatest(lastSeq uint64) ([]client.Glance, error) {
	archived, err := s.backend.History(lastSeq-min(lastSeq, latestShown), latestShown)
	if err != nil {
		return nil, unsure(err)
	}
	glances := []client.Glance{}
	for _, ended := range slices.Backward(archived) {
		seen, err := unarchive(&ended, false)
		if err != nil {
			return nil, err
		}
		seen.question.Proof = nil
		var q hall.Question
		if record.Decode(ended.Encoded, &q) != nil { // It has expired.
			glances = append(glances, client.Glance{Question: seen.question})
			continue
		}
		glances = append(glances, glance(seen.question, q.Asked, q.Ended))
	}
	return glances, nil
}

func glance(q client.Question, asked, until hall.Moment) client.Glance {
	return client.Glance{Question: q, Asked: time.UnixMilli(asked.Unix).UTC(), WaitS: (until.Clock - asked.Clock).Seconds()}
}
