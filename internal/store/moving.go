package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store/archive"
	"github.com/tallyhall/tallyhall/internal/store/segment"
)

// A pack ends where the height or the count of results passes a multiple of these: after some
// hours of an idle log, or a minute of the peak. That bounds what a wiped node must get from its peers.
const (
	packHeights = 4 * segment.SpanHeights
	packResults = 1 << 17
	// shortKeep is the least for which those will do. With less, a pack also ends at each multiple of that time.
	shortKeep = 6 * time.Hour

	packFile = "pack.new"
)

// A Mover takes a store's history to its archive. It copies each pack as soon as that is complete, and drops it from
// the disk once it is old. A crash between any two steps leaves something to do again, and nothing to undo.
//
// Copy, Drop and MarkAll must not run beside each other or [Mover.Adopt], and nobody may write heights as old meanwhile.
type Mover struct {
	*Store
	Key  ed25519.PrivateKey // to mark packs with
	Keep time.Duration
}

func (m Mover) public() ed25519.PublicKey { return m.Key.Public().(ed25519.PublicKey) }

// Copy puts the next pack in the archive, if all of it is below a height. The hall must never again apply a block that is.
func (m Mover) Copy(ctx context.Context, below uint64) (copied bool, _ error) {
	number, previous, err := m.lastPack()
	if err != nil {
		return false, err
	}
	if hole := m.Hole(); hole.Exists() {
		below = min(below, hole.After.Height)
	}
	last, err := m.endOfPack(previous.Last, below)
	if err != nil || last == 0 {
		return false, err
	}
	p, err := m.markedBefore(ctx, previous.Last, below)
	if p == nil && err == nil {
		p, err = m.upload(ctx, previous, last)
	}
	if err != nil {
		return false, err
	}
	return true, m.Fail(m.db.Set(numberKey(catalog, number+1), record.Encode(p), pebble.NoSync))
}

// endOfPack returns the last height of the pack that follows one, or 0 if it does not end below another.
func (m Mover) endOfPack(after, below uint64) (last uint64, err error) {
	cellFrom := func(from uint64) (cell [3]uint64) {
		height, nextErr := m.NextSealed(from)
		level, levelErr := m.Level(height)
		err = cmp.Or(err, nextErr, levelErr)
		cell[0], cell[1] = height/packHeights, level.Total.Ended/packResults
		if m.Keep < shortKeep {
			cell[2] = uint64(level.Total.Unix / max(m.Keep, time.Second).Milliseconds())
		}
		return cell
	}
	sealed, err := m.LastSealed()
	below = min(below, sealed)
	if err != nil || below <= after {
		return 0, err
	}
	first := cellFrom(after + 1)
	last = after + uint64(sort.Search(int(below-after), func(i int) bool { return cellFrom(after+1+uint64(i)) != first }))
	if last == below {
		return 0, err
	}
	return last, err
}

// markedBefore returns the pack that this validator made before it lost its disk, if that is sound and of
// this history. It may have votes that peers had dropped by the time that they gave the history back.
func (m Mover) markedBefore(ctx context.Context, after, below uint64) (*archive.Pack, error) {
	p, err := m.Archive.Marked(ctx, m.public(), after)
	if p == nil || p.Last >= below {
		return nil, err
	} else if signature, err := m.Seal(p.Last); signature == nil {
		return nil, err
	} else if level, err := m.Level(p.Last); err != nil || seal.NewTree(level.Leaves).Root() != p.Root {
		return nil, err
	}
	_, err = m.readBack(ctx, p)
	if archive.IsLost(err) || err == errOutgrown {
		return nil, nil
	}
	return p, err
}

var errOutgrown = errors.New("the disk has vote records or notices that their pack lacks")

// readBack checks every byte of a pack, and that the disk has no more of its heights. Peers may have mended those since.
func (m Mover) readBack(ctx context.Context, p *archive.Pack) (packIndex, error) {
	if err := m.Archive.Verify(ctx, p); err != nil {
		return packIndex{}, err
	}
	index, err := m.readIndex(ctx, p)
	if err != nil {
		return index, err
	}
	var outgrown error
	check := func(height uint64, prefix []byte) (more bool) {
		if packed, _ := index.keys.At(index.keys.Seek(prefix)); height > p.After && height <= p.Last && !bytes.HasPrefix(packed, prefix) {
			outgrown = errOutgrown
		}
		return height <= p.Last
	}
	votesErr := m.keysOnDisk(numberKey(votes, p.After), func(key []byte) bool { return check(numberIn(key), numberKey(votes, numberIn(key))) })
	noticesErr := m.keysOnDisk([]byte{notices}, func(key []byte) bool { return check(lastNumberIn(key), key) })
	return index, cmp.Or(votesErr, noticesErr, outgrown)
}

// keysOnDisk lends a table's keys from one on, for as long as visit returns true.
func (s *Store) keysOnDisk(from []byte, visit func(key []byte) bool) error {
	return s.onDisk(&pebble.IterOptions{LowerBound: from, UpperBound: []byte{from[0] + 1}}, func(it *pebble.Iterator) error {
		for more := it.First(); more && visit(it.Key()); {
			more = it.Next()
		}
		return nil
	})
}

func (m Mover) upload(ctx context.Context, previous *archive.Pack, last uint64) (*archive.Pack, error) {
	path := m.fs.PathJoin(m.dir, packFile)
	file, err := m.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer m.fs.Remove(path)
	defer file.Close()
	p, err := m.writePack(ctx, file, previous, last)
	if err != nil {
		return nil, err
	} else if err := m.Archive.Store(ctx, p, file); err != nil {
		return nil, err
	}
	return p, m.Archive.Mark(ctx, m.Key, p)
}

// Drop frees the disk of the oldest pack that it has, if that is old enough, and the archive gives all of it back.
// A pack that the archive has lost or spoilt, or that lacks what the disk has been given since, is first written again.
func (m Mover) Drop(ctx context.Context, now time.Time) (dropped bool, _ error) {
	number := m.floor.Load().Packs + 1
	if copied, _, err := m.lastPack(); err != nil || copied < number {
		return false, err
	}
	p, err := m.pack(number)
	if err != nil || m.IsKept(p, now) {
		return false, err
	}
	index, err := m.readBack(ctx, p)
	if err == errOutgrown {
		return false, m.forgetFrom(number)
	} else if archive.IsLost(err) {
		return false, cmp.Or(m.forgetFrom(number), err)
	} else if err != nil {
		return false, err
	} else if err := cmp.Or(m.keepMark(ctx, p), m.Fail(m.ids.Save(p.Total.Ended))); err != nil {
		return false, err
	} else if err := m.raiseFloor(index, true); err != nil {
		return false, err
	}
	return true, m.removeArchived()
}

// IsKept reports whether a pack is still so young that the disk must have its history too.
func (m Mover) IsKept(p *archive.Pack, now time.Time) bool {
	return p.Total.Unix >= now.Add(-m.Keep).UnixMilli()
}

// forgetFrom takes packs above the floor out of the catalog, so that they are copied again.
func (s *Store) forgetFrom(number uint64) error {
	return s.Fail(s.db.DeleteRange(numberKey(catalog, number), []byte{catalog + 1}, pebble.NoSync))
}

func (m Mover) keepMark(ctx context.Context, p *archive.Pack) error {
	marked, err := m.Archive.Marked(ctx, m.public(), p.After)
	if err != nil {
		return err
	} else if marked != nil && marked.Contents.Sum == p.Contents.Sum {
		return nil
	}
	return m.Archive.Mark(ctx, m.Key, p)
}

// MarkAll marks the packs that were taken on the word of others, or marked with an earlier key.
func (m Mover) MarkAll(ctx context.Context) error {
	marked, listErr := m.Archive.Marks(ctx, m.public())
	count, _, err := m.lastPack()
	err = cmp.Or(listErr, err)
	for number := uint64(1); number <= count && err == nil; number++ {
		var p *archive.Pack
		p, err = m.pack(number)
		if err == nil && !marked[p.After] {
			err = m.Archive.Mark(ctx, m.Key, p)
		}
	}
	return err
}

// Sample checks a little of some pack that the disk no longer has, so that a loss is noticed before a reader meets it.
func (m Mover) Sample(ctx context.Context) error {
	packs := m.floor.Load().Packs
	if packs == 0 {
		return nil
	}
	p, err := m.pack(1 + rand.N(packs))
	if err != nil {
		return err
	} else if err := m.Archive.Sample(ctx, p); err != nil {
		return err
	}
	return m.keepMark(ctx, p)
}

// A packIndex is all that a store needs of a pack to do without its history.
type packIndex struct {
	pack        *archive.Pack
	keys        archive.Rows
	first       []byte // the frame of its first level
	level, seal []byte // the frames of its last height
}

func (s *Store) readIndex(ctx context.Context, p *archive.Pack) (index packIndex, err error) {
	index.pack = p
	if index.keys, err = s.Archive.Index(ctx, p); err != nil {
		return index, err
	}
	for frame, key := range map[*[]byte][]byte{&index.first: {levels}, &index.level: numberKey(levels, p.Last), &index.seal: numberKey(seals, p.Last)} {
		var at segment.Address
		_, address := index.keys.At(index.keys.Seek(key))
		if err := record.Decode(address, &at); err != nil {
			return index, err
		} else if *frame, err = s.Archive.Item(p, archive.Results, at.Offset); err != nil {
			return index, err
		}
	}
	return index, nil
}

// raiseFloor moves it over the next pack, all at once. The disk may have held some of that.
func (s *Store) raiseFloor(index packIndex, held bool) error {
	s.pruning.Lock()
	defer s.pruning.Unlock()
	p, next, batch := index.pack, s.floor.Load().above(index.pack), s.db.NewBatch()
	defer batch.Close()
	// The catalog has the pack before anybody can see the floor above it.
	err := cmp.Or(s.db.Set(numberKey(catalog, next.Packs), record.Encode(p), pebble.NoSync), batch.Set([]byte{floorKey}, record.Encode(next), nil))
	ends := [][]byte{numberKey(results, p.Total.Ended+1), numberKey(notices, p.Total.Ended, p.Last+1)}
	for _, table := range []byte{lacking, spotless, levels, seals, votes} {
		ends = append(ends, numberKey(table, p.Last+1))
	}
	for _, end := range ends {
		err = cmp.Or(err, batch.DeleteRange(end[:1], end, nil))
	}
	hole := s.Hole()
	if hole.After.Height < p.Last {
		hole.After = Edge{Height: p.Last, Total: p.Total}
	}
	eachListRow(index.keys, next.Packs, func(row, value []byte) { err = cmp.Or(err, batch.Merge(row, value, nil)) })
	if err := cmp.Or(err, batch.Set([]byte{holeKey}, record.Encode(hole), nil), moveLists(batch, index.keys, held), s.rewriteLast(batch, index)); err != nil {
		return s.Fail(err)
	}
	s.floor.Store(next) // First, so that whoever misses a key knows to look for it.
	if err := batch.Commit(pebble.NoSync); err != nil {
		return s.Fail(err)
	}
	return s.narrow(hole)
}

func moveLists(batch *pebble.Batch, keys archive.Rows, held bool) (err error) {
	for i := 0; i < keys.Len() && err == nil; i++ {
		key, value := keys.At(i)
		if key[0] == packedGaps {
			err = batch.Set(key[1:], value, nil)
		} else if held && isNamed(key[0]) {
			err = batch.Delete(key, nil)
		}
	}
	return err
}

// rewriteLast keeps the floor's level and seal in a new file, so that the old one can go.
func (s *Store) rewriteLast(batch *pebble.Batch, index packIndex) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	s.segments.Finish()
	w, height := writer{segments: s.segments, batch: batch}, index.pack.Last
	w.addFrame(segment.Results, height, numberKey(levels, height), index.level)
	w.addFrame(segment.Results, height, numberKey(seals, height), index.seal)
	if err := cmp.Or(w.err, s.segments.Commit()); err != nil {
		return s.Fail(err)
	}
	s.segments.Finish()
	return nil
}

// removeArchived deletes the files up to the floor that no key finds, once no crash can bring those keys back.
func (s *Store) removeArchived() error {
	s.pruning.Lock()
	defer s.pruning.Unlock()
	files, err := s.finishSegments()
	span, needed := s.Floor()/segment.SpanHeights, map[segment.File]bool{}
	for _, table := range frameTables {
		err = cmp.Or(err, s.onDisk(&pebble.IterOptions{LowerBound: []byte{table}, UpperBound: []byte{table + 1}}, func(it *pebble.Iterator) error {
			var at segment.Address
			for more := it.First(); more && at.File.Span <= span; more = it.Next() {
				if err := record.Decode(it.Value(), &at); err != nil {
					return err
				}
				needed[at.File] = true
			}
			return nil
		}))
	}
	if err := cmp.Or(err, s.Flush()); err != nil {
		return err
	}
	s.readers.await()
	return s.segments.Remove(slices.DeleteFunc(files, func(f segment.File) bool { return f.Span > span || needed[f] }))
}
