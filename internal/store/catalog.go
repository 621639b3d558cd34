package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// ErrArchived means that only the archive has what was asked for. Only [Store.ForClients] reads that, so no block can wait for it.
var ErrArchived = errors.New("that part of history is in the archive")

// cachedPacks are kept decoded, since one search of a list asks for many.
const cachedPacks = 4096

// packedTables are those whose keys move to the archive. A pack's Tops are in this order.
const packedTables = string(byApp) + string(byContract) + string(notices) + string(levels) + string(byOwner) + string(results) + string(seals) + string(votes)

// A floor is where the history on this disk begins.
//
// Invariant: the archive has all history up to here, in the catalog's first so many packs. Of that the disk keeps the index of ids,
// which is all that the hall needs; the last level and its seal; and which packs each list has keys in.
// The floor is below the checkpoint, so the hall applies no block up to here. It is not above the hole.
type floor struct {
	_                    struct{} `cbor:",toarray"`
	Packs, Height, Ended uint64
	Tops                 [][]byte // of all those packs
}

func (f *floor) above(p *archive.Pack) *floor {
	next := &floor{Packs: f.Packs + 1, Height: p.Last, Ended: p.Total.Ended, Tops: slices.Clone(p.Tops)}
	for i, top := range f.Tops {
		next.Tops[i] = higher(top, next.Tops[i])
	}
	return next
}

func higher(a, b []byte) []byte {
	if bytes.Compare(a, b) > 0 {
		return a
	}
	return b
}

// openBounds reads the floor and the hole.
func (s *Store) openBounds() error {
	f, hole := new(floor), new(Hole)
	s.floor.Store(f)
	s.hole.Store(hole)
	_, floorErr := s.get([]byte{floorKey}, func(value []byte) error { return record.Decode(bytes.Clone(value), f) })
	_, err := s.get([]byte{holeKey}, func(value []byte) error { return record.Decode(value, hole) })
	return cmp.Or(floorErr, err)
}

// Floor returns the last height that has left this disk for the archive, or 0.
func (s *Store) Floor() uint64 { return s.floor.Load().Height }

// Dropped returns the seq of the last result that has, or 0.
func (s *Store) Dropped() uint64 { return s.floor.Load().Ended }

// DroppedPacks returns those whose history has left this disk, oldest first. The caller must not change them.
func (s *Store) DroppedPacks() (packs []*archive.Pack, err error) {
	packs = make([]*archive.Pack, s.floor.Load().Packs)
	for i := 0; i < len(packs) && err == nil; i++ {
		packs[i], err = s.pack(uint64(i + 1))
	}
	return packs, err
}

// Copied returns the last height that the archive has, or 0.
func (s *Store) Copied() (uint64, error) {
	_, p, err := s.lastPack()
	return p.Last, err
}

// pack returns one from the catalog. They are numbered from 1, and pack 0 stands for the genesis.
// Those up to the floor never change, and the caller must not change them. Any other may be forgotten, so only a [Mover] may ask for it.
func (s *Store) pack(number uint64) (*archive.Pack, error) {
	if p, ok := s.dropped.Get(number); ok {
		return p, nil
	}
	p, isDropped := new(archive.Pack), number <= s.floor.Load().Packs
	found, err := s.get(numberKey(catalog, number), func(value []byte) error { return record.Decode(bytes.Clone(value), p) })
	if err == nil && !found && number > 0 {
		err = s.Fail(durable.Corruptf("pack %d is missing from the catalog", number))
	} else if err == nil && isDropped {
		s.dropped.Add(number, p)
	}
	return p, err
}

func (s *Store) lastPack() (number uint64, p *archive.Pack, err error) {
	p = new(archive.Pack)
	err = s.span(catalog, 0, func(it cursor) error {
		if !it.Last() {
			return nil
		}
		number = numberIn(it.Key())
		return record.Decode(bytes.Clone(it.Value()), p)
	})
	return number, p, err
}

func isNamed(table byte) bool { return table == byApp || table == byContract || table == byOwner }

// splitKey parts a key's table and name from its numbers.
func splitKey(key []byte) (name, numbers []byte) {
	n := 1
	if isNamed(key[0]) {
		n += 1 + int(key[1])
	}
	return key[:n:n], key[n:]
}

// reaches reports whether packs with these tops may have a key from this one on.
func reaches(tops [][]byte, key []byte) bool {
	_, numbers := splitKey(key)
	return bytes.Compare(tops[strings.IndexByte(packedTables, key[0])], numbers) >= 0
}

// pastAll follows all the numbers of a key.
const pastAll = "\xff\xff\xff\xff\xff\xff\xff\xff\xff"

// unpositioned begins the ranks that are not positions.
const unpositioned = 0x80

// appendList names a key's list: keys that are made in rising order, so that those of one pack all come before those of the next.
// That is a table, or one name in it. A contract has two, of its positions and of its other ranks. Its gaps are in neither.
func appendList(to, key []byte) []byte {
	name, numbers := splitKey(key)
	to = append(to, name...)
	if key[0] == byContract {
		return append(to, numbers[0]&unpositioned)
	}
	return to
}

func sameList(a, b []byte) bool {
	if a == nil || b == nil {
		return false
	}
	name, numbers := splitKey(a)
	if !bytes.HasPrefix(b, name) {
		return false
	}
	return a[0] != byContract || (numbers[0]^b[len(name)])&unpositioned == 0
}

// packedGaps goes before a gap's key in a pack, where it is only for a store that adopts that.
const packedGaps = 'x'

// isGap reports whether a row is of a [Result.Gap]. Those stay on the disk.
func isGap(key, value []byte) bool {
	_, size := binary.Uvarint(value)
	return key[0] == byContract && size < len(value)
}

// eachListRow lends what a pack with these keys adds to each row of packsOf. A row's key has a list's name and the
// high half of some packs' numbers, and its value their low halves. It grows by Pebble's merge, which appends.
func eachListRow(keys archive.Rows, pack uint64, add func(row, value []byte)) {
	number := binary.BigEndian.AppendUint32(nil, uint32(pack))
	var last, row []byte
	for i := range keys.Len() {
		if key, _ := keys.At(i); key[0] != packedGaps && !sameList(last, key) {
			last, row = key, append(appendList(append(row[:0], packsOf), key), number[:2]...)
			add(row, number[2:])
		}
	}
}

// packsWith returns the packs below the floor that have keys of a list, in order.
func (s *Store) packsWith(list []byte) (packs []uint32, err error) {
	from := append([]byte{packsOf}, list...)
	err = s.iterate(&pebble.IterOptions{LowerBound: from, UpperBound: append(slices.Clip(from), math.MaxUint8)}, func(it cursor) error {
		for more := it.First(); more; more = it.Next() {
			high := uint32(binary.BigEndian.Uint16(it.Key()[len(from):])) << 16
			for low := range slices.Chunk(it.Value(), 2) {
				packs = append(packs, high|uint32(binary.BigEndian.Uint16(low)))
			}
		}
		return nil
	})
	return packs, err
}
