package pdf

import (
	"math"
	"slices"

	"github.com/klippa-app/go-pdfium/structs"
)

// Lengths are in points, and y grows upward.
const (
	hair         = 0.1
	thickestRule = 4
)

type point struct{ x, y float64 }

func (p point) under(m structs.FPDF_FS_MATRIX) point {
	return point{float64(m.A)*p.x + float64(m.C)*p.y + float64(m.E), float64(m.B)*p.x + float64(m.D)*p.y + float64(m.F)}
}

func (p point) toward(q point, share float64) point {
	return point{p.x + share*(q.x-p.x), p.y + share*(q.y-p.y)}
}

// A box is a part of a page.
type box struct{ left, bottom, right, top float64 }

func boxOf(r structs.FPDF_FS_RECTF) box {
	return box{float64(min(r.Left, r.Right)), float64(min(r.Bottom, r.Top)), float64(max(r.Left, r.Right)), float64(max(r.Bottom, r.Top))}
}

func (b box) x() float64      { return (b.left + b.right) / 2 }
func (b box) y() float64      { return (b.bottom + b.top) / 2 }
func (b box) width() float64  { return b.right - b.left }
func (b box) height() float64 { return b.top - b.bottom }
func (b box) area() float64   { return max(b.width(), 0) * max(b.height(), 0) }

func (b box) isLevelWith(c box) bool { return b.bottom <= c.y() && c.y() <= b.top }
func (b box) covers(c box) bool      { return b.isLevelWith(c) && b.left <= c.x() && c.x() <= b.right }
func (b box) touches(c box) bool     { return b.within(c).width() >= 0 && b.within(c).height() >= 0 }
func (b box) isRule() bool           { return b.height() <= thickestRule && b.width() > b.height() }

// within returns what two boxes share. If that is nothing, its width or height is negative.
func (b box) within(c box) box {
	return box{max(b.left, c.left), max(b.bottom, c.bottom), min(b.right, c.right), min(b.top, c.top)}
}

// with returns the least box that holds both.
func (b box) with(c box) box {
	return box{min(b.left, c.left), min(b.bottom, c.bottom), max(b.right, c.right), max(b.top, c.top)}
}

func (b box) grown(x, y float64) box { return box{b.left - x, b.bottom - y, b.right + x, b.top + y} }

func (b box) areaWithin(c box) float64 { return b.within(c).area() }

func (b box) outline() outline {
	return outline{{b.left, b.bottom}, {b.left, b.top}, {b.right, b.top}, {b.right, b.bottom}}
}

// placed returns the least box that holds this one once it is on the page.
func (b box) placed(place placement) box {
	corners := b.outline()
	for i, p := range corners {
		corners[i] = place(p)
	}
	return corners.bounds()
}

// A stroke is a straight line.
type stroke struct{ from, to point }

func (s stroke) bounds() box     { return outline{s.from, s.to}.bounds() }
func (s stroke) isLevel() bool   { return s.bounds().height() <= hair }
func (s stroke) isSlanted() bool { return !s.isLevel() && s.bounds().width() > hair }

// side is positive for a point on a stroke's left, and is twice the area of their triangle.
func (s stroke) side(p point) float64 {
	return (s.to.x-s.from.x)*(p.y-s.from.y) - (s.to.y-s.from.y)*(p.x-s.from.x)
}

func (s stroke) crosses(b box) bool {
	return b.touches(s.bounds()) &&
		slices.ContainsFunc(b.outline(), func(p point) bool { return s.side(p) > 0 }) &&
		slices.ContainsFunc(b.outline(), func(p point) bool { return s.side(p) < 0 })
}

// An outline is what a pen draws without being lifted.
type outline []point

// curveTo follows a Bézier curve with a few strokes.
func (o outline) curveTo(first, second, end point) outline {
	const steps = 8
	start := o[len(o)-1]
	for i := range steps {
		t := float64(i+1) / steps
		a, b, c := start.toward(first, t), first.toward(second, t), second.toward(end, t)
		o = append(o, a.toward(b, t).toward(b.toward(c, t), t))
	}
	return o
}

func (o outline) strokes() (strokes []stroke) {
	for i := 1; i < len(o); i++ {
		strokes = append(strokes, stroke{o[i-1], o[i]})
	}
	return strokes
}

func (o outline) bounds() box {
	b := box{math.Inf(1), math.Inf(1), math.Inf(-1), math.Inf(-1)}
	for _, p := range o {
		b = box{min(b.left, p.x), min(b.bottom, p.y), max(b.right, p.x), max(b.top, p.y)}
	}
	return b
}

func (o outline) isSquare() bool { return !slices.ContainsFunc(o.strokes(), stroke.isSlanted) }

// isBox reports whether an outline fills its bounds but for their corners, as a cell, a mitred border or a bullet does.
// So does a nought, which is told by its proportions.
func (o outline) isBox() bool {
	const whole, rounded = 0.98, 0.75 // shares of its bounds. A circle fills 0.785
	const narrowestDigit, widestDigit, tallestDigit = 0.3, 0.9, 72
	b, area := o.bounds(), 0.0
	for _, s := range o.strokes() {
		area += s.side(o[0]) / 2
	}
	if b.height() <= tallestDigit && narrowestDigit*b.height() < b.width() && b.width() < widestDigit*b.height() {
		return math.Abs(area) >= whole*b.area()
	}
	return math.Abs(area) >= rounded*b.area()
}
