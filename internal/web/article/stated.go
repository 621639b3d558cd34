package article

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/date"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A statedTime is one that a page's markup gives, and says the meaning of. No other dates a page.
type statedTime struct {
	of      event
	text    string
	isProse bool // it was written for people, so only its day is taken
	part    int  // that holds it, which may stand for another page
}

type event uint8

const (
	publication event = iota + 1
	creation          // which stands for the publication where none is stated
	change
	declaredPublication // by the template's selector
	events
)

var eventOfName = byWord(map[event]string{
	publication: `article:published_time datepublished date pubdate publishdate publish-date publish_date publication_date publishedtime published_time
		published_at article.published og:published_time og:article:published_time og:pubdate dc.date dc.date.issued dcterms.issued dcterms.date
		citation_publication_date parsely-pub-date sailthru.date govuk:first-published-at`,
	creation: "datecreated dcterms.created",
	change:   "datemodified article:modified_time og:updated_time dcterms.modified last-modified lastmod govuk:public-updated-at",
})

// noteTime keeps the time that an element states, if it does.
func (h *head) noteTime(n *html.Node, names string, isDeclared bool, part int) {
	add := func(of event) {
		stated := statedTime{of: of, text: cmp.Or(attribute(n, "content"), attribute(n, "datetime")), part: part}
		if stated.text == "" {
			stated.text, stated.isProse = shortText(n), true
		}
		h.times = append(h.times, stated)
	}
	if isDeclared {
		add(declaredPublication)
	}
	var isStated [events]bool
	for name := range strings.FieldsSeq(strings.ToLower(names)) {
		if strings.HasSuffix(name, "datepublished") { // in any vocabulary
			name = "datepublished"
		}
		if of := eventOfName[name]; of != 0 && !isStated[of] {
			isStated[of] = true
			add(of)
		}
	}
}

var linkedEvents = [...]string{publication: "datePublished", change: "dateModified"}

var linkedTime = regexp.MustCompile(`"(datePublished|dateModified)"\s*:\s*"([^"]{0,60})"`)

// readLinkedData reads JSON-LD. Much of that is not valid JSON, and then any of its times may be the page's.
func (h *head) readLinkedData(script string) {
	if !strings.Contains(script, `"date`) && !strings.Contains(script, `"articleBody"`) {
		return
	}
	var root any
	if bound.JSON([]byte(script)) == nil && json.Unmarshal([]byte(script), &root) == nil {
		h.noteTopNodes(root)
		return
	}
	for _, match := range linkedTime.FindAllStringSubmatch(script, maxTimes+1) {
		h.times = append(h.times, statedTime{of: eventOfName[strings.ToLower(match[1])], text: strings.ReplaceAll(match[2], `\/`, "/")})
	}
}

var (
	anyTag      = regexp.MustCompile(`<[^<>]*>`)
	articleType = dfa.MustCompile(`Article|Posting|Report`)
	otherType   = dfa.MustCompile(`Object|WebSite|Organization|Person|\bReview|Comment`)
)

// noteTopNodes reads the nodes that describe the page. Those inside them are other things, such as related articles.
func (h *head) noteTopNodes(value any) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			h.noteTopNodes(item)
		}
	case map[string]any:
		kind := fmt.Sprint(value["@type"])
		mayBePage := articleType.MatchString(kind) || !otherType.MatchString(kind)
		for of, key := range linkedEvents {
			if text, isThere := value[key].(string); isThere && key != "" && mayBePage {
				h.times = append(h.times, statedTime{of: event(of), text: text})
			}
		}
		if body, isThere := value["articleBody"].(string); isThere && mayBePage && h.body == "" {
			h.body = lettersOf(html.UnescapeString(anyTag.ReplaceAllString(body[:min(len(body), maxStatedBody)], "")))
		}
		if part, isOne := value["hasPart"].(map[string]any); isOne && value[linkedEvents[publication]] == nil {
			h.noteTopNodes(part)
		}
		h.noteTopNodes(value["@graph"])
		h.noteTopNodes(value["mainEntity"])
	}
}

const maxStatedBody = 64 << 10 // bytes

// maxTimes is how many different times a page may state. With more it spans all time.
const maxTimes = 200

// span holds every time that the page states of itself. None outranks another, since that would be a guess.
func (o *outline) span(dateKey string) source.Span {
	var stamps [events][]source.Stamp
	seen, anothers := map[statedTime]bool{}, o.anothers()
	for _, stated := range o.head.times {
		isOwn := stated.of == declaredPublication || !anothers[stated.part]
		stated.part = 0
		if !isOwn || seen[stated] {
			continue
		}
		seen[stated] = true
		if len(seen) > maxTimes {
			return source.Span{}
		}
		read := date.Stated
		if stated.isProse {
			read = date.Day
		}
		if stamp := read(stated.text); !stamp.IsZero() {
			stamps[stated.of] = append(stamps[stated.of], stamp)
		}
	}
	published := publication
	switch {
	case dateKey != "" && dateKey != source.DateByMarkup:
		published = declaredPublication
	case len(stamps[publication]) == 0:
		published = creation
	}
	var span source.Span
	for _, stamp := range stamps[published] {
		span = span.Published(stamp)
	}
	for _, stamp := range stamps[change] {
		span = span.Changed(stamp)
	}
	return span
}

// anothers marks the parts that stand for another page, as do a teaser, a sidebar, and an article beside the headline's.
func (o *outline) anothers() []bool {
	is := make([]bool, len(o.parts))
	for i := 1; i < len(o.parts); i++ {
		p := &o.parts[i]
		isSidebar := p.own&clutter != 0 && o.parts[p.parent].within&inArticle == 0
		isBox := p.tag == atom.Aside || p.tag == atom.Article
		leadsElsewhere := isBox && o.hasTitledLink(p)
		if !p.holds(o.headline) {
			is[i] = is[p.parent] || p.within&(comments|teaser) != 0 || isSidebar || leadsElsewhere
		}
	}
	return is
}

// hasTitledLink reports whether a part begins as a teaser does.
func (o *outline) hasTitledLink(p *part) bool {
	const lines = 3
	return slices.ContainsFunc(o.lines[min(p.from, p.to):min(p.to, p.from+lines)], line.isTitledLink)
}

func (l line) isTitledLink() bool { return 2*l.linked > l.size() && l.linked >= minTitle && !l.isStamp }
