package store

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// packsAtOnce are read and checked beside each other.
const packsAtOnce = 4

// Adopt fills the hole with packs that follow the floor, and raises the floor over them. It reads every byte of each first, since
// the peers may count on this validator's word that the history is safe. The packs must end below the store's checkpoint.
// It keeps what it has done until one fails.
func (m Mover) Adopt(ctx context.Context, packs []*archive.Pack) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue := make(chan func() (packIndex, error), packsAtOnce-1)
	workers.Go(func() {
		defer close(queue)
		for _, p := range packs {
			read := sync.OnceValues(func() (packIndex, error) { return m.readBack(ctx, p) })
			select {
			case queue <- read:
				workers.Go(func() { _, _ = read() }) // Its result is asked for below.
			case <-ctx.Done():
				return
			}
		}
	})
	var err error
	for read := range queue {
		var index packIndex
		if index, err = read(); err == nil {
			err = m.adoptNext(index)
		}
		if err != nil {
			break
		}
	}
	return cmp.Or(err, ctx.Err(), m.removeArchived())
}

// adoptNext refuses a pack of another history than the store's. A recovery uses heights again, so those alone do not show that.
func (m Mover) adoptNext(index packIndex) error {
	p, number := index.pack, m.floor.Load().Packs+1
	previous, packErr := m.pack(number - 1)
	first, err := DecodeLevel(0, index.first)
	if err := cmp.Or(packErr, err); err != nil {
		return err
	} else if !first.follows(previous) {
		return fmt.Errorf("the packs before and after block %d are of two histories", previous.Last)
	}
	if p.Last >= m.Hole().Last.Height {
		height, nextErr := m.NextSealed(p.Last + 1)
		next, err := m.Level(height)
		if err := cmp.Or(nextErr, err); err != nil {
			return err
		} else if !next.follows(p) {
			return fmt.Errorf("the pack that ends at block %d is of another history", p.Last)
		}
	}
	var held bool
	err = m.keysOnDisk(numberKey(levels, p.After+1), func(key []byte) bool {
		held = numberIn(key) <= p.Last
		return false
	})
	if err := cmp.Or(err, m.forgetFrom(number), m.Fail(m.ids.Save(p.Total.Ended))); err != nil {
		return err
	}
	return m.raiseFloor(index, held)
}

// OpenPack returns a store in memory whose only history is one pack. It checks nothing against the seals,
// and a false pack can make its reads panic, so use it under [Store.Rescue]. The caller must close it.
func OpenPack(ctx context.Context, from *archive.Archive, p *archive.Pack) (*Store, error) {
	s, err := Open(vfs.NewMem(), "pack")
	if err != nil {
		return nil, err
	}
	s.Archive = from
	if err := s.takeOnly(ctx, p); err != nil {
		_ = s.Close() // It is only memory.
		return nil, err
	}
	return s, nil
}

func (s *Store) takeOnly(ctx context.Context, p *archive.Pack) (err error) {
	defer s.Rescue(&err)
	index, err := s.readIndex(ctx, p)
	if err != nil {
		return err
	}
	return s.raiseFloor(index, false)
}
