package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"sort"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	mostCachedBytes = 512 << 10
	scanBytes       = 8 << 20 // of pages that follow each other are fetched at once
	// mostFetchedBytes is far over any true page or index. A pack that one liar has marked could ask for any amount.
	mostFetchedBytes = 256 << 20
)

// Store returns once the archive has given back the whole pack. It writes the file only if no sound copy is there.
func (a *Archive) Store(ctx context.Context, p *Pack, file io.ReaderAt) error {
	if err := a.Verify(ctx, p); !IsLost(err) {
		return err
	}
	if err := a.put(ctx, p.name(), io.NewSectionReader(file, 0, p.Size())); err != nil {
		return err
	}
	return a.Verify(ctx, p)
}

// Verify reads and checks every byte of a pack, past all caches.
func (a *Archive) Verify(ctx context.Context, p *Pack) error {
	c, err := a.fetchContents(ctx, p)
	if err != nil {
		return err
	}
	pages := slices.Concat(c.Pages...)
	slices.SortFunc(pages, func(x, y Extent) int { return cmp.Compare(x.Offset, y.Offset) })
	return a.scan(ctx, p, pages, func([]byte) error { return nil })
}

// Sample does the same for its table of contents, and one page at random.
func (a *Archive) Sample(ctx context.Context, p *Pack) error {
	c, err := a.fetchContents(ctx, p)
	if err == nil {
		pages := slices.Concat(c.Pages...)
		_, err = a.fetch(ctx, p, pages[rand.N(len(pages))])
	}
	return a.counted(err)
}

// Missing returns the names of those of these packs that have no file in the archive.
func (a *Archive) Missing(ctx context.Context, packs []*Pack) (missing []string, _ error) {
	names, err := a.list(ctx, packsDir)
	slices.Sort(names)
	for _, p := range packs {
		if _, isThere := slices.BinarySearch(names, path.Base(p.name())); !isThere {
			missing = append(missing, a.path(p.name()))
		}
	}
	return missing, err
}

// Index returns all of a pack's [Keys].
func (a *Archive) Index(ctx context.Context, p *Pack) (Rows, error) {
	c, err := a.fetchContents(ctx, p)
	if err != nil {
		return nil, err
	}
	keys, err := a.fetch(ctx, p, c.Pages[Keys]...)
	return itemsIn(keys), err
}

// Item returns what is at a place that [Writer.Next] gave. The caller must not change it.
func (a *Archive) Item(p *Pack, s Stream, place int64) ([]byte, error) {
	c, err := a.contentsOf(p)
	if err != nil {
		return nil, err
	}
	page, err := a.page(p, c.Pages[s][place>>offsetBits])
	if err != nil {
		return nil, err
	}
	item, _ := cutItem(page[place%(1<<offsetBits):])
	return item, nil
}

// Rows are keys in rising order, each followed by its value.
type Rows [][]byte

// Len counts the keys.
func (r Rows) Len() int { return len(r) / 2 }

// At returns nothing for a row that is out of range.
func (r Rows) At(i int) (key, value []byte) {
	if i < 0 || i >= r.Len() {
		return nil, nil
	}
	return r[2*i], r[2*i+1]
}

// Seek counts the keys that are below one.
func (r Rows) Seek(key []byte) int {
	return sort.Search(r.Len(), func(i int) bool { return bytes.Compare(r[2*i], key) >= 0 })
}

// Around returns a run of a pack's rows that has the first from a key on, and the last below it, where there are such.
func (a *Archive) Around(p *Pack, key []byte) (rows Rows, _ error) {
	c, err := a.contentsOf(p)
	if err != nil {
		return nil, err
	}
	pages := c.Pages[Keys]
	n := sort.Search(len(pages)-1, func(i int) bool { return bytes.Compare(pages[i].LastKey, key) >= 0 })
	for ; n >= 0 && rows.Seek(key) == 0; n-- {
		page, err := a.page(p, pages[n])
		if err != nil {
			return nil, err
		}
		rows = append(itemsIn(page), rows...)
	}
	return rows, nil
}

func (a *Archive) counted(err error) error {
	if err != nil {
		a.failedReads.Add(1)
	}
	return err
}

func (a *Archive) checkSilence(p *Pack) error {
	if since := a.silentSince.Load(); since != nil && time.Since(*since) < silenceBackoff {
		return a.counted(failure(p.name(), errSilent))
	}
	return nil
}

func (a *Archive) contentsOf(p *Pack) (*contents, error) {
	if c, ok := a.contents.Get(p.Contents.Sum); ok {
		return c, nil
	}
	if err := a.checkSilence(p); err != nil {
		return nil, err
	}
	c, err := a.fetchContents(context.Background(), p)
	if err == nil {
		a.contents.Add(p.Contents.Sum, c)
	}
	return c, a.counted(err)
}

func (a *Archive) page(p *Pack, at Extent) ([]byte, error) {
	if page, ok := a.pages.Get(at.Sum); ok {
		return page, nil
	}
	if err := a.checkSilence(p); err != nil {
		return nil, err
	}
	page, err := a.fetch(context.Background(), p, at)
	if err == nil && len(page) <= mostCachedBytes {
		a.pages.Add(at.Sum, page)
	}
	return page, a.counted(err)
}

func (a *Archive) fetchContents(ctx context.Context, p *Pack) (*contents, error) {
	encoded, err := a.fetch(ctx, p, p.Contents)
	if err != nil {
		return nil, err
	}
	c := new(contents)
	return c, failure(p.name(), record.Decode(encoded, c))
}

// fetch returns some pages, joined.
func (a *Archive) fetch(ctx context.Context, p *Pack, pages ...Extent) ([]byte, error) {
	var all [][]byte
	room := mostFetchedBytes
	err := a.scan(ctx, p, pages, func(packed []byte) error {
		if size, err := s2.DecodedLen(packed); err != nil || size > room {
			return errDamaged
		}
		page, err := s2.Decode(nil, packed)
		all, room = append(all, page), room-len(page)
		return err
	})
	return slices.Concat(all...), err
}

// scan is the only way by which a pack's bytes come in. It visits pages as they are stored, once they have been checked.
func (a *Archive) scan(ctx context.Context, p *Pack, pages []Extent, visit func(packed []byte) error) error {
	for len(pages) > 0 {
		from, n := pages[0].Offset, 1
		for n < len(pages) && pages[n].end()-from <= scanBytes {
			n++
		}
		size := pages[n-1].end() - from
		if from < 0 || size < 0 || size > mostFetchedBytes {
			return failure(p.name(), errDamaged)
		}
		got, err := a.get(ctx, p.name(), from, size)
		if err != nil {
			return err
		} else if int64(len(got)) != size {
			return failure(p.name(), errDamaged)
		}
		for _, at := range pages[:n] {
			packed := got[at.Offset-from:][:at.Size]
			if sha256.Sum256(packed) != at.Sum {
				return failure(p.name(), errDamaged)
			} else if err := visit(packed); err != nil {
				return failure(p.name(), err)
			}
		}
		pages = pages[n:]
	}
	return nil
}
