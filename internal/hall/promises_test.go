package hall_test

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// promises checks what must hold after every block, whatever was in it.
type promises struct {
	cfg   hall.Config
	seen  map[record.QuestionID]*hall.Question
	open  map[*hall.Question]progress
	final map[string]uint64 // the last position to become final, by contract
}

type progress struct {
	status   hall.Status
	position uint64
}

func newPromises(cfg hall.Config) promises {
	return promises{
		cfg: cfg, seen: make(map[record.QuestionID]*hall.Question),
		open: make(map[*hall.Question]progress), final: make(map[string]uint64),
	}
}

// watch reports whether q is new.
func (p *promises) watch(q *hall.Question) bool {
	if p.seen[q.ID] != nil {
		return false
	}
	p.seen[q.ID], p.open[q] = q, progress{}
	return true
}

func (p *promises) check(h *hall.Hall, effects hall.Effects) error {
	for q, was := range p.open {
		if q.Status < was.status || was.position != 0 && q.Position != was.position {
			return fmt.Errorf("%s went from %+v to %v at position %d", q.ID, was, q.Status, q.Position)
		}
		p.open[q] = progress{q.Status, q.Position}
	}
	for _, q := range effects.Ended {
		if _, open := p.open[q]; !open {
			return fmt.Errorf("%s ended twice", q.ID)
		}
		delete(p.open, q)
		if err := p.checkEnded(q); err != nil {
			return fmt.Errorf("%s: %w", q.ID, err)
		}
	}
	if h.Open() != len(p.open) {
		return fmt.Errorf("%d questions were acknowledged and have not ended, and the hall holds %d", len(p.open), h.Open())
	}
	if h.Bench.Len() > ballot.Liars(p.cfg.Size()) {
		return fmt.Errorf("%d validators are benched", h.Bench.Len())
	}
	return nil
}

func (p *promises) checkEnded(q *hall.Question) error {
	if len(q.Rounds) > p.cfg.MaxRounds {
		return fmt.Errorf("it took %d rounds", len(q.Rounds))
	}
	for _, r := range q.Rounds {
		for _, b := range r.Ballots {
			if err := p.checkBallot(r, b); err != nil {
				return fmt.Errorf("%v %d: %w", b.Kind, b.ID, err)
			}
		}
	}
	if q.Status == hall.Undetermined {
		if q.Reason == "" || q.Paid != 0 {
			return fmt.Errorf("undetermined, with reason %q and %d paid", q.Reason, q.Paid)
		}
		return nil
	}
	r := lastRound(q)
	passed := func(kind hall.BallotKind) bool {
		return slices.ContainsFunc(r.Ballots, func(b *hall.Ballot) bool { return b.Kind == kind && b.Verdict == ballot.Passed })
	}
	switch {
	case q.Position <= p.final[q.Contract]:
		return fmt.Errorf("position %d became final after %d", q.Position, p.final[q.Contract])
	case q.Outcome() != r.Proposal || !passed(hall.CommitteeBallot):
		return errors.New("final, though its committee did not pass it")
	case slices.ContainsFunc(r.Ballots, func(b *hall.Ballot) bool { return b.Verdict != ballot.Passed && b.Verdict != ballot.Split }):
		return errors.New("final, though a ballot did not let it stand")
	case q.Paid > r.Proposal.Award || q.Paid > 0 && p.cfg.Rules.Audit && !passed(hall.AuditBallot):
		return fmt.Errorf("paid %d without an audit, or over its award", q.Paid)
	case p.cfg.MaxAppeals > 0 && q.Ended.Clock < r.Accepted.Clock+p.cfg.AppealWindow && len(r.Appeals) < p.cfg.MaxAppeals:
		return errors.New("final before its window closed")
	}
	p.final[q.Contract] = q.Position
	return nil
}

// checkBallot recounts a ballot from its seats alone.
func (p *promises) checkBallot(r *hall.Round, b *hall.Ballot) error {
	seated := map[record.Validator]bool{r.Leader: true}
	agree, dissent := 0, 0
	for i, seat := range b.Seats {
		if seated[seat.Validator] {
			return fmt.Errorf("validator %d leads and sits, or sits twice", seat.Validator)
		}
		seated[seat.Validator] = true
		if seat.Vote == 0 {
			continue
		}
		if seat.Closed == 0 || seat.Closed < seat.Committed || seat.Revealed <= seat.Closed ||
			seat.Commitment != record.CommitmentFor(b.ID, r.Proposal.Digest(), seat.Validator, seat.Vote, seat.Salt) {
			return fmt.Errorf("seat %d did not commit and then reveal", i+1)
		}
		if i < b.Rung && seat.Vote == record.Agree {
			agree++
		} else if i < b.Rung {
			dissent++
		}
	}
	rung := b.Ladder.At(b.Rung)
	switch {
	case isOpen(b):
		return errors.New("still open")
	case b.Verdict == ballot.Passed && (rung.Pass == 0 || agree < rung.Pass || 2*agree <= b.Rung):
		return fmt.Errorf("passed with %d agreeing at %+v", agree, rung)
	case b.Verdict == ballot.Split && b.Kind == hall.AppealBallot && p.cfg.Rules.Climb && rung == b.Ladder.Top() && b.Rung-agree >= rung.Fall:
		return fmt.Errorf("let its outcome stand with %d agreeing at %+v", agree, rung)
	case b.Verdict == ballot.Fell && (rung.Fall == 0 || dissent < rung.Fall || 2*dissent <= b.Rung):
		return fmt.Errorf("fell with %d dissenting at %+v", dissent, rung)
	}
	return nil
}
