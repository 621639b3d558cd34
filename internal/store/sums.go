package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// summing holds the index of results by class. Its rows follow the results' keys into the database, so no crash leaves it ahead of those.
type summing struct {
	mu    sync.RWMutex // held to replace the index
	index *sums.Index
}

func (s *Store) openSums() (err error) {
	s.summing.index, err = sums.Open(sumRows{s})
	if errors.Is(err, sums.ErrDamaged) {
		return s.dropSums()
	}
	return err
}

// dropSums leaves [Store.CatchUpSums] to build them again.
func (s *Store) dropSums() error {
	if !s.using.TryRLock() {
		return ErrClosed
	}
	defer s.using.RUnlock()
	s.summing.mu.Lock()
	defer s.summing.mu.Unlock()
	if err := s.db.DeleteRange([]byte{sums.Table}, []byte{sums.Table + 1}, pebble.NoSync); err != nil {
		return s.Fail(err)
	}
	index, err := sums.Open(sumRows{s})
	if err == nil {
		s.summing.index = index
	}
	return err
}

// Sums returns the index of results by class. It lacks the newest until [Store.CatchUpSums] has run once after a start, or after a recovery.
func (s *Store) Sums() *sums.View {
	s.summing.mu.RLock()
	defer s.summing.mu.RUnlock()
	return s.summing.index.View()
}

// sum gives the index a block's results, unless it is behind.
func (s *Store) sum(ended []Result) error {
	if len(ended) == 0 {
		return nil
	}
	return s.addToSums(ended[0].Location.Seq-1, len(ended), func(i int) *sums.Facts { return &ended[i].Facts })
}

func (s *Store) addToSums(after uint64, count int, facts func(int) *sums.Facts) error {
	s.summing.mu.RLock()
	err := s.summing.index.Add(after, count, facts)
	s.summing.mu.RUnlock()
	if errors.Is(err, sums.ErrDamaged) {
		return s.dropSums()
	}
	return err
}

// CatchUpSums reads into the index the results that it lacks. That is how an upgraded or an empty disk gets one.
// It calls rest now and then, and stops at its error. If some results are not to be had just now, it fails, and may be called again.
func (s *Store) CatchUpSums(rest func() error) error {
	const atOnce = 1024
	for {
		after := s.Sums().Through
		facts, err := s.factsAfter(after, func(read int, _ uint64) bool { return read < atOnce })
		if err != nil || len(facts) == 0 {
			return err
		}
		if err := s.addToSums(after, len(facts), func(i int) *sums.Facts { return &facts[i] }); err != nil {
			return err
		}
		if err := rest(); err != nil {
			return err
		}
	}
}

// factsAfter reads results for as long as wants does. Each one's statement shows that none before it has been left out.
func (s *Store) factsAfter(seq uint64, wants func(read int, last uint64) bool) (facts []sums.Facts, _ error) {
	var missing error
	err := s.After(seq, func(stored Result) bool {
		var sealed record.Statement
		if record.Decode(stored.Statement, &sealed) != nil || sealed.Result == nil || stored.Location.Seq-sealed.Skipped != seq+1 {
			missing = fmt.Errorf("the result after %d is not here", seq)
			return false
		}
		seq = stored.Location.Seq
		facts = append(facts, sums.FactsOf(seq, sealed.Result))
		return wants(len(facts), seq)
	})
	return facts, errors.Join(err, missing)
}

// CheckSums holds one leaf of the index, drawn at random, to its results. If that is wrong it drops the index, and returns [sums.ErrDamaged].
func (s *Store) CheckSums() error {
	view := s.Sums()
	if view.Leaves() == 0 {
		return nil
	}
	err := view.Check(rand.N(view.Leaves()), func(after, through uint64) ([]sums.Facts, error) {
		return s.factsAfter(after, func(_ int, last uint64) bool { return last < through })
	})
	if errors.Is(err, sums.ErrDamaged) {
		return errors.Join(err, s.dropSums())
	}
	return err
}

// sumRows is the store as a [sums.DB].
type sumRows struct{ *Store }

func (s sumRows) Write(rows []sums.Row) error {
	if !s.using.TryRLock() {
		return ErrClosed
	}
	defer s.using.RUnlock()
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, r := range rows {
		_ = batch.Set(r.Key, r.Value, nil) // Only a batch with an index can fail.
	}
	return s.Fail(batch.Commit(pebble.NoSync))
}

func (s sumRows) Scan(prefix []byte, visit func(sums.Row) bool) error {
	if !s.using.TryRLock() {
		return ErrClosed
	}
	defer s.using.RUnlock()
	if err := s.Err(); err != nil {
		return err
	}
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: above(prefix)})
	if err != nil {
		return s.Fail(err)
	}
	for more := it.First(); more && visit(sums.Row{Key: it.Key(), Value: it.Value()}); {
		more = it.Next()
	}
	return s.Fail(it.Close())
}

// above returns the first key after all that begin with a prefix, whose first byte is not the highest.
func above(prefix []byte) []byte {
	end := append([]byte{}, prefix...)
	for end[len(end)-1]++; end[len(end)-1] == 0; end[len(end)-1]++ {
		end = end[:len(end)-1]
	}
	return end
}

// SeqsOnContract returns those of the first so many of a contract's results, by rank.
func (s *Store) SeqsOnContract(contract string, most int) (seqs []uint64, err error) {
	err = s.named(byContract, contract, func(it cursor) error {
		for more := it.First(); more && len(seqs) < most; more = it.Next() {
			seq, _ := binary.Uvarint(it.Value())
			seqs = append(seqs, seq)
		}
		return nil
	})
	return seqs, err
}

// EndedBy returns the seq of the last result at a height or below, or 0.
func (s *Store) EndedBy(height uint64) (seq uint64, _ error) {
	height, err := s.last(levels, height+1)
	if err != nil || height == 0 {
		return 0, err
	}
	level, err := s.Level(height)
	return level.Total.Ended, err
}
