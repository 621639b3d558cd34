// Package index reads the lists in which sites announce their pages: RSS, Atom,
// JSON Feed, sitemaps and their indexes, and HTML indexes or search results.
package index

import (
	"bytes"
	"cmp"
	"errors"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/article"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// MaxEntries is the most that a list keeps. Of a longer one, it keeps the newest.
const MaxEntries = 5000

// In bytes. An entry is only for choosing what to read.
const (
	maxAddress   = 2048
	maxAddresses = 16 << 20 // of one list, once they are absolute
	maxTitle     = 400
	maxSummary   = 32 << 10 // Some feeds give each article whole.
	maxSummaries = 2 << 20  // of one list, after which each has only shortSummary
	shortSummary = 1000
)

// ErrNoList means that a document is of no kind that lists pages.
var ErrNoList = errors.New("it is not a feed, a sitemap or a page of links")

type list struct {
	entries, indexes   []source.Entry
	cut, rolls, loose  bool
	isSitemap, emptied bool
	isOfNews           bool // it is a sitemap with the fields of news
	found, isOfLinks   bool
	echoes, denies     bool
	hasOtherItems      bool // it has links in elements that are not known as entries
}

// doubtIfShort takes few entries for all that there are only if they answer a search, or are a sitemap's with no dates.
// A site that is quiet still lists its old articles, though not on a sitemap of the last days' news.
func (l *list) doubtIfShort(isSearch bool) {
	switch {
	case len(l.indexes) > 0 || len(l.entries) >= source.FullList:
	case isSearch && (len(l.entries) > 0 || !l.hasOtherItems):
		l.found = true
	case l.isSitemap:
		l.rolls = l.rolls || len(l.entries) == 0 || slices.ContainsFunc(l.entries, func(e source.Entry) bool { return !e.Date.IsZero() })
	case len(l.entries) == 0:
		l.rolls, l.emptied, l.loose = true, true, l.hasOtherItems
	default:
		l.rolls = true
	}
}

// Parse returns the pages that a UTF-8 document lists, in its order,
// and the further lists that it names, newest first. It goes by the content, since
// feeds are served under every type. Addresses are absolute, and may be on any site.
func Parse(body []byte, request source.Request) (source.Page, error) {
	base, err := url.Parse(request.URL)
	if err != nil {
		return source.Page{}, err
	}
	var l list
	isSearch := request.Search && source.Sought(base) != "" // A redirect may have led to the plain feed.
	body = bytes.TrimSpace(body)
	switch {
	case bytes.HasPrefix(body, []byte("{")):
		l, err = parseJSONFeed(body)
		l.doubtIfShort(isSearch)
	case bytes.HasPrefix(body, []byte("http")):
		l = parseLines(body)
	case isFeed(body):
		l, err = parseXML(body, base)
		l.doubtIfShort(isSearch)
	case bytes.HasPrefix(body, []byte("<")):
		var links source.Page
		links, err = article.Links(body, base)
		l = list{isOfLinks: true, entries: links.Entries, cut: links.Cut, rolls: links.Loose, loose: links.Loose, echoes: links.Echoes, denies: links.Denies}
	default:
		err = ErrNoList
	}
	if err != nil {
		return source.Page{}, err
	}
	dropBuildTime(l.entries)
	entries, entriesCut := tidy(l.entries, base, l.isOfLinks)
	indexes, indexesCut := tidy(l.indexes, base, false)
	if len(indexes) > source.MaxSublists {
		indexes = fromBothEnds(indexes)
	}
	slices.SortStableFunc(indexes, newestFirst)
	return source.Page{
		Entries: entries, Indexes: indexes, Cut: l.cut || entriesCut || indexesCut,
		Rolls: l.rolls || l.isOfNews, News: l.isOfNews, Loose: l.loose, Emptied: l.emptied, Found: l.found, Echoes: l.echoes, Denies: l.denies,
	}, nil
}

// dropBuildTime forgets a change that every entry has. That is when the list was built, and says nothing of any article.
func dropBuildTime(entries []source.Entry) {
	const fewest = 3
	differs := func(e source.Entry) bool { return e.Latest().Sub(entries[0].Latest()).Abs() > time.Minute }
	if len(entries) < fewest || slices.ContainsFunc(entries, differs) {
		return
	}
	for i := range entries {
		entries[i].Edited = time.Time{}
	}
}

// maxListed is twice what a sitemap may hold.
const maxListed = 100_000

func (l *list) add(to *[]source.Entry, entry source.Entry) {
	if len(*to) == maxListed {
		l.cut = true
		return
	}
	*to = append(*to, entry)
}

// parseLines reads the plainest sitemap, which is an address on each line.
func parseLines(body []byte) (l list) {
	for line := range bytes.FieldsFuncSeq(body, func(r rune) bool { return r == '\n' || r == '\r' }) {
		l.loose = l.loose || bytes.ContainsRune(bytes.TrimSpace(line), ' ')
		l.add(&l.entries, source.Entry{URL: string(line)})
	}
	return l
}

// tidy makes addresses absolute, and drops repeats. Links to one place are joined, as a picture's and a title's are.
// A feed's entries are not, since each says something of its own, even one that shares its page or has none.
func tidy(listed []source.Entry, base *url.URL, areLinks bool) (entries []source.Entry, cut bool) {
	seen, room := map[source.Entry]int{}, maxAddresses
	summaries := 0
	for _, e := range listed {
		_, fragment, _ := strings.Cut(e.URL, "#")
		isEmpty := strings.TrimSpace(e.URL+e.Title+e.Summary) == ""
		e.URL = resolve(base, e.URL)
		room -= len(e.URL)
		if room < 0 {
			cut = true
			break
		}
		if len(e.URL) > maxAddress {
			e.URL = ""
		}
		if isEmpty || e.URL == "" && areLinks {
			continue
		}
		key := e
		if areLinks {
			key = source.Entry{URL: e.URL, Title: fragment}
		}
		i, repeated := seen[key]
		if !repeated {
			i, seen[key] = len(entries), len(entries)
			entries = append(entries, source.Entry{URL: e.URL})
		}
		kept := &entries[i]
		if len(e.Title) > len(kept.Title) {
			kept.Title = shorten(e.Title, maxTitle)
		}
		longest := max(min(maxSummary, maxSummaries-summaries), shortSummary)
		kept.Summary = cmp.Or(kept.Summary, shorten(e.Summary, longest))
		summaries += len(kept.Summary)
		kept.Cut = kept.Cut || e.Cut || len(e.Title) > maxTitle || len(e.Summary) > longest
		if kept.Date.IsZero() {
			kept.Date, kept.Edited, kept.Changed = e.Date, e.Edited, e.Changed
		}
	}
	if len(entries) <= MaxEntries {
		return entries, cut
	}
	entries = fromBothEnds(entries)
	slices.SortStableFunc(entries, newestFirst)
	return slices.Clone(entries[:MaxEntries]), true
}

// fromBothEnds returns the first, the last, the second, and so on. Where dates do not say, the newest may be at either end.
func fromBothEnds(entries []source.Entry) []source.Entry {
	mixed := make([]source.Entry, len(entries))
	for i := range mixed {
		mixed[i] = entries[i/2]
		if i%2 == 1 {
			mixed[i] = entries[len(entries)-1-i/2]
		}
	}
	return mixed
}

func resolve(base *url.URL, address string) string {
	address = strings.TrimSpace(address)
	if address == "" || len(address) > maxAddress {
		return ""
	}
	u, err := base.Parse(address)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" {
		return ""
	}
	u.Fragment = ""
	return u.String()
}

func newestFirst(a, b source.Entry) int { return b.Date.Compare(a.Date) }

func shorten(text string, most int) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), most)], ""))
}

// maxMarkup is how much of a title or a summary is read, in bytes.
const maxMarkup = 8 * maxSummary

// inWords takes an entry whose title and summary are as its feed gives them.
func inWords(e source.Entry) source.Entry {
	e.Cut = max(len(e.Title), len(e.Summary)) > maxMarkup
	e.Title, e.Summary = plain(e.Title), plain(e.Summary)
	return e
}

// plain returns the words of a title or a summary, which may be HTML, on one line.
func plain(markup string) string {
	if strings.ContainsAny(markup, "<&") {
		markup = article.Text([]byte(markup[:min(len(markup), maxMarkup)]))
	}
	return strings.Join(strings.Fields(markup[:min(len(markup), maxMarkup)]), " ")
}
