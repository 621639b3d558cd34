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
	placeOf := func(a contract.Answer) contract.Placement {
		_, where := template.Place(a, period)
		return where
	}
	if slices.ContainsFunc(pages, func(p Page) bool { return placeOf(p.Own.Answer) == contract.Before }) {
		period.NeverBefore = false // By this site's own word, it has happened before.
	}
	var inside []contract.Answer // the site's reports that surely answer the question
	for i := range pages {
		own, where := template.Place(pages[i].Own.Answer, period)
		if where == contract.Inside && pages[i].IsReport() {
			inside = append(inside, own)
		}
	}
	inQuestion := inside
	if inside == nil && !standing.IsZero() && placeOf(standing) != contract.Timeless {
		inQuestion = []contract.Answer{standing}
	}
	// place makes a reading silent if it does not count, and reports whether it counts though it may be of another occurrence.
	place := func(r *Reading, isMarked bool) (mayBeOther bool) {
		var where contract.Placement
		r.Answer, where = template.Place(r.Answer, period)
		switch where {
		case contract.Inside:
			return false
		case contract.Timeless: // "It was called off" does not say which launch it means.
			return !isMarked
		}
		isMarked = isMarked || revision.MatchString(strings.ToLower(r.Passage))
		mayRedate := func(report contract.Answer) bool { return isMarked || !template.DatedApart(report, r.Answer) }
		if where == contract.Straddling && inQuestion == nil || slices.ContainsFunc(inQuestion, mayRedate) {
			return true
		}
		*r = Reading{}
		return false
	}
	for i := range pages {
		p := &pages[i]
		place(&p.Rest, false)
		mayBeOther := place(&p.Own, p.IsCorrection || p.WasCited && inside == nil)
		if mayBeOther && (inside != nil || inQuestion != nil && placeOf(p.Own.Answer) == contract.Timeless) {
			p.Role = max(p.Role, Objects)
		}
		p.mayBeOther = mayBeOther || period.NeverBefore && p.Own.isVague() // An earlier page may show that it has happened before.
	}
	return pages
}

// Outlying returns what a silent site's own text dates outside the period, given its pages as they were before [Within].
// Only other sites' reports can show that one of these may be of the event that was asked about.
func Outlying(template *contract.Template, period contract.AskedPeriod, pages []Page) (outlying []Statement) {
	for i := range pages {
		own := &pages[i].Own
		if _, where := template.Place(own.Answer, period); pages[i].Role <= Objects && (where == contract.Before || where == contract.After) {
			outlying = append(outlying, Statement{own.Answer, own.Passage, i})
		}
	}
	return outlying
}
