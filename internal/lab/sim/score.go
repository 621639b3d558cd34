package sim

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

// A scorer checks and grades questions as they end, so that their vote records need not be kept.
type scorer struct {
	*stage
	setup     check.Setup
	checker   *check.Checker
	history   *check.History
	diagnosis *diagnosis // nil unless it was asked for
}

func newScorer(s *stage, config hall.Config, o Options) *scorer {
	setup := check.SetupFor(s.scenario, s.traffic, s.rules.Name, config.MaxRounds)
	sc := &scorer{stage: s, setup: setup, checker: check.New(setup), history: o.History}
	if o.Explain != nil {
		sc.diagnosis = newDiagnosis(s, o.Slowest)
	}
	return sc
}

// jobs returns the work of scoring one turn, in parts that may run side by side.
func (s *scorer) jobs(events []check.Event, dossiers []dossier) []job {
	jobs := []job{func(answers) {
		for _, event := range events {
			s.history.Add(event)
			s.checker.Observe(event)
		}
	}}
	if s.diagnosis != nil {
		jobs = append(jobs, func(answers) { s.diagnosis.add(dossiers) })
	}
	for some := range slices.Chunk(dossiers, 64) {
		jobs = append(jobs, func(answers) {
			for _, d := range some {
				s.score(d)
			}
		})
	}
	return jobs
}

func (s *scorer) score(d dossier) {
	public := view.Record(d.record)
	s.checker.Record(public)
	votes, lastBallot := report.VotesOf(public, s.scenario.Cluster.AppealWindow)
	d.summary.Votes = votes
	if d.record.Status == hall.Final {
		outcome := d.record.Outcome()
		d.summary.Award, d.summary.Paid = outcome.Award, d.record.Paid
		d.summary.Grade = s.traffic.Grade(d.Question, traffic.Final{Answer: outcome.Answer, Award: outcome.Award}, report.Between(d.At, lastBallot.Sub(epoch), d.endedAt))
	}
}

func (s *scorer) verdict() check.Verdict { return check.Conclude(s.setup, s.checker.Findings()) }
