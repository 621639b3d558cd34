package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/segment"
)

// A Block is what one height adds.
type Block struct {
	Level   Level             // without leaves if the height is not to be sealed
	Results []Result          // all of one height, by rising seq and leaf
	Seals   map[uint64][]byte // by height
	Notices Notices
	// Spotless says that no signature or share in the block proved false.
	Spotless bool
	// Lacking says that it comes without vote records or notices that are wanted.
	Lacking bool
}

// A frame is read whole, and a larger one compresses better. These end one at the next row.
const resultFrameBytes, recordFrameBytes = 16 << 10, 56 << 10

// Write adds a block, all at once. It can be read as soon as Write returns.
// A block may be written again, but no result before all that precede it.
func (s *Store) Write(b Block) error { return s.write(b, nil) }

// write changes the hole in the same step, if one is given.
func (s *Store) write(b Block, hole *Hole) error {
	if !s.using.TryRLock() {
		return ErrClosed
	}
	defer s.using.RUnlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	w, batch := &s.writer, s.db.NewBatch()
	defer batch.Close()
	w.batch, w.err = batch, nil
	w.add(&b, s.Floor())
	if hole != nil {
		w.set([]byte{holeKey}, record.Encode(hole))
	}
	if err := cmp.Or(w.err, s.segments.Commit()); err != nil {
		return s.Fail(err)
	}

	s.indexing.Lock()
	defer s.indexing.Unlock()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return s.Fail(err)
	}
	for i := range b.Results {
		s.ids.Add(b.Results[i].ID, b.Results[i].indexed())
	}
	return s.sum(b.Results)
}

// A writer turns a block into frames, and the keys that find them. Its buffers serve every block.
type writer struct {
	segments frameSink
	batch    keySink
	err      error

	key, value, payload []byte

	partsFile segment.File
	parts     map[record.Digest]partPlace // that lie in it
}

// These are the segments and the database, or else a pack.
type (
	frameSink interface {
		Next(series segment.Series, height uint64) segment.Address
		Append(segment.Series, segment.Frame) segment.Address
	}
	keySink interface {
		Set(key, value []byte, _ *pebble.WriteOptions) error
	}
)

// add leaves out the seals of heights below the floor, which a replay may bring again.
func (w *writer) add(b *Block, floor uint64) {
	w.addLevel(b)
	w.addResults(b.Results)
	w.addLists(b.Results)
	w.addRecords(b.Results)
	w.addNotices(&b.Notices)
	for _, height := range slices.Sorted(maps.Keys(b.Seals)) {
		if height >= floor {
			w.addFrame(segment.Results, height, numberKey(seals, height), b.Seals[height])
		}
	}
}

func (w *writer) set(key, value []byte) { w.err = cmp.Or(w.err, w.batch.Set(key, value, nil)) }

// addFrame gives the frame the kind of its key's table.
func (w *writer) addFrame(series segment.Series, height uint64, key, payload []byte) {
	w.set(key, record.Encode(w.segments.Append(series, segment.Frame{Kind: key[0], Height: height, Payload: payload})))
}

// endRows makes a frame of the rows in the payload.
func (w *writer) endRows(series segment.Series, height uint64, key []byte) {
	w.addFrame(series, height, key, w.payload)
	w.payload = w.payload[:0]
}

func (w *writer) addLevel(b *Block) {
	height := b.Level.Height
	if len(b.Level.Leaves) == 0 {
		return
	}
	w.value = b.Level.appendTo(w.value[:0])
	w.addFrame(segment.Results, height, numberKey(levels, height), w.value)
	if b.Spotless {
		w.set(numberKey(spotless, height), nil)
	}
	if b.Lacking {
		w.set(numberKey(lacking, height), nil)
	}
}

func (w *writer) addResults(ended []Result) {
	for i := range ended {
		r := &ended[i]
		w.value = record.AppendEncoded(w.value[:0], r)
		w.payload = appendRow(w.payload, r.Location.Seq, w.value)
		if len(w.payload) >= resultFrameBytes || i == len(ended)-1 {
			w.endRows(segment.Results, r.Location.Height, numberKey(results, r.Location.Seq))
		}
	}
}

func (w *writer) addLists(ended []Result) {
	owned := map[string][]uint64{}
	for i := range ended {
		r := &ended[i]
		w.key, w.value = appendNameKey(w.key[:0], byContract, r.Contract, r.Rank), binary.AppendUvarint(w.value[:0], r.Location.Seq)
		if r.Gap {
			w.value = append(w.value, 1)
		}
		w.set(w.key, w.value)
		owned[r.Owner] = append(owned[r.Owner], r.Location.Seq)
		if r.Asker != r.Owner {
			w.set(nameKey(byApp, r.Asker, r.Location.Seq-1), nil)
		}
	}
	for owner, seqs := range owned {
		w.value = appendSeqs(w.value[:0], seqs)
		w.set(nameKey(byOwner, owner, seqs[len(seqs)-1]), w.value)
	}
}

func (w *writer) addNotices(n *Notices) {
	if len(n.List) == 0 {
		return
	}
	w.value = n.appendTo(w.value[:0])
	w.addFrame(segment.Records, n.Height, numberKey(notices, n.Ended, n.Height), w.value)
	for app := range n.applications() {
		w.set(nameKey(byApp, app, n.Ended), nil)
	}
}
