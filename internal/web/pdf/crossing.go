package pdf

import (
	"slices"
	"unicode"
)

// A line is a run of a page's letters, with the break that ends it.
type line struct {
	box
	letters []letter
}

func linesOf(letters []letter) (lines []line) {
	for _, run := range splitAfter(letters, func(l letter) bool { return l.rune == '\n' }) {
		var corners outline
		for _, l := range run {
			if isInWord(l) {
				corners = append(corners, l.outline()...)
			}
		}
		lines = append(lines, line{corners.bounds(), run})
	}
	return lines
}

func splitAfter(letters []letter, isEnd func(letter) bool) (runs [][]letter) {
	start := 0
	for i, l := range letters {
		if isEnd(l) || i == len(letters)-1 {
			runs, start = append(runs, letters[start:i+1]), i+1
		}
	}
	return runs
}

// deletions are the parts of a page whose text does not stand.
type deletions struct {
	struck  []box // takes the words in it
	crossed []box // takes the lines that reach into it, since nothing shows how much of them it means
}

func (d deletions) count() int { return len(d.struck) + len(d.crossed) }

// taken reports which letters go. No part of a word is left, since what remains of a figure is another figure.
func (d deletions) taken(letters []letter) (gone []bool) {
	reaches := func(run []letter, boxes []box) bool {
		return slices.ContainsFunc(boxes, func(b box) bool { return slices.ContainsFunc(run, b.holds) })
	}
	for _, line := range linesOf(letters) {
		isCrossed := reaches(line.letters, d.crossed)
		for _, word := range splitAfter(line.letters, endsWord) {
			gone = append(gone, slices.Repeat([]bool{isCrossed || reaches(word, d.struck)}, len(word))...)
		}
	}
	return gone
}

func (b box) holds(l letter) bool { return isInWord(l) && b.covers(l.box) }

func endsWord(l letter) bool { return !isInWord(l) }

// addDrawn adds what a page's graphics do to its letters.
func (r *reader) addDrawn(d *deletions, g graphics, letters []letter) {
	lines := linesOf(letters)
	near := func(b box) (found []letter) {
		for _, line := range lines {
			if line.touches(b) {
				found = append(found, line.letters...)
			}
		}
		r.spend(&r.placing, len(lines)+len(found), maxPlacing)
		return slices.DeleteFunc(found, func(l letter) bool { return !l.touches(b) || !unicode.In(l.rune, unicode.Letter, unicode.Number) })
	}
	isCrossed := make([]bool, len(lines))
	cross := func(b box) { // It names a line by one of its letters, and once, however many strokes a drawing has.
		for i, line := range lines {
			if isCrossed[i] || !line.touches(b) {
				continue
			}
			if at := slices.IndexFunc(line.letters, b.holds); at >= 0 {
				isCrossed[i], d.crossed = true, append(d.crossed, line.letters[at].box)
			}
		}
	}
	for _, rule := range g.rules {
		if words, isStruck := struckBy(rule, slices.DeleteFunc(near(rule), letter.isSlanted)); isStruck {
			d.struck = append(d.struck, words)
		}
	}
	for _, patch := range g.covered {
		if slices.ContainsFunc(near(patch), patch.holds) {
			cross(patch)
		}
	}
	for _, s := range g.strokes {
		crossed := slices.DeleteFunc(near(s.bounds()), func(l letter) bool { return !s.crossesOut(l) })
		for _, l := range crossed {
			cross(l.box)
		}
		if len(crossed) > 0 {
			cross(s.bounds()) // A stroke across a paragraph may pass beside its short lines.
		}
	}
}

// crossesOut spares a letter whose side an upright stroke only grazes, as a table's does, and a slanted heading that leans across one.
func (s stroke) crossesOut(l letter) bool {
	if s.isSlanted() {
		return s.crosses(l.box)
	}
	margin := l.width() / 4
	return !l.isSlanted() && s.crosses(box{l.left + margin, l.bottom, l.right - margin, l.top})
}

// struckBy returns the words through whose middle a rule runs. An underline meets only the tails of letters.
func struckBy(rule box, letters []letter) (words box, isStruck bool) {
	const lowest, highest = 0.25, 0.85 // of a letter's height
	for _, l := range letters {
		middle := box{rule.left, l.bottom + lowest*l.height(), rule.right, l.bottom + highest*l.height()}
		if middle.covers(l.box) && middle.isLevelWith(rule) {
			return box{rule.left, rule.y() - highest*l.height(), rule.right, rule.y() + highest*l.height()}, true
		}
	}
	return box{}, false
}
