package api

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
)

const (
	resultsAtOnce = 32   // read from the store, of which a page may have room for few
	fewResults    = 1000 // are quick to read, wherever they lie
)

// An endedWalk goes through the results that a list may want, newest first.
type endedWalk struct {
	*listing
	before uint64                                   // the seq that they are below
	count  func(*sums.Class, *sums.Sum)             // takes those that are all wanted, without reading them; nil for a list
	visit  func(uint64, *record.Result) (more bool) // With count, it may get the rest of a leaf after it has had enough.

	stoppedAt uint64 // the lowest seq that has been dealt with, if visit has had enough
}

// walkEnded reads one by one the results that the index has yet to take, and finds the others by it.
func (s *server) walkEnded(w *endedWalk) error {
	index := s.backend.Sums()
	if err := s.walkUnindexed(w, index.Through); err != nil || w.stoppedAt > 0 {
		return err
	}
	w.before = min(w.before, index.Through+1)
	seqs, isAll, err := s.candidates(w.listing, index)
	if err != nil {
		return err
	} else if isAll {
		slices.Sort(seqs)
		seqs = slices.DeleteFunc(slices.Compact(seqs), func(seq uint64) bool { return seq >= w.before })
		slices.Reverse(seqs)
		return s.readEach(w, seqs, true)
	}
	var unread error
	err = index.Run(sums.Query{Before: w.before, Class: w.matchEnded, Sum: w.matchEndedSum, Count: w.count, Visit: func(seqs []uint64, done uint64) bool {
		unread = s.readEach(w, seqs, w.count == nil)
		if w.stoppedAt > 0 && w.count != nil {
			w.stoppedAt = done
		}
		return unread == nil && w.stoppedAt == 0
	}})
	return cmp.Or(err, unread)
}

func (s *server) walkUnindexed(w *endedWalk, indexed uint64) error {
	last := s.backend.Health().Ended
	if min(w.before, last+1) <= indexed+1 {
		return nil
	}
	before := w.before
	if last-indexed > fewResults {
		ended, err := s.firstEndedFrom(w.EndedBefore)
		if err != nil {
			return err
		}
		before = min(before, ended)
	}
	return s.backend.Before(w.Owner, before, func(seq uint64, r *record.Result) bool {
		if seq <= indexed || w.tooOld(time.UnixMilli(r.EndedAt)) {
			return false
		} else if !w.visit(seq, r) {
			w.stoppedAt = seq
		}
		return w.stoppedAt == 0
	})
}

// readEach visits the results with some falling seqs.
func (s *server) readEach(w *endedWalk, seqs []uint64, mayStop bool) error {
	for some := range slices.Chunk(seqs, resultsAtOnce) {
		read, rising := map[uint64]*record.Result{}, slices.Sorted(slices.Values(some))
		if err := s.backend.Among(rising, func(seq uint64, r *record.Result) bool { read[seq] = r; return true }); err != nil {
			return err
		}
		for _, seq := range some {
			if r := read[seq]; r != nil && !w.visit(seq, r) {
				w.stoppedAt = seq
			}
			if w.stoppedAt > 0 && mayStop {
				return nil
			}
		}
	}
	return nil
}

// candidates returns, in no order, seqs among which are all of the list's that the index has. It reports false if no key, holder or
// contract leads to so few that one page could pass over them all.
func (s *server) candidates(l *listing, index *sums.View) (seqs []uint64, isAll bool, err error) {
	if l.Key != "" {
		if seqs, isAll, err = s.seqsUnderKey(l, index); err != nil || isAll {
			return seqs, isAll, err
		}
	}
	if record.IsHolder(l.App) {
		if seqs, err = s.backend.SeqsOfApp(l.App, maxScanned); err != nil || len(seqs) < maxScanned {
			return seqs, true, err
		}
	}
	if !l.isFew || l.contract != "" { // A list of one contract comes here only when that has many.
		return nil, false, nil
	}
	seqs = nil
	for _, contract := range l.contracts {
		more, err := s.backend.SeqsOnContract(contract, maxScanned-len(seqs))
		if seqs = append(seqs, more...); err != nil || len(seqs) >= maxScanned {
			return nil, false, err
		}
	}
	return seqs, true, nil
}

func (s *server) seqsUnderKey(l *listing, index *sums.View) (seqs []uint64, isAll bool, err error) {
	if l.App == "" {
		if seqs, isAll, err = index.AskedByHolders(l.Key, maxScanned); !isAll {
			return nil, false, err
		}
	}
	var ids []record.QuestionID
	s.backend.Read(func(h *hall.Hall) { ids = l.idsUnderKey(h) })
	for _, id := range ids {
		ended, err := s.backend.Ended(id, false)
		if err != nil {
			return nil, false, err
		} else if ended != nil {
			seqs = append(seqs, ended.Seq)
		}
	}
	return seqs, true, err
}

// idsUnderKey returns the id that the filter's key would have for each asker that has a name, or that the filter gives.
func (f *Filter) idsUnderKey(h *hall.Hall) (ids []record.QuestionID) {
	askers := []string{f.App}
	if f.App == "" {
		askers = append(h.Books().Applications(), accounts.Watcher)
	}
	for _, asker := range askers {
		ids = append(ids, record.QuestionFor(asker, f.Key))
	}
	return ids
}

// onContract is [Backend.OnContract], but may pass over what a list does not want. It does so if the contract has many results, and the index
// shows that few of them can pass the filter.
func (s *server) onContract(l *listing, rank uint64, downward bool, visit func(rank uint64, r *record.Result) bool) error {
	isRare, err := s.isRareOnBusyContract(l)
	if err != nil {
		return err
	} else if !isRare {
		return s.backend.OnContract(l.contract, rank, downward, visit)
	}
	found := map[uint64]*record.Result{}
	err = s.walkEnded(&endedWalk{listing: l, before: math.MaxUint64, visit: func(seq uint64, r *record.Result) bool {
		if own := r.Rank(seq); r.Contract == l.contract && own != rank && own < rank == downward {
			found[own] = r
		}
		return true
	}})
	ranks := slices.Sorted(maps.Keys(found))
	if downward {
		slices.Reverse(ranks)
	}
	for i := 0; err == nil && i < len(ranks) && visit(ranks[i], found[ranks[i]]); {
		i++
	}
	return err
}

func (s *server) isRareOnBusyContract(l *listing) (bool, error) {
	index := s.backend.Sums()
	if s.backend.Health().Ended > index.Through+fewResults {
		return false, nil
	}
	var count uint64
	if l.Key != "" {
		seqs, isAll, err := index.AskedByHolders(l.Key, fewResults)
		if count = uint64(len(seqs)); !isAll {
			return false, err
		}
	} else if err := index.Run(atMost(l, &count)); err != nil || count > fewResults {
		return false, err
	}
	seqs, err := s.backend.SeqsOnContract(l.contract, int(count)+1)
	return len(seqs) > int(count), err
}

// atMost is a query that counts the results which a list may want, until those are more than few.
func atMost(l *listing, count *uint64) sums.Query {
	return sums.Query{
		Before: math.MaxUint64, Sum: l.matchEndedSum,
		Class: func(c *sums.Class) sums.Match {
			if *count > fewResults || l.matchEnded(c) == sums.None {
				return sums.None
			}
			return sums.All
		},
		Count: func(_ *sums.Class, s *sums.Sum) { *count += s.Count },
		Visit: func(seqs []uint64, _ uint64) bool {
			*count += uint64(len(seqs))
			return *count <= fewResults
		},
	}
}
