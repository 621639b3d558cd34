package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// openList notes what a list has on the subject. The list itself reports nothing.
func (j *Judge) openList(t *task, s *site, p *page) voice {
	got := &p.fetch.got
	if p.ignored {
		got = got.Unsearched()
	}
	switch {
	case p.fetch.shed:
		return unreadable
	case p.controls == nil && got.SeemsSought():
		for _, request := range contract.ControlsFor(p.fetch.URL, got) {
			p.controls = append(p.controls, j.fetch(t, request))
		}
		return j.openList(t, s, p)
	case p.chore == nil:
		if !slices.ContainsFunc(p.controls, func(f *Fetch) bool { return !f.over() }) {
			p.chore = p.survey(t.brief.Articles)
		}
		return voice{state: fetching}
	case got.Emptied && !j.hasWaited(t, p):
		return unreadable // In the end it has only rolled over, or a site that lists little could have any answer voided.
	case got.Loose && (p.listing.Site == "" || source.Moved(p.fetch.URL, got.URL) && len(p.listing.Picked) == 0):
		return unreadable // Any page of HTML is a list, an apology for an outage too, or the home page to which it leads.
	}
	lister := source.Site(t.brief.Sources[p.source]) // Or a redirect would give it another name.
	note := func(l *lead, plain voice, dropped bool) {
		j.add(t, source.Request{URL: l.URL}, &page{
			kind: found, source: p.source, listed: l.Date, changed: l.Changed, doubt: doubt{l.MayBeEarlier, l.MayBeLater},
			lister: lister, lead: l, dropped: dropped, plain: plain, opened: plain.state != fetching,
		})
	}
	listed, dropped := j.leadsOf(t, p)
	for i, l := range slices.Concat(listed, dropped) {
		plain := voice{state: fetching}
		if l.spare {
			plain.state = unfetched
		}
		note(l, plain, i >= len(listed))
	}
	for _, e := range slices.Concat(p.listing.Beyond, p.listing.Barred) {
		note(&lead{Entry: e}, unreadable, false)
	}
	reach := j.followSublists(t, p)
	if name := p.listing.Site; name != "" && t.site(name).trusts(lister) {
		s = t.site(name) // A feed may be on another domain than its articles.
	}
	s.reach = max(s.reach, reach)
	p.listing = contract.Listing{}
	return voice{state: silent}
}

// survey returns the chore that sorts out a list. It is taken for a search only if its controls show that the site heeds one.
func (p *page) survey(articles *contract.Articles) *Chore {
	controls := make([]*source.Page, len(p.controls))
	for i, f := range p.controls {
		controls[i] = new(source.Page)
		if !f.shed {
			*controls[i] = f.got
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
func (j *Judge) followSublists(t *task, p *page) contract.Reach {
	got, reach, followed := &p.fetch.got, p.listing.Reach, 0
	for _, index := range got.Indexes {
		switch {
		case source.Site(index.URL) != got.Site():
			reach = max(reach, contract.RolledOver) // It is not read, so the others must reach back.
		case !index.Date.IsZero() && t.brief.Articles.Early(index.Date):
			reach = max(reach, contract.ReachesBack)
		case p.kind == sublist || followed == source.MaxSublists:
			reach = contract.HasGaps
		default:
			j.add(t, source.Request{URL: index.URL, List: true}, &page{kind: sublist, source: p.source})
			followed++
		}
	}
	return reach
}

// fetchMore fetches the next few of the articles that a site's lists have to spare.
func (j *Judge) fetchMore(t *task, s *site) {
	left := t.brief.Articles.Most
	for _, p := range s.pages {
		if p.plain.state == unfetched && left > 0 {
			p.fetch, p.plain, p.opened = j.fetch(t, p.fetch.Request), voice{state: fetching}, false
			left--
		}
	}
	t.grew = true
}

// strayLists returns what is known of the lists on other sites that may be a site's own: silent once all have been read.
func (t *task) strayLists(s *site) state {
	known := silent
	if slices.ContainsFunc(s.pages, (*page).isList) {
		return known
	}
	isListed := slices.ContainsFunc(s.pages, func(p *page) bool { return p.kind == found })
	for _, other := range t.sites {
		for _, p := range other.pages {
			switch {
			case !p.isList() || isListed:
			case !p.opened:
				return fetching
			case p.plain.state == unavailable:
				known = unavailable
			}
		}
	}
	return known
}
