package runner

import (
	"regexp"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"
)

var (
	cellOfLine = regexp.MustCompile(`\S+( \S+)*`)
	// isProse finds three words. A justified line has wide spaces too, but between all of its words.
	isProse = regexp.MustCompile(`\pL\S* .* .*\pL|[\p{Han}\p{Hiragana}\p{Katakana}]{6}`)
	// isLoneWord finds one that is no name and ends no clause, so that it may belong to the sentence beside it.
	isLoneWord = regexp.MustCompile(`^(\p{Ll}[\pL'’]*|\p{Lu}{2,})$`)
)

// A cell is a part of a line that wide spaces set off.
type cell struct {
	words      string
	from, to   int  // in characters
	under      int  // the cell of the next line that alone is in line with it, or 0
	isInColumn bool // it has a cell of its own over it, or it begins prose or a column of three lines. It is no lone word, and no figure over another.
}

// passageDownColumn is [passage] for a quote that runs down a column, and so passes over the cells beside it. The passage has "…" in their place.
//
// No layout shows whether such a cell is another column's, or is the "at no time" of this sentence.
// So it also returns their words, which the model must be shown before its quote is taken.
func passageDownColumn(page string, quotes []string) (found, passedOver string) {
	for _, c := range columnsOf(page) {
		if found = passageIn(c.text, quotes); found == "" {
			continue
		}
		start := strings.Index(c.text, found) // It is not there if the quote has gaps of its own.
		var words []string
		for _, g := range c.gaps {
			if start < 0 || start < g.at && g.at < start+len(found) {
				words = append(words, g.words...)
			}
		}
		return found, strings.Join(words, " | ")
	}
	return "", ""
}

// A column is a text that runs down a page beside others, as a PDF's prose does where it cannot be told from a table.
type column struct {
	text string
	gaps []gap
}

// A gap is where a column's text passes over other cells.
type gap struct {
	at    int // in the text
	words []string
}

// columnsOf returns those of a page. None passes over a word that merely stands apart, since that may well be a "not".
func columnsOf(page string) (columns []column) {
	if !strings.Contains(page, "  ") {
		return nil
	}
	cells := cellsOf(page)
	isTaken := make([]bool, len(cells))
	for first := range cells {
		var text strings.Builder
		var gaps []gap
		for i := first; !isTaken[i]; i = cells[i].under {
			text.WriteString(cells[i].words + " ")
			isTaken[i] = true
			between := cells[i+1 : max(i+1, cells[i].under)]
			if cells[i].under == 0 || slices.ContainsFunc(between, func(c cell) bool { return !c.isInColumn }) {
				break
			}
			if len(between) > 0 {
				gaps = append(gaps, gap{text.Len(), wordsOf(between)})
				text.WriteString("… ")
			}
		}
		if gaps != nil {
			columns = append(columns, column{text.String(), gaps})
		}
	}
	return columns
}

func wordsOf(cells []cell) (words []string) {
	for _, c := range cells {
		words = append(words, c.words)
	}
	return words
}

// cellsOf returns a page's cells in its order, each linked to the one under it.
func cellsOf(page string) (cells []cell) {
	var starts []int // of each line so far
	for line := range strings.Lines(page) {
		here, read, to := len(cells), 0, 0
		for _, at := range cellOfLine.FindAllStringIndex(line, -1) {
			from, words := to+at[0]-read, line[at[0]:at[1]]
			read, to = at[1], from+utf8.RuneCountInString(words)
			cells = append(cells, cell{words: words, from: from, to: to})
		}
		starts = append(starts, here)
		for i := here; i < len(cells); i++ {
			linkUpward(cells, starts, i)
		}
	}
	for i, c := range cells {
		if c.under > 0 && (cells[c.under].under > 0 || isProse.MatchString(c.words)) {
			cells[i].isInColumn = true
		}
		if endsRow := c.under > 0 && c.isFigure() && cells[c.under].isFigure(); endsRow || isLoneWord.MatchString(c.words) {
			cells[i].isInColumn = false
		}
	}
	return cells
}

func (c cell) isFigure() bool {
	return startsWithDigit(strings.TrimLeft(c.words, "+-−$€£")) && !isProse.MatchString(c.words)
}

// linkUpward looks over a cell of the last line. A value in the middle of a tall row has its heading some lines above.
func linkUpward(cells []cell, starts []int, i int) {
	const mostLines = 8
	last := len(starts) - 1
	for line := last - 1; line >= max(0, last-mostLines); line-- {
		over, count := inLine(cells[starts[line]:starts[line+1]], cells[i])
		if count == 0 {
			continue
		}
		above := &cells[starts[line]+over]
		_, below := inLine(cells[starts[last]:], *above)
		cells[i].isInColumn = count == 1 && below == 1
		if cells[i].isInColumn && line == last-1 {
			above.under = i
		}
		return
	}
}

// inLine finds the first cell of a line that is over or under another, and counts them. If there are several, no gutter runs through both lines.
func inLine(line []cell, c cell) (first, count int) {
	first = sort.Search(len(line), func(i int) bool { return line[i].to > c.from })
	return first, sort.Search(len(line)-first, func(i int) bool { return line[first+i].from >= c.to })
}
