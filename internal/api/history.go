package api

import (
	"context"
	"slices"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/hall"
)

// maxPageBytes bounds the stored records, or the contracts, that go into one page.
const maxPageBytes = 4 << 20

type historyInput struct {
	After  uint64 `query:"after" doc:"The seq of the last question that you have."`
	Limit  int    `query:"limit" default:"100" minimum:"1" maximum:"5000" doc:"A page may be shorter, to keep it small."`
	Detail string `query:"detail" default:"proofs" enum:"results,proofs,records" doc:"results leaves out proofs; records adds every vote that this node still keeps."`
}

func (s *server) history(ctx context.Context, in *historyInput) (*client.Page, error) {
	if err := s.whole(); err != nil {
		return nil, err
	}
	done, err := s.costly(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	archived, err := s.backend.History(in.After, in.Limit)
	if err != nil {
		return nil, unsure(err)
	}

	detail := client.Detail(in.Detail)
	page := &client.Page{Ended: make([]client.Entry, 0, len(archived)), Next: in.After}
	size := 0
	for _, ended := range archived {
		if size > maxPageBytes {
			break
		}
		seen, err := unarchive(&ended, detail == client.Records)
		if err != nil {
			return nil, err
		}
		switch detail {
		case client.Results:
			seen.question.Proof = nil
		case client.Records:
			size += len(ended.Encoded)
		}
		page.Ended = append(page.Ended, client.Entry{Seq: ended.Seq, Question: seen.question, Record: seen.record})
		page.Next = ended.Seq
	}
	return page, nil
}

// entries returns some of the proved results that follow a seq.
func entries(backend Backend, after uint64) ([]client.Entry, error) {
	archived, err := backend.History(after, eventPage)
	if err != nil {
		return nil, err
	}
	page := make([]client.Entry, len(archived))
	for i, ended := range archived {
		seen, err := unarchive(&ended, false)
		if err != nil {
			return nil, err
		}
		page[i] = client.Entry{Seq: ended.Seq, Question: seen.question}
	}
	return page, nil
}

// Feed returns a node's history as webhooks follow it. A question concerns the
// applications that its contract names.
func Feed(backend Backend) webhook.Feed { return feed{backend} }

type feed struct{ backend Backend }

func (f feed) Next(ctx context.Context, app string, after uint64) (own []client.Entry, through uint64, err error) {
	sealed, stop := f.backend.WatchHistory()
	defer stop()
	for through = after; ctx.Err() == nil; {
		all, err := entries(f.backend, after)
		if err != nil {
			return nil, after, err
		}
		f.backend.Read(func(h *hall.Hall) {
			for _, entry := range all {
				c := h.Books().Contract(entry.Question.Contract)
				if c == nil {
					return // Just after a restart, the archive is ahead of the hall.
				}
				if through = entry.Seq; c.Owner == app || slices.Contains(c.Askers, app) || slices.Contains(c.Appellants, app) {
					own = append(own, entry)
				}
			}
		})
		if through > after {
			return own, through, nil
		}
		select {
		case <-sealed:
		case <-ctx.Done():
		}
	}
	return nil, after, ctx.Err()
}
