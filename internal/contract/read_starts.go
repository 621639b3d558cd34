package contract

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// starts are words to look for at the start of a text's words, so "clos" finds "closed"
// and "closure", and "port" does not find "report". In a script without spaces, any letter starts one.
//
// An application chooses both the words and the texts, so a search must not cost their product.
//
// Invariant: they are sorted, and none begins with another.
type starts []string

// startsOf takes words such as "shut|closed", which is either.
func startsOf(words ...string) (s starts) {
	var all []string
	for word := range strings.SplitSeq(strings.Join(words, "|"), "|") {
		all = append(all, asStart(word))
		if !isASCII(word) {
			all = append(all, asStart(umlauts.Replace(strings.ToLower(word))))
		}
	}
	slices.Sort(all)
	for _, start := range all {
		if len(s) == 0 || !strings.HasPrefix(start, s[len(s)-1]) {
			s = append(s, start)
		}
	}
	return s
}

func asStart(word string) string {
	word = asWords(word)
	if word != "" && word[0] < utf8.RuneSelf {
		return " " + word
	}
	return word
}

// in reports whether a [searchable] text has any.
func (s starts) in(text string) bool {
	for i, r := range text {
		if r != ' ' && r < utf8.RuneSelf {
			continue
		}
		after, isWhole := slices.BinarySearch(s, text[i:])
		if isWhole || after > 0 && strings.HasPrefix(text[i:], s[after-1]) {
			return true
		}
	}
	return false
}

// mentions reports whether a [searchable] text has one of "a|b".
func (a *Articles) mentions(text, choices string) bool {
	if a.recent == nil {
		return startsOf(choices).in(text)
	}
	s, isKnown := a.recent.Get(choices)
	if !isKnown {
		s = startsOf(choices)
		a.recent.Add(choices, s)
	}
	return s.in(text)
}
