package article

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A Frame shows another document within a page.
type Frame struct {
	Address string // as the page gives it
	Markup  string // if the page holds the document itself
	Near    bool   // it lies within the article's own box
	part    int    // that holds it
}

// A Link may lead to more of the same article.
type Link struct {
	Address string // as the page gives it
	IsNext  bool   // by its own word, which blogs also use for the next post
	IsPager bool   // its words are those of a link to a second page, such as "2"
}

var pagerWords = dfa.MustCompile(`(?i)^[^\pL\d]*(((page|seite|p[aá]gina|strona|sayfa|sivu|sida|страница) )?2|(next|weiter|nächste|suivante?|siguiente|successiva|próxima|volgende|далее)( \S+){0,2}|[›»>→])[^\pL\d]*$`)

func (o *outline) ownLinks() (links []Link) {
	isNext := func(n *html.Node) bool { return strings.Contains(strings.ToLower(attribute(n, "rel")), "next") }
	for _, n := range o.tree.named(name{text: "link"}) {
		if isNext(n) && !o.tree.isInert(n) {
			links = append(links, Link{Address: attribute(n, "href"), IsNext: true})
		}
	}
	for _, l := range o.links {
		if p := &o.parts[l.part]; p.within&comments == 0 {
			isPager := l.to-l.from < minSentence && l.from < l.to && l.to <= len(o.text) && pagerWords.Match(o.text[l.from:l.to])
			links = append(links, Link{l.address, isNext(p.node), isPager})
		}
	}
	return links
}

// noteOthers keeps what an element says of content that a browser would show, and that is not in the markup.
func (s *sifter) noteOthers(n *html.Node, own setting) {
	if isPlaceholder(n) && own&aside == 0 {
		s.placeholders = append(s.placeholders, s.innermost().part)
	}
	switch n.DataAtom {
	case atom.Script:
		script := rawText(n)
		s.hasLateData = s.hasLateData || lateData.MatchString(script[:min(len(script), maxStamp)])
		s.runsScripts = s.runsScripts || attribute(n, "type") != "application/ld+json"
	case atom.Meta:
		if strings.EqualFold(attribute(n, "http-equiv"), "refresh") && s.innermost().setting&comments == 0 {
			s.refresh = cmp.Or(s.refresh, attribute(n, "content"))
		}
	case atom.Iframe, atom.Frame, atom.Embed, atom.Object:
		f := Frame{
			Address: strings.TrimSpace(cmp.Or(attribute(n, "data-src"), attribute(n, "src"), attribute(n, "data"))),
			Markup:  attribute(n, "srcdoc"), part: s.innermost().part,
		}
		isPicture := n.DataAtom != atom.Iframe && strings.HasPrefix(attribute(n, "type"), "image/")
		if f.Address+f.Markup != "" && !isPicture && own&(removed|dropped) == 0 {
			s.frames = append(s.frames, f)
		}
	}
}

// Sheets returns the addresses of the style sheets that a page links or imports, as it gives them, and the base that it gives for those.
func Sheets(page []byte, request source.Request) (addresses []string, base string) {
	end := endOfSheets(page)
	if end == 0 || bound.HTML(page) != nil {
		return nil, ""
	}
	t := treeOf(page[:end])
	defer t.release()
	if t.markDeclared(source.Request{Ignore: request.Ignore}) != nil {
		return nil, "" // Read fails too.
	}
	for _, n := range t.elements {
		switch {
		case n.DataAtom == atom.Base:
			base = cmp.Or(base, attribute(n, "href"))
		case n.DataAtom == atom.Link && linksSheet(n) && t.applies(n):
			addresses = append(addresses, attribute(n, "href"))
		case n.DataAtom == atom.Style && strings.Contains(rawText(n), "@import") && t.applies(n):
			addresses = append(addresses, t.sheets.get(rawText(n), ParseSheet).Imports...)
		}
	}
	return addresses, base
}

// endOfSheets returns a length within which a page names all of its sheets. That is most often its head.
func endOfSheets(page []byte) (end int) {
	for at := 0; ; {
		next := bytes.IndexByte(page[at:], '<')
		if next < 0 {
			return end
		}
		at += next + 1
		if at < len(page) && lowered(page[at]) != 'l' && lowered(page[at]) != 's' {
			continue
		}
		for _, c := range [...]struct{ tag, word, end string }{{"link", "stylesheet", "<"}, {"style", "@import", "</"}} {
			if !bytes.EqualFold(page[at:min(at+len(c.tag), len(page))], []byte(c.tag)) {
				continue
			}
			element, _, _ := bytes.Cut(page[at:], []byte(c.end))
			at += len(element)
			if c.tag == "link" {
				element = bytes.ToLower(element)
			}
			if bytes.Contains(element, []byte(c.word)) {
				end = at
			}
		}
	}
}

func linksSheet(n *html.Node) bool {
	relations := strings.Fields(strings.ToLower(attribute(n, "rel")))
	isSheet := slices.Contains(relations, "stylesheet") || strings.Contains(attribute(n, "onload"), "stylesheet")
	return isSheet && !slices.Contains(relations, "alternate") && !hasAttribute(n, "disabled") && strings.TrimSpace(attribute(n, "href")) != ""
}

// applies reports whether a browser would use a <style> or a <link> on every screen.
func (t *tree) applies(n *html.Node) bool {
	isForScreen := isForEveryScreen(attribute(n, "media")) || strings.Contains(attribute(n, "onload"), "media") // which loads it late
	return isForScreen && !t.isInert(n)
}

// isInert reports whether a node is, or is in, a template or something ignored. It looks at each node once.
func (t *tree) isInert(n *html.Node) bool {
	isInert, isKnown := t.inert[n]
	if !isKnown && n != nil {
		isInert = t.marks[n]&ignored != 0 || n.DataAtom == atom.Template && !isShadowRoot(n) || t.isInert(n.Parent)
		t.inert[n] = isInert
	}
	return isInert
}

func isShadowRoot(n *html.Node) bool {
	return hasAttribute(n, "shadowrootmode") || hasAttribute(n, "shadowroot")
}

// ownSheets returns those that a page holds itself.
func (t *tree) ownSheets() (sheets []Sheet) {
	seen := map[string]bool{}
	for _, n := range t.elements {
		if n.DataAtom == atom.Style && !seen[rawText(n)] && t.applies(n) {
			seen[rawText(n)] = true
			sheets = append(sheets, t.sheets.get(rawText(n), ParseSheet))
		}
	}
	return sheets
}
