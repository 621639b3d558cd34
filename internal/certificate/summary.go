package certificate

import (
	"strings"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Result summarises an ended question, given the digest of its encoding.
func (q *Question) Result(encoded record.Digest) record.Result {
	result := record.Result{
		Question: q.ID, Request: q.Request, Contract: q.Contract, Final: q.Status == Final,
		Reason: q.Reason, Position: q.Position, Paid: q.Paid, Rounds: len(q.Rounds), Record: encoded,
		Asked: q.Submission, Bound: q.Bound, Owner: q.Owner, AskedAt: q.Asked.Unix, EndedAt: q.Ended.Unix, Cause: q.Cause.String(), Tokens: q.Tokens,
	}
	if outcome := q.Outcome(); result.Final {
		result.Answer, result.Ranges, result.Award = outcome.Answer, outcome.Ranges, outcome.Ruling.Award
		result.Note = strings.Trim(outcome.Ruling.Note+","+q.Note, ",")
	}
	return result
}

func (s Status) String() string {
	return [...]string{"pending", "accepted", "final", "undetermined"}[s]
}

func (s Side) String() string { return [...]string{"payer", "claimant"}[s] }

func (c Cause) String() string {
	return [...]string{"", "disagreement", "contract_failed", "fault"}[c]
}

func (r AppealResult) String() string { return [...]string{"open", "lost", "won", "lapsed"}[r] }

func (v Verdict) String() string {
	return [...]string{"open", "passed", "split", "short", "repeated"}[v]
}
