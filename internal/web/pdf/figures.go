package pdf

import (
	"math"
	"slices"
	"strings"
	"unicode"
)

// Figures that a person may read otherwise than their letters run. Lengths are in heights of a line.

// doubtFigures looks at the page and not at its lines, which part what is not level.
func doubtFigures(letters []letter, g ruling) {
	s := sheetOf(letters)
	for i, l := range letters {
		if !isDigit(l) || l.isTurned() {
			continue
		}
		for _, other := range s.near(l.room, l.room.height()) {
			if other != &letters[i] && isDigit(*other) && (l.isOverprintedBy(*other) || l.isInitialOf(*other, g)) {
				letters[i].isUnsure, other.isUnsure = true, true
			}
		}
	}
	for _, drawn := range withoutDashes(g.shapes) {
		near := s.near(drawn.room, largestShape/2)
		for _, l := range near {
			l.isUnsure = l.isUnsure || isMinus(drawn.room, *l, near) || isPoint(drawn.room, *l, near) || isFractionBar(drawn.room, *l, near)
		}
	}
}

// withoutDashes leaves out the parts of dotted and dashed lines: three or more of one thickness, too close for a digit to stand between them.
func withoutDashes(shapes []shape) (others []shape) {
	const widestGap, thickest = 3.5, 1.6 // thicknesses, and points
	places, isDash := atlasOf(shapes), make([]bool, len(shapes))
	for i, s := range shapes {
		a := s.room
		reach := widestGap * min(a.width(), a.height(), thickest)
		var before, after []int
		for j := range places.around(a.grown(reach+a.width(), reach+a.height())) {
			b := shapes[j].room
			shared := a.within(b)
			isInRow := max(a.height(), b.height())-shared.height() < hair && hair < -shared.width() && -shared.width() < reach
			isInColumn := max(a.width(), b.width())-shared.width() < hair && hair < -shared.height() && -shared.height() < reach
			switch {
			case isInRow && b.x() < a.x() || isInColumn && b.y() < a.y():
				before = append(before, j)
			case isInRow || isInColumn:
				after = append(after, j)
			}
		}
		if before != nil && after != nil {
			for _, j := range slices.Concat(before, after, []int{i}) {
				isDash[j] = true
			}
		}
	}
	for i, s := range shapes {
		if !isDash[i] {
			others = append(others, s)
		}
	}
	return others
}

// isOverprintedBy also holds of a shadow that lies too far off to be taken away.
func (l letter) isOverprintedBy(other letter) bool {
	const mostKerning, narrowest, level = 0.35, 0.4, 0.03 // a share of its width, and of its size
	a, b, size := l.room, other.room, min(l.setting.size, other.setting.size)
	along, below := math.Abs(l.setting.along-other.setting.along), math.Abs(l.setting.baseline-other.setting.baseline)
	isShadow := l.rune == other.rune && l.hasSizeOf(other) && below > level*size && a.within(b).width() > hair
	return below < size/2 && (isShadow || along < narrowest*size && a.within(b).width() > mostKerning*min(a.width(), b.width()))
}

// isInitialOf reports whether a digit is set large before a small one that is no footnote's mark, as a drop capital is.
func (l letter) isInitialOf(next letter, g ruling) bool {
	const dropped, touching, spaced = 2.2, 0.15, 0.6
	a, b := l.room, next.room
	gap := (b.left - a.right) / b.height()
	isInitial := a.height() > dropped*b.height() && gap < spaced || b.height() < smallPrint*a.height() && gap < touching && l.sharesBaseline(next)
	return isInitial && !l.hasSizeOf(next) && gap > -touching && a.isLevelWith(b) && !slices.ContainsFunc(g.walls, func(wall box) bool { return wall.parts(a, b) })
}

func (l letter) sharesBaseline(other letter) bool {
	return l.setting.size > 0 && math.Abs(l.setting.baseline-other.setting.baseline) < hair && (!l.hasSizeOf(other) || !l.isSetOver(other) && !other.isSetOver(l))
}

func (l letter) hasSizeOf(other letter) bool {
	return math.Abs(l.setting.size-other.setting.size) < hair
}

// isSetOver goes by two digits' ink, since a font's own raised or lowered ones have the room of any other.
func (l letter) isSetOver(other letter) bool {
	const least = 0.22
	isLatin := func(l letter) bool { return '0' <= l.rune && l.rune <= '9' }
	rise := max(l.ink.bottom-other.ink.bottom, l.ink.top-other.ink.top)
	return isLatin(l) && isLatin(other) && rise > least*l.room.height() && l.ink.y()-other.ink.y() > rise/2 &&
		min(l.ink.height(), other.ink.height()) < smallPrint*max(l.ink.height(), other.ink.height())
}

// isJustBefore reports whether a shape is level with a letter, and ends within some gap of it.
func (b box) isJustBefore(l letter, gap float64) bool {
	return l.room.isLevelWith(b) && b.right < l.room.x() && l.room.left-b.right < gap*l.room.height()
}

func (b box) isJustAfter(l letter, gap float64) bool {
	return l.room.isLevelWith(b) && b.left > l.room.x() && b.left-l.room.right < gap*l.room.height()
}

func anyOf(letters []*letter, holds func(letter) bool) bool {
	return slices.ContainsFunc(letters, func(l *letter) bool { return holds(*l) })
}

func isMinus(drawn box, l letter, near []*letter) bool {
	const shortest, longest, gap = 0.2, 1.1, 0.5
	length, middle := drawn.width()/l.room.height(), l.ink.grown(0, -l.ink.height()/4)
	return (isDigit(l) || unicode.Is(unicode.Sc, l.rune)) && shortest < length && length < longest && drawn.width() > 2*drawn.height() &&
		drawn.isJustBefore(l, gap) && middle.isLevelWith(drawn) && !anyOf(near, func(other letter) bool { return other.room.covers(drawn) })
}

func isPoint(drawn box, l letter, near []*letter) bool {
	const largest, touching, gap = 0.25, 0.2, 0.5
	isLeading := drawn.isJustBefore(l, touching) && drawn.y() < l.ink.bottom+l.ink.height()/4
	return isDigit(l) && l.ink.isLevelWith(drawn) && max(drawn.width(), drawn.height()) < largest*l.room.height() && drawn.isJustBefore(l, gap) &&
		(isLeading || anyOf(near, func(other letter) bool { return isDigit(other) && drawn.isJustAfter(other, gap) }))
}

// isFractionBar holds for a digit over or under a short rule that stands in a line, and for a digit just before it.
func isFractionBar(drawn box, l letter, near []*letter) bool {
	const gap = 0.6
	isStacked := func(l letter, side float64) bool {
		rise := side * (l.room.y() - drawn.y()) / l.room.height()
		return isDigit(l) && drawn.left < l.room.x() && l.room.x() < drawn.right && 0.2 < rise && rise < 0.8
	}
	isBeside := func(l letter) bool {
		return l.ink.isLevelWith(drawn) && (drawn.isJustAfter(l, gap) || drawn.isJustBefore(l, gap))
	}
	return drawn.isRule() && (isStacked(l, 1) || isStacked(l, -1) || isDigit(l) && drawn.isJustAfter(l, gap)) && anyOf(near, isBeside) &&
		anyOf(near, func(l letter) bool { return isStacked(l, 1) }) && anyOf(near, func(l letter) bool { return isStacked(l, -1) })
}

const smallPrint = 0.78 // of the height of the letter before

// withFiguresApart parts digits that touch but differ in size or height, as a footnote's mark does. Small decimals are none.
func withFiguresApart(run []letter) (out []letter) {
	const leastShift = 0.15
	for i, l := range run {
		before := i - 1
		if before > 0 && strings.ContainsRune(".,", run[before].rune) {
			before--
		}
		isSigned := strings.ContainsRune("-−", l.rune) && i+1 < len(run) && unicode.IsDigit(run[i+1].rune)
		if before >= 0 && !l.isTurned() && unicode.IsDigit(run[before].rune) && (unicode.IsDigit(l.rune) || isSigned) {
			a, b := run[before].room, l.room
			switch shift := leastShift * max(a.height(), b.height()); {
			case run[before].sharesBaseline(l) && (before < i-1 || l.hasSizeOf(run[before])):
			case b.bottom-a.bottom > shift || l.isSetOver(run[before]):
				out = append(out, letter{box: l.box, room: l.room, rune: '^'})
			case a.bottom-b.bottom > shift || run[before].isSetOver(l) || min(a.height(), b.height()) < smallPrint*max(a.height(), b.height()):
				out = append(out, letter{rune: ' '})
			}
		}
		out = append(out, l)
	}
	return out
}
