package article

import (
	"strings"
	"unicode"

	"golang.org/x/net/html"
)

// settingOfAnchor takes what an element's id says of it. Many tools make every section's id of its title,
// and then "discussion" may as well be the author's as the readers'. So that section may object, but not report.
func settingOfAnchor(n *html.Node, byName setting) setting {
	unsure := byName &^ (aside | dropped)
	if byName&comments != 0 {
		unsure |= mayBeComments
	} else {
		unsure |= mayBeClutter
	}
	before, after := neighboursOf(n)
	switch title := titleSpeltBy(n); {
	case title == "" || commentsHeading.MatchString(title):
	case settingOfTag(n.DataAtom)&inHeading != 0:
		return unsure
	case titleSpeltBy(before)+titleSpeltBy(after)+titleSpeltBy(n.Parent) != "", isWithinArticle(n):
		return unsure | doubted
	}
	return byName
}

// titleSpeltBy returns the heading that an element is or begins with, if its id has the same letters.
func titleSpeltBy(n *html.Node) string {
	if n == nil || n.FirstChild == nil {
		return ""
	}
	heading := n
	if settingOfTag(n.DataAtom)&inHeading == 0 {
		heading = n.FirstChild
		const mostBefore = 8
		for i := 0; i < mostBefore && heading != nil && heading.FirstChild == nil; i++ { // as a space or a further anchor is
			heading = heading.NextSibling
		}
	}
	if heading == nil || settingOfTag(heading.DataAtom)&inHeading == 0 {
		return ""
	}
	if title := shortText(heading); lettersIn(title) == lettersIn(attribute(n, "id")) {
		return title
	}
	return ""
}

func lettersIn(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsLetter(r) {
			return -1
		}
		return unicode.ToLower(r)
	}, text[:min(len(text), maxHeadline)])
}

func isWithinArticle(n *html.Node) bool {
	for outer := range n.Ancestors() {
		if settingOfTag(outer.DataAtom)&inArticle != 0 {
			return true
		}
	}
	return false
}
