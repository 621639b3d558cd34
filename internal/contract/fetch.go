package contract

import "github.com/tallyhall/tallyhall/internal/prefetch"

// These bring values into the processor's caches, and change nothing.

// Fetch fetches an answer.
func (a Answer) Fetch() { prefetch.Value(a.body) }

// Fetch fetches the params, unless t is nil.
func (t *Terms) Fetch() {
	if t != nil {
		prefetch.Text(string(t.params))
	}
}

// FetchVotes fetches what it takes to rule on some votes that others have ruled on before.
func FetchVotes(votes int, vote func(int) Vote) {
	known := make([]*unpackedVote, 0, 2*prefetch.Group)
	for i := 0; i < votes && len(known) < cap(known); i++ {
		if v := vote(i).unpacked; v != nil {
			known = append(known, v)
			prefetch.Value(v)
		}
	}
	for _, v := range known {
		prefetch.Value(v.rankings.Load())
		for _, a := range v.statements {
			a.Fetch()
		}
	}
}
