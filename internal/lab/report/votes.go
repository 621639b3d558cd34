package report

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

// Score adds to a summary what its question's record shows, given the wall time of the scenario's
// start. It grades the record's answer and not the client's, since a cheater can be paid
// on a question that its client gave up on. The checker compares the two.
func (s *Summary) Score(t *traffic.Traffic, asked traffic.Question, q *certificate.Question, start time.Time, ended time.Duration) {
	s.Votes = votesOf(q)
	if len(q.Rounds) == 0 {
		return
	}
	lastBallot := between(asked.At, time.UnixMilli(q.Rounds[len(q.Rounds)-1].Decided.Unix).Sub(start), ended)
	if len(q.Appeals) > 0 {
		s.AppealHeard = lastBallot
	}
	if outcome := q.Outcome(); outcome != nil && q.Status == certificate.Final {
		s.Position, s.Award, s.Paid = q.Position, outcome.Ruling.Award, q.Paid
		s.Grade = t.Grade(asked, check.FinalOf(q), lastBallot)
	}
}

func votesOf(q *certificate.Question) (votes Votes) {
	text := fmt.Append(make([]byte, 0, 1024), q.ID, q.Status, q.Reason, q.Position, q.Paid)
	for i := range q.Rounds {
		r := &q.Rounds[i]
		round := Round{Hearing: uint64(r.Hearing.ID), Seats: len(r.Hearing.Seats)}
		for _, w := range r.Wordings {
			round.Seats = max(round.Seats, len(w.Hearing.Seats)) // the same draw, and so the same seats
		}
		votes.Rounds = append(votes.Rounds, round)
		text = append(append(text, byte(r.Count.Verdict)), r.Answer...)
		for seat := range r.Hearing.Seats {
			text = append(binary.BigEndian.AppendUint16(text, uint16(r.Hearing.Seats[seat].Validator)), r.Hearing.Vote(seat)...)
		}
	}
	sum := sha256.Sum256(text)
	votes.Digest = [len(votes.Digest)]byte(sum[:])
	if q.Status.Ended() {
		votes.Phases = divide(q)
	}
	return votes
}

// between holds a last ballot's time between a question's sending and its end, if
// that is known. The time is a block's: that of the vote on the block before, by the
// validators' clocks. If most of those are ahead, it would excuse an answer that came true later.
func between(sent, lastBallot, ended time.Duration) time.Duration {
	if ended > 0 {
		lastBallot = min(lastBallot, ended)
	}
	return max(sent, lastBallot)
}

// divide gives each moment to the first phase that was holding the question then.
// It uses the blocks' times, since the network's own clock would hide a halt of the log.
func divide(q *certificate.Question) (spent [len(phaseNames)]time.Duration) {
	at := q.Asked.Unix
	until := func(phase int, end int64) {
		end = min(end, q.Ended.Unix)
		if end > at {
			spent[phase], at = spent[phase]+time.Duration(end-at)*time.Millisecond, end
		}
	}
	for i := range q.Rounds {
		switch r := &q.Rounds[i]; {
		case r.Appeal > 0:
			until(window, q.Appeals[r.Appeal-1].Filed.Unix)
			until(hearing, r.Decided.Unix)
		case r.Count.Verdict == certificate.Repeated:
			until(retrying, r.Decided.Unix)
		default:
			until(voting, r.Decided.Unix)
		}
	}
	until(window, q.LatestWindow().Unix+q.Limits.Window.Milliseconds())
	until(queueing, q.Ended.Unix)
	return spent
}
