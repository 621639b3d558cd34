package article

import "strings"

// memos keep what a site repeats on each of its pages. They go with a tree's buffers from one page to the next.
type memos struct {
	sheets    memo[Sheet]
	compounds memo[compiled]
	names     memo[names]  // by an id or a list of classes
	styles    memo[*style] // by an inline style
}

// A memo holds what a pure function made of some texts. When it is full it forgets them all.
type memo[V any] struct {
	known map[string]V
	bytes int
}

func (m *memo[V]) get(text string, work func(string) V) V {
	const most, overhead = 1 << 20, 128 // bytes
	value, isKnown := m.known[text]
	switch {
	case isKnown:
		return value
	case len(text) > most:
		return work(text)
	case m.known == nil || m.bytes+len(text) > most:
		m.known, m.bytes = map[string]V{}, 0
	}
	text = strings.Clone(text) // or it would hold its whole page
	value = work(text)
	m.known[text], m.bytes = value, m.bytes+len(text)+overhead
	return value
}
