package shelf

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A row without a value has been deleted.
type row struct{ key, value []byte }

// A Layer is what changed between two checkpoints.
type Layer struct {
	rowSet
	order order
	bytes uint64

	summed chan struct{} // closed once the rest is known
	sorted []entry       // all its rows
	mark   mark
	err    error
}

// rowBytes is the memory that a row takes beside its key and value.
const rowBytes = 120

// batchRowBytes is the most that it takes beside those in a batch: a kind, two lengths and a checksum.
const batchRowBytes = 1 + 2*binary.MaxVarintLen32 + checksumBytes

func newLayer() *Layer {
	l := &Layer{summed: make(chan struct{})}
	l.order.begin(&l.rowSet)
	return l
}

func (l *Layer) set(key, value []byte) {
	hash := hashOf(key)
	if r := l.find(key, hash); r != nil {
		l.bytes, r.value = l.bytes+uint64(len(value))-uint64(len(r.value)), value
		return
	}
	l.add(key, value, hash)
	l.bytes += uint64(rowBytes + len(key) + len(value))
	l.order.expect(l.entry(len(l.rows) - 1))
}

func find(layers []*Layer, key []byte) (value []byte, changed bool) {
	hash := hashOf(key)
	for _, l := range layers {
		if r := l.find(key, hash); r != nil {
			return r.value, true
		}
	}
	return nil, false
}

// Cut ends the present layer at a checkpoint's height, and returns it at once. It is for the writer.
func (s *Shelf) Cut(height uint64) *Layer {
	s.relaying.Lock()
	defer s.relaying.Unlock()
	layers := *s.layers.Load()
	next := newLayer()
	next.resize(layers[0].Rows()) // It will probably be as large, and the hall would stand still each time that it grew.
	s.layers.Store(new(slices.Concat([]*Layer{next}, layers)))
	l, below, before := layers[0], layers[1:], s.mark.Load()
	s.users.Go(func() {
		defer close(l.summed)
		l.sorted = l.sort()
		if len(below) > 0 {
			<-below[0].summed
			before = &below[0].mark
		}
		l.mark = *before
		l.mark.Height = height
		l.err = s.Fail(s.sumUp(l, below))
	})
	return l
}

// A shelf that is too large for the system's cache has many reads under way while it is summed: one for each so many bytes.
const bytesForASummer, mostSummers = 512 << 20, 16

// sumUp takes out of the sum each row that a layer replaces, and puts in its own.
func (s *Shelf) sumUp(l *Layer, below []*Layer) error {
	return s.sumUpBy(int(min(1+l.mark.Bytes/bytesForASummer, mostSummers)), l, below)
}

// sumUpBy deals out short runs of rows, since the slow ones lie together.
func (s *Shelf) sumUpBy(summers int, l *Layer, below []*Layer) error {
	const runRows = 1024
	changes, errs := make([]mark, summers), make([]error, summers)
	var all sync.WaitGroup
	for i := range summers {
		all.Go(func() {
			for from := i * runRows; from < len(l.sorted) && errs[i] == nil; from += summers * runRows {
				errs[i] = s.sumRun(&changes[i], l, l.sorted[from:min(from+runRows, len(l.sorted))], below)
			}
		})
	}
	all.Wait()
	for i := range changes {
		l.mark.Bytes += changes[i].Bytes
		l.mark.Sum.Join(&changes[i].Sum)
	}
	return cmp.Or(errs...)
}

func (s *Shelf) sumRun(change *mark, l *Layer, run []entry, below []*Layer) error {
	it, err := s.iterate(s.db, firstKey, nil)
	if err != nil {
		return err
	}
	for i := 0; i < len(run) && err == nil; i++ {
		r := l.rows[run[i].place]
		old, changed := find(below, r.key)
		if !changed && s.mayHave(r.key) {
			old, err = seek(it, r.key)
		}
		if !bytes.Equal(old, r.value) {
			change.remove(row{r.key, old})
			change.add(r)
		}
	}
	return cmp.Or(err, it.Close())
}

// Summary returns that of the whole shelf, as it was when the layer was cut. It waits
// until that is known. After an error the keeper has failed.
func (l *Layer) Summary() (Summary, error) {
	<-l.summed
	return l.mark.summary(), l.err
}

// Rows counts those that were changed or deleted in it.
func (l *Layer) Rows() int { return len(l.rows) }

// Height returns that at which the layer was cut.
func (l *Layer) Height() uint64 {
	<-l.summed
	return l.mark.Height
}

// Save makes a layer durable with all those below it, or none of them. Only one
// may run at a time, and only on a layer that is newer than the disk.
func (s *Shelf) Save(l *Layer) error {
	if _, err := l.Summary(); err != nil {
		return err
	}
	layers := *s.layers.Load()
	layers = layers[slices.Index(layers, l):]
	var size uint64
	for _, saved := range layers {
		size += saved.bytes - uint64(saved.Rows())*(rowBytes-batchRowBytes)
	}
	batch := s.db.NewBatchWithSize(int(size) + markBytes)
	defer batch.Close()
	for i, saved := range layers {
		for _, e := range saved.sorted {
			r := saved.rows[e.place]
			if _, replaced := find(layers[:i], r.key); !replaced {
				s.expect(r)
				write(batch, r)
			}
		}
	}
	if err := s.commit(batch, &l.mark); err != nil {
		return err
	}
	s.relaying.Lock()
	layers = *s.layers.Load()
	s.layers.Store(new(slices.Clone(layers[:slices.Index(layers, l)])))
	s.relaying.Unlock()
	return s.Fail(s.refilter())
}

func write(batch *pebble.Batch, r row) {
	if r.value == nil {
		_ = batch.Delete(r.key, nil) // only a batch with an index can fail
		return
	}
	op := batch.SetDeferred(len(r.key), len(r.value)+checksumBytes)
	copy(op.Key, r.key)
	r.appendChecked(op.Value[:0])
	_ = op.Finish()
}
