package certificate

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/prefetch"
)

// A record is a dozen small pieces of memory, made at different times, and is cold whenever it is encoded. So these fetch
// those of a group of questions, one depth of pointers at a time. Nothing here changes any outcome.

// FetchSummaries fetches what it takes to say how each question stands.
func FetchSummaries(group []*Question) {
	for _, q := range group {
		prefetch.Value(q)
	}
	for _, q := range group {
		prefetch.Text(q.Contract)
		prefetch.Text(q.Submission.Key)
		prefetch.List(q.Submission.Args)
		prefetch.List(q.Rounds)
	}
	for _, q := range group {
		if outcome := q.Outcome(); outcome != nil {
			prefetch.List(outcome.Answer)
			prefetch.List(outcome.Ranges)
		}
	}
}

// FetchHearings fetches the rest of their records.
func FetchHearings(group []*Question) {
	hearings := make([]*Hearing, 0, 2*prefetch.Group)
	for _, q := range group {
		prefetch.List(q.Basis.Versions)
		for place := range q.hearings {
			hearings = append(hearings, *place)
		}
	}
	for _, h := range hearings {
		prefetch.Value(h)
	}
	hearings = slices.DeleteFunc(hearings, func(h *Hearing) bool { return h.encoded != nil && h.encoded.isUsed.Load() })
	for _, h := range hearings {
		prefetch.List(h.Seats[:min(len(h.Seats), 4)])
		prefetch.List(h.Votes)
		prefetch.List(h.Accounts)
	}
	for _, h := range hearings {
		for _, vote := range h.Votes[:min(len(h.Votes), 1)] {
			prefetch.List(vote)
		}
		for _, a := range h.Accounts {
			prefetch.Value(a.Explanation)
		}
	}
	for _, h := range hearings {
		for _, a := range h.Accounts {
			prefetch.List(a.Explanation.Wording)
			prefetch.List(a.Explanation.Evidence)
		}
	}
	for _, h := range hearings {
		for _, a := range h.Accounts {
			for i := range a.Explanation.Evidence {
				prefetch.Text(a.Explanation.Evidence[i].Passage)
			}
		}
	}
}
