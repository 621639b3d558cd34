package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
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
		if s.honest(node.Index) {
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

// examineRecords checks the record of each of this shard's questions, and completes their summaries.
func (s *shard) examineRecords(ctx context.Context, askers []*asker) []report.Summary {
	ctx, cancel := context.WithTimeout(ctx, RecoveryLimit+time.Duration(len(askers))*5*time.Millisecond)
	defer cancel()
	summaries := make([]report.Summary, len(askers))
	ids := make([]string, len(askers))
	for i, a := range askers {
		summaries[i], ids[i] = a.summary, a.id
	}
	var writing sync.Mutex
	witness := check.Witness{Record: s.witness(ctx).Record, Now: s.now}
	err := s.checker.ReadRecords(ctx, witness, ids, func(i int, r *client.Record) error {
		s.score(&summaries[i], askers[i], r)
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

// score grades the record's answer and not the client's, since a cheater can
// be paid on a question that its client gave up on. The checker compares the two.
func (s *shard) score(summary *report.Summary, a *asker, r *client.Record) {
	var lastBallot time.Time
	summary.Votes, lastBallot = report.VotesOf(r, s.Scenario.Cluster.AppealWindow)
	if r.Status != client.Final || r.Standing < 1 || r.Standing > len(r.Rounds) {
		return
	}
	if p := r.Rounds[r.Standing-1].Proposal; p != nil {
		summary.Award, summary.Paid = p.Award, r.Paid
		summary.Grade = s.traffic.Grade(a.Question, traffic.Final{Answer: p.AnswerBytes, Award: p.Award}, report.Between(a.At, lastBallot.Sub(s.start), summary.Ended))
	}
}
