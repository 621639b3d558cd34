package evidence

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// state gives a voice the statements of its stating pages, which have all been read.
func (v *Voice) state(template *contract.Template, articles *contract.Articles, pages []Page) {
	reports := reportsOf(template, pages, v.Stating)
	statements := slices.Clip(reports)
	var unquoted []int
	for _, i := range v.Stating {
		for _, r := range pages[i].objections() {
			answer, objects := whole(template, r, reports, r == pages[i].Own)
			isSatisfied := slices.ContainsFunc(reports, func(s Statement) bool { return template.Satisfies(s.Answer, answer) })
			isRepeated := slices.ContainsFunc(statements, func(s Statement) bool { return same(template, s.Answer, answer) })
			isOfReport := slices.ContainsFunc(reports, func(s Statement) bool { return template.BeginTogether(s.Answer, answer) })
			switch {
			case !objects || isSatisfied || isRepeated || !isOfReport && template.BeginsOutside(answer, articles):
			case r.Passage == "" && reports != nil:
				unquoted = append(unquoted, i)
			case reports == nil:
				v.blame(i, Fault{record.OnlyObjections, r.Passage})
			case answer.IsZero():
				v.blame(i, Fault{record.Disputed, r.Passage})
			default:
				statements = append(statements, Statement{answer, r.Passage, i})
			}
		}
	}
	slices.SortStableFunc(statements[len(reports):], func(a, b Statement) int { return byBytes(template, a, b) })
	if len(statements) > MaxStatements {
		v.blame(statements[MaxStatements].Page, Fault{Cause: record.ManyStatements})
	}
	if v.Fault.Cause == record.NoGap {
		v.Statements, v.Unquoted = withOwnDates(template, statements, pages, v.Stating), slices.Compact(unquoted)
	}
}

// reportsOf returns what pages report in their own text, latest first, without any that another one satisfies.
func reportsOf(template *contract.Template, pages []Page, stating []int) (kept []Statement) {
	var all []Statement
	for _, i := range stating {
		if p := &pages[i]; p.IsReport() {
			all = append(all, Statement{p.Own.Answer, p.Own.Passage, i})
		}
	}
	slices.SortStableFunc(all, func(a, b Statement) int { // Ties go by the answers, so that no party's link can break one.
		return cmp.Or(byPublication(&pages[b.Page], &pages[a.Page]), byBytes(template, a, b))
	})
	for _, s := range all {
		if !slices.ContainsFunc(kept, func(other Statement) bool { return template.Satisfies(other.Answer, s.Answer) }) {
			kept = append(slices.DeleteFunc(kept, func(other Statement) bool { return template.Satisfies(s.Answer, other.Answer) }), s)
		}
	}
	return kept
}

func byBytes(template *contract.Template, a, b Statement) int {
	return bytes.Compare(template.Pack(a.Answer), template.Pack(b.Answer))
}

// objections returns a page's readings that are not a report.
func (p *Page) objections() []Reading {
	if p.IsReport() {
		return []Reading{p.Rest}
	}
	return []Reading{p.Own, p.Rest}
}

// whole returns the answer that a reading states, with what it leaves out taken from the site's report. That is
// zero if it objects but makes no answer. With no report, half an answer in a page's own text objects, since its site is not silent.
// Beside that text it objects only if it says what happened, and lacks only how or when.
func whole(template *contract.Template, r Reading, reports []Statement, isOwn bool) (_ contract.Answer, objects bool) {
	switch {
	case r.Partial == "", r.isVague() && reports == nil:
		return r.Answer, !r.Answer.IsZero()
	case reports == nil:
		return contract.Answer{}, r.Passage != "" && (isOwn || template.LacksOnlyConditional([]byte(r.Partial)))
	}
	return template.Amended(reports[0].Answer, []byte(r.Partial)), true
}

func same(template *contract.Template, a, b contract.Answer) bool {
	return template.Satisfies(a, b) && template.Satisfies(b, a)
}
