package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

type recordInput struct {
	QuestionPath
	Encoded bool `query:"encoded" doc:"Add the bytes that an ended question's record_digest covers, and those of its hearings."`
}

func (s *server) record(ctx context.Context, in *recordInput) (*client.Record, error) {
	seen, err := s.read(ctx, in.QuestionPath, readOptions{record: true})
	if err != nil {
		return nil, err
	}
	if seen.record == nil {
		return nil, refuse(http.StatusGone, "path.id", "this node no longer keeps the votes on %s; its result and proof are kept for good, and another node may keep votes for longer", in.ID)
	}
	asked, err := s.caseOf(seen.record)
	if err != nil {
		return nil, err
	}
	shown := view.Record(seen.record, asked)
	shown.Summary = view.Summary(shown, asked, seen.record.Edition, seen.record.Submission.Links, seen.question.Currency)
	if in.Encoded {
		shown.Encoded, shown.EncodedHearings = dossier.Cut(seen.encoded)
	}
	return shown, nil
}

func (s *server) export(ctx context.Context, in *QuestionPath) (*dossier.Dossier, error) {
	seen, err := s.read(ctx, *in, readOptions{record: true, terms: true})
	switch {
	case err != nil:
		return nil, err
	case seen.stage != sealed:
		return nil, refuse(http.StatusConflict, "path.id", "question %s is still %s; export it once it has ended", in.ID, seen.question.Status).coded(client.CodeNotEnded)
	case seen.record == nil:
		return nil, refuse(http.StatusGone, "path.id", "this node no longer keeps the votes on %s; another node may keep them for longer", in.ID)
	}
	asked, err := s.caseOf(seen.record)
	if err != nil {
		return nil, err
	}
	var grounds dossier.Grounds
	s.backend.Read(func(h *hall.Hall) { grounds = dossier.GroundsOf(h, seen.record) })
	var seals []client.Proof
	for _, height := range dossier.SealsNeeded(seen.record) {
		proof, err := s.backend.SealAt(height)
		if proof == nil {
			return nil, unsure(cmp.Or(err, fmt.Errorf("it lacks the seal of height %d", height)))
		}
		seals = append(seals, *proof)
	}
	d := dossier.New(seen.question.Proof, seen.record, seen.encoded, asked, grounds, seals)
	s.addTranscripts(ctx, d, seen.record)
	return d, nil
}

// addTranscripts adds those that can be found in time. The rest of the file is worth having without them.
func (s *server) addTranscripts(ctx context.Context, d *dossier.Dossier, q *certificate.Question) {
	if s.cfg.Transcript == nil {
		return
	}
	const most = 16 // of those that differ; each may be half a megabyte
	var digests []record.TranscriptDigest
	keepers := map[record.TranscriptDigest][]record.Validator{}
	for c := range q.Citations() {
		if keepers[c.Digest] == nil {
			digests = append(digests, c.Digest)
		}
		keepers[c.Digest] = d.RosterOf(c.Hearing.Draw.Epoch).AppendKeepers(keepers[c.Digest], c.Validator)
	}
	ctx, cancel := context.WithTimeout(ctx, syncLimit)
	defer cancel()
	found := make([]*record.Transcript, min(len(digests), most))
	var finding sync.WaitGroup
	for i, digest := range digests[len(digests)-len(found):] {
		finding.Go(func() { found[i] = s.cfg.Transcript(ctx, digest, keepers[digest]) })
	}
	finding.Wait()
	for _, t := range found {
		if t != nil {
			d.Add((*dossier.Shown)(t))
		}
	}
}

func (s *server) showRecord(q *certificate.Question) (*client.Record, error) {
	asked, err := s.caseOf(q)
	if err != nil {
		return nil, err
	}
	return view.Record(q, asked), nil
}

// caseOf returns a question under the terms that it was asked on.
func (s *server) caseOf(q *certificate.Question) (asked *contract.Case, _ error) {
	s.backend.Read(func(h *hall.Hall) {
		if h.Now().Height >= q.Ended.Height { // Just after a restart, the archive is ahead of the hall.
			asked = h.Case(q)
		}
	})
	if asked == nil {
		return nil, unsure(errCatchingUp)
	}
	return asked, nil
}
