package web

import (
	"context"
	"crypto/sha256"
	"hash/maphash"
	"slices"
	"strconv"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A page is often fetched again within seconds, as when a seat that began early is called. The site must be
// asked each time, but the same bytes need not be parsed again. journal/seat-work.md has what that gains and costs.

const (
	parsedBytes, parsedOverhead = 8 << 20, 1024
	largestParsed               = parsedBytes / 32
)

// parseInputs are all that parsing depends on.
type parseInputs struct {
	request     source.Request
	role        role
	hasSheets   bool
	stylesID    string
	host        string // whose keys are struck out
	contentType string
	rows        int64
	body        [sha256.Size]byte
}

// A parsedPage is the last that was parsed for a request.
type parsedPage struct {
	from parseInputs
	document
}

var parsedSeed = maphash.MakeSeed()

// parseIfNew is [Fetcher.parseInPool], unless that has just read the same bytes in the same way. A failure is not kept, since it may be for want of a worker.
func (f *Fetcher) parseIfNew(ctx context.Context, request source.Request, d download, l *links) source.Page {
	if l.role == asSheet {
		return f.parseInPool(ctx, request, d, l) // Sheets have a cache of their own.
	}
	from := parseInputs{request: request, role: l.role, hasSheets: l.hasSheets}
	key := strconv.FormatUint(maphash.Comparable(parsedSeed, from), 16)
	from.stylesID, from.host, from.contentType, from.rows, from.body = l.stylesID, d.address.Host, d.contentType, d.rows, sha256.Sum256(d.body)
	if known, isKnown := f.parsed.get(key); isKnown && known.from == from {
		known := known.unshared()
		*l = known.links
		return known.Page
	}
	page := f.parseInPool(ctx, request, d, l)
	if page.Outcome != source.Read {
		return page
	}
	kept := &parsedPage{from, document{page, *l}.unshared()}
	kept.styles = nil // They have been applied.
	if cost := kept.cost(); cost <= largestParsed {
		f.parsed.put(key, kept, cost)
	}
	return page
}

// unshared returns a copy to which frames can be added.
func (d document) unshared() document {
	d.RestLines, d.sheets, d.frames = slices.Clip(d.RestLines), slices.Clip(d.sheets), slices.Clip(d.frames)
	if d.IfArticle != nil {
		d.IfArticle = new(document{Page: *d.IfArticle}.unshared().Page)
	}
	return d
}

func (p *parsedPage) cost() int {
	cost := parsedOverhead + 2*len(p.URL) + len(p.from.contentType) + len(p.from.stylesID) + len(p.Headline) + len(p.Text) + p.Bulk()
	for _, address := range p.sheets {
		cost += len(address)
	}
	for _, f := range p.frames {
		cost += len(f.Address)
	}
	return cost
}
