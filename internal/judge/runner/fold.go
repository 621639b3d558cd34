package runner

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A folded text has only a page's letters, its numbers with their signs, and its ticks, in lower case and without accents.
type folded struct {
	page, text string
	from       []int32 // for each byte of the text, where its character begins on the page
}

func fold(page string) folded {
	text, from := make([]byte, 0, len(page)), make([]int32, 0, len(page))
	var last rune
	for i, r := range page {
		plain, isInNumber := markAt(page, i)
		if isWord(r) {
			plain, isInNumber = strings.Map(keepWord, norm.NFKD.String(string(r))), unicode.IsDigit(r) && unicode.IsDigit(last)
		}
		if unicode.IsNumber(last) && !isInNumber {
			plain = " " + plain // Numbers stay apart, but 4,000 is 4000.
		}
		text, last = append(text, plain...), r
		for len(from) < len(text) {
			from = append(from, int32(i))
		}
	}
	return folded{page, strings.TrimSuffix(string(text), " "), from}
}

// without returns the text with none of a mark.
func (f folded) without(mark string) folded {
	var from []int32
	at := 0
	for part := range strings.SplitSeq(f.text, mark) {
		from = append(from, f.from[at:at+len(part)]...)
		at += len(part) + len(mark)
	}
	return folded{f.page, strings.ReplaceAll(f.text, mark, ""), from}
}

const points, commas = ".．٫", ",，٬"

// clauseComma may part thousands, but is no decimal mark.
const clauseComma = '，'

var (
	thousands    = regexp.MustCompile(`^(\p{Nd}{2},){0,6}\p{Nd}{3}(\P{Nd}|$)`) // India's come after lakhs.
	endsInTime   = regexp.MustCompile(`\d:\d\d$`)
	signedFigure = regexp.MustCompile(`^\p{Sc}?\.?\p{Nd}`)
	boundFigure  = regexp.MustCompile(`^=?[\s\pZ]?[` + source.Dashes + `+]?\p{Sc}?\.?\p{Nd}`)
	bounds       = map[rune]string{'<': "<", '＜': "<", '>': ">", '＞': ">", '≤': "<=", '≦': "<=", '⩽': "<=", '≥': ">=", '≧': ">=", '⩾': ">="}
	ticks        = map[rune]string{'✓': "✓", '✔': "✓", '☑': "✓", '✅': "✓", '✗': "✗", '✘': "✗", '☒': "✗", '❌': "✗", '☐': "☐", '▲': "▲", '▼': "▼"}
)

// markAt returns what is kept of a character that is no letter or digit, and whether it is part of a number.
func markAt(page string, i int) (kept string, isInNumber bool) {
	r, size := utf8.DecodeRuneInString(page[i:])
	if r == ' ' || isWord(r) {
		return "", false
	}
	last, _ := utf8.DecodeLastRuneInString(page[:i])
	after := page[i+size:]
	isPoint, isComma := strings.ContainsRune(points, r), strings.ContainsRune(commas, r)
	switch {
	case r == clauseComma && (!thousands.MatchString(after) || endsInTime.MatchString(page[max(0, i-len("0:00")):i])), r == '>' && last == '-':
	case isComma && unicode.IsDigit(last) && thousands.MatchString(after):
		return "", true
	case (isPoint || isComma) && unicode.IsDigit(last) && startsWithDigit(after):
		return ".", true
	case isPoint && startsWithDigit(after) && (i == 0 || mayLeadFigure(last) || strings.ContainsRune(source.Dashes, last)):
		return ".", true
	case strings.ContainsRune(source.Dashes, r) && signedFigure.MatchString(after) && (i == 0 || mayLeadFigure(last)) && !isRange(page[:i], after):
		return "-", true
	case bounds[r] != "" && boundFigure.MatchString(after):
		return bounds[r], false
	case r == '=' && bounds[last] != "" && boundFigure.MatchString(after):
		return "=", false
	}
	return ticks[r], false
}

// mayLeadFigure tells what stands before a sign from what stands before a hyphen or a full stop.
func mayLeadFigure(r rune) bool {
	return unicode.IsSpace(r) || unicode.In(r, unicode.Ps, unicode.Sc, unicode.Sm, unicode.Han, unicode.Hiragana) || strings.ContainsRune(`:：,;"`, r)
}

// isRange reports whether a dash stands between two figures of one unit, as in "5日-7日", or between a figure and a month or a year.
func isRange(before, after string) bool {
	unit, size := utf8.DecodeLastRuneInString(before)
	digit, _ := utf8.DecodeLastRuneInString(before[:len(before)-size])
	next, _ := utf8.DecodeRuneInString(strings.TrimLeftFunc(after, unicode.IsDigit))
	return unicode.IsDigit(digit) && unicode.Is(unicode.Han, unit) && (next == unit || next == '月' || next == '年')
}

func keepWord(r rune) rune {
	switch {
	case r == '⁄': // ½ is not 12.
		return ' '
	case !isWord(r):
		return -1
	}
	return unicode.ToLower(r)
}

func isWord(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) }

func hasWords(text string) bool { return strings.ContainsFunc(text, isWord) }

func startsWithDigit(text string) bool {
	first, _ := utf8.DecodeRuneInString(text)
	return unicode.IsDigit(first)
}

// splitsNumber reports whether a span begins or ends inside a number, as "3 hours" does in "53 hours" and in "-3 hours".
func splitsNumber(page string, start, end int) bool {
	isInside := func(i int) bool {
		last, size := utf8.DecodeLastRuneInString(page[:i])
		_, followsMark := markAt(page, i-size)
		_, isAtMark := markAt(page, i)
		return followsMark && i > 0 || unicode.IsDigit(last) && (isAtMark || startsWithDigit(page[i:]))
	}
	return isInside(start) || isInside(end)
}

// find returns the page's words for the parts of a quote, if it has them all in that order.
func (f folded) find(parts []string) string {
	var found []string
	at := 0
	for _, part := range parts {
		wanted := fold(part).text
		if wanted == "" {
			continue
		}
		start := f.index(wanted, at)
		if start < 0 {
			return ""
		}
		at = start + len(wanted)
		from, to := f.onPage(start, at)
		found = append(found, f.page[from:to])
	}
	if !slices.ContainsFunc(found, hasWords) {
		return ""
	}
	return strings.Join(found, " … ")
}

// onPage returns where a span of the text lies.
func (f folded) onPage(start, end int) (from, to int) {
	last := int(f.from[end-1])
	_, size := utf8.DecodeRuneInString(f.page[last:])
	return int(f.from[start]), last + size
}

func (f folded) index(wanted string, at int) int {
	for ; ; at++ {
		next := strings.Index(f.text[at:], wanted)
		if next < 0 {
			return -1
		}
		at += next
		if from, to := f.onPage(at, at+len(wanted)); !splitsNumber(f.page, from, to) {
			return at
		}
	}
}
