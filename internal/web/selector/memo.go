package selector

import (
	"crypto/sha256"
	"fmt"
	"sync"
)

// A Memo keeps the first few documents that are decoded with it, for one who runs many selectors over the same bytes.
// It changes only how long that takes. The zero value is ready, and it is safe for concurrent use.
type Memo struct {
	mu    sync.Mutex
	roots map[decoding]func() (node, error)
}

// A decoding is all that a decoded document depends on.
type decoding struct {
	body  [sha256.Size]byte
	spec  Spec   // without its path,
	names string // of which only these count
}

func (m *Memo) decode(s *Selector, body []byte) (node, error) {
	const kept = 8
	if m == nil {
		return s.decode(body)
	}
	key := decoding{sha256.Sum256(body), s.spec, fmt.Sprintf("%q", namesIn(s.path))}
	key.spec.Path = ""
	m.mu.Lock()
	if m.roots == nil {
		m.roots = map[decoding]func() (node, error){}
	}
	root := m.roots[key]
	if root == nil {
		root = sync.OnceValues(func() (node, error) { return s.decode(body) })
	}
	if len(m.roots) < kept {
		m.roots[key] = root
	}
	m.mu.Unlock()
	return root()
}
