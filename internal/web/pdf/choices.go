package pdf

import (
	"math"
	"slices"

	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
)

// Circles and squares that may say which of some words hold, as a printed form's do. Bullets are filled or small, and all alike.

const largestShape = 36 // points

// A shape is a rule, box or circle that is about as large as a letter.
type shape struct {
	box
	room box // the same, turned as the letters' rooms are
	fill paint
}

// A paint is a colour. A shape that is only outlined has that of paper.
type paint [3]uint

var paper = paint{255, 255, 255}

func (p paint) isPale() bool { return min(p[0], p[1], p[2]) > 200 }

func (r *reader) addShape(g *graphics, object references.FPDF_PAGEOBJECT, b box) {
	if max(b.width(), b.height()) > largestShape {
		return
	}
	s := shape{box: b, fill: paper}
	if fill, err := r.FPDFPageObj_GetFillColor(&requests.FPDFPageObj_GetFillColor{PageObject: object}); err == nil && r.isFilled(object) {
		s.fill = paint{fill.FillColor.R, fill.FillColor.G, fill.FillColor.B}
	}
	g.shapes = append(g.shapes, s)
}

// A marker is some shapes that touch, and stand by themselves beside words.
type marker struct {
	shape          // their bounds, and the first one's paint
	height float64 // of its line
	isOpen bool    // it is pale, or has one shape within or beside another
	isLone bool    // no word is near, as in a table's cell

	isFrame bool // nothing is painted or drawn in its middle
}

// markersOf joins shapes that touch. The cells of a grid thus come to something too large.
func markersOf(shapes []shape) (markers []marker) {
	const betweenCells, alike = 3.5, 0.7 // points, and a share of the area
	places, isTaken := atlasOf(shapes), make([]bool, len(shapes))
	for first, s := range shapes {
		if isTaken[first] {
			continue
		}
		m, parts := marker{shape: s}, []int{first}
		isTaken[first] = true
		for next := 0; next < len(parts); next++ {
			part := shapes[parts[next]]
			m.box, m.room = m.with(part.box), m.room.with(part.room)
			for i := range places.around(part.room.grown(largestShape/2+betweenCells, largestShape/2)) {
				if !isTaken[i] && part.room.grown(betweenCells, hair).touches(shapes[i].room) {
					isTaken[i], parts = true, append(parts, i)
				}
			}
		}
		m.isOpen = slices.ContainsFunc(parts, func(i int) bool { return shapes[i].fill.isPale() || shapes[i].area() < alike*m.area() })
		middle := m.room.grown(-m.room.width()/4, -m.room.height()/4)
		m.isFrame = !slices.ContainsFunc(parts, func(i int) bool {
			return shapes[i].room.touches(middle) && (shapes[i].fill != paper || shapes[i].area() < alike*m.area())
		})
		markers = append(markers, m)
	}
	return markers
}

// isBlankCell reports whether a frame is one of a table whose cells stand apart: another is just beside it, and one just above or below has words.
func (m marker) isBlankCell(all []marker, s sheet) bool {
	const slack, farthest = 1, 0.7 // a point, and heights of a line
	near := m.room.grown(farthest*m.height, farthest*m.height)
	return m.isFrame && slices.ContainsFunc(all, func(other marker) bool {
		b := other.room
		return b != m.room && b.touches(near) && max(b.height(), m.room.height())-b.within(m.room).height() < slack
	}) && slices.ContainsFunc(all, func(other marker) bool {
		b := other.room
		return b.touches(near) && max(b.width(), m.room.width())-b.within(m.room).width() < slack && len(s.near(b, 0)) > 0
	})
}

// among reports whether a marker is of a letter's size, and is level with words but holds none.
func (m *marker) among(s sheet) bool {
	const smallest, largest, squarish, widestPage = 0.2, 2.2, 0.7, 1000
	const farthestBefore, farthestAfter = 3, 1.5 // heights of a line
	if min(m.room.width(), m.room.height()) < max(squarish*max(m.room.width(), m.room.height()), 2) || m.room.height() > largestShape {
		return false
	}
	m.isLone = true
	for i := range s.around(m.room.grown(widestPage, largestShape/2)) {
		l := s.letters[i]
		if m.room.covers(l.ink) {
			return false
		}
		if !l.room.isLevelWith(m.room) && !m.room.isLevelWith(l.room) {
			continue
		}
		distance := max(l.room.left-m.room.right, m.room.left-l.room.right)
		isBeside := distance < farthestAfter*l.room.height() || l.room.left > m.room.right && distance < farthestBefore*l.room.height()
		if isBeside && m.isLone {
			m.isLone, m.height = false, 0
		}
		if isBeside || m.isLone {
			m.height = max(m.height, l.room.height())
		}
	}
	return smallest*m.height < m.room.height() && m.room.height() < largest*m.height
}

func (m marker) isChoiceAmong(markers []marker) bool {
	const largestDot, largestBullet, farthest = 0.35, 0.45, 5 // heights of a line
	return m.isLone || m.isOpen && m.room.height() > largestBullet*m.height || slices.ContainsFunc(markers, func(other marker) bool {
		isInLine := m.room.isLevelWith(other.room) && m.room.height() > largestBullet*m.height
		isInColumn := m.room.within(other.room).width() > 0 && math.Abs(m.room.y()-other.room.y()) < farthest*m.height
		isLit := m.fill != other.fill && m.room.height() > largestDot*m.height // A list's dot has the colour of its item.
		return (isInLine || isInColumn) && (isLit || m.isOpen != other.isOpen)
	})
}

// doubtChoices doubts the words by each such shape, and the lines that they may run on to. A field's own box is read as the field is.
func (r *reader) doubtChoices(letters []letter, shapes []shape, fields []note) (hasAny bool) {
	const runsOn = 3 // heights of a line
	s := sheetOf(letters)
	var markers []marker
	all := markersOf(shapes)
	for _, m := range all {
		if slices.ContainsFunc(fields, func(n note) bool { return n.covers(m.box) }) || !m.among(s) {
			continue
		}
		r.spend(&r.placing, len(all), maxPlacing)
		if !m.isBlankCell(all, s) {
			markers = append(markers, m)
		}
	}
	for _, m := range markers {
		if !m.isChoiceAmong(markers) {
			continue
		}
		hasAny = true
		for _, l := range s.near(box{math.Inf(-1), m.room.bottom - runsOn*m.height, math.Inf(1), m.room.top}, m.height/4) {
			l.isUnsure = true
		}
	}
	return hasAny
}
