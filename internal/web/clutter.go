package web

import (
	"bytes"
	"regexp"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// A setting is what the elements around some text say about it.
type setting uint16

const (
	unseen  setting = 1 << iota // never shown as prose; nothing inside can undo this
	clutter                     // shown, but no part of the article
	inMain
	inArticle
	inHeadline
	inLink
	inTime
	inRow
	inPre
)

// extras are attributes that do not bear on the setting.
type extras struct {
	size span   // of a cell
	alt  []byte // valid until the next token
}

// settingOf reads an element's attributes, and returns the setting inside it.
func (s *sifter) settingOf(tag atom.Atom, around setting, tokens *html.Tokenizer, hasAttributes bool) (_ setting, more extras) {
	own, isBody := settingOfTag(tag, around), false
	for hasAttributes && own&unseen == 0 {
		var key, value []byte
		key, value, hasAttributes = tokens.TagAttr()
		switch string(key) {
		case "rowspan":
			more.size.rows = spanOf(value, maxSpanRows)
		case "colspan":
			more.size.columns = spanOf(value, maxColumns)
		case "alt":
			more.alt = value
		case "hidden":
			own |= unseen
		case "aria-hidden":
			if string(value) == "true" {
				own |= unseen
			}
		case "style":
			if hides(value) {
				own |= unseen
			}
		case "role", "itemprop":
			isBody = isBody || string(value) == "articleBody"
			if string(value) == "main" {
				own |= inMain
			}
			if clutterRoles[string(value)] {
				own |= clutter
			}
		case "class", "id":
			if tag != atom.Html && tag != atom.Body {
				own |= settingOfNames(value)
				if s.sheet.hidesAny(tag, string(key) == "id", value) {
					own |= unseen
				}
			}
		}
	}
	if isBody || own&inMain != 0 {
		// Layouts wrap the main text in things like "sidebar-layout".
		return (around|own)&^clutter | inArticle, more
	}
	return around | own, more
}

func settingOfTag(tag atom.Atom, around setting) setting {
	switch tag {
	case atom.Title, atom.Script, atom.Style, atom.Noscript, atom.Template, atom.Iframe, atom.Noframes, atom.Noembed,
		atom.Object, atom.Svg, atom.Canvas, atom.Audio, atom.Video, atom.Select, atom.Datalist, atom.Textarea, atom.Button, atom.Dialog,
		atom.Del, atom.S, atom.Strike: // A figure that was struck out would read as if it still stood.
		return unseen
	case atom.Nav, atom.Aside, atom.Footer, atom.Menu, atom.Label:
		return clutter
	case atom.Header:
		if around&inArticle == 0 {
			return clutter
		}
	case atom.Main:
		return inMain
	case atom.Article:
		return inArticle
	case atom.H1:
		return inHeadline
	case atom.A:
		return inLink
	case atom.Time:
		return inTime
	case atom.Pre:
		return inPre
	case atom.Tr:
		return inRow
	}
	return 0
}

var (
	clutterRoles = wordSet("navigation banner contentinfo complementary search menu menubar dialog comment")
	clutterWords = wordSet(`nav navbar navigation menu breadcrumb breadcrumbs masthead footer sidebar pagination toolbar
		ad ads advert adverts advertisement advertising adsbygoogle adslot sponsor sponsored promo promoted outbrain taboola
		comment comments disqus replies related recommended trending popular share sharing social
		newsletter subscribe signup cookie cookies consent popup modal timestamp byline`)
	hiddenNames = wordSet("hidden hide invisible d-none is-hidden sr-only visually-hidden visuallyhidden screen-reader-text")
	// Names like "has-sidebar" and "tag-social" describe an element, and do not say what it is.
	describingWords = wordSet("has with without no is tag category")
)

// shownWhenWide finds the classes that undo "hidden" on all but a phone.
var shownWhenWide = regexp.MustCompile(`\b(sm|md|lg|xl)[:-](block|flex|grid|inline|table)`)

// settingOfNames judges a list of class names by the whole words in them, so
// that "top-ad" and "commentList" are clutter, and "headline" and "commentary" are not.
func settingOfNames(names []byte) (own setting) {
	hidden := false
	for name := range bytes.FieldsSeq(names) {
		hidden = hidden || hiddenNames[string(name)]
		var buffer [maxWord]byte
		word, rest := nextWord(name, &buffer)
		if describingWords[string(word)] {
			continue
		}
		for ; len(word) > 0; word, rest = nextWord(rest, &buffer) {
			if clutterWords[string(word)] {
				own = clutter
			}
		}
	}
	if hidden && !shownWhenWide.Match(names) {
		return unseen
	}
	return own
}
