package api

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	overviewKeeps = time.Second
	overviewWaits = 2 * time.Second // to be sure of its open questions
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

// overview, like status, is served on a halted log too.
// Its counts are the whole network's, and its lists hold what the reader may see.
func (s *server) overview(ctx context.Context, _ *struct{}) (*client.Overview, error) {
	who, err := s.reader(ctx)
	if err != nil {
		return nil, err
	}
	whole, err := s.wholeOverview(ctx)
	if err != nil {
		return nil, err
	}
	o := *whole
	if len(o.Latest) > 0 && heedLostRights(ctx) != nil { // The counts are nobody's secret.
		o.Latest = []client.Glance{}
	}
	for _, list := range []*[]client.Glance{&o.Oldest, &o.Disputes, &o.Latest} {
		*list = slices.DeleteFunc(slices.Clone(*list), func(g client.Glance) bool { return !who.sees(&g.Question) })
	}
	if len(o.Oldest)+len(o.Disputes) > 0 {
		s.refresh(ctx, who, &o)
	}
	return &o, nil
}

// refresh shows an overview's open questions as they are now, and leaves them out
// if this node cannot be sure of that. A status must not go backward here either.
func (s *server) refresh(ctx context.Context, who *reader, o *client.Overview) {
	ctx, cancel := context.WithTimeout(ctx, overviewWaits)
	defer cancel()
	oldest, disputes := o.Oldest, o.Disputes
	o.Oldest, o.Disputes = []client.Glance{}, []client.Glance{}
	if s.sync(ctx) != nil {
		return
	}
	s.backend.Read(func(h *hall.Hall) {
		again := func(old client.Glance) (_ client.Glance, open bool) {
			id, _ := record.ParseQuestionID(old.ID) // It was written here.
			q := h.Question(id)
			if q == nil || !who.seesQuestionIn(h, old.Contract, old.Owner, old.App) {
				return old, false
			}
			return glance(view.Question(h, q), time.UnixMilli(h.Now().Unix)), true
		}
		for _, old := range oldest {
			if g, open := again(old); open {
				o.Oldest = append(o.Oldest, g)
			}
		}
		for _, old := range disputes {
			if g, open := again(old); open && g.Disputed {
				o.Disputes = append(o.Disputes, g)
			}
		}
	})
}

func (s *server) wholeOverview(ctx context.Context) (*client.Overview, error) {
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
		census, pulse := h.Census(), h.Pulse()
		o.Pending, o.Accepted, o.Disputed, o.Parked = census.Pending, census.Accepted-census.Disputed, census.Disputed, census.Parked
		o.Benched, o.Absent, o.Hearings = pulse.Benched, pulse.Absent, pulse.Hearings
		o.Oldest, o.Disputes = glanceAtOldest(h, func(*certificate.Question) bool { return true }), glanceAtOldest(h, (*certificate.Question).Disputed)
	})
	if o.Latest, err = s.glanceAtLatest(status.Ended); err != nil {
		return nil, err
	}
	cache.taken, cache.last = time.Now(), o
	return o, nil
}

// glanceAtOldest looks only at the questions that are in memory.
func glanceAtOldest(h *hall.Hall, wanted func(*certificate.Question) bool) []client.Glance {
	oldest := least[*certificate.Question]{n: oldestShown, compare: func(a, b *certificate.Question) int {
		return cmp.Or(cmp.Compare(a.Asked.Height, b.Asked.Height), bytes.Compare(a.ID[:], b.ID[:]))
	}}
	for q := range h.InMemory {
		if !q.Limits.Check && wanted(q) && oldest.wants(q) {
			oldest.offer(q)
		}
	}
	glances := []client.Glance{}
	for _, q := range oldest.sorted() {
		glances = append(glances, glance(view.Question(h, h.Question(q.ID)), time.UnixMilli(h.Now().Unix)))
	}
	return glances
}

func (s *server) glanceAtLatest(lastSeq uint64) ([]client.Glance, error) {
	after, found := lastSeq, 0
	err := s.backend.Before("", lastSeq+1, func(seq uint64, _ *record.Result) bool { // A recovery leaves a gap in the numbers.
		after, found = seq-1, found+1
		return found < latestShown
	})
	if err != nil {
		return nil, unsure(err)
	}
	archived, err := s.backend.History(after, found, false)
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
		glances = append(glances, glance(seen.question, seen.question.EndedAt))
	}
	return glances, nil
}

func glance(q client.Question, until time.Time) client.Glance {
	return client.Glance{Question: q, WaitS: until.Sub(q.AskedAt).Seconds()}
}
