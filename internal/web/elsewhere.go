package web

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tallyhall/tallyhall/internal/web/article"
	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A browser shows a page with its style sheets and its frames, so a validator reads those too.
const (
	maxSheets    = 64        // with those that they import
	maxSheetBulk = 512 << 10 // bytes of one sheet's rules that hide, which are held while others load
	maxFrames    = 4
	maxResolved  = 2000 // addresses of either kind in a document, each of which repeats its base
)

// A role is what a document is read as.
type role uint8

const (
	asPage  role = iota
	asFrame      // a page whose own frames are not followed
	asSheet
)

// links is what passes between the parser, which fetches nothing, and [assemble].
type links struct {
	role      role
	styles    []article.Sheet // a sheet's own rules; or those given to a page, once hasSheets
	stylesID  string          // differs if those do, among all that one fetcher has parsed
	hasSheets bool

	sheets []string // the addresses of those that it links or imports. A page that lacks them is not read yet
	frames []article.Frame

	lacksRows bool // that its headers count
}

// A document is a page or a sheet as it was parsed. Its links mean nothing unless it was read.
type document struct {
	source.Page
	links
}

// A loader reads another document.
type loader func(source.Request, role) document

// assemble reads a document with all that it shows. parse is called again once a page's sheets have come.
func assemble(request source.Request, as role, parse func(*links) source.Page, load loader) document {
	parseWith := func(l links) document {
		page := parse(&l)
		if page.Outcome != source.Read {
			return document{Page: page} // A parser that was late may yet write the links.
		}
		return document{page, l}
	}
	d := parseWith(links{role: as})
	if as == asSheet {
		return d
	}
	if len(d.sheets) > 0 {
		sheets, failed := loadSheets(d.sheets, load)
		if failed != nil {
			failed.URL = request.URL
			return document{Page: *failed}
		}
		d = parseWith(links{role: as, styles: sheets.styles, stylesID: sheets.stylesID, hasSheets: true})
	}
	most := maxFrames
	if as == asFrame {
		most = 0
	}
	addFrames(&d, source.Request{Ignore: request.Ignore, Encoding: request.Encoding}, most, load)
	return d
}

func loadAll(like source.Request, addresses []string, as role, load loader) []document {
	documents := make([]document, len(addresses))
	var loads sync.WaitGroup
	for i, address := range addresses {
		request := like
		request.URL = address
		loads.Go(func() { documents[i] = load(request, as) })
	}
	loads.Wait()
	return documents
}

// loadSheets fails unless each sheet is read or missing, since one that is not read may strike out any word.
// A host of fonts hides nothing, so it may forbid robots.
func loadSheets(addresses []string, load loader) (all links, failed *source.Page) {
	for done := 0; done < len(addresses); {
		if len(addresses) > maxSheets {
			return links{}, new(source.Failed("", source.Unreadable, fmt.Sprintf("it has over %d style sheets", maxSheets)))
		}
		next := addresses[done:]
		done = len(addresses)
		for i, sheet := range loadAll(source.Request{}, next, asSheet, load) {
			isSpared := sheet.Reason == source.Robots && ofFonts.MatchString(next[i])
			if sheet.Outcome == source.Unavailable && !isSpared {
				sheet.Detail = strings.TrimSuffix(fmt.Sprintf("its style sheet %.200s: %s", next[i], sheet.Detail), ": ")
				return links{}, &sheet.Page
			}
			all.styles, all.stylesID = append(all.styles, sheet.styles...), all.stylesID+sheet.stylesID
			addresses = appendNew(addresses, sheet.sheets...)
		}
	}
	return all, nil
}

var ofFonts = regexp.MustCompile(`^https?://((web)?fonts?\.[^/]+|[^/]*\.(typekit\.net|fontawesome\.com|typography\.com|fonts\.net|myfonts\.net))/`)

// appendNew stops once there are too many.
func appendNew(addresses []string, more ...string) []string {
	for _, address := range more {
		if len(addresses) <= maxSheets && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// addFrames reads so many of a page's frames into its rest. Any that is not read whole prevents silence.
func addFrames(d *document, like source.Request, most int, load loader) {
	var addresses []string
	for _, f := range d.frames {
		if len(addresses) == most {
			d.Lacks(fmt.Sprintf("it shows %.200s, which is one frame too many", f.Address))
			break
		}
		addresses = append(addresses, f.Address)
	}
	for i, framed := range loadAll(like, addresses, asFrame, load) {
		addFramed(&d.Page, d.frames[i], framed.Page)
	}
	if len(addresses) > 0 {
		boundRest(&d.Page)
	}
}

func addFramed(page *source.Page, f article.Frame, framed source.Page) {
	if page.IfArticle != nil {
		addFramed(page.IfArticle, f, framed)
	}
	switch {
	case framed.Outcome == source.Unavailable:
		page.Lacks(fmt.Sprintf("it shows %.200s, and %v", f.Address, framed.Reason))
	case framed.Cut:
		page.Lacks(fmt.Sprintf("it shows %.200s, which was not read whole", f.Address))
	}
	page.RestLines = appendLines(page.RestLines, framed.Text, f.Near)
	for _, l := range framed.RestLines {
		page.RestLines = append(page.RestLines, source.Line{Text: l.Text, Near: l.Near && f.Near})
	}
}

// readHTML reads a page in UTF-8, unless it must first say which sheets it needs.
func readHTML(request source.Request, body []byte, l *links) (source.Page, error) {
	own, err := url.Parse(request.URL)
	if err != nil {
		own = new(url.URL)
	}
	if !l.hasSheets {
		sheets, base := article.Sheets(body, request)
		l.sheets, err = resolveAll(cmp.Or(fetchable(own, base), own), sheets)
		if len(l.sheets) > 0 || err != nil {
			return source.Page{}, err
		}
	}
	a, err := article.Read(body, request, l.styles)
	if err != nil {
		return source.Page{}, err
	}
	base := cmp.Or(fetchable(own, a.Base), own)
	if err := l.noteRefresh(&a.Page, a.Refresh, own, base); err != nil {
		return source.Page{}, err
	}
	if other := otherPage(a.Links, own, base); other != nil {
		for page := &a.Page; page != nil; page = page.IfArticle {
			page.Lacks(fmt.Sprintf("it has another page at %.200s", other))
		}
	}
	for i, f := range a.Frames {
		if i == maxResolved {
			a.Lacks(fmt.Sprintf("it has over %d frames", maxResolved))
			break
		}
		l.noteFrame(&a.Page, f, own, base)
	}
	return a.Page, nil
}

// noteRefresh takes a page that is to replace this one for a frame. It fails if nobody would have the time to read this one.
func (l *links) noteRefresh(page *source.Page, content string, own, base *url.URL) error {
	switch next, isAtOnce := refreshOf(content, base); {
	case next == nil || isSamePage(next, own):
	case isAtOnce:
		return fmt.Errorf("it sends its readers on to %.200s", next)
	default:
		l.noteFrame(page, article.Frame{Address: next.String(), Near: true}, own, base)
	}
	return nil
}

// noteFrame has a frame of the page's own site fetched. Another site's words cannot object for this one, but may be what the page is there to show.
func (l *links) noteFrame(page *source.Page, f article.Frame, own, base *url.URL) {
	to := fetchable(base, f.Address)
	switch {
	case f.Markup != "":
		addFramed(page, f, source.Page{Outcome: source.Read, Text: article.Text([]byte(f.Markup))})
	case isBlank.MatchString(f.Address), to != nil && isSamePage(to, own), to != nil && isSideshow(to):
	case to != nil && source.SiteOf(to) == source.SiteOf(own):
		f.Address = to.String()
		isKnown := slices.ContainsFunc(l.frames, func(other article.Frame) bool { return other.Address == f.Address })
		if !isKnown && len(l.frames) <= maxFrames {
			l.frames = append(l.frames, f)
		}
	case f.Near:
		page.Embeds(fmt.Sprintf("it shows %.200s, which is another site's", f.Address))
	}
}

var isBlank = regexp.MustCompile(`^(?i:about|javascript):`)

func isSideshow(address *url.URL) bool {
	section, _, _ := strings.Cut(strings.TrimPrefix(address.Path, "/"), "/")
	return sideshows[address.Host] || sideshows[address.Host+"/"+section]
}

// sideshows are the hosts, or their sections, that serve only players, maps, counters and adverts.
var sideshows = map[string]bool{
	"www.google.com/maps": true, "www.google.com/recaptcha": true,
	"www.youtube.com": true, "youtube.com": true, "www.youtube-nocookie.com": true, "player.vimeo.com": true,
	"www.dailymotion.com": true, "geo.dailymotion.com": true, "players.brightcove.net": true, "cdn.jwplayer.com": true,
	"w.soundcloud.com": true, "open.spotify.com": true, "maps.google.com": true, "www.openstreetmap.org": true,
	"embed.acast.com": true, "playlist.megaphone.fm": true, "embed.music.apple.com": true, "embed.podcasts.apple.com": true, "omny.fm": true, "fast.wistia.net": true,
	"www.googletagmanager.com": true, "widgets.wp.com": true, "googleads.g.doubleclick.net": true, "tpc.googlesyndication.com": true,
}

// refresh reads a delay in seconds and an address, as in "0; url=/new".
var refresh = regexp.MustCompile(`(?i)^\s*(\d*)[\d.]*\s*[;,\s]\s*(?:url\s*=\s*)?['"]?([^'"]+)`)

func refreshOf(content string, base *url.URL) (next *url.URL, isAtOnce bool) {
	match := refresh.FindStringSubmatch(content[:min(len(content), maxAddress)])
	if match == nil {
		return nil, false
	}
	seconds, _ := strconv.Atoi(match[1])
	return fetchable(base, match[2]), seconds <= 1
}

func isSamePage(a, b *url.URL) bool {
	return source.Host(a.Host) == source.Host(b.Host) && a.RequestURI() == b.RequestURI()
}

// fetchable resolves an address that a page gives, or returns nil if no request could be made for it.
func fetchable(base *url.URL, address string) *url.URL {
	if len(address) > maxAddress { // To resolve it can take the square of its length.
		return nil
	}
	to, err := resolve(base, strings.TrimSpace(address))
	if err != nil || !strings.HasPrefix(to.Scheme, "http") {
		return nil
	}
	return to
}

func resolveAll(base *url.URL, addresses []string) (resolved []string, _ error) {
	if len(addresses) > maxResolved {
		return nil, fmt.Errorf("%w: it names a style sheet over %d times", bound.ErrTooLarge, maxResolved)
	}
	for _, address := range addresses {
		if to := fetchable(base, address); to != nil {
			resolved = appendNew(resolved, to.String())
		}
	}
	return resolved, nil
}

// readSheet takes a page of HTML for a sheet that is missing, as a browser does, unless that is a wall or an outage.
func readSheet(address string, body []byte, contentType string, l *links) error {
	if kind, _ := kindOf(body, ""); strings.Contains(kind, "html") && !strings.Contains(contentType, "css") {
		_, err := article.Read(body, source.Request{}, nil)
		if errors.Is(err, source.EmptyShell) {
			return nil
		}
		return err
	}
	own, err := url.Parse(address)
	if err != nil {
		return err
	}
	sheet := article.ParseSheet(strings.TrimPrefix(string(body), "\ufeff"))
	if sheet.Bulk() > maxSheetBulk {
		return fmt.Errorf("%w: it has over %d kB of rules that hide text", bound.ErrTooLarge, maxSheetBulk>>10)
	}
	l.styles = []article.Sheet{sheet}
	l.sheets, err = resolveAll(own, sheet.Imports)
	return err
}
