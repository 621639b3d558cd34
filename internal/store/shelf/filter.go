package shelf

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
)

// A filter is a Bloom filter that keeps each key in one word. Most lookups are for a key that is not there, such as a
// new question's, and a filter says so in one read of memory. The database takes from 2 to 13 µs. It is safe for concurrent use.
type filter []atomic.Uint64

const (
	keysInAWord = 4       // at which one key in 200 that is not there gets past
	layerKeys   = 1 << 17 // about as many as a busy network saves at once
	mostWords   = 1 << 25 // 256 MB, which 67 million keys call for. With more, more that are not there get past.
)

var filterSeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(filterSeed, key) }

func newFilter(keys int) filter { return make(filter, min(keys/keysInAWord, mostWords)) }

func (f filter) place(hash uint64) (_ *atomic.Uint64, bits uint64) {
	return &f[(hash>>32)*uint64(len(f))>>32], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

func (f filter) add(hash uint64) {
	word, bits := f.place(hash)
	word.Or(bits)
}

func (f filter) mayHave(hash uint64) bool {
	word, bits := f.place(hash)
	return word.Load()&bits == bits
}

// A diskFilter is made by the first save after a start, and again whenever it has filled up.
//
// Invariant: it has each key before the disk does, but for those of the bulky tables.
type diskFilter struct {
	filter
	room int // keys that may be saved before it is made again
}

func (d *disk) mayHave(key []byte) bool {
	f := d.keys.Load()
	return f == nil || f.mayHave(hashOf(key)) || bytes.Compare(key, firstBulky) >= 0
}

// expect must hear of each row that is about to be saved.
func (d *disk) expect(r row) {
	f := d.keys.Load()
	if f == nil || r.value == nil {
		return
	}
	if !d.mayHave(r.key) {
		f.room--
		f.add(hashOf(r.key))
	}
}

// refilter reads the disk's keys, unless its filter has room. It must not run beside a save.
func (d *disk) refilter() error {
	if f := d.keys.Load(); f != nil && f.room > 0 {
		return nil
	}
	keys := 0 // They are counted first, since their hashes would take four times the filter's memory.
	if err := d.eachSmallKey(func([]byte) { keys++ }); err != nil {
		return err
	}
	f := &diskFilter{room: max(keys, layerKeys)}
	f.filter = newFilter(keys + f.room)
	if err := d.eachSmallKey(func(key []byte) { f.add(hashOf(key)) }); err != nil {
		return err
	}
	d.keys.Store(f)
	return nil
}

func (d *disk) eachSmallKey(visit func(key []byte)) error {
	it, err := d.iterate(d.db, firstKey, firstBulky)
	if err != nil {
		return err
	}
	for more := it.First(); more; more = it.Next() {
		visit(it.Key())
	}
	return it.Close()
}
