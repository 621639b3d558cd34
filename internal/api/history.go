package api

import (
	"context"

	"github.com/tallyhall/tallyhall/client"
)

// historyAtOnce is how many results are read from the archive at a time. A page may have room for few.
const historyAtOnce = 64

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
	if err := heedLostRights(ctx); err != nil {
		return nil, err
	}
	done, err := s.costly(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	page, size := &client.Page{Ended: []client.Entry{}, Next: in.After}, 0
	for left := in.Limit; left > 0; left -= historyAtOnce {
		archived, err := resultsAfter(s.backend, page.Next, min(left, historyAtOnce), client.Detail(in.Detail) == client.Records)
		if err != nil {
			return nil, unreadable("query.after", err)
		}
		for _, ended := range archived {
			entry, err := s.entry(who, &ended, client.Detail(in.Detail))
			if err != nil {
				return nil, err
			}
			page.Next = ended.Seq
			if entry != nil {
				page.Ended, size = append(page.Ended, *entry), size+sizeOf(&entry.Question)+len(ended.Encoded)
			}
			if size > maxPageBytes {
				return page, nil
			}
		}
		if len(archived) < historyAtOnce {
			break
		}
	}
	return page, nil
}

// entry shows an ended question, or is nil if the reader may not see it.
func (s *server) entry(who *reader, ended *Ended, detail client.Detail) (*client.Entry, error) {
	seen, err := unarchive(ended, detail == client.Records)
	if err != nil || !who.sees(&seen.question) {
		return nil, err
	}
	entry := &client.Entry{Seq: ended.Seq, Question: seen.question}
	if detail == client.Results {
		entry.Question.Proof, entry.Question.Quotes = nil, nil
	}
	if seen.record != nil {
		entry.Record, err = s.showRecord(seen.record)
	}
	return entry, err
}
