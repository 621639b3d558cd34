package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// So many full packs are read and summed at once, or more small ones, each of which counts as some results at least.
const packsAtOnce, leastWeight = 6, packResults / 4

// Adopt raises the floor over packs that follow it, and reads of them only the ids and keys. The hall must apply no more
// blocks, and start again from a checkpoint above them. The sum is that of the store's own checkpoint.
//
// The index of ids and the contracts' lists of packs follow the floor, and a crash may leave them behind.
// Nothing may be written until Adopt has made the store [Store.Indexed] again.
func (s *Store) Adopt(ctx context.Context, packs []*archive.Pack, sum IDSum) error {
	behind, err := s.unindexed()
	held, heldErr := s.LastApplied()
	sum, sumErr := s.adoptedSum(sum)
	if err := cmp.Or(err, heldErr, sumErr); err != nil || len(behind)+len(packs) == 0 {
		return err
	} else if err := s.forgetFrom(s.floor.Load().Packs + 1); err != nil {
		return err
	}
	s.ids.ExpectMany(true)
	summed, lists := sum.Through, contractLists{store: s, through: s.floor.Load().Packs - uint64(len(behind)), rows: map[string]*[]byte{}}
	err = readAhead(ctx, append(behind, packs...), func(ctx context.Context, p *archive.Pack) (index packIndex, err error) {
		if p.After < held && !slices.Contains(behind, p) {
			if err := s.Archive.Verify(ctx, p); err != nil {
				return index, err
			}
		}
		index, err = s.readIndex(ctx, p)
		index.sum = new(IDSum)
		index.eachID(func(id record.QuestionID, _ record.Digest, seq uint64) {
			if seq > summed {
				index.sum.Add(id, seq)
			}
		})
		return index, err
	}, func(index packIndex) error {
		sum.merge(index.sum)
		index.sum = &sum
		if index.pack.Last > s.Floor() {
			if err := s.adoptNext(index, index.pack.After <= held); err != nil {
				return err
			}
		}
		before := s.ids.Last()
		index.eachID(s.ids.Add)
		return cmp.Or(lists.add(index.keys), s.ids.Save(before-min(before, packsAtOnce*packResults))) // or they would pile up in memory
	})
	return cmp.Or(lists.write(), s.ids.Save(s.ids.Last()), s.indexRest(), s.removeArchived(), err)
}

// adoptNext refuses a pack of another history than the floor's. A recovery uses heights again, so those alone do not show that.
// One that the checkpoint covers is dropped as by a [Mover], since a hall that can still start must find the store indexed.
func (s *Store) adoptNext(index packIndex, held bool) error {
	previous, packErr := s.pack(s.floor.Load().Packs)
	first, err := DecodeLevel(0, index.first)
	if err := cmp.Or(packErr, err); err != nil {
		return err
	} else if !first.follows(previous) {
		return fmt.Errorf("the packs before and after block %d are of two histories", previous.Last)
	}
	if checkpoint, _ := s.Shelf.Saved(); index.pack.Last <= checkpoint {
		index.sum = nil
		if err := s.ids.Save(index.pack.Total.Ended); err != nil {
			return err
		}
	}
	return s.raiseFloor(index, held)
}

// contractLists gathers what many packs add to their contracts' rows of packsOf. The database would take longer over that than all else does.
type contractLists struct {
	store   *Store
	through uint64 // the last pack in it
	rows    map[string]*[]byte
	bytes   int
}

// add takes the next pack's keys.
func (c *contractLists) add(keys archive.Rows) error {
	const rowBytes, mostBytes = 80, 256 << 20
	c.through++
	if from := c.store.unlistedFrom.Load(); from == 0 || c.through < from {
		return nil
	}
	eachListRow(keys, c.through, func(table byte, key, value []byte) {
		if table != byContract {
			return
		}
		row := c.rows[string(key)]
		if row == nil {
			row = new([]byte)
			c.rows[string(key)], c.bytes = row, c.bytes+rowBytes+len(key)
		}
		*row, c.bytes = append(*row, value...), c.bytes+len(value)
	})
	if c.bytes < mostBytes {
		return nil
	}
	return c.write()
}

func (c *contractLists) write() error {
	s, next := c.store, c.through+1
	if from := s.unlistedFrom.Load(); from == 0 || next <= from {
		return nil
	} else if next > s.floor.Load().Packs {
		next = 0
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	err := batch.Set([]byte{unlisted}, record.Number(next), nil)
	for key, row := range c.rows {
		err = cmp.Or(err, batch.Merge([]byte(key), *row, nil))
	}
	clear(c.rows)
	c.bytes = 0
	defer s.unlistedFrom.Store(next)
	return s.Fail(cmp.Or(err, batch.Commit(pebble.NoSync)))
}

func (index *packIndex) eachID(visit func(record.QuestionID, record.Digest, uint64)) {
	for _, item := range index.ids {
		for b := range slices.Chunk(item, packedIDBytes) {
			visit(record.QuestionID(b), record.Digest(b[idBytes:]), binary.BigEndian.Uint64(b[idBytes+digestBytes:]))
		}
	}
}

// readAhead reads several packs at once, and takes them in order until one fails.
func readAhead(ctx context.Context, packs []*archive.Pack, read func(context.Context, *archive.Pack) (packIndex, error), take func(packIndex) error) error {
	type reading struct {
		weight int64
		result func() (packIndex, error)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	room, queue := semaphore.NewWeighted(packsAtOnce*packResults), make(chan reading, packsAtOnce*packResults/leastWeight)
	workers.Go(func() {
		defer close(queue)
		var ended uint64
		for _, p := range packs {
			r := reading{int64(min(max(p.Total.Ended-ended, leastWeight), packResults)), sync.OnceValues(func() (packIndex, error) { return read(ctx, p) })}
			if room.Acquire(ctx, r.weight) != nil {
				return
			}
			workers.Go(func() { _, _ = r.result() }) // It is asked for again below.
			queue <- r
			ended = p.Total.Ended
		}
	})
	for r := range queue {
		index, err := r.result()
		if err != nil {
			return err
		} else if err := take(index); err != nil {
			return err
		}
		room.Release(r.weight)
	}
	return ctx.Err()
}

// Indexed reports whether the ids and the lists of packs reach up to the floor.
func (s *Store) Indexed() bool { return s.ids.Last() >= s.Dropped() && s.unlistedFrom.Load() == 0 }

// unindexed returns the packs below the floor that they lack.
func (s *Store) unindexed() (packs []*archive.Pack, _ error) {
	for number := s.floor.Load().Packs; ; number-- {
		p, err := s.pack(number)
		isIndexed := p.Total.Ended <= s.ids.Last() && number < cmp.Or(s.unlistedFrom.Load(), number+1)
		if err != nil || isIndexed {
			slices.Reverse(packs)
			return packs, err
		}
		packs = append(packs, p)
	}
}

// adoptedSum returns the sum of all ids up to the last pack that was adopted, or another if that reaches further.
func (s *Store) adoptedSum(other IDSum) (sum IDSum, err error) {
	_, err = s.get([]byte{adopted}, func(value []byte) error { return record.Decode(value, &sum) })
	if sum.Through <= other.Through {
		return other, err
	}
	return sum, err
}

// CheckAdopted holds the ids that have been adopted since the store's own checkpoint to the sum in a later one, and fails the store if they differ.
func (s *Store) CheckAdopted(own, sealed IDSum) error {
	sum, err := s.adoptedSum(own)
	if err != nil || sum == own {
		return err
	}
	err = s.After(sum.Through, func(r Result) bool {
		if r.Location.Seq <= sealed.Through {
			sum.Add(r.ID, r.Location.Seq)
		}
		return r.Location.Seq < sealed.Through
	})
	if err == nil && sum != sealed {
		err = s.Fail(errors.New("the ids in its archive are not those that the network has sealed"))
	}
	return err
}
