package store

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// Nearly every lookup by id is for a new question, and should end at the filters.
// But a table's filter is read and cached whole, and reading one costs as much as
// a hundred lookups without it. So they help only while all of them stay in the cache.
const (
	bitsPerID = 10
	// Pebble splits its cache into shards of 4 MB or more, and falls back on a few
	// large ones. Just under 64 MB, none is so small that three filters would fill it.
	cacheBytes = 63 << 20
	// mostFiltered is the number of ids whose filters take a third of the cache.
	mostFiltered = cacheBytes / 3 * 8 / bitsPerID
)

// deepFilters reports whether to use the filters of the lowest level, which holds most ids.
func (s *Store) deepFilters() bool { return s.results.Load() <= mostFiltered }

// idFilter leaves out all other keys, which are only looked up when they exist.
// Those by contract are so short that a table's filter would have megabytes.
type idFilter struct{ pebble.FilterPolicy }

func newIDFilter() idFilter { return idFilter{bloom.FilterPolicy(bitsPerID)} }

func isID(key []byte) bool { return len(key) > 0 && key[0] == byID }

func (f idFilter) Name() string { return "tallyhall.ids" }

func (f idFilter) MayContain(kind pebble.FilterType, filter, key []byte) bool {
	return !isID(key) || f.FilterPolicy.MayContain(kind, filter, key)
}

func (f idFilter) NewWriter(kind pebble.FilterType) pebble.FilterWriter {
	return idFilterWriter{f.FilterPolicy.NewWriter(kind)}
}

type idFilterWriter struct{ pebble.FilterWriter }

func (w idFilterWriter) AddKey(key []byte) {
	if isID(key) {
		w.FilterWriter.AddKey(key)
	}
}
