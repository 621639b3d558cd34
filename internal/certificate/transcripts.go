package certificate

import (
	"iter"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Citation is a seat's word on what it showed its model.
type Citation struct {
	Hearing   *Hearing
	Validator record.Validator
	Digest    record.TranscriptDigest
}

// Citations yields those whose transcripts are worth keeping: all of a question that has had an award or an appeal.
func (q *Question) Citations() iter.Seq[Citation] {
	return func(yield func(Citation) bool) {
		matters := len(q.Appeals) > 0
		for i := range q.Rounds {
			matters = matters || q.Rounds[i].Ruling.Award > 0
		}
		if !matters {
			return
		}
		rounds := q.Counted()
		for i := range rounds {
			h := rounds[i].Hearing
			for _, a := range h.Accounts {
				if digest := a.Explanation.Transcript; digest != nil && !yield(Citation{h, h.Seats[a.Seat].Validator, *digest}) {
					return
				}
			}
		}
	}
}

// TranscriptCopies is how many validators keep a transcript.
const TranscriptCopies = 4

// AppendKeepers appends the validators that keep a seat's transcripts, and itself first. They are far apart, since one operator's numbers are often close.
func (r *Roster) AppendKeepers(keepers []record.Validator, seat record.Validator) []record.Validator {
	first, n := len(keepers), len(r.Members)
	for nth := range TranscriptCopies {
		for step := range n {
			if v := record.Validator((int(seat) + nth*n/TranscriptCopies + step) % n); !r.Members[v].Gone && !slices.Contains(keepers[first:], v) {
				keepers = append(keepers, v)
				break
			}
		}
	}
	return keepers
}
