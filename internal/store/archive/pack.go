package archive

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Pack describes a file that has the whole history of a run of sealed heights. Whoever trusts this can check each byte of that.
// The file is pages, each an S2 block, and then its table of contents as one more. The same history gives the same file.
type Pack struct {
	_           struct{}      `cbor:",toarray"`
	After, Last uint64        // the sealed height before its first, and its last
	Root        record.Digest // that was sealed at the last,
	Total       record.Total  // and the total there
	Tops        [][]byte      // for each table of the store, how far its keys reach
	Contents    Extent
}

const packsDir = "packs"

func (p *Pack) name() string {
	return fmt.Sprintf("%s/%012d-%012d-%x.pack", packsDir, p.After, p.Last, p.Contents.Sum[:16])
}

// Size is that of the file.
func (p *Pack) Size() int64 { return p.Contents.end() }

// An Extent is where a page lies, and the SHA-256 of those bytes.
type Extent struct {
	_            struct{} `cbor:",toarray"`
	Offset, Size int64
	Sum          record.Digest
	LastKey      []byte // only of a page of [Keys]
}

func (e Extent) end() int64 { return e.Offset + e.Size }

// A Stream is the pages of one kind. A page is items, each after its length as a varint. A new kind goes last.
type Stream uint8

const (
	Results Stream = iota // the frames of the two series of segments
	Records
	Keys // a key and then its value, by rising key
	streams
)

// A page is read whole, and a larger one compresses better. These end one at the next item.
var pageBytes = [streams]int{Results: 128 << 10, Records: 128 << 10, Keys: 32 << 10}

type contents struct {
	_     struct{}   `cbor:",toarray"`
	Pages [][]Extent // by stream
}

// An item's place in its stream is the number of its page, and then so many bits for its offset there.
const offsetBits = 20

// A Writer makes a pack's file.
type Writer struct {
	to       io.Writer
	size     int64
	err      error
	contents contents
	open     [streams][]byte
	lastKey  []byte
	packed   []byte
}

// NewWriter begins a file.
func NewWriter(to io.Writer) *Writer {
	return &Writer{to: to, contents: contents{Pages: make([][]Extent, streams)}}
}

// Size returns the bytes written so far.
func (w *Writer) Size() int64 { return w.size }

// Next returns the place that a stream's next item will get.
func (w *Writer) Next(s Stream) int64 {
	return int64(len(w.contents.Pages[s]))<<offsetBits | int64(len(w.open[s]))
}

// Append puts some items on one page.
func (w *Writer) Append(s Stream, items ...[]byte) {
	for _, item := range items {
		w.open[s] = append(binary.AppendUvarint(w.open[s], uint64(len(item))), item...)
	}
	if s == Keys {
		w.lastKey = items[0]
	}
	if len(w.open[s]) >= pageBytes[s] {
		w.End(s)
	}
}

// End closes a stream's page.
func (w *Writer) End(s Stream) {
	if len(w.open[s]) == 0 {
		return
	}
	page := w.write(w.open[s])
	if s == Keys {
		page.LastKey = w.lastKey
	}
	w.contents.Pages[s], w.open[s] = append(w.contents.Pages[s], page), w.open[s][:0]
}

func (w *Writer) write(page []byte) Extent {
	w.packed = s2.Encode(w.packed[:cap(w.packed)], page)
	at := Extent{Offset: w.size, Size: int64(len(w.packed)), Sum: sha256.Sum256(w.packed)}
	_, err := w.to.Write(w.packed)
	w.size, w.err = at.end(), cmp.Or(w.err, err)
	return at
}

// Finish ends the file, and returns its [Pack.Contents].
func (w *Writer) Finish() (Extent, error) {
	for s := range streams {
		w.End(s)
	}
	at := w.write(record.Encode(w.contents))
	return at, w.err
}

// cutItem is for a page that has been checked.
func cutItem(page []byte) (item, rest []byte) {
	size, head := binary.Uvarint(page)
	return page[head:][:size:size], page[head:][size:]
}

func itemsIn(page []byte) (items [][]byte) {
	for len(page) > 0 {
		var item []byte
		item, page = cutItem(page)
		items = append(items, item)
	}
	return items
}
