package judge

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/article"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A date, a title or a redirect may keep a page from reporting, but never from correcting a report.

// ledTo returns the named pages of other sites that redirect to where a site's own are.
func (t *task) ledTo(s *site) (led []*page) {
	for _, other := range t.sites {
		for _, p := range other.pages {
			if other == s || p.kind != named || !p.opened || t.ownerOf(p) == other.name {
				continue
			}
			if slices.ContainsFunc(s.pages, func(own *page) bool { return t.ownerOf(own) == t.ownerOf(p) && own.fetch.got.URL != p.fetch.got.URL }) {
				led = append(led, p)
			}
		}
	}
	return slices.DeleteFunc(led, func(p *page) bool { return p.fault != noFault })
}

// errataBehind returns the marked lines of the pages that a site's report supersedes. Unless a page states when it was
// changed, they may be later than the report. A report that is itself marked as a correction has the last word.
func (t *task) errataBehind(v voice, pages []*page) (errata []*page) {
	if v.state != reports || v.statements[0].page.erratum != nil {
		return nil
	}
	for _, p := range pages {
		if p.erratum == nil {
			continue
		}
		stated := p.content().Stated
		if !stated.To.At.After(stated.From.At) && t.span(p).Precedes(t.span(v.statements[0].page)) {
			errata = append(errata, p.erratum)
		}
	}
	return errata
}

func (p *page) isErratum() bool { return p.own != nil && p.own.form.Page.Rest && p.whole == nil }

// A part is short enough for any model. Each has the end of the one before, so no sentence is only ever seen cut.
const partBytes, partOverlap = 6 << 10, 1 << 10

// divide has a link that the model has refused read in parts, and reports whether that is news. One long link could otherwise void any answer.
func (j *Judge) divide(t *task, v voice) bool {
	p := v.page
	if v.fault.Cause != record.ModelRefused || p.kind != linked && p.kind != notice || p.parts != nil || p.own.form.Page.Rest {
		return false
	}
	shown := p.own.form.Page
	text := shown.Text
	if p.rest != nil {
		text += "\n" + p.rest.form.Page.Text
	}
	if len(text) <= partBytes {
		return false
	}
	shown.Rest, shown.Cut = true, false
	for from := 0; from+partOverlap < len(text); from += partBytes - partOverlap {
		shown.Text = strings.ToValidUTF8(text[from:min(from+partBytes, len(text))], "")
		p.parts = append(p.parts, &page{kind: p.kind, source: p.source, fetch: p.fetch, opened: true, fault: cmp.Or(p.fault, p.partRead), own: j.reading(t, shown), text: p.text, whole: p})
	}
	return true
}

// inParts returns some pages, with its parts in the place of each that has been divided.
func inParts(pages []*page) []*page {
	for i, p := range slices.Backward(pages) {
		if p.parts != nil {
			pages = slices.Concat(pages[:i], p.parts, pages[i+1:])
		}
	}
	return pages
}

// putAside leaves out what has no bearing on the report under appeal, before it can supersede anything.
// That is a later incident, or a page from outside the subject that only repeats the report.
func (t *task) putAside(p *page, known *evidence.Page) {
	own := known.Own.Answer
	if t.Report.IsZero() || own.IsZero() {
		return
	}
	isOutside := p.kind == notice || p.isArticle() && t.brief.Articles.Late(cmp.Or(p.content().Stated.From, p.listed.From).At)
	switch {
	case t.Case.Misses(own, t.Report):
		known.Own = evidence.Reading{}
	case isOutside && t.Case.Template().Satisfies(t.Report, own):
		known.Role = evidence.Outside
	}
}

// markedLines returns the lines of a page's own text that are marked as corrections.
func markedLines(page *source.Page) string {
	var marked []string
	for line := range strings.SplitSeq(page.Text, "\n") {
		if article.IsCorrection(line) && !strings.HasPrefix(strings.ToLower(line), "update") { // An update tells of its own time.
			marked = append(marked, line)
		}
	}
	return strings.Join(marked, "\n")
}
