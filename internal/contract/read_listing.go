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
	Barred   []source.Entry // stand likewise for those with no address, or with one on another site than the list that is not safe to ask for
	Site     string         // that its first article is on, whatever the subject; "" if it lists none
	IsHosted bool           // so are all the others, and the list is not
	Reach    Reach
	Since    time.Time // it has a title for all that its site has published from then on; zero if that is not shown

	// These cannot report, and may correct a report.
	Notices []source.Entry // the newest of the others that have a word of correction in their titles
	Later   []source.Entry // the first on the subject from after the dates
}

// A Reach says whether lists can show that their site has published nothing else. That of one source's lists is the greatest.
type Reach uint8

const (
	NoReach       Reach = iota // it is too short to have dropped any entries, and shows nothing of the other lists
	RolledOver                 // it may have dropped entries from within the dates
	ReachesBack                // to before the dates, which makes up for another list that does not
	LacksOldParts              // a part that its index dates before them was not read. That date may be stale, and only another source makes up for it
	HasGaps                    // a part of it was not read
)

// ReachOfAll returns that of a site, given the greatest among the lists of each of its sources.
func ReachOfAll(sources []Reach) (all Reach) {
	for _, r := range sources {
		if r == LacksOldParts {
			r = RolledOver
		}
		all = max(all, r)
	}
	return all
}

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
	for _, e := range list.Entries {
		if e.URL != "" {
			continue
		}
		if e, isOutside := a.place(e); !isOutside && (!hasTitle(e, list) || a.hasWords(textOf(e))) {
			l.Barred = append(l.Barred, e)
		}
	}
	slices.SortFunc(l.Barred, newestFirst)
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
		isLate, corrects := !e.Changed && a.Late(e.Date), a.mentions(searchable(e.Title), correctionWords)
		if !isLate && !corrects || e.Date.IsZero() || a.Early(e.Latest()) {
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
		if i == 0 || a.mentionsAny(e, a.prefer) {
			sorted = append(sorted, e)
		} else {
			others = append(others, e)
		}
	}
	return append(sorted, others...)
}

// candidates returns the articles that a list does not rule out, each once and the newest first.
func (a *Articles) candidates(list *source.Page) (found []source.Entry) {
	byPage, names := map[string][]source.Entry{}, map[string]int{}
	for _, e := range a.articlesOf(list) {
		e.URL = source.WithoutTracking(e.URL)
		if byPage[e.URL] == nil {
			names[nameIn(e.URL)]++
		}
		byPage[e.URL] = append(byPage[e.URL], e)
	}
	for address, entries := range byPage {
		name := nameIn(address)
		hasOwnName := names[name] == 1 && a.couldShowWords(name) // What several share is a section's.
		if e, isWanted := a.candidate(entries, list, hasOwnName); isWanted {
			found = append(found, spanning(e, entries))
		}
	}
	slices.SortFunc(found, newestFirst)
	return found
}

// candidate judges each of the entries that share a page, and returns the one that best shows why to read it.
func (a *Articles) candidate(entries []source.Entry, list *source.Page, hasOwnName bool) (best source.Entry, isWanted bool) {
	isTitled := func(e source.Entry) bool { return hasTitle(e, list) }
	showsSubject := hasOwnName || isOfLinks(list) && slices.ContainsFunc(entries, isTitled)
	for _, e := range entries {
		e, isOutside := a.place(e)
		switch {
		case isOutside:
		case a.hasWords(textOf(e)):
			return e, true
		case e.Cut, !showsSubject && !isTitled(e):
			e.Nameless = true
			best, isWanted = e, true
		}
	}
	return best, isWanted
}

// spanning gives a dated entry the dates of all that share its page.
func spanning(e source.Entry, all []source.Entry) source.Entry {
	for _, other := range all {
		if other.Edited.After(e.Edited) {
			e.Edited = other.Edited
		}
	}
	all = slices.DeleteFunc(slices.Clone(all), isUndated)
	if !isUndated(e) && slices.ContainsFunc(all, func(other source.Entry) bool { return !other.Date.Equal(e.Date) }) {
		e.First, e.Date = slices.MaxFunc(all, newestFirst).Date, slices.MinFunc(all, newestFirst).Date
	}
	return e
}

func isUndated(e source.Entry) bool { return e.Date.IsZero() }

func isOfLinks(list *source.Page) bool { return list.Loose || list.Echoes || list.Denies }

// textOf returns all that a list shows of an entry, as [Articles.mentions] takes it.
func textOf(e source.Entry) string {
	if u := parseAddress(e.URL); u != nil {
		return searchable(e.Title + " " + e.Summary + " " + u.Path)
	}
	return searchable(e.Title + " " + e.Summary)
}

func (a *Articles) mentionsAny(e source.Entry, words []string) bool {
	text := textOf(e)
	return slices.ContainsFunc(words, func(word string) bool { return a.mentions(text, word) })
}

// hasTitle reports whether a list states what an entry is about. A link's "Read more" does not, nor a title whose letters were lost in decoding.
func hasTitle(e source.Entry, list *source.Page) bool {
	const shortestLink = 20 // bytes
	text := e.Title + e.Summary
	if isOfLinks(list) && len(text) < shortestLink {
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
	if e.Changed && !a.Dated(e.Date) && !a.Early(e.Date) {
		e.Date, e.Edited = time.Time{}, e.Date // It was edited after the dates. Only its page can say when it was published.
	}
	return e, !e.Date.IsZero() && !a.Dated(e.Date) && !a.Rewritten(e.Date, e.Latest())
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

func (a *Articles) articlesOf(list *source.Page) []source.Entry {
	return slices.DeleteFunc(slices.Clone(list.Entries), func(e source.Entry) bool { return !a.isArticle(e) })
}

// isOtherNews reports whether an entry shows none of the words.
func (a *Articles) isOtherNews(e source.Entry) bool { return !a.mentionsAny(e, a.Words) }

// reachWithoutArticles is that of a list with no article's address on it, which cannot make up for
// another list. Unless its titles rule out the subject, the site may have changed the form of its addresses.
func (a *Articles) reachWithoutArticles(list *source.Page, reach Reach) Reach {
	if reach == ReachesBack {
		reach = NoReach
	}
	mayBeReport := func(e source.Entry) bool {
		return a.isHeadline(e) || !list.SeemsSought() && !hasTitle(e, list) && (isUndated(e) || !a.Early(e.Date))
	}
	if slices.ContainsFunc(list.Entries, mayBeReport) {
		return max(reach, RolledOver)
	}
	return reach
}

func (a *Articles) isArticle(e source.Entry) bool { return a.Fits(e.URL) }

// isHeadline reports whether an entry says itself that it is on the subject.
func (a *Articles) isHeadline(e source.Entry) bool {
	return e.Title != "" && a.Dated(e.Date) && a.Mentions(e.Title+" "+e.Summary)
}
