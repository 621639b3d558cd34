package pdf

import (
	"slices"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/structs"
)

// graphics are what a page draws beside its text.
type graphics struct {
	pictured   float64 // the area of its pictures
	paths      int
	hasArtwork bool // something that is no plain rule or box, and so may be a word

	rules   []box    // its level lines, any of which may strike words out
	shaded  []box    // its filled boxes
	strokes []stroke // its other lines, any of which may cross lines of text out
	shapes  []shape  // its small rules, boxes and circles, any of which may be a sign
	printed []box    // its pieces of text so far
	covered []box    // the parts of those that were then painted over, or are not drawn at all

	layers []layer
}

// isMostOf reports whether graphics may be a page's words, and are more than a logo.
func (g graphics) isMostOf(page box) bool {
	const leastShare, leastPaths = 0.25, 200 // Some printers turn each letter into a shape.
	return g.pictured >= leastShare*page.areaWithin(page) || g.paths >= leastPaths
}

// A placement says where on the page a point of an object's group lies.
type placement func(point) point

func (r *reader) graphicsOf(page requests.Page, edges box) (g graphics) {
	for i := range must(r.FPDFPage_CountObjects(&requests.FPDFPage_CountObjects{Page: page})).Count {
		r.addObject(&g, must(r.FPDFPage_GetObject(&requests.FPDFPage_GetObject{Page: page, Index: i})).PageObject, group{place: func(p point) point { return p }, shown: edges}, edges)
	}
	g.covered = append(g.covered, r.undrawn(page, g.layers)...)
	return g
}

func (r *reader) addObject(g *graphics, object references.FPDF_PAGEOBJECT, in group, edges box) {
	place := in.place
	r.spend(&r.objects, 1, maxObjects)
	b := must(r.FPDFPageObj_GetBounds(&requests.FPDFPageObj_GetBounds{PageObject: object}))
	bounds := boxOf(structs.FPDF_FS_RECTF{Left: b.Left, Top: b.Top, Right: b.Right, Bottom: b.Bottom}).placed(place)
	placeInner := func() placement {
		m := must(r.FPDFPageObj_GetMatrix(&requests.FPDFPageObj_GetMatrix{PageObject: object})).Matrix
		return func(p point) point { return place(p.under(m)) }
	}
	switch must(r.FPDFPageObj_GetType(&requests.FPDFPageObj_GetType{PageObject: object})).Type {
	case enums.FPDF_PAGEOBJ_TEXT:
		r.addText(g, object, bounds, r.narrowed(in, object))
	case enums.FPDF_PAGEOBJ_IMAGE:
		g.pictured += bounds.areaWithin(edges)
	case enums.FPDF_PAGEOBJ_SHADING:
		r.addPaint(g, object, []outline{bounds.outline()}, r.clipsOf(object, place))
	case enums.FPDF_PAGEOBJ_PATH:
		const boxSegments = 5
		g.paths++
		count := must(r.FPDFPath_CountSegments(&requests.FPDFPath_CountSegments{PageObject: object})).Count
		if count <= boxSegments && bounds.isRule() {
			g.rules = append(g.rules, bounds)
			r.addShape(g, object, bounds)
			return
		}
		outlines := r.outlinesOf(count, placeInner(), func(i int) references.FPDF_PATHSEGMENT {
			return must(r.FPDFPath_GetPathSegment(&requests.FPDFPath_GetPathSegment{PageObject: object, Index: i})).PathSegment
		})
		mode := must(r.FPDFPath_GetDrawMode(&requests.FPDFPath_GetDrawMode{PageObject: object}))
		clips := r.clipsOf(object, place)
		for _, o := range outlines {
			if len(o) > 1 && (o.isSquare() || o.isBox()) {
				r.addShape(g, object, o.bounds())
			}
		}
		if mode.Stroke {
			g.addStroked(outlines, clipped(bounds, clips))
		}
		if mode.FillMode != enums.FPDF_FILLMODE_NONE {
			r.addPaint(g, object, outlines, clips)
		}
	case enums.FPDF_PAGEOBJ_FORM:
		inner := r.narrowed(in, object)
		inner.place, inner.layer = placeInner(), string(object) // It may name a layer itself, which PDFium does not tell.
		for i := range must(r.FPDFFormObj_CountObjects(&requests.FPDFFormObj_CountObjects{PageObject: object})).Count {
			r.addObject(g, must(r.FPDFFormObj_GetObject(&requests.FPDFFormObj_GetObject{PageObject: object, Index: uint64(i)})).PageObject, inner, edges)
		}
	}
}

func (r *reader) isFilled(path references.FPDF_PAGEOBJECT) bool {
	return must(r.FPDFPath_GetDrawMode(&requests.FPDFPath_GetDrawMode{PageObject: path})).FillMode != enums.FPDF_FILLMODE_NONE
}

// outlinesOf reads a path. PDFium gives a curve as three segments: its two handles and its end.
func (r *reader) outlinesOf(count int, place placement, segmentAt func(int) references.FPDF_PATHSEGMENT) (outlines []outline) {
	r.spend(&r.objects, count, maxObjects)
	var curve []point
	for i := range count {
		segment := segmentAt(i)
		at := must(r.FPDFPathSegment_GetPoint(&requests.FPDFPathSegment_GetPoint{PathSegment: segment}))
		kind := must(r.FPDFPathSegment_GetType(&requests.FPDFPathSegment_GetType{PathSegment: segment})).Type
		to, last := place(point{float64(at.X), float64(at.Y)}), len(outlines)-1
		switch {
		case kind == enums.FPDF_SEGMENT_MOVETO || last < 0:
			outlines = append(outlines, outline{to})
		case kind != enums.FPDF_SEGMENT_BEZIERTO:
			outlines[last] = append(outlines[last], to)
		case len(curve) < 2:
			curve = append(curve, to)
		default:
			outlines[last], curve = outlines[last].curveTo(curve[0], curve[1], to), nil
		}
	}
	return outlines
}

func (g *graphics) addStroked(outlines []outline, shown box) {
	for _, o := range outlines {
		isPlain := o.isSquare() || o.isBox()
		g.hasArtwork = g.hasArtwork || !isPlain
		for _, s := range o.strokes() {
			if isPlain && s.isLevel() {
				g.rules = append(g.rules, s.bounds())
			} else {
				g.addStroke(s, shown)
			}
		}
	}
}

// addPaint takes the outlines that an object fills. Paint takes the shape of whatever clips it.
func (r *reader) addPaint(g *graphics, object references.FPDF_PAGEOBJECT, outlines []outline, clips [][]outline) {
	shown := clipped(slices.Concat(outlines...).bounds(), clips)
	var patches []box
	for _, o := range outlines {
		switch b := o.bounds(); {
		case !o.isBox():
			g.addArtwork(o)
			patches = append(patches, b)
		case b.isRule():
			g.rules = append(g.rules, b)
		case b.width() <= thickestRule:
			g.addStroke(stroke{point{b.x(), b.bottom}, point{b.x(), b.top}}, shown)
		default:
			patches, g.shaded = append(patches, b), append(g.shaded, b)
		}
	}
	if len(patches) == 0 {
		return
	}
	for _, o := range slices.Concat(clips...) {
		if !o.isBox() {
			g.addArtwork(o)
		}
	}
	if must(r.FPDFPageObj_HasTransparency(&requests.FPDFPageObj_HasTransparency{PageObject: object})).HasTransparency {
		return // It is a highlight.
	}
	r.spend(&r.placing, len(patches)*(len(patches)+len(g.printed)), maxPlacing)
	for i, patch := range patches {
		if isFrame(i, patches) {
			continue
		}
		for _, text := range g.printed {
			if text.areaWithin(patch.within(shown)) > 0 {
				r.spend(&r.objects, 1, maxObjects)
				g.covered = append(g.covered, text.within(patch).within(shown))
			}
		}
	}
}

// isFrame reports whether one of a path's patches is the outer or the inner edge of a border, which hides nothing within it.
func isFrame(i int, patches []box) bool {
	const leastShare = 0.5
	return slices.ContainsFunc(patches, func(other box) bool {
		return other != patches[i] && other.areaWithin(patches[i]) > leastShare*max(other.area(), patches[i].area())
	})
}

func (g *graphics) addArtwork(o outline) {
	g.hasArtwork = true
	g.strokes = append(g.strokes, o.strokes()...)
}

// addStroke cuts an upright stroke to what is shown of it, since browsers let a table's borders run on under a page's margins.
func (g *graphics) addStroke(s stroke, shown box) {
	if !shown.touches(s.bounds()) {
		return
	}
	if b := s.bounds().within(shown); !s.isSlanted() {
		s = stroke{point{b.left, b.bottom}, point{b.right, b.top}}
	}
	g.strokes = append(g.strokes, s)
}

func clipped(b box, clips [][]outline) box {
	for _, clip := range clips {
		b = b.within(slices.Concat(clip...).bounds())
	}
	return b
}

func (r *reader) clipsOf(object references.FPDF_PAGEOBJECT, place placement) (clips [][]outline) {
	clip := must(r.FPDFPageObj_GetClipPath(&requests.FPDFPageObj_GetClipPath{PageObject: object})).ClipPath
	paths, err := r.FPDFClipPath_CountPaths(&requests.FPDFClipPath_CountPaths{ClipPath: clip})
	if err != nil {
		return nil // Nothing clips it.
	}
	for path := range paths.Count {
		count := must(r.FPDFClipPath_CountPathSegments(&requests.FPDFClipPath_CountPathSegments{ClipPath: clip, PathIndex: path})).Count
		clips = append(clips, r.outlinesOf(count, place, func(i int) references.FPDF_PATHSEGMENT {
			return must(r.FPDFClipPath_GetPathSegment(&requests.FPDFClipPath_GetPathSegment{ClipPath: clip, PathIndex: path, SegmentIndex: i})).PathSegment
		}))
	}
	return clips
}
