package dfa

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// An alphabet sorts characters into classes, within which a program tells none apart.
type alphabet struct {
	ascii   [utf8.RuneSelf]uint8 // their classes, which are the first
	starts  []rune               // of runs of characters that have one class
	classes []int                // of those runs
	samples []rune               // a character of each class
}

func alphabetOf(program *syntax.Prog) (a alphabet) {
	a.starts = startsOfRuns(program)
	byTraits := map[string]int{}
	for _, r := range a.starts {
		traits := []byte{byte(syntax.EmptyOpContext(r, noRune))}
		for i := range program.Inst {
			traits = append(traits, byte(min(program.Inst[i].MatchRunePos(r), 0)))
		}
		if _, isKnown := byTraits[string(traits)]; !isKnown {
			byTraits[string(traits)], a.samples = len(a.samples), append(a.samples, r)
		}
		a.classes = append(a.classes, byTraits[string(traits)])
	}
	for c := range a.ascii {
		a.ascii[c] = uint8(a.classOf(rune(c)))
	}
	return a
}

// startsOfRuns returns each character that a program may treat otherwise than the one before it.
func startsOfRuns(program *syntax.Prog) []rune {
	starts := []rune{0}
	addRanges := func(ends ...rune) {
		for pair := range slices.Chunk(ends, 2) {
			starts = append(starts, pair[0], pair[1]+1)
		}
	}
	addRanges('\n', '\n', '0', '9', 'A', 'Z', '_', '_', 'a', 'z')
	for _, inst := range program.Inst {
		if len(inst.Rune) != 1 {
			addRanges(inst.Rune...)
			continue
		}
		addRanges(inst.Rune[0], inst.Rune[0])
		for r := unicode.SimpleFold(inst.Rune[0]); r != inst.Rune[0]; r = unicode.SimpleFold(r) {
			addRanges(r, r)
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

func (a *alphabet) classOf(r rune) int {
	after, _ := slices.BinarySearch(a.starts, r+1)
	return a.classes[after-1]
}
