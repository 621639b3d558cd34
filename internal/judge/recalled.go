package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// An article that once opposed a payment never becomes silence: not if it is gone, nor if its text has been taken away, nor if
// the policy had no room for it. But what cannot be read of a remembered article stops only a report on its own incident, or one that it superseded.
//
// One that says nothing to the present question may have lost its text, as behind a paywall. Or it may be on something else, or the claimant
// may have chosen a question that it does not answer. No vote tells those apart, so [Judge.objection] goes by the text itself.

var (
	hushed    = evidence.Fault{Cause: record.PageMoved, Detail: "it spoke against a payment, and has since changed and says nothing"}
	rebuts    = evidence.Fault{Cause: record.PageMoved, Detail: "it contradicts the report, though it does not answer this question"}
	relapsed  = evidence.Fault{Cause: record.PageMoved, Detail: "it spoke earlier in this appeal, and now says nothing"}
	forgotten = evidence.Fault{Cause: record.Forgotten}
	// undecided stands for an objection that the model has yet to rule out. No vote has it.
	undecided = evidence.Fault{Cause: record.PageMoved, Detail: "it is being compared with the report"}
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
func (j *Judge) recollect(t *task, pages []*page, known []evidence.Page) []evidence.Page {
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
		p.isMute = p.recalled.Opposes && p.recalled.Spoke && k.IsSilent()
		if !p.isMute {
			if !slices.ContainsFunc(reports, func(report evidence.Page) bool { return t.misses(p, report.Own.Answer, report.Span) }) {
				k.Fault = noFault
			}
			continue
		}
		for _, report := range reports {
			isOutdated := t.hasWords(p) && k.Span.Precedes(lastChange(report.Span))
			if k.Fault == noFault && report.IsReport() && !isOutdated {
				k.Fault = j.objection(t, p, report.Own, report.Span)
			}
		}
		if k.Fault == noFault {
			continue
		}
		k.Role = evidence.Outside
		if !k.Span.Precedes(p.whenRecalled()) {
			k.Span = p.whenRecalled()
		}
	}
	return known
}

// objection returns why a report cannot stand beside a mute page, or no fault if it can. If the page still has
// its text, the model reads that for the report's own day, and is asked whether it contradicts the report. Otherwise it is as good as gone.
func (j *Judge) objection(t *task, p *page, report evidence.Reading, stated source.Span) evidence.Fault {
	if !t.concerns(p, report.Answer, stated) || t.isOnOtherSubject(p, report.Answer) {
		return noFault
	}
	if fault := j.lossOfText(t, p); fault != noFault {
		return fault
	}
	if said, fault := j.readFor(t, p, t.Case.OwnPrompt(report.Answer)); fault != noFault {
		return fault
	} else if said != (evidence.Reading{}) && (said.Answer.IsZero() || !t.Case.Alike(report.Answer, said.Answer)) {
		return rebuts
	}
	told := fmt.Sprintf("%s\nIt was given as %s, in answer to: %s", report.Passage, report.Answer.JSON(), t.brief.Prompt)
	switch state, fault := j.agrees(t, p, told); {
	case state == reading:
		return undecided
	case state == silent, fault.Cause == record.ModelRefused:
		return rebuts
	default:
		return fault
	}
}

// lossOfText returns no fault if a remembered page still has what it said. That is so if its text is the same.
// Pages are also edited, and may show each reader other advertisements. So it is enough that it is no shorter, and still answers the old question.
func (j *Judge) lossOfText(t *task, p *page) evidence.Fault {
	a := p.recalled
	switch {
	case p.own == nil:
		return hushed
	case p.text.IsSameAs(a.Text):
		return noFault
	case p.text.IsShorterThan(a.Text):
		return hushed
	}
	said, fault := j.readFor(t, p, a.Question)
	if fault == noFault && said == (evidence.Reading{}) {
		return hushed
	}
	return fault
}

// readFor returns what a mute page says to some prompt, which may be "" for none.
func (j *Judge) readFor(t *task, p *page, prompt string) (evidence.Reading, evidence.Fault) {
	if prompt == "" || prompt == t.brief.Prompt {
		return evidence.Reading{}, noFault
	}
	i := slices.IndexFunc(p.others, func(q *query) bool { return q.form.Prompt == prompt })
	if i < 0 {
		q := &query{form: p.own.form, key: record.Hash("another prompt", p.own.key[:], []byte(prompt))}
		q.form.Prompt = prompt
		i, p.others = len(p.others), append(p.others, q)
	}
	switch c := j.bestOfThree(t, p.others[i]); {
	case c == nil:
		return evidence.Reading{}, undecided
	case c.reply.StandIn, c.fault().Cause == record.ModelRefused:
		return evidence.Reading{}, hushed
	default:
		return c.reply.reading(), c.fault()
	}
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

// misses reports whether a report, which may be zero, needs a remembered page that has failed.
func (t *task) misses(p *page, report contract.Answer, stated source.Span) bool {
	a := p.recalled
	isOnlyRecalled := p.kind == linked && !a.IsPrimary && slices.Contains(t.Rumoured, p.fetch.URL) || a.IsForgotten()
	return t.concerns(p, report, stated) || !isOnlyRecalled || t.brief.Articles.Dated(p.content().Stated.From.At)
}

// concerns reports whether a remembered page may be about a report's incident, or has superseded the report.
func (t *task) concerns(p *page, report contract.Answer, stated source.Span) bool {
	return p.recalled.Concerns(t.Case.Template(), report, t.brief.Articles) || stated.IsStated() && p.recalled.Supersedes(stated.From.At)
}

// isOnOtherSubject reports whether a page was sought by other words, and lacks the present ones. If it lacks its own too, it must have told of another incident.
func (t *task) isOnOtherSubject(p *page, report contract.Answer) bool {
	a := p.recalled
	if a.Answered(t.brief.Prompt) || a.SoughtBy(t.brief.Articles) || t.hasWords(p) {
		return false
	}
	return p.own != nil && a.IsStillOn(p.own.form.Page.Text) || !t.Case.Template().MayJoin(report, a.Began)
}

func (t *task) hasWords(p *page) bool {
	return p.own != nil && t.brief.Articles.Mentions(p.own.form.Page.Text)
}

// whenRecalled stands for the span of a page that can no longer be read. What was published since supersedes it.
func (p *page) whenRecalled() source.Span {
	return source.Span{}.Published(source.Stamp{At: time.UnixMilli(p.recalled.Unix), HasOffset: true})
}

func lastChange(s source.Span) source.Span { return source.Span{}.Published(s.To) }
