package report

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

// VotesOf sums up a vote record. It also returns when its last ballot was
// decided, which bounds the moments at which its answer may have been right.
func VotesOf(r *client.Record, appealWindow time.Duration) (votes Votes, lastBallot time.Time) {
	votes.Rounds, lastBallot = len(r.Rounds), r.Asked.Time
	text := fmt.Append(make([]byte, 0, 1024), r.ID, r.Status, r.Reason, r.Position, r.Paid)
	for i := range r.Rounds {
		round := &r.Rounds[i]
		votes.Seats++
		text = binary.BigEndian.AppendUint16(text, uint16(round.Leader))
		if round.Proposal != nil {
			text = fmt.Append(append(text, round.Proposal.AnswerBytes...), round.Proposal.Award)
		}
		for j := range round.Ballots {
			b := &round.Ballots[j]
			votes.Seats += len(b.Seats)
			text = append(append(text, b.Kind...), b.Verdict...)
			for k := range b.Seats {
				text = append(binary.BigEndian.AppendUint16(text, uint16(b.Seats[k].Validator)), b.Seats[k].Vote...)
			}
			if b.Decided.Time.After(lastBallot) {
				lastBallot = b.Decided.Time
			}
		}
	}
	sum := sha256.Sum256(text)
	votes.Digest = [len(votes.Digest)]byte(sum[:])
	if r.Status.Ended() && len(r.Rounds) > 0 {
		votes.Phases = divide(r, appealWindow, lastBallot)
	}
	return votes, lastBallot
}

// Between holds a last ballot's time between a question's sending and its end, if
// that is known. The time is a block's: that of the vote on the block before, by the
// validators' clocks. If most of those are ahead, it would excuse an answer that came true later.
func Between(sent, lastBallot, ended time.Duration) time.Duration {
	if ended > 0 {
		lastBallot = min(lastBallot, ended)
	}
	return max(sent, lastBallot)
}

// divide follows the last round, and gives each moment to the first phase that
// was holding the question then. It uses the blocks' times, since the hall's
// own clock would hide a halt of the log.
func divide(r *client.Record, appealWindow time.Duration, lastBallot time.Time) (spent [len(phaseNames)]time.Duration) {
	at, round := r.Asked.Time, &r.Rounds[len(r.Rounds)-1]
	until := func(phase int, end time.Time) {
		if end.After(r.Ended.Time) {
			end = r.Ended.Time
		}
		if end.After(at) {
			spent[phase] += end.Sub(at).Round(time.Millisecond)
			at = end
		}
	}
	if len(r.Rounds) > 1 {
		until(retrying, round.Began.Time)
	}
	if round.Proposal == nil {
		until(proposing, r.Ended.Time)
		return spent
	}
	until(proposing, round.Proposal.At.Time)
	if round.Accepted.IsZero() {
		until(voting, r.Ended.Time)
		return spent
	}
	until(voting, round.Accepted.Time)
	until(window, round.Accepted.Time.Add(appealWindow))
	until(hearing, lastBallot)
	for i := range round.Ballots {
		if b := &round.Ballots[i]; b.Kind == "appeal" {
			until(window, b.Decided.Time.Add(appealWindow))
		}
	}
	until(queueing, r.Ended.Time)
	return spent
}
