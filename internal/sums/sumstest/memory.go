// Package sumstest lets tests keep an index in memory.
package sumstest

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tallyhall/tallyhall/internal/sums"
)

// Memory is a [sums.DB]. Every scan passes over all of its keys.
type Memory struct {
	mu    sync.Mutex
	Rows  map[string][]byte
	Reads int // of rows
}

// Write never fails.
func (m *Memory) Write(rows []sums.Row) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Rows == nil {
		m.Rows = map[string][]byte{}
	}
	for _, r := range rows {
		m.Rows[string(r.Key)] = r.Value
	}
	return nil
}

// Scan never fails.
func (m *Memory) Scan(prefix []byte, visit func(sums.Row) bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(m.Rows)), func(key string) bool { return !strings.HasPrefix(key, string(prefix)) })
	slices.Sort(keys)
	for _, key := range keys {
		m.Reads++
		if !visit(sums.Row{Key: []byte(key), Value: m.Rows[key]}) {
			break
		}
	}
	return nil
}
