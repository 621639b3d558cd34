package article

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/date"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A head is what a page says about itself, to programs.
type head struct {
	title, sharedTitle string
	base               string // that its links start from
	// Each date comes from the most trusted place that states it.
	published, modified [places]time.Time
	tries               int          // to read one
	stated              []statedDate // in elements, which may be another article's
	scripted            []candidate  // in scripts that do not say whose they are
	scriptedTries       int

	isForSubscribers bool
	isArticle        bool
	scripts          bool
}

type statedDate struct {
	when time.Time
	part int
}

// The places where a date may be stated, the most trusted first.
const (
	inOpenGraph = iota
	inLinkedData
	inOtherMarkup
	places
)

var (
	publishedNames = wordSet(`datepublished datecreated date pubdate publishdate publish-date publish_date publication_date publishedtime published_time
		published_at article.published og:published_time og:pubdate dc.date dc.date.issued dcterms.issued dcterms.created dcterms.date
		citation_publication_date parsely-pub-date sailthru.date govuk:first-published-at`)
	modifiedNames = wordSet("datemodified article:modified_time og:updated_time dcterms.modified last-modified lastmod")
)

func (h *head) readElement(tag atom.Atom, part int, more extras) {
	h.scripts = h.scripts || tag == atom.Script
	if tag == atom.Base && h.base == "" {
		h.base = string(more.href)
	}
	value := more.content
	if len(value) == 0 {
		value = more.datetime
	}
	if len(value) == 0 {
		return
	}
	switch name := strings.ToLower(string(more.name)); {
	case name == "og:type":
		h.isArticle = string(value) == "article"
	case name == "og:title":
		h.sharedTitle = tidy(value)
	case name == "article:published_time":
		h.keepFirst(&h.published[inOpenGraph], value)
	case publishedNames[name] || strings.Contains(name, "datepublished"):
		var when time.Time
		if h.keepFirst(&when, value); !when.IsZero() {
			h.stated = append(h.stated, statedDate{when, part})
		}
	case modifiedNames[name]:
		h.keepFirst(&h.modified[inOtherMarkup], value)
	}
}

// readScript only searches what it cannot decode, since much linked data is not valid JSON.
func (h *head) readScript(script []byte, isLinkedData bool) {
	h.isForSubscribers = h.isForSubscribers || isLinkedData && notFree.Match(script)
	place := inOtherMarkup
	published, modified := valuesOf(script, `"datePublished"`), valuesOf(script, `"dateModified"`)
	isOwn := true
	if isLinkedData {
		place = inLinkedData
		var root any
		if published != nil && bound.JSON(script) == nil && json.Unmarshal(script, &root) == nil {
			own := appendOwn(nil, root)
			isOwn, modified = len(own) > 0, nil
			if isOwn {
				published, modified = datesOf(own)
			}
		}
	}
	if len(modified) > 0 {
		h.keepFirst(&h.modified[place], []byte(modified[0]))
	}
	isSure := isOwn && len(published) == 1
	if isSure && isLinkedData {
		h.keepFirst(&h.published[place], []byte(published[0]))
		return
	}
	for _, value := range published {
		if h.scriptedTries++; h.scriptedTries > maxScripted {
			return
		}
		if when := date.Find(value); !when.IsZero() {
			h.scripted = append(h.scripted, candidate{when, !isSure})
		}
	}
}

// maxScripted is how many of a script's dates are looked at.
const maxScripted = 20

// appendOwn adds the dated nodes of linked data that describe the page. Those inside them are other things, such as related articles.
func appendOwn(nodes []map[string]any, value any) []map[string]any {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			nodes = appendOwn(nodes, item)
		}
	case map[string]any:
		_, isDated := value["datePublished"].(string)
		if isDated {
			nodes = append(nodes, value)
		}
		if part, isOne := value["hasPart"].(map[string]any); isOne && !isDated {
			nodes = appendOwn(nodes, part)
		}
		nodes = appendOwn(appendOwn(nodes, value["@graph"]), value["mainEntity"])
	}
	return nodes
}

var (
	articleType = regexp.MustCompile(`Article|Posting|Report`)
	otherType   = regexp.MustCompile(`Object|WebSite|Organization|Person|Review|Comment`)
)

// datesOf returns the dates of the nodes that may be the page. An article among them may be another one, so it outranks none.
func datesOf(nodes []map[string]any) (published, modified []string) {
	isArticle := func(node map[string]any) bool { return articleType.MatchString(fmt.Sprint(node["@type"])) }
	nodes = nodes[:min(len(nodes), maxScripted)]
	for _, node := range nodes {
		if isArticle(node) || !otherType.MatchString(fmt.Sprint(node["@type"])) {
			when, _ := node["datePublished"].(string)
			changed, _ := node["dateModified"].(string)
			published, modified = append(published, when[:min(len(when), maxStamp)]), append(modified, changed)
		}
	}
	return slices.Compact(published), modified
}

var notFree = regexp.MustCompile(`"isAccessibleForFree"\s*:\s*"?[Ff]alse`)

var quotedValue = regexp.MustCompile(`^\s*:\s*"([^"]{0,60})"`)

// valuesOf returns the first few texts that follow a key, without repeats in a row.
func valuesOf(script []byte, key string) (values []string) {
	for range maxScripted {
		_, script, _ = bytes.Cut(script, []byte(key))
		if len(script) == 0 {
			break
		}
		if match := quotedValue.FindSubmatch(script[:min(len(script), 100)]); match != nil {
			values = append(values, strings.ReplaceAll(string(match[1]), `\/`, "/"))
		}
	}
	return slices.Compact(values)
}

func (h *head) keepFirst(kept *time.Time, value []byte) {
	const maxTries = 50
	if kept.IsZero() && len(value) > 0 && h.tries < maxTries {
		h.tries++
		*kept = date.Find(string(value))
	}
}

// settleDate takes the first date of publication that an element of the page's own states.
func (o *outline) settleDate() {
	if i := slices.IndexFunc(o.head.stated, func(d statedDate) bool { return !o.isAnothers(d.part) }); i >= 0 {
		o.head.published[inOtherMarkup] = o.head.stated[i].when
	}
}

// isAnothers reports whether a part stands for another page, as do a teaser, a sidebar, and an article beside the headline's.
func (o *outline) isAnothers(i int) bool {
	if o.parts[i].within&(comments|teaser) != 0 {
		return true
	}
	for ; i > 0 && !o.parts[i].holds(o.headline); i = o.parts[i].parent {
		p := &o.parts[i]
		if p.own&clutter != 0 && o.parts[p.parent].within&inArticle == 0 || (p.tag == atom.Aside || p.tag == atom.Article) && o.hasTitledLink(p) {
			return true
		}
	}
	return false
}

// hasTitledLink reports whether a part begins as a teaser does.
func (o *outline) hasTitledLink(p *part) bool {
	const lines = 3
	return slices.ContainsFunc(o.lines[min(p.from, p.to):min(p.to, p.from+lines)], line.isTitledLink)
}

func (l line) isTitledLink() bool { return 2*l.linked > l.size() && l.linked >= minTitle && !l.isStamp }

// dates believes the page's markup, and then a dateline: a short line with a date,
// near the headline or at an end of the article. A date in a sentence is a fact, and not the page's.
func (o *outline) dates(chosen []line) (published, modified time.Time, how source.Dating) {
	published, modified = cmp.Or(o.head.published[:]...), cmp.Or(o.head.modified[:]...)
	if !published.IsZero() {
		return published, modified, how
	}
	const above, below = 4, 12
	anchor := max(o.headline, 0)
	nearby := [][]line{
		o.lines[anchor:min(anchor+below, len(o.lines))], o.lines[max(anchor-above, 0):anchor],
		chosen[:min(above, len(chosen))], chosen[max(len(chosen)-above, 0):],
	}
	found := slices.Clone(o.head.scripted)
	isDateline := func(c candidate) bool { return !c.isGuess }
	for _, lines := range nearby {
		for _, l := range lines {
			when, isUpdate := o.dateline(l)
			switch {
			case when.IsZero() || o.isAnothers(l.part):
			case isUpdate:
				modified = cmp.Or(modified, when)
			case l.isTitledLink() && !anyWord(o.textOf(l), bylineWords) && slices.ContainsFunc(found, isDateline): // a teaser
			default:
				found = append(found, candidate{when, o.isGuess(l)})
			}
		}
		if slices.ContainsFunc(found, isDateline) {
			break
		}
	}
	best := max(slices.IndexFunc(found, isDateline), 0)
	switch {
	case len(found) == 0 && modified.IsZero():
		return published, modified, how
	case len(found) == 0: // A notice that says only when it was updated is of that date, or an earlier one.
		return modified, modified, source.Dating{By: source.ByUpdate, Earliest: modified, Latest: modified}
	}
	published = found[best].when
	how = source.Dating{By: source.ByDateline, Earliest: published, Latest: published}
	if found[best].isGuess {
		how.By = source.ByGuess
	}
	for i, c := range found {
		switch {
		case i > best && c.isGuess && !found[best].isGuess, c.when.Equal(published.Truncate(24 * time.Hour)):
		case c.when.Before(how.Earliest):
			how.Earliest = c.when
		case c.when.After(how.Latest):
			how.Latest = c.when
		}
	}
	return published, modified, how
}

// A candidate is a date that may be the page's.
type candidate struct {
	when    time.Time
	isGuess bool
}

func (o *outline) headlineText() string {
	if o.headline >= 0 {
		return string(o.textOf(o.lines[o.headline]))
	}
	return cmp.Or(o.head.sharedTitle, o.head.title)
}

// findHeadline picks the line that is most like the page's title, or else its first <h1>.
func (o *outline) findHeadline() {
	title := strings.ToLower(o.head.title)
	titles := []string{title, strings.ToLower(o.head.sharedTitle)}
	if end := titleSeparator.FindStringIndex(title); end != nil {
		titles = append(titles, title[:end[0]])
	}
	best := 0
	for i, l := range o.lines {
		if l.size() > maxHeadline || l.in&inHeading == 0 && (l.size() < minTitle || l.size() > max(len(titles[0]), len(titles[1]))) {
			continue
		}
		if l.in&(comments|inHeadline) == comments {
			continue // or a reader could pass a comment off as the article, by repeating its title
		}
		if merit := o.meritAsHeadline(l, titles); merit > best {
			o.headline, best = i, merit
		}
	}
}

// titleSeparator comes before the site's name.
var titleSeparator = regexp.MustCompile(` [-|–—·»] |｜`)

const (
	minTitle    = 20 // bytes; what is shorter is more likely a name or a menu's item
	maxHeadline = 400
)

func (o *outline) meritAsHeadline(l line, titles []string) (merit int) {
	text := strings.ToLower(string(o.textOf(l)))
	for _, title := range titles {
		shared := 0
		for word := range strings.FieldsSeq(text) {
			if strings.Contains(title[:min(len(title), maxHeadline)], strings.TrimRight(word, ".…")) {
				shared += len(word) + 1
			}
		}
		// It must be most of a heading or all of another line, and more of the title than the site's name is.
		if (shared >= len(text) || l.in&inHeading != 0 && 10*shared >= 7*len(text)) && 5*shared >= 2*len(title) {
			merit = 4
		}
	}
	isSiteName := strings.HasSuffix(titles[0], text) && 2*len(text) < len(titles[0])
	switch {
	case isSiteName || l.in&(furniture|inMain|inArticle) == furniture && !strings.HasPrefix(titles[0], text):
		return 0
	case l.in&inHeadline != 0:
		merit += 3
	case merit == 0:
		return 0
	case l.in&inHeading != 0:
		merit++
	}
	if l.isLink() {
		merit--
	}
	return merit
}
