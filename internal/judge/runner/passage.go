package runner

import (
	"cmp"
	"regexp"
	"slices"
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
	return inAnyOrder(quotes, func(part string) string {
		if len(part) < leastApart {
			return ""
		}
		return passageIn(page, []string{part})
	})
}

// leastApart is the bytes of a passage that may be quoted out of the page's order. Shorter ones could be made to say anything.
const leastApart = 20

// inAnyOrder returns the first quote of which every part is found, wherever that is.
func inAnyOrder(quotes []string, find func(part string) string) string {
	for _, quote := range quotes {
		var found []string
		for _, part := range ellipsis.Split(quote, maxParts) {
			if hasWords(part) {
				found = append(found, find(strings.TrimSpace(part)))
			}
		}
		if len(found) > 0 && !slices.Contains(found, "") {
			return shorten(strings.Join(found, " … "))
		}
	}
	return ""
}

// passageOnWork also lets a quote have the requirements that a piece of work fails, from the question.
// An answer that finds anything in the work must quote the work too.
func passageOnWork(call *judge.Call, quotes []string, affirms bool) string {
	found := inAnyOrder(quotes, func(part string) string {
		return cmp.Or(passage(call.Page.Text, []string{part}), passage(call.Prompt, []string{part}))
	})
	if affirms && passage(call.Page.Text, ellipsis.Split(found, -1)) == "" {
		return ""
	}
	return found
}

func passageIn(page string, quotes []string) string {
	var whole, unticked folded
	for _, quote := range quotes {
		if start := strings.Index(page, quote); start >= 0 && hasWords(quote) && (!splitsNumber(page, start, start+len(quote)) || isCellsOfRow(page, start, start+len(quote))) {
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

// headsRows finds a line that names the columns of comma-separated values.
var headsRows = regexp.MustCompile(`^[^\d\s,][^,]*(,[^\d\s,][^,]*)+$`)

// isCellsOfRow reports whether a span is whole cells of comma-separated values. In a row with as many commas as its head, none is a decimal mark.
func isCellsOfRow(page string, start, end int) bool {
	from := strings.LastIndexByte(page[:start], '\n') + 1
	row, _, _ := strings.Cut(page[from:], "\n")
	isBetweenCommas := (start == from || page[start-1] == ',') && (end == from+len(row) || end < from+len(row) && page[end] == ',')
	commas := strings.Count(row, ",")
	isItsHead := func(line string) bool { return strings.Count(line, ",") == commas && headsRows.MatchString(line) }
	return isBetweenCommas && !strings.ContainsAny(row, `";`) && slices.ContainsFunc(strings.Split(page[:from], "\n"), isItsHead)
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
