package judge

import (
	"slices"
	"time"
)

// A page's text is short, but its values or entries can take a hundred megabytes, and
// tasks keep their pages for as long as their slowest site likes. So those are shed when
// they are old, or when there are too many: first those of the application that has the most.
const (
	maxBulk  = 256 << 20 // bytes
	bulkLife = time.Minute
)

type bulk struct {
	bytes int
	piles []*pile
}

// A pile is what was fetched for one application, oldest first.
type pile struct {
	app     string
	bytes   int
	fetches []*Fetch
}

func (b *bulk) add(f *Fetch) {
	f.bytes = f.got.Bulk()
	if f.bytes == 0 {
		return
	}
	i := slices.IndexFunc(b.piles, func(p *pile) bool { return p.app == f.App })
	if i < 0 {
		i, b.piles = len(b.piles), append(b.piles, &pile{app: f.App})
	}
	f.bytes += len(f.got.Text) // which the pile now keeps too
	own := b.piles[i]
	own.fetches, own.bytes, b.bytes = append(own.fetches, f), own.bytes+f.bytes, b.bytes+f.bytes
	for b.bytes > maxBulk {
		b.shedOldest(slices.MaxFunc(b.piles, func(p, q *pile) int { return p.bytes - q.bytes }))
	}
}

func (b *bulk) age(now time.Time) {
	for _, p := range b.piles {
		for len(p.fetches) > 0 && now.Sub(p.fetches[0].since) > bulkLife {
			b.shedOldest(p)
		}
	}
	b.piles = slices.DeleteFunc(b.piles, func(p *pile) bool { return p.bytes == 0 })
}

// shedOldest leaves what tasks have made of a page. For the others it has failed, and is fetched afresh.
func (b *bulk) shedOldest(p *pile) {
	f := p.fetches[0]
	p.fetches[0], p.fetches = nil, p.fetches[1:]
	p.bytes, b.bytes = p.bytes-f.bytes, b.bytes-f.bytes
	f.got = new(*f.got) // A chore may be reading it.
	f.got.RestLines, f.got.Values, f.got.LeftOut, f.got.Entries, f.got.Indexes = nil, nil, nil, nil, nil
	if f.got.IfArticle != nil {
		f.got.IfArticle = new(*f.got.IfArticle)
		f.got.IfArticle.RestLines = nil
	}
	f.shed, f.phase = true, failed
}
