package article

import (
	"cmp"
	"regexp"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

// A head is what a page says about itself, to programs.
type head struct {
	title, sharedTitle string
	base               string   // that its links start from
	descriptions       []string // its summaries, by their letters
	body               string   // the article as its linked data states it, by its letters
	times              []statedTime

	isForSubscribers bool
	isArticle        bool
	scripts          bool
}

var notFree = dfa.MustCompile(`"isAccessibleForFree"\s*:\s*"?[Ff]alse`)

func (h *head) read(n *html.Node, around setting) {
	switch n.DataAtom {
	case atom.Title:
		if h.title == "" && around&unseen == 0 {
			h.title = tidy(rawText(n))
		}
	case atom.Base:
		h.base = cmp.Or(h.base, attribute(n, "href"))
	case atom.Script:
		h.scripts = true
		if attribute(n, "type") == "application/ld+json" {
			h.isForSubscribers = h.isForSubscribers || notFree.MatchString(rawText(n))
			h.readLinkedData(rawText(n))
		}
	case atom.Meta:
		switch content := attribute(n, "content"); strings.ToLower(cmp.Or(attribute(n, "property"), attribute(n, "name"))) {
		case "og:type":
			h.isArticle = content == "article"
		case "description", "og:description":
			const most = 4
			h.descriptions = append(h.descriptions[:min(len(h.descriptions), most-1)], lettersOf(content))
		case "og:title":
			h.sharedTitle = cmp.Or(tidy(content), h.sharedTitle)
		}
	}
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

// sharedBytes measures the words of a text that are in a title. It returns 0 once they cannot come to the least that would matter.
func sharedBytes(text, title string, least int) (shared int) {
	most := len(text) + 1
	for word := range strings.FieldsSeq(text) {
		if strings.Contains(title[:min(len(title), maxHeadline)], strings.TrimRight(word, ".…")) {
			shared += len(word) + 1
		} else if most -= len(word) + 1; most < least {
			return 0
		}
	}
	return shared
}

func (o *outline) meritAsHeadline(l line, titles []string) (merit int) {
	text := strings.ToLower(string(o.textOf(l)))
	for _, title := range titles {
		// It must be most of a heading or all of another line, and more of the title than the site's name is.
		least := len(text)
		if l.in&inHeading != 0 {
			least = (7*len(text) + 9) / 10
		}
		if least = max(least, (2*len(title)+4)/5); least <= len(text)+1 && sharedBytes(text, title, least) >= least {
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
