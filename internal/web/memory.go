package web

import "sync"

// memory is the bytes, or the sockets, that downloads share. An application may hold only as
// much as it leaves free, so a few that take all they can leave some for the next.
type memory struct {
	mu   sync.Mutex
	free int64
	held map[string]int64 // by application
}

// take reports whether an application may hold so many more bytes, and if so charges them.
func (m *memory) take(application string, bytes int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.held[application]+bytes > m.free-bytes {
		return false
	}
	m.free -= bytes
	m.held[application] += bytes
	return true
}

func (m *memory) release(application string, bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.free += bytes
	m.held[application] -= bytes
	if m.held[application] == 0 {
		delete(m.held, application)
	}
}
