package evidence

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// A vague report spares the reading of no page that may tell of its event, or a follow-up with no date would hide the article that has one.

// weighVague returns a site's pages, once all have been read, with each vague report given its due.
//
// If another report may be of the same event and dates it more closely, the vague one may only object. So it can still correct
// a figure. Otherwise it reports, and supersedes the earlier reports of earlier events, as a dated one would.
func weighVague(template *contract.Template, pages []Page, stating []int) []Page {
	isVague := func(i int) bool { return pages[i].IsReport() && pages[i].Own.isVague() }
	if !slices.ContainsFunc(stating, isVague) {
		return pages
	}
	weighed := slices.Clone(pages)
	for _, i := range stating {
		if !isVague(i) {
			continue
		}
		vague := &pages[i]
		isBettered := slices.ContainsFunc(stating, func(other int) bool {
			report := pages[other].Own.Answer
			isCloser := !isVague(other) || template.DatedCloser(report, vague.Own.Answer)
			return pages[other].IsReport() && isCloser && !template.DatedApart(report, vague.Own.Answer)
		})
		if isBettered {
			weighed[i].Role = Objects
			continue
		}
		for _, other := range stating {
			if p := &pages[other]; p.IsReport() && p.Span.Precedes(vague.Span) && template.DatedBefore(p.Own.Answer, vague.Own.Answer) {
				weighed[other] = Page{}
			}
		}
	}
	return weighed
}

// withOwnDates gives each doubt back the dates of the vague pages that state it. Such a page may tell of a later incident than the
// site's report does, and must not be denied because that one began before the cover. So one that repeats the report is a doubt too, if there is room.
func withOwnDates(template *contract.Template, statements []Statement, pages []Page, stating []int) []Statement {
	if statements == nil {
		return nil
	}
	report, dated := statements[0], slices.Clone(statements)
	for _, i := range stating {
		own := pages[i].Own
		if pages[i].IsReport() || !own.isVague() {
			continue
		}
		said := template.Amended(report.Answer, []byte(own.Partial))
		if at := slices.IndexFunc(statements, func(s Statement) bool { return template.Satisfies(s.Answer, said) }); at >= 0 {
			span := template.Span(dated[at].Answer).Join(template.Span(own.Answer))
			dated[at] = Statement{template.WithSpan(dated[at].Answer, span), own.Passage, i}
		}
	}
	if repeated := dated[0]; template.Span(repeated.Answer) != template.Span(report.Answer) && len(dated) < MaxStatements {
		dated = append(dated, repeated)
	}
	dated[0] = report
	return dated
}
