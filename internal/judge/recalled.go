package judge

import (
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// An article that once opposed a payment never becomes silence: not if it is gone, nor if it now says nothing, nor if
// the policy had no room for it. But what cannot be read of a remembered article stops only a report on its own incident, or one that it superseded.

var (
	hushed    = evidence.Fault{Cause: record.PageMoved, Detail: "it spoke against a payment, and now says nothing"}
	relapsed  = evidence.Fault{Cause: record.PageMoved, Detail: "it spoke earlier in this appeal, and now says nothing"}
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

// barRelapses has each of a hold's corrections that now says nothing, as behind a paywall, stand in the way of the reports that are no later.
func (t *task) barRelapses(pages []*page, known []evidence.Page) []evidence.Page {
	if len(t.Corrections) == 0 {
		return known
	}
	known = slices.Clone(known)
	for _, a := range t.Corrections {
		at, isSilent := -1, true
		for i, p := range pages { // Several may stand for its parts.
			if p.fetch.URL == a.Address {
				at, isSilent = i, isSilent && known[i].IsSilent()
			}
		}
		if at < 0 || !isSilent {
			continue
		}
		known[at] = evidence.Page{Role: evidence.Outside, Fault: relapsed}
		if a.Published != 0 {
			known[at].Span = source.Span{}.Published(source.Stamp{At: time.Unix(a.Published, 0), HasOffset: true})
		}
	}
	return known
}

// misses reports whether a report, which may be zero, needs a remembered page that has failed or says nothing.
func (t *task) misses(p *page, report contract.Answer, stated source.Span) bool {
	a, template := p.recalled, t.Case.Template()
	concerns := a.Concerns(template, report, t.brief.Articles) || stated.IsStated() && a.Supersedes(stated.From.At)
	if p.isHushed {
		return concerns && !t.mayRightlyBeSilent(p, report, stated)
	}
	isOnlyRecalled := p.kind == linked && !a.IsPrimary && slices.Contains(t.Rumoured, p.fetch.URL) || a.IsForgotten()
	return concerns || !isOnlyRecalled || t.brief.Articles.Dated(p.content().Stated.From.At)
}

// mayRightlyBeSilent reports whether a remembered page answered another prompt, and told of another beginning or another subject.
// One on the report's own beginning is missed whatever it answered, since a claimant could ask about a day that a correction no longer covers.
// So is one on its incident that answered a question on its dates, since that may have redated it.
func (t *task) mayRightlyBeSilent(p *page, report contract.Answer, stated source.Span) bool {
	a, template := p.recalled, t.Case.Template()
	switch {
	case a.Answered(t.brief.Prompt):
		return false
	case t.hasWords(p):
		tookItsPlace := template.MayJoin(report, a.Told) && a.Asked.Meets(template.Span(report))
		return !template.BeginsWith(report, a.Told) && !tookItsPlace && !t.hasDenied(p, report, stated)
	case p.own != nil && a.IsStillOn(p.own.form.Page.Text):
		return true
	}
	return !a.SoughtBy(t.brief.Articles) && !template.MayJoin(report, a.Told)
}

// hasDenied reports whether a remembered page that told of no beginning may have denied a report. On a policy that pays once
// and dates nothing, that is so if its question could have read the report. Otherwise that question must have sought the report's beginning.
//
// "The port was open on Friday" answers a question for the latest closure as a retraction does. But only the retraction answers one on the closure's
// own day. So a claim that names that day is believed, unless the page has changed, or has spoken to another that named it.
func (t *task) hasDenied(p *page, report contract.Answer, stated source.Span) bool {
	a, template := p.recalled, t.Case.Template()
	if !template.Dated() {
		return !report.IsZero() && template.Sole() && a.Denied.Meets(publicationOf(stated))
	}
	began := template.Span(report)
	hasChanged := p.whenRecalled().Precedes(lastChange(p.content().Stated))
	return a.Denied.Meets(began) && (hasChanged || a.Asked.Meets(began) || !kernel.NamedDates(t.brief).Meets(began))
}

func (t *task) hasWords(p *page) bool {
	return p.own != nil && t.brief.Articles.Mentions(p.own.form.Page.Text)
}

// whenRecalled stands for the span of a page that can no longer be read. What was published since supersedes it.
func (p *page) whenRecalled() source.Span {
	return source.Span{}.Published(source.Stamp{At: time.UnixMilli(p.recalled.Unix), HasOffset: true})
}

func lastChange(s source.Span) source.Span { return source.Span{}.Published(s.To) }

// publicationOf returns when a page may have been published.
func publicationOf(s source.Span) contract.Span {
	if !s.IsStated() {
		return contract.Span{First: math.MinInt64, Last: math.MaxInt64}
	}
	return contract.Span{First: s.From.At.Unix(), Last: s.To.At.Unix()}
}
