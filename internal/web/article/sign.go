package article

import (
	"bytes"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A sign that may or may not be shown is left out. The line that it would change is garbled.

// signKinds are the ways in which some signs can change a line.
type signKinds uint8

const (
	minusSign   signKinds = 1 << iota
	boundSign             // or a chevron
	leadsFigure           // even across a space, as an arrow or a currency does
	endsFigure            // likewise, after it
	endingMinus           // if it touches the figure before it
	pointSign             // if it touches the figure after it
	tickSign              // on any line
	valueSign             // what leads or ends a figure is no arrow, so it counts in a heading too
)

var (
	// minus finds one with any currency, and those of Symbol and Font Awesome.
	minus = regexp.MustCompile(`^\PL*[` + source.Dashes + `\x{f02d}\x{f068}][\s\pZ]*[A-Z]{0,3}\p{Sc}?[\s\pZ]*$|[` + source.Dashes + `]$`)
	// beforeFigure finds what may stand between a sign and its figure, as in "-CHF 54", and then the figure's first digit.
	beforeFigure = regexp.MustCompile(`^[` + source.Dashes + `\s\pZ\p{Sc}.(+~≈]*(?:[A-Z]{1,3}|[A-Z][a-z]\.?|kr\.?)?[\s\pZ\p{Sc}.]*(?:(\p{Nd})|$)`)
)

func signsIn(text string) (kinds signKinds) {
	if minus.MatchString(text) {
		kinds = minusSign
	}
	if strings.ContainsFunc(text, isInWord) {
		return kinds
	}
	for i, r := range text {
		switch {
		case strings.ContainsRune("<>≤≥", r):
			kinds |= boundSign
		case strings.ContainsRune("±~≈", r), r == '(' && i > strings.LastIndexByte(text, ')'):
			kinds |= leadsFigure | valueSign
		case strings.ContainsRune("%‰", r):
			kinds |= endsFigure | valueSign
		case unicode.Is(unicode.Sc, r):
			kinds |= leadsFigure | endsFigure | valueSign
		case strings.ContainsRune("▲▼△▽↑↓", r):
			kinds |= leadsFigure | endsFigure
		case strings.ContainsRune("✓✔✗✘☑☐☒✅❌", r):
			kinds |= tickSign
		}
	}
	if first, _ := utf8.DecodeRuneInString(text); strings.ContainsRune(source.Dashes, first) {
		kinds |= endingMinus
	} else if text == "." {
		kinds |= pointSign
	}
	return kinds
}

// leaveOut notes signs that may stand at the end of the line so far.
func (s *sifter) leaveOut(kinds signKinds) {
	if kinds&valueSign == 0 && s.innermost().tablePart == atom.Th && s.table().isAtHeadings() { // An arrow sorts its column.
		kinds &^= leadsFigure | endsFigure
	}
	s.unsureSigns |= kinds
	if kinds&(endsFigure|endingMinus) == 0 {
		return
	}
	line := s.text[max(s.line.from, len(s.text)-maxIcon):]
	if kinds&endsFigure != 0 {
		line = bytes.TrimRight(line, " ")
	}
	if endsInDigit(line) {
		s.line.in |= garbled
	}
}

// meetUnsureSigns takes the next text that is surely shown.
func (s *sifter) meetUnsureSigns(text string) {
	if s.unsureSigns == 0 {
		return
	}
	if isFigure(text) && s.unsureSigns&(minusSign|boundSign|leadsFigure) != 0 || s.unsureSigns&pointSign != 0 && startsWithDigit(text) {
		s.line.in |= garbled
	}
	s.unsureSigns &^= pointSign
	if isFigure(text) || !beforeFigure.MatchString(text) {
		s.unsureSigns &= tickSign
	}
}

func isFigure(text string) bool {
	start := beforeFigure.FindStringSubmatch(text)
	return start != nil && start[1] != ""
}

func startsWithDigit(text string) bool {
	return strings.IndexFunc(text[:min(len(text), utf8.UTFMax)], unicode.IsDigit) == 0
}

func endsInDigit(text []byte) bool {
	last, _ := utf8.DecodeLastRune(text)
	return unicode.IsDigit(last)
}
