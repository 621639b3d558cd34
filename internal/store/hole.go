package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/archive"
	"github.com/tallyhall/tallyhall/internal/store/ids"
)

// ErrNotFetched means that what was asked for may lie in the store's [Hole].
var ErrNotFetched = errors.New("it has yet to fetch that part of history")

// IsElsewhere reports whether an error says only that some history is not on this disk. The store is sound.
func IsElsewhere(err error) bool {
	return errors.Is(err, ErrNotFetched) || errors.Is(err, ErrArchived) || errors.Is(err, archive.ErrUnavailable)
}

// An Edge is a sealed height, or the genesis, and the total there.
type Edge struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Total  record.Total
}

// A Hole is history that a store has leapt over, so that its node could vote sooner. It is filled from below.
//
// Invariant: the store has all history up to After, and all above Last. It has the level and the seal of Last, and the ids of
// all results, which is all that the hall needs. A read that could find anything in between fails, and so never says "none".
type Hole struct {
	_           struct{} `cbor:",toarray"`
	After, Last Edge
}

// Exists is false of the zero Hole, and of one that has been filled.
func (h Hole) Exists() bool { return h.Last.Height > h.After.Height }

// Hole returns what the store has yet to fetch.
func (s *Store) Hole() Hole { return *s.hole.Load() }

// ReceiveIDs starts on a peer's index of ids, for [Store.Leap]. The caller must close it.
func (s *Store) ReceiveIDs(sealed ids.Sum) *ids.Arrival { return s.ids.Receive(sealed) }

// Leap goes on from a later sealed height, and leaves a hole below it. The ids must be those of all results up to there.
// A hall that is still applying earlier blocks is not disturbed.
func (s *Store) Leap(to Level, signature []byte, arrival *ids.Arrival) error {
	if err := cmp.Or(arrival.Finish(), s.checkContinued(to, arrival)); err != nil {
		return err
	}
	s.pruning.Lock()
	defer s.pruning.Unlock()
	hole, err := s.holeUpTo(to)
	if err != nil {
		return err
	}
	// The ids are durable first, and a start ignores them until the hole is too.
	if err := s.Fail(arrival.Keep()); err != nil {
		return err
	}
	s.hole.Store(&hole) // before any reader can see past it
	if err := cmp.Or(s.write(Block{Level: to, Seals: map[uint64][]byte{to.Height: signature}}, &hole), s.Flush()); err != nil {
		return err
	}
	return s.Fail(arrival.Adopt())
}

// checkContinued refuses a later history that lacks the store's own last result, as after a recovery that gave it up.
func (s *Store) checkContinued(to Level, arrival *ids.Arrival) (refusal error) {
	err := s.Before(to.Total.Ended+1, func(last Result) bool {
		if v, err := arrival.Find(last.ID); err != nil {
			refusal = s.Fail(err)
		} else if v != last.indexed() {
			refusal = fmt.Errorf("its history does not have this node's result %d", last.Location.Seq)
		}
		return false
	})
	if IsElsewhere(err) {
		return nil
	}
	return cmp.Or(err, refusal)
}

func (s *Store) holeUpTo(last Level) (Hole, error) {
	hole := s.Hole()
	sealed, err := s.LastSealed()
	if err == nil && sealed >= last.Height {
		err = fmt.Errorf("the store has come to height %d already", sealed)
	}
	if !hole.Exists() {
		var after Level
		if err == nil && sealed > 0 {
			after, err = s.Level(sealed)
		}
		hole.After = after.edge()
	}
	hole.Last = last.edge()
	return hole, err
}

func (l Level) edge() Edge { return Edge{Height: l.Height, Total: l.Total} }

// Fill writes the block of the lowest sealed height in the hole, whose notices have been written.
func (s *Store) Fill(b Block) error {
	s.pruning.Lock()
	defer s.pruning.Unlock()
	hole := Hole{After: b.Level.edge(), Last: s.Hole().Last}
	if err := s.write(b, &hole); err != nil {
		return err
	}
	return s.narrow(hole)
}

// narrow lets readers see a hole that has been written. It shows none to be filled until that is durable,
// since an operator who sees the node ready may erase the only other copy.
func (s *Store) narrow(hole Hole) error {
	if s.Hole().Exists() && !hole.Exists() {
		if err := s.Flush(); err != nil {
			return err
		}
	}
	s.hole.Store(&hole)
	return nil
}

// covering returns a hole that has all of this one, and of a later one.
func (h Hole) covering(later Hole) Hole {
	if h.Exists() {
		later.After = h.After
	}
	return later
}

// keysLike returns the range in which keys with the table and name of this one may be missing.
func (h Hole) keysLike(key []byte) (from, below []byte) {
	name, _ := splitKey(key)
	at := func(numbers ...uint64) []byte { return append(bytes.Clone(name), numberKey(0, numbers...)[1:]...) }
	after, last := h.After, h.Last
	switch key[0] {
	case levels, seals:
		return at(after.Height + 1), at(last.Height)
	case votes:
		return at(after.Height + 1), at(last.Height + 1)
	case notices:
		return at(after.Total.Ended, after.Height+1), at(last.Total.Ended, last.Height+1)
	case results, byOwner:
		return at(after.Total.Ended + 1), successor(at(last.Total.Ended))
	case byApp:
		return at(after.Total.Ended), successor(at(last.Total.Ended))
	}
	return name, append(name, pastAll...) // A contract's ranks say nothing of when its results ended.
}

// A wary cursor fails at a step that would pass over keys which may be missing.
type wary struct {
	cursor
	lower, upper []byte // its bounds
	from, below  []byte // of what may be missing
	err          error
}

func (w *wary) Valid() bool  { return w.err == nil && w.cursor.Valid() }
func (w *wary) Error() error { return cmp.Or(w.err, w.cursor.Error()) }
func (w *wary) First() bool  { return w.SeekGE(w.lower) }
func (w *wary) Last() bool   { return w.SeekLT(w.upper) }

func (w *wary) SeekGE(key []byte) bool { return w.wentUp(key, w.cursor.SeekGE(key)) }
func (w *wary) SeekLT(key []byte) bool { return w.wentDown(key, w.cursor.SeekLT(key)) }

func (w *wary) Next() bool {
	from := successor(w.Key())
	return w.wentUp(from, w.cursor.Next())
}

func (w *wary) Prev() bool {
	below := bytes.Clone(w.Key())
	return w.wentDown(below, w.cursor.Prev())
}

func (w *wary) wentUp(from []byte, found bool) bool {
	if found {
		return w.passed(from, w.Key())
	}
	return w.passed(from, w.upper)
}

func (w *wary) wentDown(below []byte, found bool) bool {
	if found {
		return w.passed(successor(w.Key()), below)
	}
	return w.passed(w.lower, below)
}

// passed takes a range in which the cursor met no key.
func (w *wary) passed(from, below []byte) bool {
	from = higher(higher(from, w.lower), w.from)
	if bytes.Compare(from, below) < 0 && bytes.Compare(from, w.upper) < 0 && bytes.Compare(from, w.below) < 0 {
		w.err = ErrNotFetched
	}
	return w.Valid()
}

func successor(key []byte) []byte { return append(bytes.Clone(key), 0) }
