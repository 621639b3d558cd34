package evidence

import (
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

// revision finds the words with which a passage changes what was reported before.
var revision = dfa.MustCompile(correctionWords + `|\b(wrongly|incorrect(ly)?|mistaken?(ly)?|misstated|erroneous(ly)?|in fact|(first|previously|earlier|initially|originally) (reported|stated|said))\b`)

// Within returns a site's pages as they bear on a question about a period, for [Hear]. standing is the report under appeal, if any.
//
// A report of another occurrence neither answers such a question nor supersedes a report from within the period. But
// a date outside the period may also correct one inside it. Where something suggests that, the page puts the report in doubt.
func Within(template *contract.Template, period contract.AskedPeriod, standing contract.Answer, pages []Page) []Page {
	if period.IsZero() {
		return pages
	}
	pages = slices.Clone(pages)
	var inside []contract.Answer // the site's reports that surely answer the question
	for i := range pages {
		own, where := template.Place(pages[i].Own.Answer, period)
		if where == contract.Inside && pages[i].IsReport() {
			inside = append(inside, own)
		}
	}
	inQuestion := inside
	if inside == nil && !standing.IsZero() {
		inQuestion = []contract.Answer{standing}
	}
	// place makes a reading silent if it does not count, and reports whether it counts though it may be of another occurrence.
	place := func(r *Reading, isMarked bool) (mayBeOther bool) {
		var where contract.Placement
		r.Answer, where = template.Place(r.Answer, period)
		if where == contract.Inside {
			return false
		}
		isMarked = isMarked || revision.MatchString(strings.ToLower(r.Passage))
		mayRedate := func(report contract.Answer) bool { return isMarked || !template.DatedApart(report, r.Answer) }
		if where == contract.Straddling && inside == nil || slices.ContainsFunc(inQuestion, mayRedate) {
			return true
		}
		*r = Reading{}
		return false
	}
	for i := range pages {
		p := &pages[i]
		place(&p.Rest, false)
		p.mayBeOther = place(&p.Own, p.IsCorrection || p.WasCited && inside == nil)
		if p.mayBeOther && inside != nil {
			p.Role = max(p.Role, Objects)
		}
	}
	return pages
}
