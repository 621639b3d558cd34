package pdf

import (
	"cmp"
	"math"
	"slices"
)

// A ruling is what a page draws among its letters, turned as their rooms are.
type ruling struct {
	borders []box // may part a table's rows. From the bottom up
	walls   []box // its upright rules, which part cells. From the left
	edges   []box // the sides of its shaded boxes, which may
	shapes  []shape
}

func (g graphics) ruling(turn func(box) box) (r ruling) {
	lines := slices.Clone(g.rules)
	for _, s := range g.strokes {
		if !s.isSlanted() {
			lines = append(lines, s.bounds())
		}
	}
	for i, b := range lines {
		if b = turn(b); b.height() > b.width() {
			r.walls = append(r.walls, b)
		} else if i < len(g.rules) || b != lines[i] {
			r.borders = append(r.borders, b)
		}
	}
	for _, b := range g.shaded {
		if b = turn(b); b.width() <= 2*thickestRule && b.height() > 2*b.width() {
			r.walls = append(r.walls, b)
		}
		r.borders = append(r.borders, box{b.left, b.top, b.right, b.top}, box{b.left, b.bottom, b.right, b.bottom})
		r.edges = append(r.edges, box{b.left, b.bottom, b.left, b.top}, box{b.right, b.bottom, b.right, b.top})
	}
	for _, s := range g.shapes {
		s.room = turn(s.box)
		r.shapes = append(r.shapes, s)
	}
	slices.SortFunc(r.borders, func(a, b box) int { return cmp.Compare(a.y(), b.y()) })
	slices.SortFunc(r.walls, func(a, b box) int { return cmp.Compare(a.x(), b.x()) })
	return r
}

// parts reports whether an upright line runs between two letters' rooms.
func (b box) parts(left, right box) bool {
	const slack = 0.1 // of their widths
	return left.right-slack*left.width() < b.x() && b.x() < right.left+slack*right.width() && b.isLevelWith(right) && b.height() > right.height()/2
}

func levelWith(walls []box, run []letter) []box {
	room := roomOf(run)
	return slices.DeleteFunc(slices.Clone(walls), func(b box) bool { return !b.isLevelWith(room) })
}

// wall marks the letters of a line that begin a ruled cell. Digits that touch across a rule may be one figure that overflows, and those across a change of shading may be two.
func (r ruling) wall(run []letter) {
	const touching = 0.02 // of the height
	walls, edges := levelWith(r.walls, run), levelWith(r.edges, run)
	for _, g := range gapsOf(run) {
		a, b := run[g.from], &run[g.to]
		parts := func(wall box) bool { return wall.parts(a.room, b.room) }
		isWalled := slices.ContainsFunc(walls, parts)
		b.beginsCell = isWalled && g.width > touching
		if !b.beginsCell && !g.hasSpace() && isDigit(a) && isDigit(*b) && a.sharesBaseline(*b) && (isWalled || slices.ContainsFunc(edges, parts)) {
			b.isUnsure = true
		}
	}
}

// align moves a ruled column's heading over its figures. The text shows no rules, so one that is set left would seem to head the figures, set right, of the column before.
func (r ruling) align(rows [][][]letter) {
	type column struct {
		table       int
		left, right float64
	}
	columns, isShared, table := map[column][][]letter{}, map[column]bool{}, 0
	for _, cells := range rows {
		walls, last := levelWith(r.walls, cells[0]), column{}
		if len(walls) == 0 {
			table++
		}
		for _, cell := range cells {
			middle := roomOf(cell).x()
			i := slices.IndexFunc(walls, func(b box) bool { return b.x() > middle })
			if i < 1 || len(cells) == 1 {
				continue
			}
			c := column{table, math.Round(walls[i-1].x()), math.Round(walls[i].x())}
			columns[c], isShared[c], last = append(columns[c], cell), isShared[c] || c == last, c
		}
	}
	for c, cells := range columns {
		if first := slices.IndexFunc(cells, func(cell []letter) bool { return slices.ContainsFunc(cell, isDigit) }); first > 0 && !isShared[c] {
			moveOver(cells[:first], cells[first:])
		}
	}
}

// moveOver leaves a heading where it is unless its values stand one under another, and it is over none of them.
func moveOver(heading, values [][]letter) {
	first, all := roomOf(values[0]), roomOf(slices.Concat(values...))
	isApart := func(cell []letter) bool { return roomOf(cell).within(first).width() <= 0 }
	if slices.ContainsFunc(values, isApart) || roomOf(slices.Concat(heading...)).within(all).width() > 0 {
		return
	}
	for _, line := range heading {
		room := roomOf(line)
		shift := first.right - room.right
		if shift < 0 {
			shift = first.left - room.left
		}
		for i := range line {
			line[i].room.left, line[i].room.right = line[i].room.left+shift, line[i].room.right+shift
		}
	}
}
