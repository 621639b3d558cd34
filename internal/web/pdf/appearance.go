package pdf

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
)

// appearance returns the words that a viewer draws for an annotation, which need not be those that it states.
// PDFium reads text only from a page, so a blank one borrows them. The annotation still owns them, and must get them back.
func (r *reader) appearance(a references.FPDF_ANNOTATION) string {
	commands, err := r.FPDFAnnot_GetAP(&requests.FPDFAnnot_GetAP{Annotation: a, AppearanceMode: enums.FPDF_ANNOT_APPEARANCEMODE_NORMAL})
	if err != nil {
		panic(errTooMarked) // It is too long for PDFium's memory. One that is absent is only empty.
	}
	if commands.Value == "" {
		return ""
	}
	r.spend(&r.drawing, len(commands.Value), maxDrawing)
	var borrowed []references.FPDF_PAGEOBJECT
	for i := range must(r.FPDFAnnot_GetObjectCount(&requests.FPDFAnnot_GetObjectCount{Annotation: a})).Count {
		object := must(r.FPDFAnnot_GetObject(&requests.FPDFAnnot_GetObject{Annotation: a, Index: i})).PageObject
		kind := must(r.FPDFPageObj_GetType(&requests.FPDFPageObj_GetType{PageObject: object})).Type
		if kind == enums.FPDF_PAGEOBJ_TEXT || kind == enums.FPDF_PAGEOBJ_FORM {
			r.countMark()
			must(r.FPDFPage_InsertObject(&requests.FPDFPage_InsertObject{Page: r.blankPage(), PageObject: object}))
			borrowed = append(borrowed, object)
		}
	}
	if len(borrowed) == 0 {
		return ""
	}
	loaded := must(r.FPDFText_LoadPage(&requests.FPDFText_LoadPage{Page: r.blankPage()})).TextPage
	words := ""
	if count := must(r.FPDFText_CountChars(&requests.FPDFText_CountChars{TextPage: loaded})).Count; count > 0 {
		words = must(r.FPDFText_GetText(&requests.FPDFText_GetText{TextPage: loaded, Count: min(count, maxMarkText+1)})).Text
	}
	must(r.FPDFText_ClosePage(&requests.FPDFText_ClosePage{TextPage: loaded}))
	for _, object := range borrowed {
		must(r.FPDFPage_RemoveObject(&requests.FPDFPage_RemoveObject{Page: r.blankPage(), PageObject: object}))
	}
	return r.take(words)
}

func (r *reader) blankPage() requests.Page {
	const side = 1000 // points. Text beyond its edges is read too
	if r.blank == "" {
		document := must(r.FPDF_CreateNewDocument(&requests.FPDF_CreateNewDocument{})).Document
		r.blank = must(r.FPDFPage_New(&requests.FPDFPage_New{Document: document, Width: side, Height: side})).Page
	}
	return requests.Page{ByReference: &r.blank}
}

// both returns an annotation's stated words, with those that it shows if they are others.
func both(stated, shown string) (words string, differ bool) {
	switch {
	case shown == "" || isFormatted(stated, shown):
		return stated, false
	case stated == "":
		return shown, true
	}
	return shown + " / " + stated, true
}

var (
	thousands = regexp.MustCompile(`,(\d{3})\b`)
	noCents   = regexp.MustCompile(`(\.\d*[1-9])0+\b|\.0+\b`)
	pointless = regexp.MustCompile(`\.( ?[^\d ]|$)`)
	hyphen    = regexp.MustCompile(`(\pL)-`)
	serial    = regexp.MustCompile(`^\d{7,}$`) // such as a telephone's number
	grouped   = regexp.MustCompile(`^\(?\d[\d ()-]*-\d+$`)
	inParts   = regexp.MustCompile(`^\(?\d+([ ()/-]+\d+){2,}$`) // such as that number or a date
	digits    = regexp.MustCompile(`\d+`)
	grouping  = strings.NewReplacer("-", "", "(", "", ")", "")
	european  = strings.NewReplacer(".", ",", ",", ".")
)

// isFormatted reports whether what is shown is only a value as a form sets it out, such as "$1,250.50" for 1250.5.
func isFormatted(value, shown string) bool {
	if inParts.MatchString(value) && inParts.MatchString(shown) && slices.Equal(digits.FindAllString(value, -1), digits.FindAllString(shown, -1)) {
		return true
	}
	if serial.MatchString(value) && grouped.MatchString(shown) {
		shown = grouping.Replace(shown)
	}
	isSpacedOut := strings.ReplaceAll(shown, " ", "") == strings.ReplaceAll(value, " ", "") // as in a row of boxes
	return isSpacedOut || slices.Contains([]string{bare(shown), bare(european.Replace(shown))}, bare(value))
}

// bare keeps a text's letters and digits, and the marks that give a number its size, its sign, its parts or a bound.
func bare(text string) string {
	text = noCents.ReplaceAllString(thousands.ReplaceAllString(text, "$1"), "$1")
	text = pointless.ReplaceAllString(strings.ReplaceAll(text, ",", "."), "$1")
	return hyphen.ReplaceAllString(strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Letter, unicode.Number, unicode.Sm) || strings.ContainsRune(".-/:(", r) {
			return unicode.ToLower(r)
		}
		return -1
	}, text), "$1")
}
