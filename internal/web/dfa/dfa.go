// Package dfa tells whether a regular expression matches, in one step for each character.
//
// Package regexp tries every alternative at every place, which for a list of phrases
// costs a hundred times as much. Here its compiled program is run as a deterministic
// automaton, whose states are built as texts first reach them.
package dfa

import (
	"encoding/binary"
	"regexp"
	"regexp/syntax"
	"slices"
	"sync"
	"sync/atomic"
	"unicode/utf8"
)

// maxStates bounds what hostile texts can make an automaton hold. A text that needs more is left to package regexp.
const maxStates = 4096

// A Regexp is a [regexp.Regexp] that is quicker to say whether a text matches, and to find nothing in one that does not. It gives the same answers.
// It is safe for concurrent use.
type Regexp struct {
	*regexp.Regexp
	automaton func() *automaton
}

// MustCompile is [regexp.MustCompile].
func MustCompile(pattern string) *Regexp {
	return &Regexp{regexp.MustCompile(pattern), sync.OnceValue(func() *automaton { return newAutomaton(pattern) })}
}

// Match reports whether a text has a match.
func (r *Regexp) Match(text []byte) bool {
	if last := run(r.automaton(), text, utf8.DecodeRune); last != unknown {
		return last == matched
	}
	return r.Regexp.Match(text)
}

// MatchString reports whether a text has a match.
func (r *Regexp) MatchString(text string) bool {
	if last := run(r.automaton(), text, utf8.DecodeRuneInString); last != unknown {
		return last == matched
	}
	return r.Regexp.MatchString(text)
}

// FindStringSubmatch returns the first match with its groups, or nil.
func (r *Regexp) FindStringSubmatch(text string) []string {
	if !r.MatchString(text) {
		return nil
	}
	return r.Regexp.FindStringSubmatch(text)
}

// FindStringIndex returns the ends of the first match, or nil.
func (r *Regexp) FindStringIndex(text string) []int {
	if !r.MatchString(text) {
		return nil
	}
	return r.Regexp.FindStringIndex(text)
}

// ReplaceAllString returns a text with each match replaced.
func (r *Regexp) ReplaceAllString(text, with string) string {
	if !r.MatchString(text) {
		return text
	}
	return r.Regexp.ReplaceAllString(text, with)
}

type automaton struct {
	alphabet
	program *syntax.Prog
	table   atomic.Pointer[table] // is replaced by a copy when it is full

	mu     sync.Mutex
	states []state // in the order of their rows
	rows   map[string]row
}

// A state is all the places in the program that a text has led to.
type state struct {
	places []uint32
	after  rune // stands for the last character, as ^ and \b see it
}

// A table has a row for each state. That says where each class of characters leads, and then where the end of the text does.
// So a step takes one load, and an automaton takes few lines of the processor's cache.
//
// Invariant: an entry changes only from unknown, and leads to no row that its own table lacks.
type table []atomic.Uint32

// A row is where a state's entries begin in the table. Those before the first have no entries.
type row = uint32

const (
	unknown row = iota
	matched
	failed
	firstRow // the start
)

const noRune = -1 // before a text and after it

func newAutomaton(pattern string) *automaton {
	parsed, _ := syntax.Parse(pattern, syntax.Perl) // Package regexp has compiled it.
	program, _ := syntax.Compile(parsed.Simplify())
	a := &automaton{alphabet: alphabetOf(program), program: program, rows: map[string]row{}}
	a.table.Store(new(table))
	a.rowOf(nil, noRune)
	return a
}

func (a *automaton) width() int { return len(a.samples) + 1 }

// run returns whether a text has matched or failed, or unknown if there is no room for one of its states.
func run[T string | []byte](a *automaton, text T, decode func(T) (rune, int)) row {
	t, at := *a.table.Load(), firstRow
	for {
		if at, text = runKnown(&a.ascii, t, at, text); len(text) == 0 {
			return t[int(at)+a.width()-1].Load()
		}
		class, size := 0, 1
		if text[0] < utf8.RuneSelf {
			class = int(a.ascii[text[0]])
		} else {
			var r rune
			r, size = decode(text)
			class = a.classOf(r)
		}
		next := t[int(at)+class].Load()
		if next == unknown {
			next, t = a.step(at, class)
		}
		if next < firstRow {
			return next
		}
		at, text = next, text[size:]
	}
}

// runKnown goes on while ASCII leads to known states. It calls nothing, so that all it needs stays in registers.
//
//go:noinline
func runKnown[T string | []byte](classes *[utf8.RuneSelf]uint8, t table, at row, text T) (row, T) {
	i := 0
	for ; i < len(text) && text[i] < utf8.RuneSelf; i++ {
		next := t[at+row(classes[text[i]])].Load()
		if next < firstRow {
			break
		}
		at = next
	}
	return at, text[i:]
}

// step works out where a class of characters leads from a state, and returns a table that has that row.
func (a *automaton) step(from row, class int) (row, table) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r, to := a.samples[class], matched
	if places, hasMatched := a.advance(a.states[int(from-firstRow)/a.width()], r); !hasMatched {
		to = a.rowOf(places, r)
	}
	t := *a.table.Load()
	t[int(from)+class].Store(to)
	return to, t
}

// advance returns the places that follow a character, and whether a match ends before it.
func (a *automaton) advance(from state, r rune) (places []uint32, hasMatched bool) {
	holds, seen := syntax.EmptyOpContext(from.after, r), make([]bool, len(a.program.Inst))
	todo := append(slices.Clone(from.places), uint32(a.program.Start)) // A match may begin anywhere.
	for ; len(todo) > 0; todo = todo[1:] {
		if seen[todo[0]] {
			continue
		}
		seen[todo[0]] = true
		switch inst := &a.program.Inst[todo[0]]; inst.Op {
		case syntax.InstMatch:
			return nil, true
		case syntax.InstAlt, syntax.InstAltMatch:
			todo = append(todo, inst.Out, inst.Arg)
		case syntax.InstCapture, syntax.InstNop:
			todo = append(todo, inst.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(inst.Arg)&^holds == 0 {
				todo = append(todo, inst.Out)
			}
		default:
			if inst.MatchRune(r) {
				places = append(places, inst.Out)
			}
		}
	}
	slices.Sort(places)
	return slices.Compact(places), false
}

// rowOf returns unknown for a new state if there are too many.
func (a *automaton) rowOf(places []uint32, after rune) row {
	switch {
	case after == noRune:
	case len(places) == 0 && a.program.StartCond()&syntax.EmptyBeginText != 0:
		return failed
	case syntax.IsWordChar(after):
		after = 'a'
	case after != '\n':
		after = ' '
	}
	key := []byte{byte(after)}
	for _, place := range places {
		key = binary.AppendUvarint(key, uint64(place))
	}
	if a.rows[string(key)] == unknown && len(a.states) < maxStates {
		a.rows[string(key)] = a.add(state{places, after})
	}
	return a.rows[string(key)]
}

func (a *automaton) add(s state) row {
	t, start := *a.table.Load(), int(firstRow)+len(a.states)*a.width()
	end := start + a.width()
	if end > len(t) {
		larger := make(table, 2*end)
		for i := range t {
			larger[i].Store(t[i].Load())
		}
		t = larger
		a.table.Store(&larger)
	}
	atEnd := failed
	if _, hasMatched := a.advance(s, noRune); hasMatched {
		atEnd = matched
	}
	t[end-1].Store(atEnd)
	a.states = append(a.states, s)
	return row(start)
}
