package api

import (
	"context"

	"github.com/tallyhall/tallyhall/client"
)

// maxPageBytes bounds the stored records, or the contracts, that go into one page.
const maxPageBytes = 4 << 20

type historyInput struct {
	After  uint64 `query:"after" maximum:"1000000000000000" doc:"The seq of the last question that you have."`
	Limit  int    `query:"limit" default:"100" minimum:"1" maximum:"5000" doc:"A page may be shorter, to keep it small."`
	Detail string `query:"detail" default:"proofs" enum:"results,proofs,records" doc:"results leaves out proofs; records adds every vote that this node still keeps."`
}

func (s *server) history(ctx context.Context, in *historyInput) (*client.Page, error) {
	if err := s.whole(); err != nil {
		return nil, err
	}
	who, err := s.reader(ctx)
	if err != nil {
		return nil, err
	}
	done, err := s.costly(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	detail := client.Detail(in.Detail)
	archived, err := s.backend.History(in.After, in.Limit, detail == client.Records)
	if err != nil {
		return nil, unsure(err)
	}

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
		page.Next = ended.Seq
		if !who.sees(&seen.question) {
			continue
		}
		entry := client.Entry{Seq: ended.Seq, Question: seen.question}
		if detail == client.Results {
			entry.Question.Proof = nil
		}
		if seen.record != nil {
			size += len(ended.Encoded)
			if entry.Record, err = s.showRecord(seen.record); err != nil {
				return nil, err
			}
		}
		page.Ended = append(page.Ended, entry)
	}
	return page, nil
}
