package web

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// All of a site's pages link the same few style sheets. So a sheet is parsed once, and kept for as long as its headers allow.

// longestSheetLife bounds the harm of a sheet that was served by mistake, and marked as never changing.
const longestSheetLife = 24 * time.Hour

// A freshSheet says which bytes an address last had, and until when they may be used unasked.
type freshSheet struct {
	parsed        string // a key of the fetcher's sheets
	sent, expires time.Time
}

type sheetsSinceKey struct{}

// SheetsSince has the reads under a context use no style sheet that was fetched before a time.
func SheetsSince(ctx context.Context, since time.Time) context.Context {
	if since.IsZero() {
		return ctx
	}
	return context.WithValue(ctx, sheetsSinceKey{}, since)
}

// keptSheet returns a sheet that need not be asked for, and when it last was.
func (f *Fetcher) keptSheet(ctx context.Context, address string) (_ links, sent time.Time, isKept bool) {
	since, _ := ctx.Value(sheetsSinceKey{}).(time.Time)
	fresh, _ := f.freshSheets.get(address)
	if !time.Now().Before(fresh.expires) || fresh.sent.Before(since) {
		return links{}, time.Time{}, false
	}
	sheet, isKept := f.sheets.get(fresh.parsed)
	return sheet, fresh.sent, isKept
}

// sheetOf parses a sheet's bytes, unless it has before.
func (f *Fetcher) sheetOf(ctx context.Context, request source.Request, d download, l *links) source.Page {
	key := fmt.Sprintf("%x %s", sha256.Sum256(d.body), request.URL)
	page := source.Page{URL: request.URL, Outcome: source.Read}
	if known, isKnown := f.sheets.get(key); isKnown || len(d.body) == 0 {
		*l = known
	} else if page = f.pageOf(ctx, request, d, l); page.Outcome == source.Read {
		l.stylesID = fmt.Sprintf("%d,", f.lastSheet.Add(1))
		f.sheets.put(key, *l, len(key)+2*len(fmt.Sprint(*l))+copyOverhead)
	}
	if page.Outcome == source.Read && d.life > 0 {
		f.freshSheets.put(request.URL, freshSheet{key, d.checked, d.checked.Add(d.life)}, 2*len(key)+copyOverhead)
	}
	return page
}

// sheetLife returns how much longer a browser may use a reply without asking again (RFC 9111, 4.2). If it states no time, that is 0.
func sheetLife(header http.Header, now time.Time) time.Duration {
	control := strings.ToLower(strings.Join(header.Values("Cache-Control"), ", "))
	if strings.Contains(control, "no-cache") || strings.Contains(control, "no-store") || header.Get("Vary") == "*" {
		return 0
	}
	sent, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		sent = now
	}
	life, _ := lifetimeOf(header.Get("Expires"), sent, strings.ReplaceAll(control, "s-maxage", "")) // which is only for shared caches
	return min(life-secondsIn(header.Get("Age")), longestSheetLife)
}

// A visit is the reading of one page with its sheets and frames. It is safe for concurrent use.
//
// Its parsed sheets count among its application's downloads until it ends. They are held
// until the last has come, and may be hundreds of times their packed size.
type visit struct {
	*Fetcher
	ctx  context.Context
	page download

	mu       sync.Mutex
	held     int64
	sheetsAt time.Time // see [source.Page.SheetsAt]
}

// pageLinesKey is for the lines in which a sheet's page took its turn. That one turn is for both.
type pageLinesKey struct{}

func (v *visit) load(other source.Request, as role) document {
	if as != asSheet {
		frame := v.Fetcher.load(v.ctx, other, as).Page
		v.note(0, frame.SheetsAt)
		return document{Page: frame}
	}
	d, sent := v.sheet(other)
	var bulk int64
	for _, sheet := range d.styles {
		bulk += int64(sheet.Bulk())
	}
	if bulk > 0 && !v.bytes.take(applicationOf(v.ctx), bulk) {
		return document{Page: source.Failed(other.URL, source.Busy, errBusy.Error())}
	}
	v.note(bulk, sent)
	return d
}

// sheet also returns when a kept sheet was fetched, or zero if this visit has fetched it.
func (v *visit) sheet(request source.Request) (_ document, sent time.Time) {
	fetch := func() document {
		began := time.Now()
		d := v.Fetcher.load(context.WithValue(v.ctx, pageLinesKey{}, v.linesFor(v.page.address)), request, asSheet)
		if old, _ := v.freshSheets.get(request.URL); d.Outcome != source.Unavailable && old.sent.Before(began) {
			v.freshSheets.remove(request.URL) // What came is the later word, and may not be kept.
		}
		return d
	}
	kept, sent, isKept := v.keptSheet(v.ctx, request.URL)
	if _, mayBeKept := v.freshSheets.get(request.URL); !isKept && mayBeKept { // So one renewal will likely serve all who want it.
		var own *document
		v.sheetRenewals.Do(applicationOf(v.ctx)+" "+request.URL, func() (any, error) {
			own = new(fetch())
			return nil, nil
		})
		if own != nil {
			return *own, time.Time{}
		}
		kept, sent, isKept = v.keptSheet(v.ctx, request.URL)
	}
	if !isKept {
		return fetch(), time.Time{}
	}
	return document{source.Page{URL: request.URL, Outcome: source.Read}, kept}, sent
}

func (v *visit) note(held int64, sheetsAt time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.held += held
	if !sheetsAt.IsZero() && (v.sheetsAt.IsZero() || sheetsAt.Before(v.sheetsAt)) {
		v.sheetsAt = sheetsAt
	}
}

func (v *visit) end() {
	if v.held > 0 {
		v.bytes.release(applicationOf(v.ctx), v.held)
	}
}
