package store

import (
	"bytes"
	"cmp"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/archive"
	"github.com/tallyhall/tallyhall/internal/store/segment"
)

// A cursor moves over the keys of one table, or of one name in it, as Pebble's iterator does.
type cursor interface {
	First() bool
	Last() bool
	Next() bool
	Prev() bool
	SeekGE(key []byte) bool
	SeekLT(key []byte) bool
	Valid() bool
	Key() []byte
	Value() []byte
	Error() error
}

// A joined cursor has the keys on the disk and those in the archive. Within a list the archive's come first,
// so a reader of recent history does not touch it. Once that has failed, there are no more keys: none is passed over.
type joined struct {
	store        *Store
	floor        *floor
	disk         *pebble.Iterator
	lower, upper []byte

	key, value []byte
	pack       uint64 // that they came from, or 0 for the disk
	before     []byte // the key that a step began at
	packed     packedList
	err        error
}

func (j *joined) Valid() bool  { return j.key != nil && j.Error() == nil }
func (j *joined) Key() []byte  { return j.key }
func (j *joined) Error() error { return cmp.Or(j.err, j.packed.err) }
func (j *joined) First() bool  { return j.SeekGE(j.lower) }
func (j *joined) Last() bool   { return j.SeekLT(j.upper) }

// Value gives a frame in the archive the number of its pack for a span. Its part is 0, which no file's is.
func (j *joined) Value() []byte {
	if j.pack == 0 || isNamed(j.key[0]) {
		return j.value
	}
	var at segment.Address
	j.err = cmp.Or(j.err, record.Decode(j.value, &at))
	at.File.Span = j.pack
	return record.Encode(at)
}

func (j *joined) takeFromDisk(found bool) {
	j.key, j.value, j.pack, j.err = nil, nil, 0, cmp.Or(j.err, j.disk.Error())
	if found {
		j.key, j.value = j.disk.Key(), j.disk.Value()
	}
}

// isAboveArchive reports whether the cursor is past all of the archive's keys in its list.
// Two kinds of key stay on the disk among those: gaps, and the keys of notices that had expired before they could be packed.
func (j *joined) isAboveArchive() bool {
	if j.key == nil || j.pack > 0 {
		return false
	} else if j.key[0] == byApp {
		return !reaches(j.floor.Tops, j.key)
	}
	return !isGap(j.key, j.value)
}

// otherRanks returns where a contract's second list begins, or nil for any other table.
func (j *joined) otherRanks() []byte {
	if j.lower[0] != byContract {
		return nil
	}
	name, _ := splitKey(j.lower)
	return append(name, unpositioned)
}

func (j *joined) SeekGE(key []byte) bool {
	key = higher(key, j.lower)
	j.takeFromDisk(j.disk.SeekGE(key))
	if !j.lowerTo(key) {
		j.lowerToNextList(key)
	}
	return j.Valid()
}

func (j *joined) Next() bool {
	j.before = append(j.before[:0], j.key...)
	if !j.isAboveArchive() {
		return j.SeekGE(append(j.before, 0))
	}
	j.takeFromDisk(j.disk.Next())
	j.lowerToNextList(j.before)
	return j.Valid()
}

func (j *joined) lowerToNextList(from []byte) {
	if next := j.otherRanks(); bytes.Compare(from, next) < 0 {
		j.lowerTo(next)
	}
}

// lowerTo moves to the archive's first key from this one on in the same list, if that comes before the disk's.
func (j *joined) lowerTo(from []byte) bool {
	below := j.upper
	if j.key != nil {
		below = j.key
	}
	if bytes.Compare(from, below) >= 0 || !reaches(j.floor.Tops, from) {
		return false
	}
	key, value, pack := j.list(from).from(from)
	if key == nil || bytes.Compare(key, below) >= 0 {
		return false
	}
	j.key, j.value, j.pack = key, value, pack
	return true
}

func (j *joined) SeekLT(key []byte) bool {
	if bytes.Compare(key, j.upper) > 0 {
		key = j.upper
	}
	j.takeFromDisk(j.disk.SeekLT(key))
	return j.raise(key)
}

func (j *joined) Prev() bool {
	j.before = append(j.before[:0], j.key...)
	if j.pack > 0 {
		return j.SeekLT(j.before)
	}
	j.takeFromDisk(j.disk.Prev())
	return j.raise(j.before)
}

// raise moves to the archive's last key below this one, if that comes after the disk's.
func (j *joined) raise(below []byte) bool {
	name, _ := splitKey(j.lower)
	if !bytes.HasPrefix(below, name) {
		below = append(name, pastAll...)
	}
	others := j.otherRanks()
	if !j.raiseInList(below) && others != nil && bytes.Compare(below, others) >= 0 {
		j.raiseInList(append(append(name, unpositioned-1), pastAll...))
	}
	return j.Valid()
}

func (j *joined) raiseInList(below []byte) (settled bool) {
	if bytes.Compare(j.key, below) >= 0 || bytes.Compare(j.lower, below) >= 0 {
		return true
	} else if sameList(j.key, below) && j.isAboveArchive() {
		return true
	}
	key, value, pack := j.list(below).below(below)
	if bytes.Compare(key, j.key) <= 0 || bytes.Compare(key, j.lower) < 0 {
		return false
	}
	j.key, j.value, j.pack = key, value, pack
	return true
}

func (j *joined) list(key []byte) *packedList {
	if l := &j.packed; l.err == nil && !sameList(l.name, key) {
		*l = packedList{store: j.store, name: appendList(nil, key), at: -1}
		l.packs, l.err = j.store.packsWith(l.name)
	}
	return &j.packed
}

// A packedList is the archive's part of one list.
type packedList struct {
	store *Store
	name  []byte
	packs []uint32
	at    int          // the one of those that was read last, or -1
	rows  archive.Rows // from there
	err   error
}

// from returns its first row from a key on, and that row's pack.
func (l *packedList) from(key []byte) (found, value []byte, pack uint64) {
	return l.row(l.search(key, max(l.at, 0)), key, 0)
}

// below returns its last row below a key.
func (l *packedList) below(key []byte) (found, value []byte, pack uint64) {
	guess := l.at
	if guess < 0 {
		guess = len(l.packs) - 1
	}
	i := l.search(key, guess)
	if found, value, pack = l.row(i, key, -1); found != nil {
		return found, value, pack
	}
	return l.row(i-1, key, -1)
}

// row returns what lies at some distance from a key's place in one of the packs, if that is of this list.
func (l *packedList) row(i int, key []byte, distance int) (found, value []byte, pack uint64) {
	if i < 0 || i >= len(l.packs) || l.err != nil {
		return nil, nil, 0
	}
	pack = uint64(l.packs[i])
	if place := l.rows.Seek(key); i != l.at || place == 0 || place == l.rows.Len() {
		var p *archive.Pack
		if p, l.err = l.store.packToRead(pack); l.err != nil {
			return nil, nil, 0
		}
		l.at = i
		l.rows, l.err = l.store.Archive.Around(p, key)
	}
	found, value = l.rows.At(l.rows.Seek(key) + distance)
	if !sameList(l.name, found) {
		return nil, nil, 0
	}
	return found, value, pack
}

// search returns the first of the packs that has a key of the list from this one on. Each look
// may be a read of the archive, so it tries the likeliest and a neighbour before it halves the rest.
func (l *packedList) search(key []byte, guess int) int {
	place := l.rows.Seek(key)
	previous, _ := l.rows.At(place - 1)
	if next, _ := l.rows.At(place); sameList(l.name, previous) && sameList(l.name, next) {
		return l.at
	}
	low, high := 0, len(l.packs)
	if key[0] != byContract { // The tops of the others rise from pack to pack.
		low = sort.Search(high, func(i int) bool {
			p, err := l.store.pack(uint64(l.packs[i]))
			l.err = cmp.Or(l.err, err)
			return err != nil || reaches(p.Tops, key)
		})
		guess = low
	}
	const guesses = 2
	for look := 0; low < high; look++ {
		i := min(max(guess, low), high-1)
		if look >= guesses {
			i = (low + high) / 2
		}
		if found, _, _ := l.row(i, key, 0); found != nil {
			high = i
		} else {
			low = i + 1
		}
	}
	return low
}

func (s *Store) packToRead(number uint64) (*archive.Pack, error) {
	if !s.forClients || s.Archive == nil {
		return nil, ErrArchived
	}
	return s.pack(number)
}

// read returns a frame's payload, which the caller must not change.
func (s *Store) read(at segment.Address) ([]byte, error) {
	if at.File.Part > 0 {
		return s.segments.Read(s.reader, at)
	}
	p, err := s.packToRead(at.File.Span)
	if err != nil {
		return nil, err
	}
	return s.Archive.Item(p, archive.Stream(at.File.Series), at.Offset)
}
