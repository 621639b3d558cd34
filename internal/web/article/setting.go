package article

import (
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

// A setting is what the elements around some text say about it. Only unseen, doubted and declared
// are believed at once. The rest are hints, which are weighed when the page has been read.
type setting uint64

const (
	unseen     setting = 1 << iota // never shown as prose; nothing inside can undo this
	removed                        // it is unseen because its markup hides it or strikes it out
	doubted                        // a style may hide it or strike it out, or it is in a dialog, which may be anyone's
	struck                         // it is doubted because a style may strike it out
	declared                       // to be own text, by the template
	vessel                         // it is hidden, and a script may move it into sight
	advert                         // clutter that is not the site's word
	navigation                     // furniture that only leads elsewhere
	comments                       // written by readers
	furniture                      // menus, footers and cookie notices, which are the site's and not the page's
	clutter                        // adverts, sidebars and the like, by names that wrappers also have
	trimming                       // captions and credits, which only a long article can spare
	caption                        // of a picture, which may be from any day
	picture                        // it is named for one, so a little text in it is a caption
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
	inRoleRow // which only a role makes one, so that it may be a post or a teaser
	inPre
	inQuote
	spaced   // its spaces are shown as they are
	garbled  // it has a sign, a figure or a column that could not be read for sure
	inSymbol // its font is Symbol
	wavering // it is absent only by a guess, and may well take room
	inButton // that has a line to itself, and may name the section under it

	mayBeComments // by an id that may as well only spell its title
	mayBeClutter  // likewise, an advert or a menu

	// These are only marks on a tree.
	ignored     // by the template
	dating      // it states the publication, says the template
	forced      // into sight by a style, though it is removed
	shown       // no style's mark counts on it
	absent      // it may take no room, as with display:none
	displayed   // some style gives it room, on some screen
	raised      // above the line
	unlisted    // its items have no numbers
	ticked      // a style may give its items a tick or a cross for a bullet
	recounted   // a style may give its items other numbers
	namesTick   // a variable may hold a tick or a cross
	namesEnding // likewise, a sign that may follow a figure
	collapsed   // by its visibility
	lined       // its ends of lines are shown

	speck          // its font may be too small to see
	sized          // a style gives its font a size that can be read
	sizedByRoot    // so does this, unless the root's is a speck
	sizedOtherwise // as by its parent's
	holdsLegible   // its font is a speck, but not that of all within it
)

const (
	layout   = spaced | absent | raised | unlisted | inSymbol | collapsed | lined | mayMark
	mayMark  = ticked | recounted | namesTick | namesEnding // These count on any screen.
	sizes    = speck | sized | sizedByRoot | sizedOtherwise
	onDemand = displayed | sizes&^speck       // so many rules give these that they are matched only where they matter
	aside    = comments | furniture | clutter // all that stands beside an article
	dropped  = comments | advert | navigation // the part of that which cannot even object

	mayBeDropped = mayBeComments | mayBeClutter
)

func (s setting) takesNoRoom() bool { return s&(absent|wavering) == absent }

// extras are attributes that do not bear on the setting.
type extras struct {
	size                          span // of a cell
	alt, href, property, datetime string
	hash                          uint64 // of its id and its classes
	label                         label  // the most that one of those says
}

func settingOfStyle(style *style) setting {
	switch {
	case style.absent || style.struck:
		return removed | style.marks()&absent
	case style.mayHide():
		return doubted | style.layout&collapsed
	}
	return style.marks() & layout
}

// settingOf returns what an element and its marks say of it.
func (s *sifter) settingOf(n *html.Node, tag atom.Atom, marks setting) (own setting, more extras) {
	isMuted, isIcon, holdsFacts := false, tag == atom.I, false
	for _, a := range n.Attr {
		if tag == n.DataAtom && (strings.HasPrefix(a.Key, "aria-col") || strings.HasPrefix(a.Key, "aria-row")) {
			continue // A browser sets out a real cell without them.
		}
		switch a.Key {
		case "rowspan", "aria-rowspan":
			more.size.rows = rowsOf(a.Val)
		case "aria-colindex":
			more.size.place = spanOf(a.Val, maxColumns)
		case "colspan", "aria-colspan":
			more.size.columns = spanOf(a.Val, maxColumns)
		case "alt":
			more.alt = a.Val
		case "datetime":
			more.datetime = a.Val
		case "name":
			if tag == atom.Meta {
				more.property += " " + a.Val
			}
		case "property", "itemprop":
			more.property += " " + a.Val
			own |= settingOfRole[a.Val]
		case "role":
			own |= settingOfRole[a.Val]
		case "href":
			more.href = a.Val
			if n.DataAtom == atom.A && !strings.HasPrefix(a.Val, "#") {
				own |= inLink
			}
		case "itemtype":
			if strings.HasSuffix(a.Val, "/Comment") || strings.HasSuffix(a.Val, "/UserComments") {
				own |= comments
			}
		case "hidden":
			if a.Val != "until-found" {
				own |= removed | absent
			}
		case "aria-hidden":
			isMuted = a.Val == "true"
		case "class", "id":
			isIcon = isIcon || strings.Contains(a.Val, "icon") || strings.Contains(a.Val, "material-symbols")
			if tag == atom.Table && anyWord([]byte(a.Val), tableWords) {
				holdsFacts = true
			}
			named := s.tree.names.get(a.Val, namesOf)
			if a.Key == "id" && named.setting&dropped != 0 {
				named.setting = settingOfAnchor(n, named.setting)
			}
			if tag != atom.Html && tag != atom.Body {
				own |= named.setting
			}
			more.hash, more.label = more.hash+named.hash, max(more.label, named.label)
		case "data-testid", "data-component", "data-module", "data-qa": // Sites whose classes are hashes name their parts here.
			if s.tree.names.get(a.Val, namesOf).label == articleText {
				more.label = articleText
			}
		case "style":
			style := s.tree.styles.get(a.Val, inlineStyle)
			own |= settingOfStyle(style)
			if style.displayed {
				marks |= displayed
			}
		case "face":
			own |= settingOfFont(strings.ToLower(a.Val))
		}
	}
	if holdsFacts {
		more.hash = 0
	}
	switch {
	case tag == atom.Template && !isShadowRoot(n), isMuted && isIcon && n.FirstChild == n.LastChild:
		own |= removed
	case tag == atom.Dialog:
		own |= doubted
	}
	switch outer := s.innermost(); {
	case tag == atom.Button && outer.setting&(inHeading|inRow) == inRow && s.isRowsControl(n):
		own |= doubted
	case tag == atom.Button && (outer.setting&(inHeading|inRow) != 0 || outer.tag == atom.Dt || outer.tag == atom.Summary || outer.tag == atom.P && len(s.text) > s.line.from):
	case tag == atom.Button && len(s.text) == s.line.from && standsAlone(n):
		own |= inButton
	case tag == atom.Label && !hasAttribute(n, "for") && n.FirstChild == n.LastChild: // It names a value, and no control.
	case (tag == atom.Tr || tag == atom.Td) && s.table().hasHeader: // A team may be "promoted".
		own = own&^(clutter|advert|trimming|picture) | settingOfTag(tag)
	default:
		own |= settingOfTag(tag)
	}
	if tag == atom.Tr && n.DataAtom != atom.Tr {
		own |= inRoleRow | settingOfTag(n.DataAtom)
	}
	return withMarks(own, marks), more
}

func withMarks(own, marks setting) setting {
	own |= marks & (doubted | struck | declared | vessel | layout)
	switch {
	case marks&(vessel|forced) != 0 && own&removed != 0:
		own = own&^removed | doubted | wavering
	case own&removed != 0, marks&(absent|displayed) == absent:
		own &^= wavering
	case marks&absent != 0:
		own |= wavering
	}
	if marks&shown != 0 {
		own &^= doubted | struck | absent | wavering
	}
	if own&removed != 0 {
		own |= unseen
	}
	return own
}

func settingOfTag(tag atom.Atom) setting {
	switch tag {
	case atom.Title, atom.Script, atom.Style, atom.Noscript, atom.Iframe, atom.Noframes, atom.Noembed,
		atom.Object, atom.Svg, atom.Canvas, atom.Audio, atom.Video, atom.Select, atom.Datalist, atom.Textarea, atom.Button, atom.Annotation, atom.AnnotationXml,
		atom.Del, atom.S, atom.Strike: // A figure that was struck out would read as if it still stood.
		return unseen
	case atom.Nav, atom.Menu:
		return furniture | navigation
	case atom.Footer:
		return furniture
	case atom.Aside, atom.Label, atom.Form:
		return clutter
	case atom.Figure:
		return picture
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
	case atom.Blockquote:
		return inQuote
	case atom.Pre:
		return inPre | spaced
	case atom.Sup:
		return raised
	case atom.Tr:
		return inRow
	}
	return 0
}

var settingOfRole = byWord(map[setting]string{
	furniture:              "contentinfo dialog",
	furniture | navigation: "navigation search menu menubar",
	clutter:                "complementary",
	comments:               "comment",
	banner:                 "alert status",
	inHeader:               "banner",
	inMain:                 "main",
	inBody:                 "articleBody",
})

var settingOfWord = byWord(map[setting]string{
	comments: `comment comments commentlist disqus replies respond kommentar kommentare comentarios commentaires commenti
		discussion discussions forum conversation conversations reviews responses talkback guestbook ugc`,
	clutter: `nav navbar navigation menu breadcrumb breadcrumbs footer sidebar pagination toolbar
		related recommended trending popular share sharing sharedaddy social tags
		newsletter subscribe subscription signup popup modal`,
	clutter | advert:    "ad ads advert adverts advertisement advertising adsbygoogle adslot sponsor sponsored promo promoted outbrain taboola",
	furniture:           "cookie cookies consent gdpr",
	trimming:            "credit credits byline author bio copyright gallery slideshow",
	picture:             "image img picture photo figure video slide",
	trimming | caption:  "caption cutline",
	banner:              "alert alerts notice emergency announcement warning advisory",
	banner | correction: "correction corrections erratum errata retraction clarification",
	inHeader:            "masthead",
})

var (
	hiddenNames = byWord(map[setting]string{doubted | absent | wavering: "hidden hide d-none is-hidden", doubted: "invisible sr-only visually-hidden visuallyhidden screen-reader-text"})
	// Names like "has-sidebar", "comments-open" and "tag-social" describe an element, and do not say what it is.
	describingWords = wordSet("has with without no not is tag category tone open enabled disabled")
	// An "editor-comment" may be the paper's word or a reader's, so it may object but not report.
	editorWords = wordSet("editor editors editorial")
	// shownWhenWide finds the classes that undo "hidden" on all but a phone.
	shownWhenWide = dfa.MustCompile(`\b(sm|md|lg|2?xl|min-\[[^\]\s]*\])[:-](block|flex|grid|inline|table)`)
)
