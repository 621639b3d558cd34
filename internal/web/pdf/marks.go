package pdf

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/structs"
)

// marks are what a page's form fields and annotations do to it. A viewer shows them, though they are not in its text.
type marks struct {
	sure      []note  // its fields
	doubted   []note  // may be out of sight, or a reader's
	deletions         // and so may each of these
	drawn     float64 // the area of its stamps and handwriting

	hasPicture bool // one of those shows something other than words that were read
}

type edits struct {
	notes []note
	deletions
}

type note struct {
	box
	name, text string
	isApart    bool // it is a remark, and fills no gap in a line
}

func (r *reader) marksOf(page requests.Page, edges box, text string) (m marks) {
	const unshown = enums.FPDF_ANNOT_FLAG_HIDDEN | enums.FPDF_ANNOT_FLAG_NOVIEW
	text = oneLine(text)
	for i := range must(r.FPDFPage_GetAnnotCount(&requests.FPDFPage_GetAnnotCount{Page: page})).Count {
		r.countMark()
		got, err := r.FPDFPage_GetAnnot(&requests.FPDFPage_GetAnnot{Page: page, Index: i})
		if err != nil {
			continue // Editors leave a null for one that was deleted.
		}
		a := got.Annotation
		kind := must(r.FPDFAnnot_GetSubtype(&requests.FPDFAnnot_GetSubtype{Annotation: a})).Subtype
		if kind != enums.FPDF_ANNOT_SUBTYPE_LINK && kind != enums.FPDF_ANNOT_SUBTYPE_POPUP && must(r.FPDFAnnot_GetFlags(&requests.FPDFAnnot_GetFlags{Annotation: a})).Flags&unshown == 0 {
			r.addMark(&m, a, kind, edges, text)
		}
		must(r.FPDFPage_CloseAnnot(&requests.FPDFPage_CloseAnnot{Annotation: a}))
	}
	return m
}

func (r *reader) addMark(m *marks, a references.FPDF_ANNOTATION, kind enums.FPDF_ANNOTATION_SUBTYPE, edges box, text string) {
	at := boxOf(must(r.FPDFAnnot_GetRect(&requests.FPDFAnnot_GetRect{Annotation: a})).Rect)
	if at.areaWithin(edges) == 0 {
		return
	}
	// Only a field is the file's own. Any reader can add the other kinds, and nothing shows who did.
	n, isShown := note{box: at, name: "Comment", text: r.entry(a, "Contents"), isApart: true}, false
	switch kind {
	case enums.FPDF_ANNOT_SUBTYPE_WIDGET:
		n, isShown = r.field(a, at)
	case enums.FPDF_ANNOT_SUBTYPE_FREETEXT, enums.FPDF_ANNOT_SUBTYPE_CARET:
		n.name, n.isApart = "", false
	case enums.FPDF_ANNOT_SUBTYPE_STAMP:
		m.drawn += at.areaWithin(edges)
		n.name, n.text = "Stamp", cmp.Or(n.text, r.entry(a, "Subj"), r.entry(a, "Name"))
	case enums.FPDF_ANNOT_SUBTYPE_INK:
		m.drawn, m.hasPicture = m.drawn+at.areaWithin(edges), true
		fallthrough
	case enums.FPDF_ANNOT_SUBTYPE_LINE, enums.FPDF_ANNOT_SUBTYPE_POLYLINE, enums.FPDF_ANNOT_SUBTYPE_POLYGON,
		enums.FPDF_ANNOT_SUBTYPE_SQUARE, enums.FPDF_ANNOT_SUBTYPE_CIRCLE, enums.FPDF_ANNOT_SUBTYPE_REDACT:
		m.crossed = append(m.crossed, box{at.left - thickestRule, at.bottom - thickestRule, at.right + thickestRule, at.top + thickestRule})
	case enums.FPDF_ANNOT_SUBTYPE_STRIKEOUT:
		m.struck = append(m.struck, r.linesUnder(a, at)...)
		fallthrough
	case enums.FPDF_ANNOT_SUBTYPE_HIGHLIGHT, enums.FPDF_ANNOT_SUBTYPE_UNDERLINE, enums.FPDF_ANNOT_SUBTYPE_SQUIGGLY:
		if strings.Contains(text, n.text) {
			return // Some editors copy the marked words into the remark.
		}
	}
	if kind == enums.FPDF_ANNOT_SUBTYPE_FREETEXT || kind == enums.FPDF_ANNOT_SUBTYPE_STAMP || kind == enums.FPDF_ANNOT_SUBTYPE_WATERMARK {
		shown := r.appearance(a)
		if kind == enums.FPDF_ANNOT_SUBTYPE_STAMP && shown == "" && must(r.FPDFAnnot_HasKey(&requests.FPDFAnnot_HasKey{Annotation: a, Key: "AP"})).HasKey {
			m.hasPicture = true
		}
		n.text, _ = both(n.text, shown)
	}
	to := &m.sure
	if !isShown || must(r.FPDFAnnot_HasKey(&requests.FPDFAnnot_HasKey{Annotation: a, Key: "OC"})).HasKey { // Its layer may be off.
		to = &m.doubted
	}
	if n.text != "" {
		*to = append(*to, n)
	}
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }

// take counts the words of an annotation.
func (r *reader) take(words string) string {
	r.spend(&r.markText, len(words), maxMarkText)
	return oneLine(words)
}

func (r *reader) entry(a references.FPDF_ANNOTATION, key string) string {
	got, err := r.FPDFAnnot_GetStringValue(&requests.FPDFAnnot_GetStringValue{Annotation: a, Key: key})
	if err != nil { // It is too long for PDFium's memory. One that is absent is only empty.
		panic(errTooMarked)
	}
	return r.take(got.Value)
}

func (r *reader) linesUnder(a references.FPDF_ANNOTATION, whole box) (lines []box) {
	for i := range must(r.FPDFAnnot_CountAttachmentPoints(&requests.FPDFAnnot_CountAttachmentPoints{Annotation: a})).Count {
		r.countMark()
		q := must(r.FPDFAnnot_GetAttachmentPoints(&requests.FPDFAnnot_GetAttachmentPoints{Annotation: a, Index: i})).QuadPoints
		lines = append(lines, boxOf(structs.FPDF_FS_RECTF{
			Left: min(q.X1, q.X2, q.X3, q.X4), Right: max(q.X1, q.X2, q.X3, q.X4), Bottom: min(q.Y1, q.Y2, q.Y3, q.Y4), Top: max(q.Y1, q.Y2, q.Y3, q.Y4),
		}))
	}
	if lines == nil {
		return []box{whole}
	}
	return lines
}

// field returns what a form's field shows. If its page was copied out of its form, only its own entries can tell.
func (r *reader) field(a references.FPDF_ANNOTATION, at box) (n note, isShown bool) {
	form, state := r.form(), r.entry(a, "AS")
	n = note{box: at, name: cmp.Or(r.entry(a, "TU"), r.entry(a, "T")), text: r.entry(a, "V")}
	if name, err := r.FPDFAnnot_GetFormFieldName(&requests.FPDFAnnot_GetFormFieldName{FormHandle: form, Annotation: a}); err == nil {
		n.name = cmp.Or(n.name, r.take(name.FormFieldName))
	}
	if value, err := r.FPDFAnnot_GetFormFieldValue(&requests.FPDFAnnot_GetFormFieldValue{FormHandle: form, Annotation: a}); err == nil {
		n.text = r.take(value.FormFieldValue)
	}
	isTicked := cmp.Or(state, n.text, "Off") != "Off"
	isBox, isChoice := state != "" && r.entry(a, "FT") != "Tx", r.entry(a, "FT") == "Ch"
	showsValue := r.entry(a, "FT") == "Tx" // A list shows all of its choices, and a button its caption.
	if kind, err := r.FPDFAnnot_GetFormFieldType(&requests.FPDFAnnot_GetFormFieldType{FormHandle: form, Annotation: a}); err == nil && kind.FormFieldType > enums.FPDF_FORMFIELD_TYPE_UNKNOWN {
		isBox = kind.FormFieldType == enums.FPDF_FORMFIELD_TYPE_CHECKBOX || kind.FormFieldType == enums.FPDF_FORMFIELD_TYPE_RADIOBUTTON
		isChoice = kind.FormFieldType == enums.FPDF_FORMFIELD_TYPE_COMBOBOX || kind.FormFieldType == enums.FPDF_FORMFIELD_TYPE_LISTBOX
		showsValue = kind.FormFieldType == enums.FPDF_FORMFIELD_TYPE_COMBOBOX || kind.FormFieldType == enums.FPDF_FORMFIELD_TYPE_TEXTFIELD
	}
	isShown = true
	switch {
	case isBox && isTicked:
		n.text = "[x]"
	case isBox:
		n.text = "[ ]"
	case isChoice: // Its value may be a code.
		labels := r.chosenLabels(a)
		n.text, isShown = cmp.Or(labels, n.text), labels != ""
	}
	if !showsValue {
		return n, isShown
	}
	// Some viewers draw the appearance, and some make a new one from the value.
	words, differ := both(n.text, r.appearance(a))
	r.hasDoubtfulValue = r.hasDoubtfulValue || differ && n.text != ""
	n.text = words
	return n, isShown && !differ
}

func (r *reader) chosenLabels(a references.FPDF_ANNOTATION) string {
	options, err := r.FPDFAnnot_GetOptionCount(&requests.FPDFAnnot_GetOptionCount{FormHandle: r.form(), Annotation: a})
	if err != nil {
		return ""
	}
	var labels []string
	for i := range options.OptionCount {
		r.countMark()
		option, err := r.FPDFAnnot_IsOptionSelected(&requests.FPDFAnnot_IsOptionSelected{FormHandle: r.form(), Annotation: a, Index: i})
		if err != nil || !option.IsOptionSelected {
			continue
		}
		if label, err := r.FPDFAnnot_GetOptionLabel(&requests.FPDFAnnot_GetOptionLabel{FormHandle: r.form(), Annotation: a, Index: i}); err == nil {
			labels = append(labels, r.take(label.OptionLabel))
		}
	}
	return strings.Join(labels, ", ")
}

// form returns the document's form. PDFium wants callbacks for one who fills it in, as nobody does here.
func (r *reader) form() references.FPDF_FORMHANDLE {
	if r.fields == "" {
		r.fields = must(r.FPDFDOC_InitFormFillEnvironment(&requests.FPDFDOC_InitFormFillEnvironment{Document: r.document, FormFillInfo: structs.FPDF_FORMFILLINFO{
			FFI_Invalidate:         func(references.FPDF_PAGE, float64, float64, float64, float64) {},
			FFI_SetCursor:          func(enums.FXCT) {},
			FFI_SetTimer:           func(int, func(int)) int { return 0 },
			FFI_KillTimer:          func(int) {},
			FFI_GetLocalTime:       func() structs.FPDF_SYSTEMTIME { return structs.FPDF_SYSTEMTIME{} },
			FFI_GetPage:            func(references.FPDF_DOCUMENT, int) *references.FPDF_PAGE { return nil },
			FFI_GetRotation:        func(references.FPDF_PAGE) enums.FPDF_PAGE_ROTATION { return 0 },
			FFI_ExecuteNamedAction: func(string) {},
		}})).FormHandle
	}
	return r.fields
}

type letter struct {
	box
	rune
	room       box // that its font gives it, which is alike for all of one size on one line
	angle      int // of its line, in degrees against the clock, from 0 to 359
	ink        box // its own box, turned as its room is
	setting    setting
	isInColumn bool
	beginsCell bool // a rule stands before it
	isUnsure   bool // so its line cannot report
}

// PDFium gives the first for a hyphen that ends a line. In a PDF the second is drawn too.
const endHyphen, softHyphen = '\x02', '\u00ad'

// fontAt returns the name of a letter's font, or "" if it has none.
func (r *reader) fontAt(text references.FPDF_TEXTPAGE, index int) string {
	font, err := r.FPDFText_GetFontInfo(&requests.FPDFText_GetFontInfo{TextPage: text, Index: index})
	if err != nil {
		return ""
	}
	return font.FontName
}

// A setting is the place and the size that a letter is set in. Its room tells neither in a slanted font, or in a font that gives each letter only that of its ink.
type setting struct{ along, baseline, size float64 }

func (r *reader) settingAt(text references.FPDF_TEXTPAGE, index int, m structs.FPDF_FS_MATRIX) setting {
	origin := must(r.FPDFText_GetCharOrigin(&requests.FPDFText_GetCharOrigin{TextPage: text, Index: index}))
	size := must(r.FPDFText_GetFontSize(&requests.FPDFText_GetFontSize{TextPage: text, Index: index})).FontSize
	sin, cos := math.Sincos(math.Atan2(float64(m.B), float64(m.A)))
	return setting{origin.X*cos + origin.Y*sin, origin.Y*cos - origin.X*sin, size * math.Hypot(float64(m.A), float64(m.B))}
}

func (r *reader) lettersOf(text references.FPDF_TEXTPAGE, edges box) (letters []letter) {
	for i := range must(r.FPDFText_CountChars(&requests.FPDFText_CountChars{TextPage: text})).Count {
		l := letter{rune: rune(must(r.FPDFText_GetUnicode(&requests.FPDFText_GetUnicode{TextPage: text, Index: i})).Unicode)}
		if !unicode.IsSpace(l.rune) {
			b := must(r.FPDFText_GetCharBox(&requests.FPDFText_GetCharBox{TextPage: text, Index: i}))
			l.box = box{b.Left, b.Bottom, b.Right, b.Top}
			l.room = boxOf(must(r.FPDFText_GetLooseCharBox(&requests.FPDFText_GetLooseCharBox{TextPage: text, Index: i})).Rect)
			m := must(r.FPDFText_GetMatrix(&requests.FPDFText_GetMatrix{TextPage: text, Index: i})).Matrix
			l.angle = (int(math.Round(math.Atan2(float64(m.B), float64(m.A))*180/math.Pi))%360 + 360) % 360
			l.setting = r.settingAt(text, i, m)
		}
		if unicode.Is(unicode.Co, l.rune) {
			l.rune = inFont(l.rune, r.fontAt(text, i))
		}
		if l.rune == endHyphen || l.rune == softHyphen {
			l.rune = '-'
		}
		if last := len(letters) - 1; last >= 0 && utf16.DecodeRune(letters[last].rune, l.rune) != unicode.ReplacementChar {
			letters[last].rune = utf16.DecodeRune(letters[last].rune, l.rune)
		} else if unicode.IsSpace(l.rune) || edges.covers(l.box) {
			letters = append(letters, l)
		}
	}
	return letters
}

// apply returns a page's lines. It leaves out what is struck, and puts each note where it stands, since a value means nothing away from its label.
func (m edits) apply(letters []letter) []string {
	slices.SortStableFunc(m.notes, func(a, b note) int { return cmp.Compare(a.left, b.left) })
	inLine, apart := map[int][]string{}, map[int][]note{}
	for _, n := range m.notes {
		if n.isPrinted(letters) {
			continue
		}
		if at, ok := n.gapIn(letters); ok {
			inLine[at] = append(inLine[at], " ", n.text, " ")
		} else {
			at = n.endOfLineAbove(letters)
			apart[at] = append(apart[at], n)
		}
	}
	var text strings.Builder
	gone := m.taken(letters)
	for i, l := range append(letters, letter{rune: '\n'}) {
		text.WriteString(strings.Join(inLine[i], ""))
		slices.SortStableFunc(apart[i], func(a, b note) int { return cmp.Compare(b.top, a.top) })
		for _, n := range apart[i] {
			text.WriteString("\n" + strings.TrimPrefix(n.name+": ", ": ") + n.text + "\n")
		}
		if unicode.IsSpace(l.rune) || !gone[i] {
			text.WriteRune(l.rune)
			if l.isUnsure {
				text.WriteRune(inDoubt)
			}
		} else if l.isInColumn {
			text.WriteRune(padding)
		}
	}
	var lines []string
	for line := range strings.Lines(text.String()) {
		if line = folded(line); line != "" {
			lines = append(lines, line)
		}
	}
	return lines
}

// isPrinted reports whether the page has a note's words under it already, as a form does that was flattened and kept its fields.
func (n note) isPrinted(letters []letter) bool {
	var under strings.Builder
	for _, l := range letters {
		if n.covers(l.box) && isInWord(l) && l.rune != '_' {
			under.WriteRune(l.rune)
		}
	}
	return under.String() == strings.ReplaceAll(n.text, " ", "")
}

// gapIn finds a note's place in a line of text: after the nearest word on its left, or else before that on its right.
func (n note) gapIn(letters []letter) (at int, ok bool) {
	const tallest = 36 // points. A taller note stands beside several lines
	if n.isApart || n.top-n.bottom > tallest {
		return 0, false
	}
	before, after := -1, -1
	for i, l := range letters {
		switch {
		case unicode.IsSpace(l.rune) || !n.isLevelWith(l.box):
		case l.x() < n.left && (before < 0 || l.x() > letters[before].x()):
			before = i
		case l.x() >= n.left && (after < 0 || l.x() < letters[after].x()):
			after = i
		}
	}
	if before < 0 {
		for after > 0 && isInWord(letters[after-1]) {
			after--
		}
		return after, after >= 0
	}
	for before++; before < len(letters) && isInWord(letters[before]) && letters[before].x() < n.right; {
		before++
	}
	return before, true
}

func isInWord(l letter) bool { return !unicode.IsSpace(l.rune) }

// endOfLineAbove returns the end of the nearest line that is not below a note, or else the start of the page.
func (n note) endOfLineAbove(letters []letter) int {
	distance := func(l letter) float64 { return max(l.y()-n.top, 0) + max(n.left-l.x(), l.x()-n.right, 0) }
	nearest := -1
	for i, l := range letters {
		if isInWord(l) && l.y() >= n.bottom && (nearest < 0 || distance(l) < distance(letters[nearest])) {
			nearest = i
		}
	}
	for nearest >= 0 && nearest < len(letters) && letters[nearest].rune != '\r' && letters[nearest].rune != '\n' {
		nearest++
	}
	return max(nearest, 0)
}
