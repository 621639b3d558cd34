package contract

import "github.com/tallyhall/tallyhall/internal/prefetch"

// These bring values into the processor's caches, and change nothing.

// Fetch fetches an answer.
func (a Answer) Fetch() { prefetch.Value(a.body) }

// FetchStart fetches as much of an answer as a comparison reads.
func (a Answer) FetchStart() {
	if a.body != nil {
		prefetch.Between(&a.body.template, &a.body.shortWeighed)
	}
}

// FetchSubject fetches that of a case, if it has been drafted.
func (c *Case) FetchSubject() { prefetch.Value(c.subject) }

// FetchCover fetches a case's periods.
func (c *Case) FetchCover() { prefetch.List(c.cover) }

// FetchTerms fetches the terms that it was asked under.
func (c *Case) FetchTerms() {
	if c.current >= 0 && int(c.current) < len(c.cover) {
		prefetch.Value(c.cover[c.current].Terms)
	}
}

// Fetch fetches the params, unless t is nil.
func (t *Terms) Fetch() {
	if t != nil {
		prefetch.Text(string(t.params))
	}
}
