package desk

import (
	"cmp"
	"regexp"
	"strings"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// passage returns the page's own words for the first quote that it really has, or "".
//
// It forgives what models change without meaning to: case, accents, spaces and
// punctuation, and words left out at an ellipsis. It forgives no other word, no digit, and no sign that changes a figure.
func passage(page string, quotes []string) string {
	if found := passageIn(page, quotes); found != "" || len(quotes) == 0 {
		return found
	}
	for _, column := range columnsOf(page) {
		if found := passageIn(column, quotes); found != "" {
			return found
		}
	}
	return ""
}

func passageIn(page string, quotes []string) string {
	var whole, unticked folded
	for _, quote := range quotes {
		if start := strings.Index(page, quote); start >= 0 && hasWords(quote) && !splitsNumber(page, start, start+len(quote)) {
			return shorten(quote) // Most are exact, and folding a page takes longer than all the rest of a call.
		}
		if whole.page == "" {
			whole = fold(page)
			unticked = whole.without("✓") // A tick only affirms, so a quote may leave it out. It may not add one.
		}
		for _, parts := range [][]string{{quote}, ellipsis.Split(quote, maxParts)} {
			if found := cmp.Or(whole.find(parts), unticked.find(parts)); found != "" {
				return shorten(found)
			}
		}
	}
	return ""
}

const maxParts = 8

var ellipsis = regexp.MustCompile(`…|\. ?\. ?\.`)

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
