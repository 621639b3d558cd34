package article

import (
	"bytes"
	"regexp"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// A setting is what the elements around some text say about it. Only unseen and shrunk
// are believed at once. The rest are hints, which are weighed when the page has been read.
type setting uint32

const (
	unseen     setting = 1 << iota // never shown as prose; nothing inside can undo this
	shrunk                         // its text has no size, which an element inside may set again
	comments                       // written by readers
	furniture                      // menus, footers and cookie notices, which are the site's and not the page's
	clutter                        // adverts, sidebars and the like, by names that wrappers also have
	trimming                       // captions and credits, which only a long article can spare
	caption                        // of a picture, which may be from any day
	teaser                         // stands for another page
	banner                         // an announcement, which may be anywhere
	correction                     // says that something on the page was wrong
	wrapper                        // holds the article, whatever else it says
	inHeader
	inMain
	inArticle
	inBody // of the article, by the page's own word
	inHeading
	inHeadline
	inLink
	inTime
	inList
	inRow
	inPre
	linkedData // a script that describes the page
	muted      // what screen readers are to skip, which a style that is not read may well hide; or an open dialog, which may be anyone's
)

// aside is all that stands beside an article.
const aside = comments | furniture | clutter

// extras are attributes that do not bear on the setting. All but href last only until the next token.
type extras struct {
	size                               span // of a cell
	alt, href, name, content, datetime []byte
	names                              uint64  // a hash of its id and its classes
	isStyled                           bool    // it has a style, or a name that one may know it by
	styled                             setting // what its styles make of it
	label                              label   // the most that one of those says
}

// settingOf reads an element's attributes, and returns what the element says of itself.
func (s *sifter) settingOf(tag atom.Atom, tokens *html.Tokenizer, hasAttributes bool) (own setting, more extras) {
	own = settingOfTag(tag)
	isHidden, isMuted, isIcon, isStreamed, isOpen, holdsFacts := false, false, tag == atom.I, false, false, false
	var style cascade
	s.attributes = s.attributes[:0]
	for hasAttributes {
		var key, value []byte
		key, value, hasAttributes = tokens.TagAttr()
		s.attributes = append(append(append(append(s.attributes, key...), 0), value...), 0)
		switch string(key) {
		case "rowspan":
			more.size.rows = spanOf(value, maxSpanRows)
		case "colspan":
			more.size.columns = spanOf(value, maxColumns)
		case "alt":
			more.alt = value
		case "content":
			more.content = value
		case "datetime":
			more.datetime = value
		case "name", "property":
			more.name = value
		case "itemprop":
			more.name = value
			own |= settingOfRole[string(value)]
		case "role", "type":
			own |= settingOfRole[string(value)]
		case "href":
			more.href = bytes.Clone(value)
			if tag == atom.A && !bytes.HasPrefix(value, []byte("#")) {
				own |= inLink
			}
		case "itemtype":
			if bytes.HasSuffix(value, []byte("/Comment")) || bytes.HasSuffix(value, []byte("/UserComments")) {
				own |= comments
			}
		case "hidden":
			isHidden = string(value) != "until-found"
		case "aria-hidden":
			isMuted = string(value) == "true"
		case "open":
			isOpen = true
		case "class", "id":
			isIcon = isIcon || bytes.Contains(value, []byte("icon")) || bytes.Contains(value, []byte("material-symbols"))
			isStreamed = isStreamed || string(key) == "id" && streamedID.Match(value)
			holdsFacts = holdsFacts || tag == atom.Table && anyWord(value, tableWords)
			own |= settingOfNames(tag, value)
			style.add(s.sheet.cascadeOf(tag, string(key) == "id", value))
			more.names, more.label = more.names+hashNames(value), max(more.label, labelOf(value))
			more.isStyled = true
		case "style":
			style.add(cascadeOf(value, inline))
			more.isStyled = true
		}
	}
	if tag == atom.Table && holdsFacts {
		more.names = 0
	}
	if isStreamed {
		more.label = streamed
		return own, more
	}
	switch {
	case tag == atom.Dialog && isOpen:
		own |= banner | muted
	case tag == atom.Dialog:
		own |= unseen
	}
	switch {
	case isHidden || isMuted && isIcon:
		own |= unseen
	case isMuted:
		own |= muted
	}
	more.styled = style.setting()
	return own | more.styled, more
}

// streamedID marks a part that React sends late, hidden, and at once moves into its place.
var streamedID = regexp.MustCompile(`^S:[0-9a-f]+$`)

func settingOfTag(tag atom.Atom) setting {
	switch tag {
	case atom.Title, atom.Script, atom.Style, atom.Noscript, atom.Template, atom.Iframe, atom.Noframes, atom.Noembed,
		atom.Object, atom.Svg, atom.Canvas, atom.Audio, atom.Video, atom.Select, atom.Datalist, atom.Textarea, atom.Button,
		atom.Del, atom.S, atom.Strike: // A figure that was struck out would read as if it still stood.
		return unseen
	case atom.Nav, atom.Footer, atom.Menu:
		return furniture
	case atom.Aside, atom.Label, atom.Form:
		return clutter
	case atom.Figcaption:
		return trimming | caption
	case atom.Header:
		return inHeader
	case atom.Main:
		return inMain
	case atom.Article:
		return inArticle
	case atom.H1:
		return inHeading | inHeadline
	case atom.H2, atom.H3, atom.H4, atom.H5, atom.H6:
		return inHeading
	case atom.Time:
		return inTime
	case atom.Li, atom.Dt, atom.Dd:
		return inList
	case atom.Pre:
		return inPre
	case atom.Tr:
		return inRow
	}
	return 0
}

var settingOfRole = settings(map[setting]string{
	furniture:  "navigation contentinfo search menu menubar dialog",
	clutter:    "complementary",
	comments:   "comment",
	banner:     "alert status",
	inHeader:   "banner",
	inMain:     "main",
	inBody:     "articleBody",
	linkedData: "application/ld+json",
})

var settingOfWord = settings(map[setting]string{
	comments: `comment comments commentlist disqus replies respond kommentar kommentare comentarios commentaires commenti
		discussion discussions forum conversation conversations reviews responses talkback guestbook ugc`,
	clutter: `nav navbar navigation menu breadcrumb breadcrumbs footer sidebar pagination toolbar
		ad ads advert adverts advertisement advertising adsbygoogle adslot sponsor sponsored promo promoted outbrain taboola
		related recommended trending popular share sharing sharedaddy social tags
		newsletter subscribe subscription signup popup modal`,
	furniture:           "cookie cookies consent gdpr",
	trimming:            "credit credits byline author bio copyright gallery slideshow",
	trimming | caption:  "caption cutline",
	banner:              "alert alerts notice emergency announcement warning advisory",
	banner | correction: "correction corrections erratum errata retraction clarification",
	inHeader:            "masthead",
})

func settings(lists map[setting]string) map[string]setting {
	byWord := map[string]setting{}
	for s, words := range lists {
		for word := range wordSet(words) {
			byWord[word] = s
		}
	}
	return byWord
}

var (
	hiddenNames = wordSet("hidden hide invisible d-none is-hidden sr-only visually-hidden visuallyhidden screen-reader-text")
	// Names like "has-sidebar", "comments-open" and "tag-social" describe an element, and do not say what it is.
	describingWords = wordSet("has with without no not is tag category tone open enabled disabled")
	// shownWhenWide finds the classes that undo "hidden" on all but a phone.
	shownWhenWide = regexp.MustCompile(`\b(sm|md|lg|2?xl|min-\[[^\]\s]*\])[:-](block|flex|grid|inline|table)`)
)

// settingOfNames judges an id, or a list of classes, by the whole words in them, so
// that "top-ad" and "commentList" count, and "headline" and "commentary" do not.
func settingOfNames(tag atom.Atom, names []byte) (own setting) {
	if tag == atom.Html || tag == atom.Body {
		return 0
	}
	hidden := false
	for name := range bytes.FieldsSeq(names) {
		hidden = hidden || hiddenNames[string(name)]
		own |= settingOfName(name)
	}
	if hidden && !shownWhenWide.Match(names) {
		return unseen
	}
	return own
}

func settingOfName(name []byte) (own setting) {
	name, _, _ = bytes.Cut(name, []byte("--")) // What follows, as in "section--ads", only describes.
	var buffer [maxWord]byte
	for word, rest := nextWord(name, &buffer); len(word) > 0; word, rest = nextWord(rest, &buffer) {
		if describingWords[string(word)] {
			return 0
		}
		own |= settingOfWord[string(word)]
	}
	if bytes.Contains(name, []byte("embed")) {
		return own &^ clutter // A "social-embed" is quoted by the article.
	}
	return own
}
