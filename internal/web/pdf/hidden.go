package pdf

import (
	"bytes"
	"slices"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
)

// A group is what holds for all the objects within a page, or within a form on it.
type group struct {
	place placement
	shown box    // by its clips
	layer string // tells apart the sets of objects that may be switched off together; empty if they cannot be
}

type layer struct {
	name  string
	texts []references.FPDF_PAGEOBJECT
	boxes []box
}

// narrowed adds an object's own clips and layers to those of its group.
func (r *reader) narrowed(in group, object references.FPDF_PAGEOBJECT) group {
	in.shown = clipped(in.shown, r.clipsOf(object, in.place))
	for i := range must(r.FPDFPageObj_CountMarks(&requests.FPDFPageObj_CountMarks{PageObject: object})).Count {
		r.spend(&r.objects, 1, maxObjects)
		mark := must(r.FPDFPageObj_GetMark(&requests.FPDFPageObj_GetMark{PageObject: object, Index: uint64(i)})).Mark
		if tag, err := r.FPDFPageObjMark_GetName(&requests.FPDFPageObjMark_GetName{PageObjectMark: mark}); err != nil || tag.Name != "OC" {
			continue
		}
		in.layer += "/"
		if name, err := r.FPDFPageObjMark_GetParamStringValue(&requests.FPDFPageObjMark_GetParamStringValue{PageObjectMark: mark, Key: "Name"}); err == nil {
			in.layer += r.take(name.Value)
		}
	}
	return in
}

func (r *reader) addText(g *graphics, object references.FPDF_PAGEOBJECT, b box, in group) {
	g.printed = append(g.printed, b)
	if r.hasNoInk(object) {
		g.covered = append(g.covered, b)
		return
	}
	g.covered = append(g.covered, b.outside(in.shown)...)
	if in.layer == "" {
		return
	}
	r.spend(&r.placing, len(g.layers), maxPlacing)
	i := slices.IndexFunc(g.layers, func(l layer) bool { return l.name == in.layer })
	if i < 0 {
		i, g.layers = len(g.layers), append(g.layers, layer{name: in.layer})
	}
	l := &g.layers[i]
	l.texts, l.boxes = append(l.texts, object), append(l.boxes, b)
}

func (r *reader) hasNoInk(text references.FPDF_PAGEOBJECT) bool {
	switch must(r.FPDFTextObj_GetTextRenderMode(&requests.FPDFTextObj_GetTextRenderMode{PageObject: text})).TextRenderMode {
	case enums.FPDF_TEXTRENDERMODE_INVISIBLE, enums.FPDF_TEXTRENDERMODE_CLIP:
		return true
	case enums.FPDF_TEXTRENDERMODE_FILL:
		fill, err := r.FPDFPageObj_GetFillColor(&requests.FPDFPageObj_GetFillColor{PageObject: text})
		return err == nil && fill.FillColor.A == 0
	}
	return false
}

// outside returns the parts of a box that lie beyond each side of another.
func (b box) outside(c box) (parts []box) {
	for _, side := range []box{{b.left, b.bottom, c.left, b.top}, {c.right, b.bottom, b.right, b.top}, {b.left, b.bottom, b.right, c.bottom}, {b.left, c.top, b.right, b.top}} {
		if b.areaWithin(side) > 0 {
			parts = append(parts, b.within(side))
		}
	}
	return parts
}

// undrawn returns the places of the texts on layers that are off. PDFium says which those are only by drawing,
// so each layer's text is blanked in turn. If the page then looks the same, nobody saw it.
func (r *reader) undrawn(page requests.Page, layers []layer) (boxes []box) {
	if len(layers) == 0 {
		return nil
	}
	r.spend(&r.layers, len(layers), maxLayers)
	before := r.pictureOf(page)
	for _, l := range layers {
		for _, text := range l.texts {
			must(r.FPDFTextObj_SetTextRenderMode(&requests.FPDFTextObj_SetTextRenderMode{PageObject: text, TextRenderMode: enums.FPDF_TEXTRENDERMODE_INVISIBLE}))
		}
		after := r.pictureOf(page)
		if bytes.Equal(before, after) {
			boxes = append(boxes, l.boxes...)
		}
		before = after
	}
	return boxes
}

func (r *reader) pictureOf(page requests.Page) []byte {
	const side, white = 512, 0xffffffff
	bitmap := must(r.FPDFBitmap_Create(&requests.FPDFBitmap_Create{Width: side, Height: side})).Bitmap
	defer r.FPDFBitmap_Destroy(&requests.FPDFBitmap_Destroy{Bitmap: bitmap})
	must(r.FPDFBitmap_FillRect(&requests.FPDFBitmap_FillRect{Bitmap: bitmap, Width: side, Height: side, Color: white}))
	must(r.FPDF_RenderPageBitmap(&requests.FPDF_RenderPageBitmap{Bitmap: bitmap, Page: page, SizeX: side, SizeY: side}))
	return bytes.Clone(must(r.FPDFBitmap_GetBuffer(&requests.FPDFBitmap_GetBuffer{Bitmap: bitmap})).Buffer)
}
