package ids

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"os"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	pageBytes   = 2048
	keyBytes    = 16
	entryBytes  = keyBytes + len(Value{})
	pageEntries = 60
	// meanEntries leaves some room, so that most lookups end within the two pages that they read at once. An id takes 36 bytes.
	meanEntries = 57

	countAt, sumAt = pageEntries * entryBytes, pageBytes - 4
	streamBytes    = 256 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A key is an id, enciphered.
type key struct{ high, low uint64 }

func keyIn(b []byte) key { return key{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])} }

func (k key) appendTo(to []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(to, k.high), k.low)
}

func (k key) compare(other key) int {
	if k.high != other.high {
		return cmp.Compare(k.high, other.high)
	}
	return cmp.Compare(k.low, other.low)
}

type entry struct {
	key key
	Value
}

// A page has its entries, their count, and a checksum that also covers its number.
type page [pageBytes]byte

func (p *page) count() int { return int(p[countAt]) }

func (p *page) entry(i int) entry {
	b := p[i*entryBytes:]
	return entry{keyIn(b), Value(b[keyBytes:])}
}

func (p *page) add(e entry) {
	copy(p[len(e.key.appendTo(p[:p.count()*entryBytes])):], e.Value[:])
	p[countAt]++
}

func (p *page) sum(number uint64) uint32 { return crc32.Update(uint32(number), castagnoli, p[:sumAt]) }

// A span is the results whose seqs are above after, and not above through. It names their table's file.
type span struct{ after, through uint64 }

// Tables of earlier formats have other names. So an upgrade drops them, and indexes the results again.
const nameFormat = "%d-%d.tagged.ids"

func (s span) String() string { return fmt.Sprintf(nameFormat, s.after, s.through) }

// A table is a file that is written once. Its page 0 has one entry, of the secret and the count. The others have entries by rising key.
//
// Invariant: an entry is on the home page of its key, or else every page from there to its own is full. The last page is not full.
// Keys are spread evenly, so finding one takes about one read and nothing in memory, however large the table.
type table struct {
	span
	secret  key
	count   uint64
	file    vfs.File
	merging bool // under the index's lock
}

func (t *table) home(k key) uint64 {
	number, _ := bits.Mul64(k.high, t.count/meanEntries+1)
	return 1 + number
}

func openTable(fs vfs.FS, dir string, s span) (*table, error) {
	return openTableAt(fs, fs.PathJoin(dir, s.String()), s)
}

func openTableAt(fs vfs.FS, path string, s span) (*table, error) {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, durable.Corrupt(err)
	} else if err != nil {
		return nil, err
	}
	t, first := &table{span: s, file: file}, new(page)
	if err := t.read(first, 0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	t.secret, t.count = first.entry(0).key, first.entry(0).Seq()
	return t, nil
}

func (t *table) read(p *page, number uint64) error {
	_, err := t.file.ReadAt(p[:], int64(number*pageBytes))
	return t.check(p, number, err)
}

func (t *table) check(p *page, number uint64, readErr error) error {
	if readErr == nil && p.sum(number) != binary.BigEndian.Uint32(p[sumAt:]) {
		readErr = durable.Corruptf("it is damaged")
	} else if errors.Is(readErr, io.EOF) || errors.Is(readErr, io.ErrUnexpectedEOF) {
		readErr = durable.Corruptf("it is cut short")
	}
	if readErr != nil {
		return fmt.Errorf("page %d of %s: %w", number, t.span, readErr)
	}
	return nil
}

// A pagePair takes hardly longer to read than one page.
type pagePair [2 * pageBytes]byte

// find returns a key's value, or zero. It reads into pair.
func (t *table) find(k key, pair *pagePair) (Value, error) {
	var unread []byte
	var readErr error
	for number := t.home(k); ; number, unread = number+1, unread[pageBytes:] {
		if len(unread) < pageBytes {
			var size int
			size, readErr = t.file.ReadAt(pair[:], int64(number*pageBytes))
			unread = pair[:size]
		}
		if len(unread) < pageBytes {
			return Value{}, t.check(nil, number, cmp.Or(readErr, io.EOF))
		}
		p := (*page)(unread)
		if err := t.check(p, number, nil); err != nil {
			return Value{}, err
		}
		i, found := sort.Find(p.count(), func(i int) int { return k.compare(keyIn(p[i*entryBytes:])) })
		if found {
			return p.entry(i).Value, nil
		} else if i < pageEntries {
			return Value{}, nil
		}
	}
}

// A cursor returns entries by rising key, and then the zero entry.
type cursor func() (entry, error)

func (t *table) entries() cursor {
	from := bufio.NewReaderSize(io.NewSectionReader(t.file, pageBytes, 1<<62), streamBytes)
	p, left := new(page), t.count
	var number uint64
	var i int
	return func() (entry, error) {
		if left == 0 {
			return entry{}, nil
		}
		for i == p.count() {
			number, i = number+1, 0
			_, err := io.ReadFull(from, p[:])
			if err := t.check(p, number, err); err != nil {
				return entry{}, err
			}
		}
		left, i = left-1, i+1
		return p.entry(i - 1), nil
	}
}

func merged(a, b cursor) cursor {
	sides := [2]cursor{a, b}
	var heads [2]entry
	var errs [2]error
	for i, next := range sides {
		heads[i], errs[i] = next()
	}
	return func() (entry, error) {
		i := 0
		if heads[0].Seq() == 0 {
			i = 1
		} else if heads[1].Seq() > 0 && heads[1].key.compare(heads[0].key) < 0 {
			i = 1
		}
		least, err := heads[i], cmp.Or(errs[0], errs[1])
		if err == nil {
			heads[i], errs[i] = sides[i]()
		}
		return least, err
	}
}

// write makes the file of a table, whose count must be that of the entries. It calls alive for each page, and stops at its error.
func (t *table) write(file io.Writer, next cursor, alive func() error) error {
	to, p := bufio.NewWriterSize(file, streamBytes), new(page)
	var number uint64
	var failure error
	endPage := func() {
		binary.BigEndian.PutUint32(p[sumAt:], p.sum(number))
		_, err := to.Write(p[:])
		*p, number, failure = page{}, number+1, cmp.Or(failure, err, alive())
	}
	p.add(entry{t.secret, NewValue(t.count, record.Digest{}, record.Digest{})})
	for failure == nil {
		e, err := next()
		if err != nil {
			return err
		} else if e.Seq() == 0 {
			break
		}
		for number < t.home(e.key) {
			endPage()
		}
		p.add(e)
		if p.count() == pageEntries {
			endPage()
		}
	}
	endPage()
	for failure == nil && number <= t.home(key{high: ^uint64(0)}) {
		endPage()
	}
	return cmp.Or(failure, to.Flush())
}
