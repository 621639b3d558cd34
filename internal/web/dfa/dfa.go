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
	if last := run(r.automaton(), text, utf8.DecodeRune); last != nil {
		return last.matches
	}
	return r.Regexp.Match(text)
}

// MatchString reports whether a text has a match.
func (r *Regexp) MatchString(text string) bool {
	if last := run(r.automaton(), text, utf8.DecodeRuneInString); last != nil {
		return last.matches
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
	start   *state

	mu     sync.Mutex
	states map[string]*state
}

// A state is all the places in the program that a text has led to. Only next changes, and only from nil.
type state struct {
	next    []atomic.Pointer[state] // by class. There are none if no more text can change the answer
	matches bool                    // if the text ends here
	places  []uint32
	after   rune // stands for the last character, as ^ and \b see it
}

const noRune = -1 // before a text and after it

var matched, failed = &state{matches: true}, &state{}

func newAutomaton(pattern string) *automaton {
	parsed, _ := syntax.Parse(pattern, syntax.Perl) // Package regexp has compiled it.
	program, _ := syntax.Compile(parsed.Simplify())
	a := &automaton{alphabet: alphabetOf(program), program: program, states: map[string]*state{}}
	a.start = a.stateOf(nil, noRune)
	return a
}

// run returns the state in which a text ends, or nil if there is no room for it.
func run[T string | []byte](a *automaton, text T, decode func(T) (rune, int)) *state {
	s := a.start
	for i := 0; i < len(text) && s != nil && s.next != nil; {
		var class int
		if c := text[i]; c < utf8.RuneSelf {
			class, i = int(a.ascii[c]), i+1
		} else {
			r, size := decode(text[i:])
			class, i = a.classOf(r), i+size
		}
		if next := s.next[class].Load(); next != nil {
			s = next
		} else {
			s = a.step(s, class)
		}
	}
	return s
}

// step works out where a class of characters leads from a state.
func (a *automaton) step(from *state, class int) *state {
	a.mu.Lock()
	defer a.mu.Unlock()
	r, to := a.samples[class], matched
	if places, hasMatched := a.advance(from, r); !hasMatched {
		to = a.stateOf(places, r)
	}
	from.next[class].Store(to)
	return to
}

// advance returns the places that follow a character, and whether a match ends before it.
func (a *automaton) advance(from *state, r rune) (places []uint32, hasMatched bool) {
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

// stateOf returns nil for a new state if there are too many.
func (a *automaton) stateOf(places []uint32, after rune) *state {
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
	s := a.states[string(key)]
	if s == nil && len(a.states) < maxStates {
		s = &state{next: make([]atomic.Pointer[state], len(a.samples)), places: places, after: after}
		_, s.matches = a.advance(s, noRune)
		a.states[string(key)] = s
	}
	return s
}
