package contract

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// maxCandidates is how many articles of one list are read.
const maxCandidates = 48

// A Listing is what one list has on a subject.
//
// A list proves only what it states. An entry is ruled out by its stated date, by a title that
// lacks the words, or by an address that spells a name of its own. Any other may be a correction.
type Listing struct {
	Picked   []source.Entry // the newest, those with a preferred word, and then the next newest
	Beyond   []source.Entry // stand for those on the subject that are not read: the newest, and the last, which may have no date
	Barred   []source.Entry // stand likewise for those on another site than the list, at addresses that are not safe to ask for
	Site     string         // that its first article is on, whatever the subject; "" if it lists none
	IsHosted bool           // so are all the others, and the list is not
	Reach    Reach
	Since    time.Time // it has a title for all that its site has published from then on; zero if that is not shown

	// These cannot report, and may correct a report.
	Notices []source.Entry // the newest of the others that have a word of correction in their titles
	Later   []source.Entry // the first on the subject from after the dates
}

// A Reach says whether lists can show that their site has published nothing else. That of several is the greatest.
type Reach uint8

const (
	NoReach     Reach = iota // it is too short to have dropped any entries, and shows nothing of the other lists
	RolledOver               // it may have dropped entries from within the dates
	ReachesBack              // to before the dates, which makes up for another list that does not
	HasGaps                  // a part of it was not read
)

// ShowsSilence reports whether a site whose lists have no report has published none.
func (r Reach) ShowsSilence() bool { return r == NoReach || r == ReachesBack }

// HasGap reports whether a part that was not read may hold a correction.
func (r Reach) HasGap() bool { return r == HasGaps }

// Survey sorts out the entries of a list.
func (a *Articles) Survey(list *source.Page) Listing {
	var l Listing
	if i := slices.IndexFunc(list.Entries, a.isArticle); i >= 0 {
		l.Site = source.Site(list.Entries[i].URL)
		l.IsHosted = l.Site != list.Site() && !slices.ContainsFunc(list.Entries, func(e source.Entry) bool { return source.Site(e.URL) != l.Site && a.isArticle(e) })
	}
	l.Reach, l.Since = a.reach(list)
	if l.Site == "" {
		l.Reach, l.Since = a.reachWithoutArticles(list, l.Reach), time.Time{}
	}
	var named, nameless []source.Entry
	own := list.Site()
	for _, e := range a.candidates(list) {
		switch {
		case !a.Admits(e.URL) && source.Site(e.URL) != own:
			l.Barred = append(l.Barred, e)
		case e.Nameless:
			nameless = append(nameless, e)
		default:
			named = append(named, e)
		}
	}
	if len(named) > maxCandidates {
		named, l.Beyond = named[:maxCandidates], endsOf(named[maxCandidates:])
	}
	if len(named)+len(nameless) > maxCandidates {
		nameless, l.Reach = nil, HasGaps // To read some of them would show nothing of the others.
	}
	l.Picked, l.Barred = slices.Concat(a.preferredFirst(named), nameless), endsOf(l.Barred)
	l.Notices, l.Later = a.notices(list)
	return l
}

// maxNotices is how many of each kind are read.
const maxNotices = 8

const correctionWords = "correction|corrected|clarif|retract|errat|for the record|editor s note|korrektur|berichtig|rectifi|correcci|correcao|rettific|исправлен"

func (a *Articles) notices(list *source.Page) (notices, later []source.Entry) {
	for _, e := range list.Entries {
		isLate, corrects := !e.Changed && a.Late(e.Date), mentions(searchable(e.Title), correctionWords)
		if !isLate && !corrects || e.Date.IsZero() || a.Early(e.Date) {
			continue
		}
		isSafe := a.Admits(e.URL) || a.isArticle(e) && source.Site(e.URL) == list.Site()
		switch onSubject := a.hasWords(textOf(e)); {
		case !isSafe, onSubject && !isLate:
		case corrects:
			notices = append(notices, e)
		case onSubject:
			later = append(later, e)
		}
	}
	slices.SortFunc(notices, newestFirst)
	slices.SortFunc(later, newestFirst)
	return notices[:min(len(notices), maxNotices)], later[max(len(later)-maxNotices, 0):]
}

// preferredFirst leaves the newest entry in its place.
func (a *Articles) preferredFirst(entries []source.Entry) (sorted []source.Entry) {
	var others []source.Entry
	for i, e := range entries {
		if i == 0 || mentionsAny(e, a.prefer) {
			sorted = append(sorted, e)
		} else {
			others = append(others, e)
		}
	}
	return append(sorted, others...)
}

// candidates returns the articles that a list does not rule out, each once and the newest first.
func (a *Articles) candidates(list *source.Page) (found []source.Entry) {
	articles := a.articlesOf(list)
	paths, names := map[string]int{}, map[string]int{}
	for _, e := range articles {
		paths[source.WithoutQuery(e.URL)]++
		names[nameIn(e.URL)]++
	}
	seen := map[string]bool{}
	for _, e := range articles {
		address, name := e.URL, nameIn(e.URL)
		e, isOutside := a.place(e)
		if paths[e.URL] > 1 {
			e.URL = address // Its query is what tells it from another.
		}
		if isOutside || seen[e.URL] {
			continue
		}
		e.Nameless = !a.hasWords(textOf(e))
		hasOwnName := names[name] == 1 && a.couldShowWords(name) // What several share is a section's.
		showsSubject := hasTitle(e, list) || hasOwnName
		if !e.Nameless || !showsSubject {
			found, seen[e.URL] = append(found, e), true
		}
	}
	slices.SortFunc(found, newestFirst)
	return found
}

// textOf returns all that a list shows of an entry, as [mentions] takes it.
func textOf(e source.Entry) string {
	if u := parseAddress(e.URL); u != nil {
		return searchable(e.Title + " " + e.Summary + " " + u.Path)
	}
	return searchable(e.Title + " " + e.Summary)
}

func mentionsAny(e source.Entry, words []string) bool {
	text := textOf(e)
	return slices.ContainsFunc(words, func(word string) bool { return mentions(text, word) })
}

// hasTitle reports whether a list states what an entry is about. A link's "Read more" does not, nor a title whose letters were lost in decoding.
func hasTitle(e source.Entry, list *source.Page) bool {
	const shortestLink = 20 // bytes
	text, isLink := e.Title+e.Summary, list.Loose || list.Echoes || list.Denies
	if isLink && len(text) < shortestLink {
		return false
	}
	return text != "" && !selector.IsDamaged(e.Title)
}

// nameIn returns the words of a path's last segment, if it has three or more and ends in one, or else "". What has a digit is no word.
// Words that a number follows may name only a section, in which the number names the article.
func nameIn(address string) string {
	const fewestWords = 3
	hasDigit := func(word string) bool { return strings.ContainsFunc(word, unicode.IsDigit) }
	stem, rest, _ := strings.Cut(path.Base(strings.TrimSuffix(parseAddress(address).Path, "/index.html")), ".")
	words := strings.FieldsFunc(stem, func(r rune) bool { return strings.ContainsRune("-_,+ ", r) })
	if len(words) == 0 || hasDigit(words[len(words)-1]+rest) {
		return ""
	}
	words = slices.DeleteFunc(words, hasDigit)
	if len(words) < fewestWords {
		return ""
	}
	return strings.Join(words, " ")
}

// couldShowWords reports whether a name is in a script in which each of the words has a form.
func (a *Articles) couldShowWords(name string) bool {
	isLatin := func(text string) bool { return isASCII(normalise(unaccented(text))) }
	inItsScript := func(choice string) bool { return isLatin(choice) == isLatin(name) }
	return name != "" && !slices.ContainsFunc(a.Words, func(word string) bool { return !slices.ContainsFunc(strings.Split(word, "|"), inItsScript) })
}

// place returns an entry as it is to be taken, and whether that is outside the dates.
func (a *Articles) place(e source.Entry) (_ source.Entry, isOutside bool) {
	e.URL = source.WithoutQuery(e.URL) // such as ?utm_source=rss
	if e.Changed && !a.Dated(e.Date) && !a.Early(e.Date) {
		e.Date = time.Time{} // It was edited after the dates. Only its page can say when it was published.
	}
	return e, !e.Date.IsZero() && !a.Dated(e.Date)
}

func newestFirst(x, y source.Entry) int {
	return cmp.Or(y.Date.Compare(x.Date), strings.Compare(x.URL, y.URL))
}

func endsOf(entries []source.Entry) []source.Entry {
	if len(entries) == 0 {
		return nil
	}
	return slices.Compact([]source.Entry{entries[0], entries[len(entries)-1]})
}

// reach returns what a list shows of the past, and from when on it has a title for every article.
func (a *Articles) reach(list *source.Page) (_ Reach, since time.Time) {
	dated := slices.DeleteFunc(slices.Clone(list.Entries), func(e source.Entry) bool { return e.Date.IsZero() })
	oldestFirst := slices.IsSortedFunc(dated, func(x, y source.Entry) int { return x.Date.Compare(y.Date) })
	rolls := a.rolls(list)
	if rolls && !oldestFirst {
		// Old entries above the newest are pinned there, and show nothing of those that were dropped.
		dated = dated[max(slices.IndexFunc(dated, func(e source.Entry) bool { return !a.Early(e.Date) }), 0):]
	}
	if !oldestFirst {
		slices.Reverse(dated)
	}
	isUntitled := func(e source.Entry) bool { return !hasTitle(e, list) && a.isArticle(e) }
	if len(dated) > 0 && !slices.ContainsFunc(list.Entries, isUntitled) {
		since = dated[0].Date
	}
	switch {
	case list.Cut:
		return HasGaps, time.Time{}
	case slices.ContainsFunc(dated, func(e source.Entry) bool { return a.Early(e.Date) }):
		return ReachesBack, since
	case rolls, len(list.Entries) >= source.FullList && len(dated) > 0:
		return RolledOver, since
	case len(list.Entries) > 0 && len(dated) == 0:
		return ReachesBack, since // So a sitemap or a search with no dates is taken to have all.
	}
	return NoReach, since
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

func (a *Articles) articlesOf(list *source.Page) []source.Entry {
	return slices.DeleteFunc(slices.Clone(list.Entries), func(e source.Entry) bool { return !a.isArticle(e) })
}

// isOtherNews reports whether an entry shows none of the words.
func (a *Articles) isOtherNews(e source.Entry) bool { return !mentionsAny(e, a.Words) }

// reachWithoutArticles is that of a list with no article's address on it, which cannot make up for
// another list. If it has a headline on the subject, the site may have changed the form of its addresses.
func (a *Articles) reachWithoutArticles(list *source.Page, reach Reach) Reach {
	if reach == ReachesBack {
		reach = NoReach
	}
	if slices.ContainsFunc(list.Entries, a.isHeadline) {
		return max(reach, RolledOver)
	}
	return reach
}

func (a *Articles) isArticle(e source.Entry) bool { return a.Fits(e.URL) }

// isHeadline reports whether an entry says itself that it is on the subject.
func (a *Articles) isHeadline(e source.Entry) bool {
	return e.Title != "" && a.Dated(e.Date) && a.Mentions(e.Title+" "+e.Summary)
}
