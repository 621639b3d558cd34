package index

import (
	"cmp"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/date"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func isFeed(body []byte) bool {
	decoder := bound.NewXMLDecoder(body)
	for {
		token, err := decoder.Token()
		if err != nil {
			return false
		}
		if root, ok := token.(xml.StartElement); ok {
			return slices.Contains([]string{"rss", "RDF", "feed", "urlset", "sitemapindex"}, root.Name.Local)
		}
	}
}

// parseXML reads RSS, Atom and sitemaps alike: each is a run of items, whose fields differ only in name.
func parseXML(body []byte, address *url.URL) (l list, err error) {
	decoder := bound.NewXMLDecoder(body)
	var open []string
	bases := bases{open: []*url.URL{address}, room: maxAddresses}
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return l, nil
		} else if err != nil {
			return list{}, fmt.Errorf("decode XML: %w", err)
		}
		switch token := token.(type) {
		case xml.EndElement:
			open = open[:len(open)-1]
			bases.leave()
		case xml.StartElement:
			bases.enter(baseOf(token))
			to := l.placeFor(token.Name.Local, open)
			if to == nil {
				l.rolls = l.rolls || isNextPage(token)
				l.hasOtherItems = l.hasOtherItems || token.Name.Local == "link" && len(open) > 0 && !slices.Contains(linkHolders, open[len(open)-1])
				open = append(open, token.Name.Local)
				l.isSitemap = open[0] == "urlset"
				continue
			}
			fields, err := readItem(decoder)
			if err != nil {
				return list{}, fmt.Errorf("decode XML: %w", err)
			}
			link := fields.ownLink(token.Name.Local)
			entry := fields.entry(link)
			bases.enter(fields[link+linkBase])
			entry.URL = bases.resolve(entry.URL)
			bases.leave()
			bases.leave()
			if bases.room < 0 {
				l.cut = true
				return l, nil
			}
			l.add(to, entry)
			l.isOfNews = l.isOfNews || l.isSitemap && fields["publication_date"] != ""
			l.rolls = l.rolls || token.Name.Local != "url" && len(l.entries) >= source.FullList
		}
	}
}

// bases are the addresses that links start from in each open element, which xml:base may change.
type bases struct {
	open []*url.URL // after the document's own
	room int        // bytes, since every link and every new base repeats the old one
}

func baseOf(element xml.StartElement) string {
	for _, a := range element.Attr {
		if a.Name.Local == "base" && a.Name.Space == "http://www.w3.org/XML/1998/namespace" {
			return strings.TrimSpace(a.Value)
		}
	}
	return ""
}

func (b *bases) enter(stated string) {
	base := b.open[len(b.open)-1]
	if stated != "" && b.room >= 0 {
		size := len(base.String()) + len(stated)
		b.room -= size
		if size > maxAddress { // To resolve it can take the square of that.
			b.room = -1
		} else if to, err := base.Parse(stated); err == nil {
			base = to
		}
	}
	b.open = append(b.open, base)
}

func (b *bases) leave() { b.open = b.open[:len(b.open)-1] }

func (b *bases) resolve(link string) string {
	base := b.open[len(b.open)-1]
	if base == b.open[0] {
		return link
	}
	b.room -= len(base.String())
	return resolve(base, link)
}

// These are the fields for an item's links, the best first. No element has a name with a space.
const (
	pageLink       = "link"
	translatedLink = "link in a language"
	otherLink      = "link to another form" // such as a recording, or the page for phones

	linkBase = " base" // follows a link's field, to name its xml:base
)

// linkHolders are the elements of a feed that have a link, and are no entries.
var linkHolders = []string{"channel", "feed", "image", "textInput", "textinput"}

// isNextPage finds the link from a feed to its older entries.
func isNextPage(element xml.StartElement) bool {
	return element.Name.Local == "link" && slices.ContainsFunc(element.Attr, func(a xml.Attr) bool {
		return a.Name.Local == "rel" && (a.Value == "next" || a.Value == "prev-archive")
	})
}

func (l *list) placeFor(name string, open []string) *[]source.Entry {
	switch {
	case name == "item" || name == "entry" || name == "url" && slices.Equal(open, []string{"urlset"}):
		return &l.entries
	case name == "sitemap":
		return &l.indexes
	}
	return nil
}

// An item's fields are by name, and the first of each name counts.
type item map[string]string

// ownLink names the field that has the address of an item's own page. In a sitemap, a link leads to another form of that page.
func (f item) ownLink(element string) string {
	links := []string{pageLink, translatedLink, otherLink, "loc"}
	if element == "url" || element == "sitemap" {
		links = []string{"loc"}
	}
	return links[max(slices.IndexFunc(links, func(name string) bool { return f[name] != "" }), 0)]
}

func (f item) entry(link string) source.Entry {
	address := f[link]
	if id := cmp.Or(f["guid"], f["id"]); address == "" && strings.HasPrefix(id, "http") {
		address = id
	}
	e := source.Entry{URL: address, Title: f["title"], Summary: cmp.Or(f["description"], f["summary"], f["encoded"], f["content"], f["keywords"])}
	return dated(inWords(e), cmp.Or(f["published"], f["pubDate"], f["publication_date"], f["date"]), cmp.Or(f["updated"], f["lastmod"], f["modified"]))
}

// dated gives an entry the times that its list states, of which either may be "".
func dated(e source.Entry, published, changed string) source.Entry {
	e.Date, e.Changed = date.Find(cmp.Or(published, changed)), published == ""
	if published != "" && changed != published {
		e.Edited = date.Find(changed)
	}
	return e
}

// readItem reads up to the end of an item. A field's text includes that of the markup in it.
func readItem(decoder *bound.XMLDecoder) (item, error) {
	const maxFields = 100
	fields := item{}
	var name string
	var text []byte
	for depth := 0; ; {
		token, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		switch token := token.(type) {
		case xml.CharData:
			text = append(text, token...)
		case xml.StartElement:
			switch {
			case depth == 0 && token.Name.Local == "news": // A news sitemap's wrapper; its fields are the item's.
				news, err := readItem(decoder)
				if err != nil {
					return nil, err
				}
				fields["title"], fields["publication_date"], fields["keywords"] = news["title"], news["publication_date"], news["keywords"]
				continue
			case depth == 0 && isMedia(token.Name):
				name = ""
			case depth == 0:
				name, text = token.Name.Local, text[:0]
				if name == "link" {
					var address string
					name, address = linkOf(token)
					text = append(text, address...)
					if fields[name] == "" {
						fields[name+linkBase] = baseOf(token)
					}
				}
			default:
				text = append(text, ' ')
			}
			depth++
		case xml.EndElement:
			if depth == 0 {
				return fields, nil
			}
			depth--
			if depth == 0 && fields[name] == "" && len(fields) < maxFields {
				fields[name] = strings.TrimSpace(string(text))
			}
		}
	}
}

// isMedia finds the fields that describe an item's picture, under the same names as its own.
func isMedia(name xml.Name) bool {
	return strings.Contains(name.Space, "mrss") || name.Space == "media"
}

// linkOf returns the field that a link belongs in, and its address if that is an attribute, as in Atom.
func linkOf(element xml.StartElement) (field, address string) {
	given := func(name string) string {
		if i := slices.IndexFunc(element.Attr, func(a xml.Attr) bool { return a.Name.Local == name }); i >= 0 {
			return strings.TrimSpace(element.Attr[i].Value)
		}
		return ""
	}
	address = given("href")
	scheme, _, hasScheme := strings.Cut(strings.ToLower(address), "://")
	switch {
	case cmp.Or(given("rel"), "alternate") != "alternate":
		return pageLink, ""
	case given("media") != "", !strings.Contains(strings.ToLower(cmp.Or(given("type"), "html")), "html"), hasScheme && !strings.ContainsAny(scheme, "/?") && !strings.HasPrefix(scheme, "http"):
		return otherLink, address
	case given("hreflang") != "":
		return translatedLink, address
	}
	return pageLink, address
}

func parseJSONFeed(body []byte) (l list, err error) {
	if err := bound.JSON(body); err != nil {
		return list{}, err
	}
	var feed struct {
		Version string
		Next    string `json:"next_url"`
		Items   []struct {
			ID                  any
			URL, Title, Summary string
			Text                string `json:"content_text"`
			HTML                string `json:"content_html"`
			Published           string `json:"date_published"`
			Changed             string `json:"date_modified"`
		}
	}
	if json.Unmarshal(body, &feed) != nil || !strings.Contains(feed.Version, "jsonfeed.org") {
		return list{}, ErrNoList
	}
	l.rolls = feed.Next != "" || len(feed.Items) >= source.FullList
	for _, i := range feed.Items {
		if id, _ := i.ID.(string); i.URL == "" && strings.HasPrefix(id, "http") {
			i.URL = id
		}
		l.add(&l.entries, dated(inWords(source.Entry{URL: i.URL, Title: i.Title, Summary: cmp.Or(i.Summary, i.Text, i.HTML)}), i.Published, i.Changed))
	}
	return l, nil
}
