package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// missingFor is how long a seat doubts that a named page does not exist, if nobody is known to have read it.
// It is brief, since that is how most sites say nothing.
const missingFor = certificate.MissingFor

var missing = evidence.Fault{Cause: record.PageMissing}

// openMissing takes "no such page" for silence, once the seat has waited in case the page comes back with a correction.
// One that was there before is waited for to the end. If it may have spoken against a payment, it never becomes silence.
func (j *Judge) openMissing(t *task, p *page) (_ evidence.Fault, opened bool) {
	due := t.briefWait(p)
	p.isLost = false
	switch {
	case p.hasMoved():
		return p.ledAway(), true
	case p.isList() || p.kind == found || t.isNewLink(p): // A site that lists an article has not denied that there is one.
		return missing, true
	case p.kind == linked && slices.Contains(t.Contested, p.fetch.URL):
		return missing, true
	case t.wasRead(p) && !t.TooEarly, p.recalled != nil, p.kind == linked && !t.Appeal && slices.Contains(t.Relied, p.fetch.URL):
		due = t.longWait(p)
	case !t.Appeal || t.TooEarly || p.kind == hearsay:
		return noFault, true
	case p.kind == linked:
		due = t.longWait(p)
	}
	if !j.hasTriedUntil(due, p) {
		return missing, true
	}
	p.isLost = p.recalled != nil && p.recalled.Opposes
	if p.isLost {
		return missing, true
	}
	return noFault, true
}

// A wait returns when a page that is missing counts as gone.
type wait func(*page) certificate.Clock

func (t *task) briefWait(p *page) certificate.Clock { return t.briefWaitAt(t.placeOf(p.fetch)) }
func (t *task) longWait(p *page) certificate.Clock  { return t.GoneAt(t.placeOf(p.fetch)) }

func (t *task) briefWaitAt(site int) certificate.Clock {
	return min(max(t.Called, t.BackAt(site))+missingFor, t.GoneAt(site))
}

func (t *task) placeOf(f *Fetch) (site int) {
	if len(t.Down.Sites) == 0 {
		return -1 // All have the same wait.
	}
	return slices.Index(t.brief.Voices, t.brief.VoiceOf(source.Site(f.URL)))
}

func (j *Judge) hasTriedUntil(due certificate.Clock, p *page) bool {
	isRecent := p.fetch.began >= due-2*shelfLife // The seat may have stood in the model's queue since.
	return j.clock >= due && isRecent
}

// An absence is a page for want of which a site's silence has not been shown.
type absence struct {
	page  *page
	fault evidence.Fault
}

// absences returns the sites whose silence has not been shown, if a vote would make no answer without it, or might make
// another within half a minute. Each has the page that it lacks, and why. What is absent may uphold an answer, but may not make one.
func (j *Judge) absences(t *task, b ballot) (absent map[*site]absence) {
	closes := b.event.Answer == contract.NothingReported && t.Case.PastDeadline()
	if t.Against != nil || t.Offered != nil || b.backers == nil && !closes {
		return nil
	}
	due := t.briefWait
	if closes {
		due = t.longWait
	}
	var doubted contract.Vote
	for i, s := range t.sites {
		if lack := j.absentFrom(t, s, b, due); lack.page != nil {
			if absent == nil {
				doubted.Voices, absent = slices.Clone(b.vote.Voices), map[*site]absence{}
			}
			doubted.Voices[i], absent[s] = contract.Voice{Kind: contract.Unheard}, lack
		}
	}
	if absent == nil {
		return nil
	}
	event := t.Case.Event(doubted, false)
	isBrief := slices.ContainsFunc(t.sites, func(s *site) bool { return absent[s].page != nil && j.mayReturn(t, absent[s].page, t.briefWait) })
	if !event.Answer.IsZero() && (event.Settled || !isBrief) {
		return nil
	}
	return absent
}

// mayReturn reports whether a page that the template or the question names is missing, and has not been for long.
func (j *Judge) mayReturn(t *task, p *page, due wait) bool {
	return (p.kind == named || p.kind == linked && !t.Appeal) && p.fetch.got.Outcome == source.Missing && !j.hasTriedUntil(due(p), p)
}

func (j *Judge) awaitAbsent(t *task, absent map[*site]absence) {
	for _, lack := range absent {
		if lack.fault == undecided {
			return
		}
	}
	trouble := record.NoPages
	for s, lack := range absent {
		s.voice.fail(lack.page, lack.fault)
		trouble = max(trouble, lack.fault.Cause.Trouble())
	}
	j.giveUp(t, trouble)
}

// absentFrom returns the page for want of which a site is silent, if any. That is one
// that may yet come back, a denial that is lost, or what a feed has dropped since the answer that an appeal would replace with a payment.
func (j *Judge) absentFrom(t *task, s *site, b ballot, due wait) absence {
	if s.voice.state != silent && s.voice.state != reports {
		return absence{}
	} else if i := slices.IndexFunc(s.pages, func(p *page) bool { return j.mayReturn(t, p, due) }); i >= 0 {
		return absence{s.pages[i], missing}
	} else if s.voice.state != silent || b.backers == nil {
		return absence{}
	}
	report := evidence.Reading{Answer: b.event.Answer, Passage: b.backers[0].voice.statements[0].passage}
	for _, p := range s.pages {
		if p.isLost && t.misses(p, report.Answer, source.Span{}) {
			return absence{p, p.fault}
		}
		if !p.isMute {
			continue
		}
		if fault := j.objection(t, p, report, source.Span{}); fault != noFault {
			return absence{p, fault}
		}
	}
	if s.unlisted != nil && !s.reach.ShowsSilence() && (t.TooEarly || t.Rule(b.vote).Pays()) {
		return absence{s.unlisted, evidence.Fault{Cause: record.ListShort}}
	}
	return absence{}
}

// isNewLink reports whether an appeal has a page as a link that no honest seat is known to have relied on.
func (t *task) isNewLink(p *page) bool {
	return t.Appeal && p.kind == linked && !slices.Contains(t.Relied, p.fetch.URL)
}

func (t *task) wasRead(p *page) bool { return p.kind == named && t.Read.Has(p.source) }

func (t *task) namedPagesRead() (read record.Sources) {
	for _, s := range t.sites {
		for _, p := range s.pages {
			if p.kind == named && p.fetch.got.Outcome == source.Read {
				read |= 1 << p.source
			}
		}
	}
	return read
}
