package pdf

import (
	"math"
	"slices"
	"strings"
	"unicode"
)

// Letters that are spaced out. PDFium takes a wide gap for a space and a narrow one for none, so that 53 may come as "5 3", and 3 beside 9 as "39".

// A gap lies between two letters of a line that follow each other.
type gap struct {
	from, to int
	width    float64 // in heights of the line
}

func (g gap) hasSpace() bool { return g.to > g.from+1 }

func (g gap) room(line []letter) box {
	a, b := line[g.from].room, line[g.to].room
	return box{a.right, b.bottom, b.left, b.top}
}

func (g gap) isAbout(width float64) bool {
	const slack = 0.04
	return math.Abs(g.width-width) < slack
}

func gapsOf(run []letter) (gaps []gap) {
	last := -1
	for i, l := range run {
		if !isInWord(l) {
			continue
		}
		if last >= 0 {
			gaps = append(gaps, gap{last, i, (l.room.left - run[last].room.right) / l.room.height()})
		}
		last = i
	}
	return gaps
}

// A spacing is the widths of some gaps between words of several letters, and within words.
type spacing struct{ words, letters []float64 }

func (s *spacing) add(run []letter) {
	gaps := gapsOf(run)
	for i, g := range gaps {
		switch {
		case !g.hasSpace() && isLetter(run[g.from]) && isLetter(run[g.to]):
			s.letters = append(s.letters, g.width)
		case g.hasSpace() && g.width <= widestSpace && 0 < i && i+1 < len(gaps) && !gaps[i-1].hasSpace() && !gaps[i+1].hasSpace():
			s.words = append(s.words, g.width)
		}
	}
}

// usualSpacing has the median of each kind.
func usualSpacing(lines []run) (s spacing) {
	for _, line := range lines {
		s.add(line.letters)
	}
	return spacing{[]float64{median(s.words)}, []float64{median(s.letters)}}
}

// median is the lower of two, and 0 of none.
func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

// doubtSpaced doubts the figures of a cell that are spaced otherwise than its words. It takes no space out, since a row of narrow cells is spaced as a word may be.
func doubtSpaced(cell []letter, usual spacing, isGutter func(box) bool) {
	const crowded = 0.07 // more than between letters, and less than a space
	if slices.ContainsFunc(cell, letter.isTurned) {
		return
	}
	var own spacing
	own.add(cell)
	isWordSpace := func(g gap) bool { return slices.ContainsFunc(own.words, g.isAbout) || g.isAbout(usual.words[0]) }
	tight := max(median(own.letters), usual.letters[0], 0)
	gaps := gapsOf(cell)
	isTracked := hasSpacedWord(cell, gaps)
	for i, g := range gaps {
		a, b := cell[g.from], &cell[g.to]
		switch {
		case !g.hasSpace():
			b.isUnsure = b.isUnsure || isDigit(a) && isDigit(*b) && a.sharesBaseline(*b) && g.width > tight+crowded
		case isSpacedFigure(cell, gaps, i) && !isGutter(g.room(cell)):
			isThenWider := i+1 < len(gaps) && gaps[i+1].isAbout(2*g.width) // by its last digit's spacing
			isTyped := g.isAbout(b.room.width() / b.room.height())         // where all letters are of one width
			b.isUnsure = b.isUnsure || isTracked || isThenWider || !isWordSpace(g) && !isTyped
		}
	}
}

// isGutter reports whether a gap in one line runs through some others, and in one of them parts initials, as in "Team W D L".
// Spaced figures may stand one under another too, but then their heading runs across the gap, or all of its line is spaced.
func isGutter(lines []run, at int, room box) bool {
	const fewest, farthest = 3, 60 // lines
	count, partsInitials := 1, false
	for _, step := range []int{-1, 1} {
		for i := at + step; max(at-farthest, 0) <= i && i < min(at+farthest, len(lines)); i += step {
			line, gaps := lines[i].letters, gapsOf(lines[i].letters)
			j := slices.IndexFunc(gaps, func(g gap) bool { return g.hasSpace() && g.room(line).within(room).width() > 0 })
			if j < 0 {
				break
			}
			isInitial := unicode.IsUpper(line[gaps[j].from].rune) && j > 0 && gaps[j-1].hasSpace() && unicode.IsUpper(line[gaps[j].to].rune)
			hasWord := slices.ContainsFunc(gaps, func(g gap) bool { return !g.hasSpace() })
			count, partsInitials = count+1, partsInitials || isInitial && hasWord
		}
	}
	return count >= fewest && partsInitials
}

// isSpacedFigure reports whether a gap comes before a lone digit, and after another, or after a lone point that follows one.
func isSpacedFigure(cell []letter, gaps []gap, i int) bool {
	a, b := cell[gaps[i].from], cell[gaps[i].to]
	isPoint := i > 0 && strings.ContainsRune(".,", a.rune) && isDigit(cell[gaps[i-1].from]) && gaps[i-1].isAbout(gaps[i].width)
	return (isDigit(a) && a.sharesBaseline(b) || isPoint) && isDigit(b) && !slices.ContainsFunc(gaps[max(i-1, 0):min(i+2, len(gaps))], func(g gap) bool { return !g.hasSpace() })
}

// hasSpacedWord reports whether several letters in a row are evenly parted.
func hasSpacedWord(cell []letter, gaps []gap) bool {
	const fewest, widest = 3, 0.5 // gaps in a row, and heights
	count := 0
	for i, g := range gaps {
		switch {
		case !g.hasSpace() || g.width > widest || !isLetter(cell[g.from]) || !isLetter(cell[g.to]):
			count = 0
		case count > 0 && g.isAbout(gaps[i-1].width):
			count++
		default:
			count = 1
		}
		if count == fewest {
			return true
		}
	}
	return false
}
