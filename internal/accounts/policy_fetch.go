package accounts

import (
	"hash/maphash"

	"github.com/tallyhall/tallyhall/internal/prefetch"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Nothing in this file changes any outcome. It spares the books waits for memory.

// A shortcut finds most recent contracts in one read, which unlike a map's can be made ahead of time.
// A contract takes the place of any other in its slot.
type shortcut []*decoded

var shortcutSeed = maphash.MakeSeed()

func (s shortcut) slot(id string) **decoded {
	return &s[maphash.String(shortcutSeed, id)&uint64(len(s)-1)]
}

// find returns a recent contract, or nil.
func (r *recent) find(id string) *decoded {
	if d := *r.shortcut.slot(id); d != nil && d.isRecent && d.ID == id {
		return d
	}
	return r.byID[id]
}

// prefer gives a recent contract its slot.
func (r *recent) prefer(d *decoded) {
	if len(r.shortcut) < 2*len(r.byID) {
		r.shortcut = make(shortcut, 4*len(r.shortcut))
	}
	*r.shortcut.slot(d.ID) = d
}

func (b *Books) fetchAsked(asks []*record.Request) {
	ids := make([]string, 0, prefetch.Group)
	for _, ask := range asks {
		ids = append(ids, ask.Subject)
	}
	b.Fetch(ids)
}

// FetchToShow readies up to [prefetch.Group] contracts for a reader who needs none of their terms.
func (b *Books) FetchToShow(ids []string) { b.fetchRecent(ids, make([]*decoded, 0, prefetch.Group)) }

// fetchRecent appends the recent contracts that it finds.
func (b *Books) fetchRecent(ids []string, found []*decoded) []*decoded {
	slots := make([]**decoded, 0, prefetch.Group)
	for _, id := range ids {
		slots = append(slots, b.recent.shortcut.slot(id))
		prefetch.Line(slots[len(slots)-1])
	}
	for _, slot := range slots {
		if *slot != nil {
			found = append(found, *slot)
			prefetch.Value(*slot)
		}
	}
	return found
}

// Fetch readies up to [prefetch.Group] contracts for use.
func (b *Books) Fetch(ids []string) {
	found := b.fetchRecent(ids, make([]*decoded, 0, prefetch.Group))
	for _, d := range found {
		prefetch.Text(d.ID)
		prefetch.List(d.first[0].State)
		prefetch.List(d.first[0].Params)
		prefetch.List(d.termsCache.cover)
		prefetch.Value(d.first[0].terms)
	}
	for _, d := range found {
		d.first[0].terms.Fetch()
	}
}
