package web

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/pdf"
	"github.com/tallyhall/tallyhall/internal/web/robots"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	maxRedirects = 5
	maxAddress   = 4096 // bytes

	FirstWait    = 2500 * time.Millisecond // for a read's first turn
	redirectWait = 30 * time.Second        // for each later one, behind its own application's older work

	// copyLife is how long a site's word is taken that a copy is still good. If that was a fault, no date or tag need show it.
	copyLife = time.Minute
)

// unaskedEncodings would be read as a page of nonsense, and so as silent.
var unaskedEncodings = []string{"br", "zstd", "deflate", "compress"}

var (
	errRedirects  = fmt.Errorf("more than %d redirects", maxRedirects)
	errDetours    = errors.New("the robots.txt files on its way took too many requests")
	errAddress    = errors.New("it is not an address like https://example.com/path")
	errOtherCopy  = errors.New("it says that another copy than ours is unchanged")
	errStopsShort = errors.New("it has no stated length and no end of its own, so it may stop short")
	errStale      = errors.New("its cache sent a copy that is out of date")
	errBusy       = errors.New("too much is being downloaded at once")
)

// A download is a reply as it came, which may be compressed. It holds a part of
// the fetcher's memory until it is released.
type download struct {
	address     *url.URL
	status      int
	contentType string
	location    string
	challenged  bool // a firewall says that it stood in for the page
	body        []byte
	release     func()

	unframed bool   // only the end of the connection ended it, as a break would have
	goesOn   bool   // its headers name a next page
	rows     int64  // that they count on all pages, or 0
	refresh  string // what they say of loading a page in its place

	etag, lastModified string
	sent               time.Time

	checked time.Time     // when the site was last asked for it, if it is a style sheet
	life    time.Duration // for which it may be used from then on
}

type purpose int

const (
	forPage purpose = iota
	forRobots
)

// A trip is all the requests of one read, those for a robots.txt included.
type trip struct {
	accept    string // the header that names the kinds of document which are wanted
	began     time.Time
	left      time.Duration // of the time that the sites are given. Waiting for a turn uses none of it
	sent      int           // requests, each of which took a turn
	forRobots int           // of those. After as many as one file may need, it asks for no other, but the next read goes on from there
	isOfPart  bool          // a sheet or a frame
	paid      []*line       // in which its page's turn covers its first request
}

func (f *Fetcher) download(ctx context.Context, request source.Request) (download, error) {
	return f.follow(ctx, &trip{accept: acceptFor(request, asPage), began: time.Now(), left: f.timeout}, request.URL, forPage, func() {})
}

// follow takes redirects one at a time, so that each host on the way gets its own manners and keys.
// It calls sending before each request leaves.
func (f *Fetcher) follow(ctx context.Context, t *trip, address string, why purpose, sending func()) (download, error) {
	to, err := resolve(new(url.URL), address)
	for range 1 + maxRedirects {
		if err != nil || !isAddress(to.String()) {
			return download{}, errAddress
		}
		if why == forPage {
			if err := f.checkRobots(ctx, t, to); err != nil {
				return download{}, err
			}
		}
		if err := f.takeTurn(ctx, t, to); err != nil {
			return download{}, err
		}
		release, hasSocket := f.takeSocket(ctx, t)
		if !hasSocket {
			return download{}, source.Busy
		}
		sending()
		deadline := time.Now().Add(t.left)
		getting, cancel := context.WithDeadline(ctx, deadline)
		d, getErr := f.get(getting, to, why, t.accept)
		cancel()
		t.left = time.Until(deadline)
		release()
		if getErr != nil || d.location == "" {
			return d, getErr
		}
		d.release()
		s := f.secretsOf(to.Host)
		to, err = resolve(to, s.keys.redact(d.location))
		if err == nil {
			f.withoutKeys(d.address.Host, to)
			if err := s.check(to.String()); err != nil {
				return download{}, err
			}
		}
	}
	return download{}, errRedirects
}

// takeSocket counts a request for a sheet or a frame, since one page may make hundreds at once.
func (f *Fetcher) takeSocket(ctx context.Context, t *trip) (release func(), ok bool) {
	if !t.isOfPart {
		return func() {}, true
	}
	application := applicationOf(ctx)
	return func() { f.sockets.release(application, 1) }, f.sockets.take(application, 1)
}

func isAddress(text string) bool { return len(text) <= maxAddress && CheckURL(text, true) == nil }

// resolve returns an address in the one form by which all else goes. Its host is the
// very name that is dialled, and without its dots /a/../b is seen by robots.txt for what it is.
func resolve(base *url.URL, address string) (*url.URL, error) {
	to, err := base.Parse(address)
	if err != nil {
		return nil, err
	}
	to.Host, to.Fragment = source.Host(to.Host), ""
	to.RawQuery = strings.ReplaceAll(to.RawQuery, " ", "%20")
	return to, nil
}

func (f *Fetcher) get(ctx context.Context, address *url.URL, why purpose, accept string) (download, error) {
	key := accept + address.String()
	request, err := f.newRequest(ctx, http.MethodGet, address.String())
	if err != nil {
		return download{}, err
	}
	earlier, isKept := f.copies.get(key)
	if time.Since(earlier.sent) > copyLife {
		earlier, isKept = download{}, false
	}
	if why == forPage {
		request.Header.Set("Accept", accept)
		request.Header.Set("Accept-Encoding", "gzip") // Asking for it ourselves stops the transport from unpacking it.
		setIf(request.Header, "If-None-Match", earlier.etag)
		setIf(request.Header, "If-Modified-Since", earlier.lastModified)
	}
	f.addKeys(request)
	asked := time.Now()
	response, err := f.transport.RoundTrip(request)
	if err != nil {
		return download{}, err
	}
	defer response.Body.Close()

	d := describe(address, response)
	if accept == acceptSheet {
		d.checked, d.life = asked, sheetLife(response.Header, asked)
	}
	if why == forPage && accept != acceptSheet && (d.status < http.StatusBadRequest || d.isMissing()) && isStale(response.Header, d.sent) {
		return download{}, errStale
	}
	if response.StatusCode == http.StatusNotModified && isKept {
		if earlier.isNamedBy(response.Header) {
			earlier.goesOn = earlier.goesOn || d.goesOn // A page that is full stays the same when the next is begun.
			earlier.rows = max(earlier.rows, d.rows)
			earlier.checked, earlier.life = d.checked, d.life
			return earlier, nil
		}
		f.copies.remove(key)
		return download{}, errOtherCopy
	}
	if !d.hasPage() {
		io.CopyN(io.Discard, response.Body, smallPage) // so that the connection can be used again
		return d, f.noteRetryAfter(ctx, address, response)
	}
	if encoding := response.Header.Get("Content-Encoding"); slices.Contains(unaskedEncodings, strings.ToLower(encoding)) {
		return download{}, fmt.Errorf("it is packed with %s, which was not asked for", encoding)
	}
	if why == forRobots {
		d.body, d.release, err = f.readBody(ctx, address, io.LimitReader(response.Body, robots.MaxSize+1), 0)
		return d, err
	}
	d.body, d.release, err = f.readBody(ctx, address, response.Body, response.ContentLength)
	if err == nil {
		f.keepCopy(key, d)
	}
	return d, err
}

func (f *Fetcher) newRequest(ctx context.Context, method, address string) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, nil)
	if err != nil {
		return nil, errAddress
	}
	request.Header.Set("User-Agent", f.userAgent)
	request.Header.Set("Accept", acceptPage)
	request.Header.Set("Cache-Control", "no-cache")
	return request, nil
}

const (
	acceptPage  = "text/html, application/json;q=0.9, application/xml;q=0.9, */*;q=0.8"
	acceptList  = "application/rss+xml, application/atom+xml, application/feed+json, application/xml;q=0.9, text/html;q=0.9, */*;q=0.1"
	acceptSheet = "text/css, */*;q=0.1"
)

var acceptData = map[selector.Format]string{
	selector.JSON: "application/json, application/geo+json, */*;q=0.1",
	selector.CSV:  "text/csv, text/plain;q=0.9, */*;q=0.1",
	selector.XML:  "application/xml, text/xml, application/atom+xml, application/rss+xml, */*;q=0.1",
}

// acceptFor asks for what a read can use, since some addresses serve several kinds.
func acceptFor(request source.Request, as role) string {
	switch {
	case as == asSheet:
		return acceptSheet
	case request.List:
		return acceptList
	}
	return cmp.Or(acceptData[request.Select.Format], acceptPage)
}

func setIf(header http.Header, name, value string) {
	if value != "" {
		header.Set(name, value)
	}
}

func describe(address *url.URL, response *http.Response) download {
	header := response.Header
	d := download{
		address: address, status: response.StatusCode, contentType: header.Get("Content-Type"), release: func() {},
		challenged: header.Get("Cf-Mitigated") != "" || header.Get("X-Amzn-Waf-Action") != "", etag: header.Get("ETag"), sent: time.Now(),
		unframed: response.ProtoMajor == 1 && response.ContentLength < 0 && len(response.TransferEncoding) == 0,
		goesOn:   goesOn(header), rows: statedRows(header), refresh: header.Get("Refresh"),
	}
	if d.status/100 == 3 {
		d.location = header.Get("Location")
	}
	if header.Get("Last-Modified") == "" {
		return d
	}
	// A page that changed in the second in which it was sent could change again under the same date,
	// and under the same tag, which many servers make of that date and the length.
	modified, err := http.ParseTime(header.Get("Last-Modified"))
	if sent, _ := http.ParseTime(header.Get("Date")); err == nil && sent.Sub(modified) > time.Second {
		d.lastModified = header.Get("Last-Modified")
	} else if err == nil {
		d.etag = ""
	}
	return d
}

// isNamedBy reports whether the headers of a 304 can be about this copy. Servers weaken a tag, or add to it, when they pack a page.
func (d download) isNamedBy(header http.Header) bool {
	if d.etag == "" {
		stated := header.Get("Last-Modified")
		return stated == "" || stated == d.lastModified
	}
	bare := func(tag string) string {
		return strings.TrimSuffix(strings.Trim(strings.TrimPrefix(tag, "W/"), `"`), "-gzip")
	}
	stated := header.Get("ETag")
	return stated == "" || bare(stated) == bare(d.etag)
}

func (d download) hasPage() bool {
	return !d.challenged && (d.status == http.StatusOK || d.status == http.StatusNonAuthoritativeInfo)
}

func (d download) isMissing() bool {
	return d.status == http.StatusNotFound || d.status == http.StatusGone || d.status == http.StatusNoContent
}

func (d download) isHTML() bool {
	kind, _ := kindOf(d.body, d.contentType)
	return strings.Contains(kind, "html")
}

// stopsShort reports whether a page has nothing to show that all of it came: no length, no chunks or frames, and no end of its own.
// Plain text and CSV have none, since they may break off at the end of any line.
func (d download) stopsShort() bool {
	const tail = 64 << 10
	if !d.unframed || isPacked(d.body) || pdf.Is(d.body) {
		return false
	}
	body := bytes.TrimSpace(bytes.TrimPrefix(d.body, []byte("\ufeff")))
	switch kind, _ := kindOf(d.body, d.contentType); {
	case strings.Contains(kind, "html"):
		return !bytes.Contains(bytes.ToLower(body[max(len(body)-tail, 0):]), []byte("</html"))
	case strings.HasSuffix(kind, "xml"), bytes.HasPrefix(body, []byte("<?xml")):
		return !bytes.HasSuffix(body, []byte(">")) // Its decoder wants the last end tag.
	}
	return bytes.IndexAny(body, "{[") != 0 || !json.Valid(body)
}

// keepCopy remembers a page that the site can later say is unchanged.
func (f *Fetcher) keepCopy(key string, d download) {
	if d.etag == "" && d.lastModified == "" {
		f.copies.remove(key)
		return
	}
	d.release = func() {}
	f.copies.put(key, d, cap(d.body)+2*len(key)+len(d.etag)+len(d.contentType)+copyOverhead)
}

// readBody charges what it holds beyond a small page to the site and to the application.
// It fails rather than waits, since downloads that each held a part could all be waiting.
func (f *Fetcher) readBody(ctx context.Context, address *url.URL, from io.Reader, announced int64) (body []byte, release func(), err error) {
	s, application, held := f.siteOf(address), applicationOf(ctx), int64(0)
	release = func() {
		s.bytes.Release(held)
		f.bytes.release(application, held)
	}
	grow := func(size int64) error {
		if more := size - smallPage - held; more > 0 {
			if !s.bytes.TryAcquire(more) {
				return errBusy
			}
			if !f.bytes.take(application, more) {
				s.bytes.Release(more)
				return errBusy
			}
			held += more
		}
		body = slices.Grow(body, int(size)-len(body))
		return nil
	}
	// What is announced is not yet charged, or a site could take its share without sending a byte.
	err = grow(min(max(announced+1, 4<<10), smallPage))
	for err == nil {
		var n int
		n, err = from.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		switch size := int64(len(body)); {
		case max(size, announced) > f.maxBytes:
			err = fmt.Errorf("%w: it has over %d bytes", bound.ErrTooLarge, f.maxBytes)
		case err == nil && len(body) == cap(body):
			err = grow(min(2*size, f.maxBytes+1))
		}
	}
	if err != io.EOF {
		release()
		return nil, nil, err
	}
	return body, release, nil
}
