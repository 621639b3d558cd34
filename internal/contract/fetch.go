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
