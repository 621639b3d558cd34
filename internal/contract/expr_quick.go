package contract

import (
	"math"
	"strings"
	"sync"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// CEL boxes every value, and every node runs a dozen expressions for each question. So the usual parts of
// the language are also compiled to closures over plain values: see expr_quick_compile.go.
//
// Invariant: a closure gives what CEL would and leaves the meter as CEL would, or gives up. It gives up wherever CEL might fail or run out of
// steps, and CEL then runs the expression. So CEL alone says what an expression means, and words every failure.
type closure func(*machine) plain

// A plain is a value whose type the compiler knows.
type plain struct {
	text string
	n    int64 // an int, a bool, the bits of a double, or where a list or an object lies on the stack
}

func plainBool(b bool) plain {
	if b {
		return plain{n: 1}
	}
	return plain{}
}

func plainDouble(f float64) plain { return plain{n: int64(math.Float64bits(f))} }
func (p plain) double() float64   { return math.Float64frombits(uint64(p.n)) }

func plainList(from, to int) plain   { return plain{n: int64(from)<<32 | int64(to)} }
func (p plain) ends() (from, to int) { return int(p.n >> 32), int(int32(p.n)) }

const (
	maxStack  = 512     // values; no step is charged for copying them, so this bounds the work
	textChunk = 4 << 10 // bytes
)

// A machine runs one closure at a time.
type machine struct {
	params, args  packedFields
	answer, state *object
	award, paid   types.Int

	steps  int // that are left; negative once it has given up
	locals [2 * maxLoops]plain
	stack  []plain
	texts  strings.Builder // only ever added to, so what a closure has returned stays good
}

var machines = sync.Pool{New: func() any { return new(machine) }}

// quickly runs a program's closure. If that gives a list of texts, they are added to texts.
func (p *program) quickly(s *scope, texts *[]string) (v plain, ok bool) {
	if p.closure == nil {
		return v, false
	}
	m := machines.Get().(*machine)
	m.params, m.answer, m.state, m.award, m.paid = s.terms.params, s.answer, s.state, s.award, s.paid
	if s.question != nil {
		m.args = s.question.args
	}
	m.steps, m.stack = p.limit-p.once, m.stack[:0]
	v = p.closure(m)
	ok = m.steps >= 0
	if ok && p.limit > 0 {
		s.meter.left = m.steps
	}
	if ok && texts != nil {
		for _, item := range m.items(v) {
			*texts = append(*texts, item.text)
		}
	}
	machines.Put(m)
	return v, ok
}

// giveUp returns a value that is harmless as any type.
func (m *machine) giveUp() plain {
	m.steps = -1
	return plain{}
}

func (m *machine) items(list plain) []plain {
	from, to := list.ends()
	return m.stack[from:to]
}

// reserve returns a list of n zeros, or of none if it gives up.
func (m *machine) reserve(n int) plain {
	from := len(m.stack)
	if from+n > maxStack || m.steps < 0 {
		return m.giveUp()
	}
	m.stack = append(m.stack, make([]plain, n)...)
	return plainList(from, from+n)
}

func (m *machine) joinLists(a, b plain) plain {
	from, end := a.ends()
	next, to := b.ends()
	switch end {
	case from:
		return b
	case next:
		return plainList(from, to)
	}
	both := m.reserve(end - from + to - next)
	copy(m.items(both)[copy(m.items(both), m.items(a)):], m.items(b))
	return both
}

func (m *machine) joinTexts(a, b plain) plain {
	if m.steps < 0 {
		return plain{}
	}
	size := len(a.text) + len(b.text)
	if m.texts.Cap()-m.texts.Len() < size {
		m.texts.Reset()
		m.texts.Grow(max(size, textChunk))
	}
	if !strings.HasSuffix(m.texts.String(), a.text) {
		m.texts.WriteString(a.text)
	}
	m.texts.WriteString(b.text)
	return plain{text: m.texts.String()[m.texts.Len()-size:]}
}

// unpack is [unpacker.read], for params and args.
func (m *machine) unpack(u *unpacker, s *shape) plain {
	switch s.kind {
	case boolKind:
		return plainBool(u.take(1)[0] == 1)
	case intKind:
		return plain{n: int64(u.number(u.signed()))}
	case numberKind:
		return plainDouble(u.number(u.signed()))
	case choiceKind:
		return plain{text: s.choices[u.take(1)[0]]}
	case listKind:
		list := m.reserve(int(u.unsigned()))
		for i := range m.items(list) {
			item := m.unpack(u, s.item)
			if m.steps < 0 { // Its bytes were not all read.
				break
			}
			m.items(list)[i] = item
		}
		return list
	case objectKind:
		return m.unpackObject(u, s)
	}
	return plain{text: u.take(u.count(len(u.rest)))}
}

func (m *machine) unpackObject(u *unpacker, s *shape) plain {
	fields, given := m.reserve(len(s.fields)), u.unsigned()
	for i := 0; i < len(s.fields) && m.steps >= 0; i++ {
		field := unbox(s.fields[i].fallback)
		if given&(1<<i) != 0 {
			field = m.unpack(u, s.fields[i])
		}
		m.items(fields)[i] = field
	}
	return fields
}

// isPlain reports whether a machine can unpack a value of this shape, or take its default.
func (s *shape) isPlain() bool {
	for _, f := range s.fields {
		if !f.isPlain() {
			return false
		}
	}
	if s.kind == listKind {
		return s.fallback == nil && s.item.isPlain()
	}
	return !s.temporal()
}

// unbox takes a bool, a number or a text.
func unbox(v ref.Val) plain {
	switch v := v.(type) {
	case types.Bool:
		return plainBool(bool(v))
	case types.Int:
		return plain{n: int64(v)}
	case types.Double:
		return plainDouble(float64(v))
	case types.String:
		return plain{text: string(v)}
	}
	return plain{}
}

// box is the inverse of [unbox].
func (p plain) box(of types.Kind) ref.Val {
	switch of {
	case types.BoolKind:
		return types.Bool(p.n != 0)
	case types.IntKind:
		return types.Int(p.n)
	case types.DoubleKind:
		return types.Double(p.double())
	}
	return types.String(p.text)
}

func isScalar(k types.Kind) bool {
	return k == types.BoolKind || k == types.IntKind || k == types.DoubleKind || k == types.StringKind
}
