package contract

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

// A memo remembers what a pure function of a template and a few bytes has given
// lately. It has a fixed size, and a new entry takes the place of any other in its
// slot. So it can change how long a call takes, and nothing else. The zero memo keeps nothing.
type memo[V any] struct {
	longest int           // input that it keeps
	slots   []memoSlot[V] // a power of two
}

func newMemo[V any](slots, longest int) memo[V] {
	return memo[V]{longest, make([]memoSlot[V], slots)}
}

type memoSlot[V any] struct {
	sync.Mutex
	hash     uint64
	template *Template
	input    string // empty only in an empty slot
	value    V
}

var memoSeed = maphash.MakeSeed()

// find returns the input's slot, unless it is not one to keep, and what is known of it.
func (m *memo[V]) find(t *Template, input []byte) (slot *memoSlot[V], hash uint64, value V, known bool) {
	if len(input) == 0 || len(input) > m.longest {
		return nil, 0, value, false
	}
	hash = maphash.Bytes(memoSeed, input) + maphash.Comparable(memoSeed, t)
	slot = &m.slots[hash&uint64(len(m.slots)-1)]
	slot.Lock()
	defer slot.Unlock()
	return slot, hash, slot.value, slot.hash == hash && slot.template == t && slot.input == string(input)
}

// recall returns what work gives for the input, and may not call it. Failures are not kept.
func (m *memo[V]) recall(t *Template, input []byte, work func() (V, error)) (V, error) {
	slot, hash, value, known := m.find(t, input)
	if known {
		return value, nil
	}
	value, err := work()
	if err == nil && slot != nil {
		slot.Lock()
		slot.hash, slot.template, slot.input, slot.value = hash, t, string(input), value
		slot.Unlock()
	}
	return value, err
}

// recallSmall is recall for what holds answers. Under some templates a few bytes unpack into a large one.
func (m *memo[V]) recallSmall(t *Template, input []byte, work func() (V, error)) (V, error) {
	if !t.answersAreSmall {
		return work()
	}
	return m.recall(t, input, work)
}

// smallFields is how many fields a small answer may have.
const smallFields = 8

// hasSmallAnswers reports whether an answer holds little more than the bytes that it was read from.
func (t *Template) hasSmallAnswers() bool {
	const longestWord = 64
	for _, r := range t.rules {
		for _, word := range append(append([]string{r.field.name}, r.field.choices...), r.names...) {
			if len(word) > longestWord || r.field.kind == listKind || r.field.kind == objectKind {
				return false
			}
		}
	}
	return len(t.rules) <= smallFields
}

// A statementTable is a [memo] for statements, by their packed bytes. A statement holds those itself, so a slot
// needs no lock and no memory of its own, and the table mostly stays in a cache.
type statementTable []statementSlot // a power of two, or none

type statementSlot struct {
	hash atomic.Uint64 // probably of body
	body atomic.Pointer[answerBody]
}

const longestStatement = 63 // that is kept

func (s statementTable) slot(t *Template, stated string) (_ *statementSlot, hash uint64) {
	hash = maphash.String(memoSeed, stated) + maphash.Comparable(memoSeed, t)
	return &s[hash&uint64(len(s)-1)], hash
}

func (s statementTable) find(t *Template, stated string) (_ Answer, known bool) {
	if len(s) == 0 {
		return Answer{}, false
	}
	slot, hash := s.slot(t, stated)
	if slot.hash.Load() != hash {
		return Answer{}, false
	}
	body := slot.body.Load()
	return Answer{body}, body != nil && body.template == t && body.stated == stated
}

func (s statementTable) keep(a Answer) {
	if len(s) == 0 {
		return
	}
	slot, hash := s.slot(a.body.template, a.body.stated)
	slot.body.Store(a.body)
	slot.hash.Store(hash)
}
