package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/report"
)

// settle restarts the dead, and waits for questions that no client is waiting
// for: a refused one may still have reached the log.
func (s *shard) settle(ctx context.Context, deadline time.Time) {
	for _, node := range s.cluster.Nodes {
		if err := s.restart(node); err != nil {
			s.note("%v", err)
		}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	nodes := s.newClient(nil)
	var waiting sync.WaitGroup
	for _, node := range s.cluster.Nodes {
		if s.honest(node.Index) && !s.leaves(node.Index) {
			waiting.Go(func() {
				check.Retry(ctx, pollEvery, func() error { // what is still open at the deadline is for the checker to judge
					status, err := nodes.StatusAt(ctx, node.Index)
					if err == nil && status.CaughtUp && status.Open > 0 {
						err = fmt.Errorf("%d questions are open", status.Open)
					}
					if node.PID() == 0 {
						return nil
					}
					return err
				})
			})
		}
	}
	waiting.Wait()
}

// examineRecords checks the record of each of this shard's questions, and completes their summaries. It also checks those of some watches' claims, given with their payers.
func (s *shard) examineRecords(ctx context.Context, askers []*asker, claims map[string]string) []report.Summary {
	ctx, cancel := context.WithTimeout(ctx, RecoveryLimit+time.Duration(len(askers)+len(claims))*5*time.Millisecond)
	defer cancel()
	summaries := summariesOf(askers)
	ids, owners := make([]string, len(askers)), maps.Clone(claims)
	for i, a := range askers {
		ids[i], owners[a.id] = a.id, a.Policy.Owner
	}
	var writing sync.Mutex
	fetcher, payers, first := &check.Fetcher{Lean: true}, s.payerClients(s.trusting, nil), s.nearest(ctx)
	witness := check.Witness{Now: s.now, Height: s.height, Record: func(ctx context.Context, id string) (*dossier.Dossier, error) {
		return fetcher.FetchWith(ctx, payers[owners[id]].From(first), id)
	}}
	err := s.checker.ReadRecords(ctx, witness, slices.AppendSeq(ids, maps.Keys(claims)), func(i int, r *dossier.Dossier, q *certificate.Question) error {
		if i < len(askers) && q.Status.Ended() {
			summaries[i].Score(s.traffic, askers[i].Question, q, s.start, summaries[i].Ended)
			s.write(func(b *logbook) { b.Replacement.count(q, s.founders(), s.start) })
		}
		if s.Records == nil {
			return nil
		}
		writing.Lock()
		defer writing.Unlock()
		return json.NewEncoder(s.Records).Encode(r)
	})
	if err != nil {
		s.note("some vote records could not be read or saved: %v", err)
	}
	return summaries
}

// summariesOf returns what each client saw of its question.
func summariesOf(askers []*asker) []report.Summary {
	summaries := make([]report.Summary, len(askers))
	for i, a := range askers {
		summaries[i] = a.summary
	}
	return summaries
}

// height returns one that an honest node of this shard has reached, or 0.
func (s *shard) height(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, heightLimit)
	defer cancel()
	var highest uint64
	nodes := s.newClient(nil)
	for _, node := range s.cluster.Nodes {
		if !s.honest(node.Index) {
			continue
		}
		if status, err := nodes.StatusAt(ctx, node.Index); err == nil {
			highest = max(highest, status.Height)
		}
	}
	return highest
}

const heightLimit = 5 * time.Second
