package evidence

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// A follow-up often names only the day on which an incident began, where the first article gave the hour. It supersedes
// that article's figures, but does not withdraw the hour.

// DateCloser narrows the day in a site's report to what its earlier articles said, for as long as a span is too wide. It goes
// back through the voices that the site has had, and stops at one that is not wholly within the day: that has been corrected.
// An earlier page that cannot be read leaves the day as it is. The result may have Needs, as that of [Hear] may.
func DateCloser(template *contract.Template, articles *contract.Articles, pages []Page, v Voice, isTooWide func(contract.Span) bool) Voice {
	if v.Statements == nil {
		return v
	}
	report := v.Statements[0]
	for day := template.Span(report.Answer); isTooWide(day); {
		pages = supersededBy(template, report, pages)
		before := Hear(template, articles, pages)
		if before.Needs != nil {
			return Voice{Needs: before.Needs, Stating: v.Stating}
		}
		closer := spanOfAll(template, before)
		if closer == (contract.Span{}) || !day.Holds(closer, 0) {
			break
		}
		if report = before.Statements[0]; closer != day {
			v = v.redated(template, day, closer, report.Page)
		}
		day = closer
	}
	return v
}

// supersededBy returns the pages with all made silent, but for those from before a report's page that may tell of its event.
func supersededBy(template *contract.Template, report Statement, pages []Page) []Page {
	earlier := make([]Page, len(pages))
	for i, p := range pages {
		if p.Span.Precedes(pages[report.Page].Span) && !template.HappenedAfter(report.Answer, p.Span.Latest()) {
			earlier[i] = p
		}
	}
	return earlier
}

// spanOfAll returns the span that holds each of a voice's beginnings, or the zero span if it has any statement that gives none.
func spanOfAll(template *contract.Template, v Voice) (all contract.Span) {
	for _, s := range v.Statements {
		span := template.Span(s.Answer)
		if span == (contract.Span{}) || v.Unquoted != nil {
			return contract.Span{}
		}
		all = all.Join(span)
	}
	return all
}

// redated gives the statements of one day the closer span that some page states.
func (v Voice) redated(template *contract.Template, day, closer contract.Span, page int) Voice {
	v.Statements, v.Stating = slices.Clone(v.Statements), append(slices.Clip(v.Stating), page)
	for i, s := range v.Statements {
		if template.Span(s.Answer) == day {
			v.Statements[i].Answer = template.WithSpan(s.Answer, closer)
		}
	}
	return v
}
