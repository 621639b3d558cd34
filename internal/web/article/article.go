// Package article reduces a page of HTML to what a person would say that it says.
//
// Every validator runs this same code, so no committee corrects its mistakes.
// It therefore believes little and drops little: what it is unsure of goes to the
// rest. It fails when a page is a wall or a shell, rather than return something else.
//
// The markup becomes a [tree], whose elements styles and the template mark. A [sifter]
// turns that into an [outline] of lines, [outline.choose] picks those that may be the
// article's, and [outline.split] those that surely are.
package article

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// An Article is what was read from a page, and the other documents that the page shows. What it says of those shares the page's bytes.
type Article struct {
	source.Page
	Base    string // that its addresses start from, as it gives it
	Frames  []Frame
	Links   []Link // but for those among comments
	Refresh string // the delay and the address of a page that is to take its place, as in "0; url=/new"
}

// maxPreview is the most that a paywall is taken to show, in bytes. Many send the whole article all the same.
const maxPreview = 2000

// Read returns the article on a page in UTF-8, given what [Sheets] names. If the page
// is a wall or a shell, the error is that [source.Reason].
func Read(page []byte, request source.Request, linked []Sheet) (Article, error) {
	o, err := outlineOf(page, request, linked)
	if err != nil {
		return Article{}, err
	}
	defer o.release()
	chosen := o.choose()
	own, apart := o.split(chosen)
	switch request.Own {
	case "":
	case source.OwnArticle:
		own = chosen
	default:
		own, apart = o.declaredLines(), nil
		if len(own) > 0 {
			chosen = own
		}
	}
	headline := o.headlineText()
	switch err := o.obstacle(page, headline, o.write(headline, chosen)); {
	case err != nil:
		return Article{}, err
	case request.Own != "" && len(own) == 0:
		return Article{}, source.OtherForm.Because("own: %.80q matches no text on it", request.Own)
	case request.Own == source.OwnArticle && o.takesComments():
		return Article{}, source.OtherForm.Because("`own: article` says that no stranger writes on it, but it has a place for comments; give a selector, such as `body article`")
	}
	a := Article{Page: o.page(request, own, apart), Base: o.head.base, Refresh: o.refresh}
	if request.Own == "" && len(apart) > 0 && o.mayBeBoard(own) {
		ifArticle := a.Page
		own = chosen
		a.Page = o.page(request, own, nil)
		a.IfArticle = &ifArticle
	}
	a.Links = o.ownLinks()
	box := o.box(own)
	for _, f := range o.frames {
		if o.parts[f.part].within&dropped == 0 {
			f.Near = o.isNear(f.part, box)
			a.Frames = append(a.Frames, f)
		}
	}
	return a, nil
}

func (o *outline) isNear(part int, box []bool) bool {
	return box[part] && o.parts[part].within&aside == 0
}

// page takes the lines that are own text, and those that were set apart from them.
func (o *outline) page(request source.Request, own, apart []line) source.Page {
	p := source.Page{Headline: o.headlineText(), Stated: o.span(request.Date)}
	if isGarbled := func(l line) bool { return l.in&garbled != 0 && !l.isStamp }; slices.ContainsFunc(own, isGarbled) {
		own = slices.DeleteFunc(slices.Clone(own), isGarbled)
		p.Lacks("a sign, a figure or a column could not be read for sure")
	}
	headings, unsure := o.headingsOf(own)
	p.Text = o.write(p.Headline, merged(own, headings, breaksAt(unsure)))
	others, box := o.others(merged(own, headings), merged(apart, unsure)), o.box(own)
	p.RestLines = o.restLines(p.Text, others, apart, box)
	if o.runsScripts {
		p.RestLines = append(p.RestLines, o.folded...)
	}
	if o.mayBeBuilt() {
		p.RestLines = append(p.RestLines, o.carriedSentences()...)
	}
	if lost := o.lostParagraphs(own, others, apart, box); lost != nil {
		p.MostlyRest, p.SuggestedOwn = true, o.selectorFor(lost)
	}
	switch unfilled := o.unfilled(box); {
	case o.cut:
		p.Lacks("its markup is too deep or too wide to read to its end")
	case unfilled != "":
		p.Lacks(unfilled)
	case o.head.isForSubscribers && len(p.Text) <= maxPreview:
		p.Lacks("it may be only a preview of what subscribers see")
	case request.Own == "" && o.mayHaveLost(own, apart):
		p.Lacks("little of it is own text, and far more was left out")
	}
	return p
}

// Text returns all the visible text in a piece of HTML, such as a feed's summary.
func Text(markup []byte) string {
	o := sift(treeOf(markup))
	defer o.release()
	return o.write("", o.lines)
}

func outlineOf(page []byte, request source.Request, linked []Sheet) (*outline, error) {
	if err := errors.Join(bound.HTML(page), request.Check()); err != nil {
		return nil, err
	}
	t := treeOf(page)
	if t.stopsShort {
		return nil, errors.New("it stops short") // A correction is often at the foot.
	}
	t.placeStreamed()
	t.markStyled(slices.Concat(linked, t.ownSheets()))
	if err := t.markDeclared(request); err != nil {
		return nil, err
	}
	o := sift(t)
	o.survey()
	if o.cut && len(o.lines) == 0 {
		o.release()
		return nil, fmt.Errorf("%w: its markup is too deep or too wide", bound.ErrTooLarge)
	}
	return o, nil
}

func (o *outline) write(headline string, lines []line) string {
	var text strings.Builder
	size := len(headline)
	for i := range lines {
		size += 1 + lines[i].size()
	}
	text.Grow(size)
	text.WriteString(headline)
	for _, l := range lines {
		if isAtTop := text.Len() == len(headline); isAtTop && l.size() > 0 && string(o.textOf(l)) == headline { // Further down, it names a section or is a value.
			continue
		}
		if text.Len() > 0 {
			text.WriteByte('\n')
		}
		text.WriteString(l.marker)
		text.Write(o.textOf(l))
	}
	return text.String()
}
