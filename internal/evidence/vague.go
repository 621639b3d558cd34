package evidence

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// A vague report spares the reading of no earlier page, or a follow-up with no date would hide the article that has one.

// weighVague returns a site's pages, once all have been read, with each vague report given its due.
//
// If another report may be of the same event and dates it more closely, the vague one becomes half an answer. So it can still correct
// a figure. Otherwise it reports, and supersedes the earlier reports that it cannot be about, as a dated one would.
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
			weighed[i].Own.Answer = contract.Answer{}
			continue
		}
		for _, other := range stating {
			if p := &pages[other]; p.IsReport() && p.Span.Precedes(vague.Span) && template.DatedApart(p.Own.Answer, vague.Own.Answer) {
				weighed[other] = Page{}
			}
		}
	}
	return weighed
}
