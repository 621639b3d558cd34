package contract

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// nonsense is a word that no site has printed.
const nonsense = "zqxjvkwq"

// ControlsFor returns further requests to a list's address, which will show whether the site heeds the search in it. No one reply
// can show that. A search that found something must find nothing for nonsense, and one that found nothing must have left something out.
// An empty feed needs both, since it may be an old copy of one that ignores the search.
func ControlsFor(address string, list *source.Page) []source.Request {
	seeking := func(word string) source.Request {
		return source.Request{URL: source.Seeking(address, word), List: true, Search: true}
	}
	switch {
	case list.Denies:
		return []source.Request{seeking("")}
	case list.Found && len(list.Entries) == 0:
		return []source.Request{seeking(""), seeking(nonsense)}
	}
	return []source.Request{seeking(nonsense)}
}

// Heeded reports whether the replies to [ControlsFor] show that a list is the result of a search.
func (a *Articles) Heeded(list *source.Page, controls []*source.Page) bool {
	failed := func(c *source.Page) bool { return c.Outcome != source.Read || source.Moved(list.URL, c.URL) }
	findsNothing := func(c *source.Page) bool { return c.Found && !c.Loose && len(c.Entries) == 0 }
	switch control := controls[0]; {
	case slices.ContainsFunc(controls, failed):
		return false
	case list.Denies: // With no search it does not say so, and is no apology either.
		return control.Loose && slices.ContainsFunc(control.Entries, a.isArticle)
	case control.Loose:
		return false
	case list.Echoes: // A page may repeat any word above the same news, and leave the search to a script.
		return !control.Echoes || a.hasFindBeyond(list, control)
	case len(list.Entries) > 0:
		return findsNothing(control)
	default: // If the plain feed has a headline on the subject, the search has missed that.
		return len(control.Entries) > 0 && !slices.ContainsFunc(control.Entries, a.isHeadline) && findsNothing(controls[1])
	}
}

// hasFindBeyond reports whether a list has an article that shows one of the words, and that another lacks.
func (a *Articles) hasFindBeyond(list, other *source.Page) bool {
	common := map[string]bool{}
	for _, e := range other.Entries {
		common[source.WithoutQuery(e.URL)] = true
	}
	return slices.ContainsFunc(list.Entries, func(e source.Entry) bool {
		return !common[source.WithoutQuery(e.URL)] && a.isArticle(e) && !a.isOtherNews(e)
	})
}
