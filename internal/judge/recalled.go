package judge

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// An article that once opposed a payment never becomes silence: not if it is gone, nor if it now says nothing, nor if
// the policy had no room for it. But what cannot be read of a remembered article stops only a report on its own incident, or one that it superseded.

var (
	hushed    = evidence.Fault{Cause: record.PageMoved, Detail: "it spoke against a payment, and now says nothing"}
	forgotten = evidence.Fault{Cause: record.Forgotten}
)

// addForgotten gives every site a lost page for the articles that the policy has had to forget.
func (t *task) addForgotten() {
	for i := range t.Recalled {
		if !t.Recalled[i].IsForgotten() {
			continue
		}
		for _, s := range t.sites {
			p := s.omit(&page{fetch: &Fetch{Request: source.Request{URL: s.name}}})
			p.recalled, p.isLost, p.fault = &t.Recalled[i], true, forgotten
		}
	}
}

// recollect returns what is known of a site's pages, in the light of what the policy remembers of them.
func (t *task) recollect(pages []*page, known []evidence.Page) []evidence.Page {
	if len(t.Recalled) == 0 {
		return known
	}
	reports := slices.DeleteFunc(slices.Clone(known), func(p evidence.Page) bool { return !p.IsReport() })
	if len(reports) == 0 {
		reports = make([]evidence.Page, 1)
	}
	known = slices.Clone(known)
	for i, p := range pages {
		if p.recalled == nil {
			continue
		}
		k := &known[i]
		p.isHushed = p.recalled.Opposes && p.recalled.Spoke && k.IsSilent()
		isMissed := slices.ContainsFunc(reports, func(report evidence.Page) bool {
			isOutdated := p.isHushed && t.hasWords(p) && k.Span.Precedes(lastChange(report.Span)) // It may have had only a teaser.
			return !isOutdated && t.misses(p, report.Own.Answer, report.Span)
		})
		switch {
		case !isMissed:
			k.Fault = noFault
		case p.isHushed:
			k.Role, k.Fault = evidence.Outside, hushed
			if !k.Span.Precedes(p.whenRecalled()) {
				k.Span = p.whenRecalled()
			}
		}
	}
	return known
}

// misses reports whether a report, which may be zero, needs a remembered page that has failed or says nothing.
// One that is still on its subject, or was on another, may rightly have nothing to say to another prompt.
func (t *task) misses(p *page, report contract.Answer, stated source.Span) bool {
	a, template := p.recalled, t.Case.Template()
	concerns := a.Concerns(template, report, t.brief.Articles) || stated.IsStated() && a.Supersedes(stated.From.At)
	if p.isHushed {
		return concerns && (template.MayJoin(report, a.Began) || a.Answered(t.brief.Prompt) || a.SoughtBy(t.brief.Articles) && !t.hasWords(p))
	}
	isOnlyRecalled := p.kind == linked && !a.IsPrimary && slices.Contains(t.Rumoured, p.fetch.URL) || a.IsForgotten()
	return concerns || !isOnlyRecalled || t.brief.Articles.Dated(p.content().Stated.From.At)
}

func (t *task) hasWords(p *page) bool {
	return p.own != nil && t.brief.Articles.Mentions(p.own.form.Page.Text)
}

// whenRecalled stands for the span of a page that can no longer be read. What was published since supersedes it.
func (p *page) whenRecalled() source.Span {
	return source.Span{}.Published(source.Stamp{At: time.UnixMilli(p.recalled.Unix), HasOffset: true})
}

func lastChange(s source.Span) source.Span { return source.Span{}.Published(s.To) }
