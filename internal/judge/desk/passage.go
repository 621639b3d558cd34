package desk

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// passage returns the page's own words for the first quote that it really has, or "".
//
// It forgives what models change without meaning to: case, accents, spaces and
// punctuation, and words left out at an ellipsis. It forgives no other word, and no digit.
func passage(page string, quotes []string) string {
	var whole folded
	for _, quote := range quotes {
		if start := strings.Index(page, quote); start >= 0 && hasWords(quote) && !splitsNumber(page, start, start+len(quote)) {
			return shorten(quote) // Most are exact, and folding a page takes longer than all the rest of a call.
		}
		if whole.page == "" {
			whole = fold(page)
		}
		for _, parts := range [][]string{{quote}, ellipsis.Split(quote, maxParts)} {
			if found := whole.find(parts); found != "" {
				return shorten(found)
			}
		}
	}
	return ""
}

const maxParts = 8

var ellipsis = regexp.MustCompile(`…|\. ?\. ?\.`)

// A folded text has only a page's letters and numbers, in lower case and without accents.
type folded struct {
	page, text string
	from       []int32 // for each byte of the text, where its character begins on the page
}

// dashes may each be a minus.
const dashes = "-\u2010\u2011\u2012–−\ufe63\uff0d"

func fold(page string) folded {
	text, from := make([]byte, 0, len(page)), make([]int32, 0, len(page))
	for i, r := range page {
		plain := string(r)
		switch {
		case strings.ContainsRune(dashes, r) && isDigitAt(page, i+len(plain)) && (i == 0 || page[i-1] == ' ' || page[i-1] == '\n'):
			plain = "-"
		case r >= utf8.RuneSelf:
			plain = strings.Map(keepWord, norm.NFKD.String(plain))
		case r == '.' && isDigitAt(page, i-1) && isDigitAt(page, i+1):
		default:
			plain = strings.Map(keepWord, plain)
		}
		if r != ',' && isDigitAt(page, i-1) && !isDigitAt(page, i) && plain != "." {
			plain = " " + plain // Numbers stay apart, but 4,000 is 4000.
		}
		if r == ',' && isDigitAt(page, i-1) && !isDigitAt(page, i+1) {
			plain = " "
		}
		text = append(text, plain...)
		for len(from) < len(text) {
			from = append(from, int32(i))
		}
	}
	return folded{page, strings.TrimSuffix(string(text), " "), from}
}

func keepWord(r rune) rune {
	if !isWord(r) {
		return -1
	}
	return unicode.ToLower(r)
}

func isWord(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) }

func hasWords(text string) bool { return strings.ContainsFunc(text, isWord) }

func isDigitAt(text string, i int) bool {
	return i >= 0 && i < len(text) && '0' <= text[i] && text[i] <= '9'
}

// splitsNumber reports whether a span begins or ends inside a number, as "3 hours" does in "53 hours".
func splitsNumber(text string, start, end int) bool {
	goesOn := func(i, step int) bool {
		return isDigitAt(text, i) || isDigitAt(text, i+step) && (text[i] == '.' || text[i] == ',')
	}
	return isDigitAt(text, start) && goesOn(start-1, -1) || isDigitAt(text, end-1) && goesOn(end, 1)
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
		last := int(f.from[at-1])
		_, size := utf8.DecodeRuneInString(f.page[last:])
		found = append(found, f.page[f.from[start]:last+size])
	}
	return strings.Join(found, " … ")
}

func (f folded) index(wanted string, at int) int {
	for ; ; at++ {
		next := strings.Index(f.text[at:], wanted)
		if next < 0 {
			return -1
		}
		at += next
		if !splitsNumber(f.text, at, at+len(wanted)) {
			return at
		}
	}
}

// shorten fits a passage for the log, on one line.
func shorten(passage string) string {
	passage = strings.Join(strings.Fields(passage), " ")
	return strings.Clone(strings.ToValidUTF8(passage[:min(len(passage), record.MaxPassage)], ""))
}

// isOfLinks reports whether a page has a passage only in headings that link to other pages, as a teaser's title does.
func isOfLinks(found string, page judge.Page) bool {
	if page.Rest || !strings.Contains(page.Text, source.LinkLabel) {
		return false
	}
	var linked, plain []string
	lines := strings.Split(page.Text, "\n")
	for i, line := range lines {
		if line == source.LinkLabel || i > 0 && lines[i-1] == source.LinkLabel {
			linked = append(linked, line)
		} else {
			plain = append(plain, line)
		}
	}
	has := func(lines []string) bool { return passage(strings.Join(lines, "\n"), []string{found}) != "" }
	return has(linked) && !has(plain)
}
