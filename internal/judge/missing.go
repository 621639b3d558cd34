package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// missingFor is how long an appeal doubts that a named page does not exist, if nobody is known to have read it.
// It is brief, since that is how most sites say nothing.
const missingFor = certificate.MissingFor

var missing = evidence.Fault{Cause: record.PageMissing}

// openMissing takes "no such page" for silence, once an appeal has waited in case the page comes back with a correction.
// One that was there before is waited for to the end, unless several sites bear each other out that the whole story has gone.
func (j *Judge) openMissing(t *task, p *page) (_ evidence.Fault, opened bool) {
	due := min(t.Called+missingFor, t.LinksDue)
	switch {
	case p.hasMoved():
		return p.ledAway(), true
	case p.isList() || p.kind == found || t.isNewLink(p): // A site that lists an article has not denied that there is one.
		return missing, true
	case !t.Appeal || t.TooEarly || p.kind == hearsay:
		return noFault, true
	case p.kind == linked:
		due = t.LinksDue
	case !t.wasRead(p):
	case slices.ContainsFunc(t.namedPages(), func(other *page) bool { return !other.fetch.over() }):
		return noFault, false
	case !t.hasVanished():
		due = t.LinksDue
	}
	if !j.hasTriedUntil(due, p) {
		return missing, true
	}
	return noFault, true
}

func (j *Judge) hasTriedUntil(due certificate.Clock, p *page) bool {
	isRecent := p.fetch.began >= due-2*shelfLife // The seat may have stood in the model's queue since.
	return j.clock >= due && isRecent
}

// isNewLink reports whether an appeal has a page as a link that no honest seat is known to have relied on.
func (t *task) isNewLink(p *page) bool {
	return t.Appeal && p.kind == linked && !slices.Contains(t.Relied, p.fetch.URL)
}

// hasVanished reports whether the pages that were read before are all missing, on more than one site, and no other is there.
// A seat votes once it has heard enough, so a page that was slow may not be among those that were read.
func (t *task) hasVanished() bool {
	sites := map[string]bool{}
	for _, p := range t.namedPages() {
		switch outcome := p.fetch.got.Outcome; {
		case outcome == source.Read, t.wasRead(p) && outcome != source.Missing:
			return false
		case t.SurelyRead.Has(p.source): // Or liars could make up the second site.
			sites[p.fetch.site] = true
		}
	}
	return len(sites) > 1
}

func (t *task) wasRead(p *page) bool { return p.kind == named && t.Read.Has(p.source) }

func (t *task) namedPages() (pages []*page) {
	for _, s := range t.sites {
		for _, p := range s.pages {
			if p.kind == named {
				pages = append(pages, p)
			}
		}
	}
	return pages
}

func (t *task) namedPagesRead() (read record.Sources) {
	for _, p := range t.namedPages() {
		if p.fetch.got.Outcome == source.Read {
			read |= 1 << p.source
		}
	}
	return read
}
