package evidence

import (
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

// A follow-up often rounds what an earlier article gave exactly: 472 homes become "about 500". It does not withdraw that figure.

// hedged finds a rough figure, and any "at" that makes it a time of day.
var hedged = dfa.MustCompile(`(\bat )?(?:\b(?:about|around|roughly|approximately|approx\.?|some|an estimated|close to) |[~≈] ?)(?:us)?[$€£¥]?` +
	`(?:\d|(?:an?|half|one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|[a-z]+teen|(?:twen|thir|for|fif|six|seven|eigh|nine)ty)\b)`)

// isRough reports whether a page's report gives a rough figure. One that corrects another has the last word.
func (p *Page) isRough() bool {
	passage := strings.ToLower(p.Own.Passage)
	if p.IsCorrection || !hedged.MatchString(passage) || revision.MatchString(passage) {
		return false
	}
	return slices.ContainsFunc(hedged.FindAllStringSubmatch(passage, -1), func(match []string) bool { return match[1] == "" })
}

// WithExact gives a rough report, as a doubt, the site's last exact report before it, if it may be a rounding of that.
// An earlier page that cannot be read leaves the voice as it is. The result may have Needs, as that of [Hear] may.
func WithExact(template *contract.Template, articles *contract.Articles, pages []Page, v Voice) Voice {
	if v.Statements == nil || !pages[v.Statements[0].Page].isRough() {
		return v
	}
	earlier := v.Statements[0]
	for pages[earlier.Page].isRough() {
		pages = supersededBy(template, earlier, pages)
		before := Hear(template, articles, pages)
		if before.Needs != nil {
			return Voice{Needs: before.Needs, Stating: v.Stating}
		}
		if before.Statements == nil {
			return v
		}
		earlier = before.Statements[0]
	}
	isStated := slices.ContainsFunc(v.Statements, func(s Statement) bool { return same(template, s.Answer, earlier.Answer) })
	if isStated || !template.Rounds(v.Statements[0].Answer, earlier.Answer) {
		return v
	}
	v.Statements, v.Stating = append(slices.Clip(v.Statements), earlier), append(slices.Clip(v.Stating), earlier.Page)
	if len(v.Statements) > MaxStatements {
		return Voice{Fault: Fault{Cause: record.ManyStatements}, AtFault: earlier.Page, Stating: v.Stating}
	}
	return v
}
