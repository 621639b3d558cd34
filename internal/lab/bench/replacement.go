package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// A Replacement is what one shard saw of a change of validators. Times are the scenario's.
type Replacement struct {
	Signed, Began time.Duration
	Height        uint64          // the first of the new epoch
	Left          []time.Duration // when each of its leavers stopped
	CaughtUp      []time.Duration // and each of its newcomers had caught up

	// These are from the records of its questions.
	Across    int                   // that were open when the epoch began
	Votes     map[int]int           // that each newcomer revealed
	FirstVote map[int]time.Duration // when the first count was made that had one of them
}

// count takes the record of a question that has ended.
func (r *Replacement) count(q *certificate.Question, founders int, start time.Time) {
	if r.Votes == nil {
		r.Votes, r.FirstVote = map[int]int{}, map[int]time.Duration{}
	}
	if q.Asked.Height < r.Height && r.Height <= q.Ended.Height {
		r.Across++
	}
	for _, round := range q.Rounds {
		if round.Hearing == nil {
			continue // the checker reports it
		}
		for _, seat := range round.Hearing.Seats {
			if v := int(seat.Validator); v >= founders && seat.Revealed > 0 {
				r.addVotes(v, 1, time.UnixMilli(round.Decided.Unix).Sub(start))
			}
		}
	}
}

func (r *Replacement) addVotes(v, votes int, first time.Duration) {
	if r.Votes[v] == 0 || first < r.FirstVote[v] {
		r.FirstVote[v] = first
	}
	r.Votes[v] += votes
}

// replacements says how the change went, and in capitals if the run does not show it under load.
func replacements(s *scenario.Scenario, parts []*Part) (notes []string) {
	leavers := s.Leavers()
	if len(leavers) == 0 {
		return nil
	}
	say := func(format string, args ...any) { notes = append(notes, fmt.Sprintf(format, args...)) }
	all := Replacement{Votes: map[int]int{}, FirstVote: map[int]time.Duration{}}
	var began []time.Duration
	for _, p := range parts {
		r := p.Replacement
		if r.Height > 0 {
			all.Height, began = r.Height, append(began, r.Began)
		}
		all.Signed, all.Across = max(all.Signed, r.Signed), all.Across+r.Across
		all.Left, all.CaughtUp = append(all.Left, r.Left...), append(all.CaughtUp, r.CaughtUp...)
		for v, votes := range r.Votes {
			all.addVotes(v, votes, r.FirstVote[v])
		}
	}
	if len(began) == 0 {
		return []string{"THE VALIDATORS WERE NOT REPLACED"}
	}
	say("%d of %d validators were replaced: the change was proposed at %.1f s and signed by %.1f s, and its epoch began at %.1f s, at height %d, with %d questions open",
		len(leavers), s.Cluster.Validators, s.ReplaceAt().Seconds(), all.Signed.Seconds(), slices.Min(began).Seconds(), all.Height, all.Across)
	if slices.Min(began) >= s.Duration {
		say("THE EPOCH BEGAN AFTER THE LAST QUESTION WAS SENT, so this run shows no change under load")
	}
	var each []string
	var firsts []time.Duration
	for v := s.Cluster.Validators; v < s.Cluster.Validators+len(leavers); v++ {
		each = append(each, fmt.Sprintf("%d: %d", v, all.Votes[v]))
		if all.Votes[v] > 0 {
			firsts = append(firsts, all.FirstVote[v])
		}
	}
	say("of those that were removed, %s; of the newcomers, %s, and %s; the votes of each in the records are %s",
		spread(all.Left, "stopped"), spread(all.CaughtUp, "caught up"), spread(firsts, "had a first vote counted"), strings.Join(each, ", "))
	if len(firsts) < len(leavers) {
		say("%d NEWCOMERS NEVER VOTED", len(leavers)-len(firsts))
	}
	return notes
}

func spread(times []time.Duration, did string) string {
	if len(times) == 0 {
		return "none " + did
	}
	return fmt.Sprintf("%d %s between %.1f and %.1f s", len(times), did, slices.Min(times).Seconds(), slices.Max(times).Seconds())
}
