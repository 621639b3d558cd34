package pdf

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/klippa-app/go-pdfium"
	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/structs"
	"github.com/klippa-app/go-pdfium/webassembly"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	memoryPages = 2048       // of 64 KiB
	maxMarks    = 20_000     // annotations and their parts, in a file
	maxObjects  = 1_000_000  // and segments of paths, in a file
	maxDrawing  = 4 << 20    // bytes of the commands that draw annotations, in a file
	maxMarkText = 1 << 20    // bytes of annotations, which are copied out of PDFium's bounded memory
	maxPlacing  = 50_000_000 // marks times the letters of their pages, in a file, since each mark is held against each letter
	maxLayers   = 1000       // and forms with text, in a file, since a page is drawn again for each
	maxPages    = 500
)

// extractWith runs in the child, which exits at once, and so closes nothing.
func extractWith(library pdfium.Pdfium, r request) (d Document, err error) {
	defer func() {
		switch problem := recover().(type) {
		case nil:
		case failure:
			d, err = Document{}, problem.error
		default:
			panic(problem)
		}
	}()
	opened, err := library.OpenDocument(&requests.OpenDocument{File: &r.File})
	if err != nil {
		return Document{}, err
	}
	pages, err := library.FPDF_GetPageCount(&requests.FPDF_GetPageCount{Document: opened.Document})
	if err != nil {
		return Document{}, err
	}
	if must(library.FPDF_GetFormType(&requests.FPDF_GetFormType{Document: opened.Document})).FormType == enums.FPDF_FORMTYPE_XFA_FULL {
		return Document{}, errors.New("it is a form that only a script can show")
	}
	read, hasScan, file := 0, false, reader{Pdfium: library, document: opened.Document}
	layouts, shared := file.layouts(min(pages.PageCount, maxPages), r.MaxText)
	for ; read < len(layouts) && len(d.Text) <= r.MaxText; read++ {
		text, rest, mostlyPictures := file.textOf(read, layouts[read], shared)
		d.Text += text[:min(len(text), r.MaxText+1)] + "\n"
		d.Rest += rest[:min(len(rest), r.MaxText+1-len(d.Rest))]
		d.Cut, hasScan = d.Cut || mostlyPictures && text == "", hasScan || mostlyPictures
	}
	if strings.TrimSpace(d.Text) == "" && file.hasDoubtfulValue {
		return Document{}, errors.New("none of its lines could be read for sure")
	} else if strings.TrimSpace(d.Text) == "" {
		return Document{}, errors.New("it has no text, and may be a scan")
	}
	d.Cut = d.Cut || read < pages.PageCount || len(d.Rest) > r.MaxText
	d.HasPicture = file.hasPicture
	isPartial := hasScan || file.hasDoubtfulValue
	d.Title, d.Created = property(library, opened.Document, "Title"), dateOf(property(library, opened.Document, "CreationDate"))
	d.Changed = dateOf(property(library, opened.Document, "ModDate"))
	if isPartial && !d.Cut && d.Title == "" && len(d.Text) <= r.MaxText {
		// It may be only a cover or a letterhead, and a cut page that has no headline is not read at all.
		d.Title, _, _ = strings.Cut(strings.TrimSpace(d.Text), "\n")
	}
	d.Cut = d.Cut || isPartial
	return d, nil
}

// start does without a cache that fails, as one that is damaged, full or read-only does.
func start(cacheFolder string) (pdfium.Pdfium, error) {
	config := wazero.NewRuntimeConfig().WithCoreFeatures(api.CoreFeaturesV2 | experimental.CoreFeaturesExceptionHandling).WithMemoryLimitPages(memoryPages)
	if cacheFolder != "" {
		if cache, err := wazero.NewCompilationCacheWithDir(cacheFolder); err == nil {
			config = config.WithCompilationCache(cache)
		}
	}
	pool, err := webassembly.Init(webassembly.Config{
		MaxTotal: 1, MaxIdle: 1, RuntimeConfig: config, Stdout: io.Discard, Stderr: io.Discard,
		FSConfig: wazero.NewFSConfig(), // Without this it would see the whole disk.
	})
	switch {
	case err != nil && cacheFolder != "":
		return start("")
	case err != nil:
		return nil, err
	}
	return pool.GetInstanceWithContext(context.Background())
}

type reader struct {
	pdfium.Pdfium
	document references.FPDF_DOCUMENT
	fields   references.FPDF_FORMHANDLE // once one has been met
	blank    references.FPDF_PAGE       // once an appearance has been read

	marks, markText, drawing, objects, placing, layers int // spent so far
	hasPicture                                         bool
	hasDoubtfulValue                                   bool // a field shows other words than its value, or a sign is unknown, so the text lacks it
}

// A mark that is not read may strike out or correct any word, so a file is read with all of them or not at all.
var errTooMarked = failure{errors.New("it has too many annotations or drawings")}

func (r *reader) spend(spent *int, more, most int) {
	*spent += more
	if *spent > most {
		panic(errTooMarked)
	}
}

// countMark counts one more. A small file can name the same one any number of times.
func (r *reader) countMark() { r.spend(&r.marks, 1, maxMarks) }

// A failure is PDFium's, and makes the file unreadable.
type failure struct{ error }

// must spares each of the many calls to PDFium its own check. extractWith recovers.
func must[T any](reply T, err error) T {
	if err != nil {
		panic(failure{err})
	}
	return reply
}

// load returns a page with its edges, and its text, which the caller closes.
func (r *reader) load(index int) (requests.Page, box, references.FPDF_TEXTPAGE) {
	page := requests.Page{ByIndex: &requests.PageByIndex{Document: r.document, Index: index}}
	edges := boxOf(must(r.FPDF_GetPageBoundingBox(&requests.FPDF_GetPageBoundingBox{Page: page})).Rect)
	return page, edges, must(r.FPDFText_LoadPage(&requests.FPDFText_LoadPage{Page: page})).TextPage
}

// layouts returns those of as many pages as the text and the rest can hold, and a grid that suits them all.
func (r *reader) layouts(pages, maxText int) (all []layout, shared grid) {
	var before layout
	shared = grid{math.Inf(1), math.Inf(1)}
	for count := 0; len(all) < pages && count <= 2*maxText; {
		page, edges, loaded := r.load(len(all))
		letters := r.lettersOf(loaded, edges)
		must(r.FPDFText_ClosePage(&requests.FPDFText_ClosePage{TextPage: loaded}))
		if slices.ContainsFunc(letters, runsLeft) && levelAngles(slices.Clone(letters)) == 0 {
			letters = r.inLevelLines(page, edges)
		}
		l := layoutOf(letters, r.graphicsOf(page, edges))
		l.shift = before.shift + l.shiftFrom(before)
		shared = grid{min(shared.margin, l.margin-l.shift), min(shared.unit, l.unit)}
		all, before, count = append(all, l), l, count+len(letters)
	}
	return all, shared
}

// inLevelLines reads a page's letters again. If its text leaves wide gaps, PDFium takes it for vertical writing, and turns several lines of Arabic round as one.
// So the page is lent one letter that is wider than itself, and whose middle lies beyond its edges.
func (r *reader) inLevelLines(page requests.Page, edges box) []letter {
	const width, height = 100_000, 10 // points
	wide := must(r.FPDFPageObj_NewTextObj(&requests.FPDFPageObj_NewTextObj{Document: r.document, Font: "Helvetica", FontSize: 1})).PageObject
	must(r.FPDFText_SetText(&requests.FPDFText_SetText{PageObject: wide, Text: "H"}))
	must(r.FPDFPageObj_Transform(&requests.FPDFPageObj_Transform{PageObject: wide, Transform: structs.FPDF_FS_MATRIX{A: width, D: height, E: -width / 10}}))
	must(r.FPDFPage_InsertObject(&requests.FPDFPage_InsertObject{Page: page, PageObject: wide}))
	defer r.FPDFPage_RemoveObject(&requests.FPDFPage_RemoveObject{Page: page, PageObject: wide})
	text := must(r.FPDFText_LoadPage(&requests.FPDFText_LoadPage{Page: page})).TextPage
	defer r.FPDFText_ClosePage(&requests.FPDFText_ClosePage{TextPage: text})
	return r.lettersOf(text, edges)
}

// textOf returns the text within a page's edges, since more can be hidden beyond them.
func (r *reader) textOf(index int, l layout, shared grid) (text, rest string, mostlyPictures bool) {
	const maxImprint = 300 // bytes, which a scanner, a registry or a page's number may add to a scan
	page, edges, loaded := r.load(index)
	defer r.FPDFText_ClosePage(&requests.FPDFText_ClosePage{TextPage: loaded})
	text = r.textWithin(loaded, edges)
	m, letters, drawn := r.marksOf(page, edges, text), l.on(shared), l.drawn
	hasChoices := r.doubtChoices(letters, l.shapes, m.sure)
	r.hasPicture = r.hasPicture || hasChoices || drawn.pictured > 0 || drawn.hasArtwork || m.hasPicture
	drawn.pictured += m.drawn
	switch {
	case text == "":
		mostlyPictures = drawn.pictured > 0 || drawn.paths > 0
	case len(text) <= maxImprint:
		mostlyPictures = drawn.isMostOf(edges)
	}
	notes := len(m.sure) + len(m.doubted)
	r.addDrawn(&m.deletions, drawn, letters)
	r.spend(&r.placing, (notes+m.count())*len(letters), maxPlacing)
	// A stroke may be a stranger's, so a line that is struck out joins the rest as it was printed.
	sure := edits{m.sure, m.deletions}.apply(letters)
	legible := slices.DeleteFunc(slices.Clone(sure), unsureFigure.MatchString)
	text, rest = strings.Join(legible, "\n"), linesGained(legible, sure)
	r.hasDoubtfulValue = r.hasDoubtfulValue || len(legible) < len(sure)
	if len(m.doubted) > 0 {
		rest += linesGained(sure, edits{slices.Concat(m.sure, m.doubted), m.deletions}.apply(letters))
	}
	if m.count() > 0 {
		rest += linesGained(sure, edits{notes: m.sure}.apply(letters))
	}
	return text, strings.ReplaceAll(rest, string(inDoubt), ""), mostlyPictures
}

func (r *reader) textWithin(text references.FPDF_TEXTPAGE, b box) string {
	return strings.TrimSpace(must(r.FPDFText_GetBoundedText(&requests.FPDFText_GetBoundedText{TextPage: text, Left: b.left, Top: b.top, Right: b.right, Bottom: b.bottom})).Text)
}

func linesGained(before, after []string) string {
	known := map[string]bool{}
	for _, line := range before {
		known[line] = true
	}
	var gained strings.Builder
	for _, line := range after {
		if !known[line] {
			gained.WriteString(line + "\n")
		}
	}
	return gained.String()
}

func property(library pdfium.Pdfium, document references.FPDF_DOCUMENT, name string) string {
	const longest = 400
	p, err := library.FPDF_GetMetaText(&requests.FPDF_GetMetaText{Document: document, Tag: name})
	if err != nil {
		return ""
	}
	return p.Value[:min(len(p.Value), longest)]
}

// dateOf reads a date like D:20260102100405+01'00'.
func dateOf(text string) source.Stamp {
	text = strings.ReplaceAll(strings.TrimPrefix(text, "D:"), "'", "")
	for _, layout := range []string{"20060102150405-0700", "20060102150405Z", "20060102150405", "20060102"} {
		if when, err := time.Parse(layout, text[:min(len(text), len(layout))]); err == nil {
			stamp := source.StampOf(when)
			stamp.HasOffset = stamp.HasOffset && strings.ContainsAny(layout, "-Z")
			return stamp
		}
	}
	return source.Stamp{}
}
