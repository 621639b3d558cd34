package contract

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// reach returns what a list shows of the past, and from when on it has a title for every article.
func (a *Articles) reach(list *source.Page) (_ Reach, since time.Time) {
	dated := slices.DeleteFunc(slices.Clone(list.Entries), isUndated)
	run, rolls := dated, a.rolls(list)
	if (list.News || !rolls) && slices.ContainsFunc(dated, a.isArticle) { // A sitemap keeps its other pages, whatever articles it drops.
		run = slices.DeleteFunc(slices.Clone(dated), func(e source.Entry) bool { return !a.isArticle(e) })
	}
	switch {
	case len(run) == 0:
	case list.News:
		run = a.unorderedRun(slices.SortedFunc(slices.Values(byLastChange(run)), byAge))
	case rolls:
		run = a.unbrokenRun(run)
	}
	slices.SortFunc(run, newestFirst)
	run = a.withoutStanding(run)
	isUntitled := func(e source.Entry) bool { return !hasTitle(e, list) && a.isArticle(e) }
	if len(run) > 0 && !slices.ContainsFunc(list.Entries, isUntitled) {
		since = run[len(run)-1].Date
	}
	switch {
	case list.Cut:
		return HasGaps, time.Time{}
	case len(run) > 0 && a.Early(run[len(run)-1].Date):
		return ReachesBack, since
	case rolls, len(list.Entries) >= source.FullList && len(dated) > 0:
		return RolledOver, since
	case len(list.Entries) > 0 && len(dated) == 0:
		return ReachesBack, since // So a sitemap or a search with no dates is taken to have all.
	}
	return NoReach, since
}

// unbrokenRun returns the entries of a list that rolls, between which it has dropped none. An old entry shows that only if
// the list goes by date. Otherwise it may be pinned, ranked or edited, and the run ends at the first day with no entry.
func (a *Articles) unbrokenRun(dated []source.Entry) []source.Entry {
	if changes := byLastChange(dated); slices.IsSortedFunc(changes, byAge) {
		return changes // It may drop first what was changed longest ago.
	}
	newest := slices.Index(dated, slices.MinFunc(dated, byAge))
	arePinned := 2*newest < len(dated) || !slices.ContainsFunc(dated[:newest], a.isRecent)
	switch {
	case slices.IsSortedFunc(dated, func(x, y source.Entry) int { return byAge(y, x) }):
		return dated
	case arePinned && slices.IsSortedFunc(dated[newest:], byAge):
		return dated[newest:]
	}
	return a.unorderedRun(dated)
}

// unorderedRun is [Articles.unbrokenRun] for a list whose order shows nothing.
func (a *Articles) unorderedRun(dated []source.Entry) []source.Entry {
	foot := dated[max(len(dated)-source.FullList, 0):]
	if !slices.ContainsFunc(foot, a.isRecent) && len(foot) == source.FullList { // It would have dropped so many old ones first.
		return foot
	}
	slices.SortFunc(dated, byAge)
	end := 1
	for end < len(dated) && dated[end-1].Date.Sub(dated[end].Date) <= day {
		end++
	}
	return dated[:end]
}

func byAge(x, y source.Entry) int { return y.Date.Compare(x.Date) }

func (a *Articles) isRecent(e source.Entry) bool { return !a.Early(e.Date) }

// byLastChange returns some entries, each dated by the last time that its list states of it.
func byLastChange(entries []source.Entry) []source.Entry {
	entries = slices.Clone(entries)
	for i, e := range entries {
		entries[i].Date = e.Latest()
	}
	return entries
}

// withoutStanding ends a run at its oldest article, if the few entries beyond that may be such as "Get our app".
func (a *Articles) withoutStanding(run []source.Entry) []source.Entry {
	end := len(run)
	for end > 0 && !a.isArticle(run[end-1]) {
		end--
	}
	return run[:max(end, len(run)-source.FullList+1)]
}

// rolls reports whether a list may have dropped entries. A search may, if it has other news or a page's worth of finds.
func (a *Articles) rolls(list *source.Page) bool {
	switch {
	case list.Rolls:
		return true
	case list.Found:
		return slices.ContainsFunc(list.Entries, a.isOtherNews)
	case list.Echoes:
		return len(a.articlesOf(list)) >= source.FullList
	}
	return false
}
