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

// withOwnDate widens a doubt's beginning to that of the vague reading which gave it. The reading may tell of a later incident
// than the site's report does, and must not be denied because that one began before the cover.
func withOwnDate(template *contract.Template, doubt contract.Answer, r Reading) contract.Answer {
	if !r.isVague() {
		return doubt
	}
	return template.WithSpan(doubt, template.Span(doubt).Join(template.Span(r.Answer)))
}
