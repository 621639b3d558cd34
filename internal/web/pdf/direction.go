package pdf

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/bidi"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Scripts that run to the left. PDFium turns some of their words round and not others, so only the letters' places are believed.
// A line is laid out from left to right, as any other is, and each of its cells is then put in the order of reading.

func runsLeft(l letter) bool {
	p, _ := bidi.LookupRune(l.rune)
	return (p.Class() == bidi.R || p.Class() == bidi.AL) && unicode.IsLetter(l.rune)
}

func isBracket(l letter) bool { return l.rune == '(' || l.rune == ')' }

// fromLeft sorts each line that has such letters.
func fromLeft(lines []line) []line {
	for i, l := range lines {
		if slices.ContainsFunc(l.letters, runsLeft) && !slices.ContainsFunc(l.letters, letter.isTurned) {
			lines[i].letters = byPlace(l.letters)
		}
	}
	return lines
}

func byPlace(letters []letter) (sorted []letter) {
	const leastSpace = 0.15 // of the height
	type placed struct {
		letter
		word, within int
	}
	var all []placed
	whole, word := roomOf(letters), 0
	for i, l := range letters {
		if !isInWord(l) || isBracket(l) || i > 0 && isBracket(letters[i-1]) {
			word++
		}
		within := i // orders the letters of a ligature, which share one place. An alef can only end one.
		if runsLeft(l) {
			l.room.bottom, l.room.top, within = whole.bottom, whole.top, -i // A joined letter may have only the room of its ink.
		}
		if strings.ContainsRune("اأإآ", l.rune) {
			within = -len(letters)
		}
		if isInWord(l) {
			all = append(all, placed{l, word, within})
		}
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Or(cmp.Compare(a.room.x(), b.room.x()), a.within-b.within) })
	for i, l := range all {
		if i > 0 && l.word != all[i-1].word && l.room.left-all[i-1].room.right > leastSpace*l.room.height() {
			sorted = append(sorted, letter{rune: ' '})
		}
		l.isUnsure = l.isUnsure || strings.ContainsRune("<>≤≥", l.rune) // It may have been mirrored.
		sorted = append(sorted, l.letter)
	}
	return append(sorted, letter{rune: '\n'})
}

// kindOf gives a letter one byte, for the patterns below.
func kindOf(l letter) byte {
	switch r := l.rune; {
	case runsLeft(l):
		return 'R'
	case unicode.IsLetter(r):
		return 'L'
	case unicode.IsDigit(r):
		return '9'
	case strings.ContainsRune(".,:/^٫٬", r):
		return '.'
	case strings.ContainsRune("\u2010\u2011\u2012–—", r): // Unlike a hyphen or a minus, these hold no figures together.
		return '~'
	case strings.ContainsRune(source.Dashes+"+", r), unicode.Is(unicode.Co, r):
		return '-'
	case unicode.Is(unicode.Sc, r):
		return '$'
	case unicode.IsSpace(r):
		return ' '
	}
	return '?'
}

// What runs to the right among words that do not: foreign words, a date, and a figure. In Arabic, "3-1" is two figures.
const rightward = `L[^R]*[L9]|9{4}[-~]99[-~]99\b|(?:\B[-~]\$?)?9+`

var (
	rightwardInArabic = regexp.MustCompile(rightward + `(?:[._]9+)*`)
	rightwardInHebrew = regexp.MustCompile(rightward + `(?:[._-]9+)*`)
	leftwardPhrase    = regexp.MustCompile(`R[^L]*R`)
	wholeCell         = regexp.MustCompile(`\S.*\S`)
	phrase            = regexp.MustCompile(`R[^L]*|L[^R]*`)

	spacedFigures = regexp.MustCompile(`9[9.]*(?: 9[9.]*)+`)
	inThousands   = regexp.MustCompile(`^9{1,3}(?: 999)+(?:\.9*)?$`)

	// Some writers set a score from the left, and others leave it to run as the words do.
	scoreInArabic = regexp.MustCompile(`(?:^|[^9.~-])9{1,3}(?:[-~]| [-~] )9{1,3}(?:$|[^9~-])`)
	scoreInHebrew = regexp.MustCompile(`(?:^|[^9.~-])9{1,3}(?:~| [-~] )9{1,3}(?:$|[^9~-])`)

	// In a line that runs to the right, this figure may come before the words on its right, or after them.
	figureBeforePhrase = regexp.MustCompile(`(?:^|L)[^R]*9[^LR]*R`)
)

func mostlyRunLeft(letters []letter) bool {
	kinds := kindsOf(letters)
	return strings.Count(kinds, "R") >= strings.Count(kinds, "L")
}

func kindsOf(letters []letter) string {
	var kinds strings.Builder
	for _, l := range letters {
		kinds.WriteByte(kindOf(l))
	}
	return kinds.String()
}

// asRead takes a cell from left to right.
func asRead(cell []letter, pageRunsLeft bool) []letter {
	if !slices.ContainsFunc(cell, runsLeft) || slices.ContainsFunc(cell, letter.isTurned) {
		return cell
	}
	cell = slices.Clone(cell)
	kinds, isSure := withThousands(cell)
	turned, kept, score := wholeCell, rightwardInArabic, scoreInArabic
	if slices.ContainsFunc(cell, func(l letter) bool { return unicode.Is(unicode.Hebrew, l.rune) }) {
		kept, score = rightwardInHebrew, scoreInHebrew
	}
	if phrases := phrase.FindAllString(kinds, -1); len(phrases) > 1 {
		isWithinLeftward := phrases[0][0] == 'R' && phrases[len(phrases)-1][0] == 'R'
		isContested := mostlyRunLeft(cell) != pageRunsLeft || isWithinLeftward && !pageRunsLeft
		isSure = isSure && (!isContested || len(phrases) == 2 && !strings.Contains(kinds, "9"))
		if !pageRunsLeft {
			turned, isSure = leftwardPhrase, isSure && !figureBeforePhrase.MatchString(kinds)
		}
	}
	for _, span := range turned.FindAllStringIndex(kinds, -1) {
		part, itsKinds := cell[span[0]:span[1]], kinds[span[0]:span[1]]
		for _, inner := range kept.FindAllStringIndex(itsKinds, -1) {
			slices.Reverse(part[inner[0]:inner[1]])
		}
		slices.Reverse(part)
		isSure = isSure && !score.MatchString(itsKinds)
	}
	faceBrackets(cell)
	if !isSure {
		doubt(cell)
	}
	return cell
}

// withThousands returns a cell's kinds, with a '_' for each space in a figure that is shown from the left.
// Plain spaces make its groups run to the left, and unbreakable ones do not, so only the groups themselves can tell.
func withThousands(cell []letter) (kinds string, isSure bool) {
	kinds, isSure = kindsOf(cell), true
	for _, span := range spacedFigures.FindAllStringIndex(kinds, -1) {
		shown := kinds[span[0]:span[1]]
		groups := strings.Fields(shown)
		last := span[1] - len(groups[len(groups)-1])
		slices.Reverse(groups)
		fromLeft := inThousands.MatchString(shown) && !isNought(cell[span[0]])
		fromRight := inThousands.MatchString(strings.Join(groups, " ")) && !isNought(cell[last])
		if fromLeft {
			kinds = kinds[:span[0]] + strings.ReplaceAll(shown, " ", "_") + kinds[span[1]:]
		}
		isSure = isSure && (fromLeft != fromRight || !slices.ContainsFunc(groups, isOfThree))
	}
	return kinds, isSure
}

func isNought(l letter) bool { return strings.ContainsRune("0٠۰", l.rune) }

func isOfThree(group string) bool { return group == "999" || strings.HasPrefix(group, "999.") }

// faceBrackets turns each toward its words, since PDFium has mirrored only some.
func faceBrackets(cell []letter) {
	isOpen := false
	for i, l := range cell {
		if !isBracket(l) {
			continue
		}
		isOpen = !isOpen && (i == 0 || !isInWord(cell[i-1]) || i+1 < len(cell) && isLetter(cell[i+1]))
		cell[i].rune = ')'
		if isOpen {
			cell[i].rune = '('
		}
	}
}
