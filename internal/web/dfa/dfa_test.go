package dfa

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

func drawn(random *rand.Rand, pieces []string, most int) string {
	var text strings.Builder
	for range random.IntN(most + 1) {
		text.WriteString(pieces[random.IntN(len(pieces))])
	}
	return text.String()
}

func compare(t *testing.T, r *Regexp, text string) {
	if want := r.Regexp.MatchString(text); r.MatchString(text) != want || r.Match([]byte(text)) != want {
		t.Errorf("%q in %q: want %v", r, text, want)
	}
	isAlike := slices.Equal(r.FindStringSubmatch(text), r.Regexp.FindStringSubmatch(text)) && slices.Equal(r.FindStringIndex(text), r.Regexp.FindStringIndex(text))
	if !isAlike || r.ReplaceAllString(text, "<$0>") != r.Regexp.ReplaceAllString(text, "<$0>") {
		t.Errorf("%q finds other matches in %q", r, text)
	}
}

func TestItMatchesWhatPackageRegexpDoes(t *testing.T) {
	syntax := strings.Fields(`a b k s é я \x{fffd} . \d \w \W \s \pL \p{Lu} [^a] [a-c] \b \B ^ $ \n (?i) (?m) (?s) (a|b) (ab|) (\b|k) | * + ? *? {2} {0,3}`)
	letters := []string{"a", "b", "c", "A", "k", "K", "\u212a", "s", "ſ", "é", "É", "Я", "日", "7", "_", " ", "\n", "\xff", "\xc3"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		pattern := drawn(random, syntax, 6)
		if _, err := regexp.Compile(pattern); err != nil {
			continue
		}
		r := MustCompile(pattern)
		for range 50 {
			compare(t, r, drawn(random, letters, 8))
		}
	}
}

func TestHostileTextsFillOnlySoManyStates(t *testing.T) {
	r := MustCompile(`a.{20}c$`)
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 200 {
				compare(t, r, drawn(random, []string{"a", "b"}, 100)+"c")
			}
		})
	}
	readers.Wait()
	if states := len(r.automaton().states); states != maxStates {
		t.Errorf("it has %d states", states)
	}
}
