package judge

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// openList adds the articles that a list has on the subject. The list itself reports nothing.
func (j *Judge) openList(t *task, s *site, p *page) (_ evidence.Fault, opened bool) {
	got := p.fetch.got
	if p.ignored {
		got = got.Unsearched()
	}
	// An empty feed has in the end only rolled over, or a site that lists little could have any answer voided.
	hasWaited := t.Appeal && j.hasTriedUntil(t.longWait(p), p)
	switch {
	case p.controls == nil && got.SeemsSought():
		for _, request := range contract.ControlsFor(p.fetch.URL, got) {
			p.controls = append(p.controls, j.fetch(t, request))
		}
		return j.openList(t, s, p)
	case p.chore == nil:
		if !slices.ContainsFunc(p.controls, func(f *Fetch) bool { return !f.over() }) {
			p.chore = p.survey(t.brief.Articles)
		}
		return noFault, false
	case got.Emptied && !hasWaited, got.Loose && p.listing.Site == "": // Any page of HTML is a list, an apology for an outage too.
		return evidence.Fault{Cause: record.ListShort, Detail: "it lists no articles"}, true
	case got.Loose && p.hasMoved() && len(p.listing.Picked) == 0:
		return p.ledAway(), true
	}
	j.follow(t, s, p)
	p.listing = contract.Listing{}
	return noFault, true
}

// follow fetches all of a list's articles, since any may have been corrected in place, and notes what the list does not show.
func (j *Judge) follow(t *task, s *site, p *page) {
	lister := source.Site(t.brief.Sources[p.source]) // Or a redirect would give it another name.
	for _, e := range p.listing.Picked {
		article := &page{kind: hearsay, source: p.source, nameless: e.Nameless}
		if t.site(source.Site(e.URL)).trusts(lister) {
			article.kind, article.listed = found, spanOf(e)
			j.noteListed(t, e)
		}
		j.add(t, t.brief.ArticleRequest(e.URL), article)
	}
	notices := p.listing.Notices
	if t.Against != nil {
		notices = slices.Concat(notices, p.listing.Later)
	}
	for i, e := range notices {
		if t.site(source.Site(e.URL)).trusts(lister) {
			j.add(t, t.brief.ArticleRequest(e.URL), &page{kind: notice, source: p.source, nameless: i < len(p.listing.Notices), listed: spanOf(e)})
		}
	}
	if name := p.listing.Site; name != "" && t.site(name).trusts(lister) {
		if primary := t.site(lister); t.brief.Sources[p.source] == t.brief.PrimaryList && p.listing.IsHosted && t.site(name) != primary {
			primary.publisher = t.site(name)
		}
		s = t.site(name) // A feed may be on another domain than its articles.
	}
	if p.isOld {
		p.listing = withoutGaps(p.listing)
	}
	for _, e := range slices.Concat(p.listing.Beyond, p.listing.Barred) {
		beyond := s.omit(p)
		beyond.listed, beyond.fault = spanOf(e), evidence.Fault{Cause: record.ListShort, Detail: "its articles on the subject are too many, or one has no usable address"}
	}
	s.noteReach(p, j.followSublists(t, p), t.Appeal)
}

// withoutGaps returns the listing of an old part. What cannot be read of it may hide a report, but stops none that is found.
func withoutGaps(l contract.Listing) contract.Listing {
	isUndated := func(e source.Entry) bool { return e.Date.IsZero() }
	if l.Reach.HasGap() || slices.ContainsFunc(slices.Concat(l.Beyond, l.Barred), isUndated) {
		l.Reach = contract.LacksOldParts
	}
	l.Beyond, l.Barred, l.Since = slices.DeleteFunc(l.Beyond, isUndated), slices.DeleteFunc(l.Barred, isUndated), time.Time{}
	return l
}

// doWithoutOld does the same for an old part that could not be read at all.
func (s *site) doWithoutOld(t *task, p *page) {
	if p.isOld && p.opened && (p.fault != noFault || p.fetch.got.Outcome != source.Read) {
		p.fault, p.listing = noFault, contract.Listing{}
		s.noteReach(p, contract.LacksOldParts, t.Appeal)
	}
}

// An appeal is one stage of one question, whichever of its hearings a seat is on.
type appeal struct {
	question record.QuestionID
	stage    int
}

// A judge keeps the listed articles of so many appeals, and so many of each.
const maxAppeals, maxListed = 1 << 12, 64

// noteListed keeps an article for an appeal's later tries. It may leave its list while it, or the model, is down.
func (j *Judge) noteListed(t *task, e source.Entry) {
	key := appeal{t.Asker.ID, t.Stage}
	listed, _ := j.listed.Get(key)
	if t.Appeal && !t.isForeseen() && !e.Nameless && len(listed) < maxListed && !slices.Contains(listed, e.URL) {
		j.listed.Add(key, append(listed, strings.Clone(e.URL)))
	}
}

func spanOf(e source.Entry) source.Span {
	span := source.Span{}.Changed(source.StampOf(e.Edited))
	if e.Changed {
		return span.Changed(source.StampOf(e.Date))
	}
	return span.Published(source.StampOf(e.First)).Published(source.StampOf(e.Date))
}

// omit gives a site a page that stands for some articles of a list.
func (s *site) omit(list *page) *page {
	p := &page{kind: omitted, source: list.source, opened: true, fetch: &Fetch{Request: list.fetch.Request, job: job{phase: failed}, got: nothingYet}}
	s.pages = append(s.pages, p)
	return p
}

// noteReach works out what a site's lists leave unknown, given one more. An appeal has what
// was cited before they rolled over, so that is no fault there. Or waiting for it would void any answer.
func (s *site) noteReach(list *page, reach contract.Reach, isAppeal bool) {
	if s.unlisted == nil {
		s.unlisted = s.omit(list)
	}
	s.reaches = append(s.reaches, make([]contract.Reach, max(list.source+1-len(s.reaches), 0))...)
	s.reaches[list.source] = max(s.reaches[list.source], reach)
	s.reach, s.unlisted.fault = contract.ReachOfAll(s.reaches), noFault
	if hidesReports := !s.reach.ShowsSilence() && !isAppeal; hidesReports || s.reach.HasGap() {
		s.unlisted.fault = evidence.Fault{Cause: record.ListShort}
	}
	if since := list.listing.Since; !since.IsZero() && !since.After(cmp.Or(s.since, since)) {
		s.since, s.unlisted.listed = since, source.Span{}.Published(source.Stamp{At: since.Add(-time.Second), HasOffset: true})
	}
}

// survey returns the chore that sorts out a list. It is taken for a search only if its controls show that the site heeds one.
func (p *page) survey(articles *contract.Articles) *Chore {
	controls := make([]*source.Page, len(p.controls))
	for i, f := range p.controls {
		controls[i] = new(source.Page)
		if !f.shed {
			*controls[i] = *f.got
		}
	}
	return newChore(p.fetch, func(got *source.Page) {
		p.ignored = got.SeemsSought() && !articles.Heeded(got, controls)
		if p.ignored {
			got = got.Unsearched()
		}
		p.listing = articles.Survey(got)
	})
}

// followSublists fetches the lists that a list names, and returns how far back the list goes without those.
// Sites forget to update the dates in an index, so those only say which parts to read first. No part is taken for silent unread.
func (j *Judge) followSublists(t *task, p *page) contract.Reach {
	got, reach, followed := p.fetch.got, p.listing.Reach, 0
	for _, takesOld := range [...]bool{false, true} {
		for _, index := range got.Indexes {
			isOld := p.isOld || !index.Date.IsZero() && t.brief.Articles.Early(index.Date)
			switch {
			case isOld != takesOld:
			case p.kind != sublist && followed < source.MaxSublists && source.Site(index.URL) == got.Site():
				j.addAt(t, t.site(t.brief.Site(p.source)), t.brief.ListRequest(p.source, index.URL), &page{kind: sublist, source: p.source, isOld: isOld})
				followed++
			case isOld:
				reach = max(reach, contract.LacksOldParts)
			default:
				reach = contract.HasGaps
			}
		}
	}
	return reach
}

// strayList returns a list on another site that has not been read, and may be this one's own. It could have a report, or the correction of a link.
func (t *task) strayList(s *site) (stray *page) {
	if t.brief.Articles == nil || s.unlisted != nil || slices.ContainsFunc(s.pages, (*page).isList) {
		return nil
	}
	isLinked := slices.ContainsFunc(s.pages, func(p *page) bool { return p.kind == linked })
	mayNeedOne := isLinked || !s.named
	for _, other := range t.sites {
		for _, p := range other.pages {
			switch {
			case !p.isList():
			case !p.opened && mayNeedOne:
				return p
			case p.fault != noFault && mayNeedOne:
				stray = p
			}
		}
	}
	return stray
}
