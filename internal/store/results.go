package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Location is what the index by id knows of an ended question.
type Location struct {
	_       struct{} `cbor:",toarray"`
	Seq     uint64   // its place in the order of ending, from 1
	Height  uint64
	Request record.Digest
}

// A Result is an ended question.
type Result struct {
	_         struct{} `cbor:",toarray"`
	Location  Location
	ID        record.QuestionID
	Leaf      int // the index of its statement under its height's root
	Statement []byte
	// Record is the vote record, for Write. It is stored apart: see [Store.Record].
	Record []byte `cbor:"-"`
	// Shared are the parts of it that other records are likely to have, in order.
	Shared []*Part `cbor:"-"`
	// These are also only for Write, which indexes by them.
	Owner    string `cbor:"-"`
	Asker    string `cbor:"-"`
	Contract string `cbor:"-"`
	Rank     uint64 `cbor:"-"`
}

func idKey(id record.QuestionID) []byte { return append([]byte{byID}, id[:]...) }

func contractKey(contract string, rank uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{byContract, byte(len(contract))}, contract...), rank)
}

func appKey(app string, ended uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{byApp, byte(len(app))}, app...), ended)
}

func ownerKey(owner string, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{byOwner, byte(len(owner))}, owner...), seq)
}

// Locate finds an ended question without reading its record.
func (s *Store) Locate(id record.QuestionID) (location Location, found bool, err error) {
	found, err = s.get(idKey(id), func(value []byte) error { return record.Decode(value, &location) })
	return location, found, err
}

// Result returns the result with a sequence number that the store gave out.
func (s *Store) Result(seq uint64) (result Result, err error) {
	found, err := s.get(numberKey(results, seq), func(value []byte) error { return record.Decode(value, &result) })
	if err == nil && !found {
		err = s.Fail(fmt.Errorf("result %d is indexed, but missing", seq))
	}
	return result, err
}

// NextResult returns the sequence number that follows one, which must not be the last.
func (s *Store) NextResult(seq uint64) (uint64, error) {
	next, err := s.first(results, seq+1)
	if err == nil && next == 0 {
		err = s.Fail(fmt.Errorf("the result after %d is missing", seq))
	}
	return next, err
}

// After visits the results that follow seq in the order of ending, for as long
// as visit returns true.
func (s *Store) After(seq uint64, visit func(Result) bool) error {
	return s.span(results, seq, func(it *pebble.Iterator) error {
		for more := it.SeekGE(append(numberKey(results, seq), 0)); more; more = it.Next() {
			var result Result
			if err := record.Decode(it.Value(), &result); err != nil || !visit(result) {
				return err
			}
		}
		return nil
	})
}

// Before visits the results that come before seq, newest first, for as long as
// visit returns true.
func (s *Store) Before(seq uint64, visit func(Result) bool) error {
	return s.span(results, 0, func(it *pebble.Iterator) error {
		for more := it.SeekLT(numberKey(results, seq)); more; more = it.Prev() {
			var result Result
			if err := record.Decode(it.Value(), &result); err != nil || !visit(result) {
				return err
			}
		}
		return nil
	})
}

// OfOwner visits the sequence numbers below seq of the results on one owner's
// contracts, newest first, for as long as visit returns true.
func (s *Store) OfOwner(owner string, seq uint64, visit func(seq uint64) bool) error {
	return s.iterate(&pebble.IterOptions{LowerBound: ownerKey(owner, 0), UpperBound: ownerKey(owner, seq)}, func(it *pebble.Iterator) error {
		for more := it.Last(); more && visit(binary.BigEndian.Uint64(it.Key()[len(it.Key())-8:])); {
			more = it.Prev()
		}
		return nil
	})
}

// NextOfOwner returns the first sequence number above seq of a result on one owner's contracts, or 0.
func (s *Store) NextOfOwner(owner string, seq uint64) (next uint64, err error) {
	err = s.iterate(&pebble.IterOptions{LowerBound: append(ownerKey(owner, seq), 0), UpperBound: append(ownerKey(owner, math.MaxUint64), 0, 0)}, func(it *pebble.Iterator) error {
		if it.First() {
			next = binary.BigEndian.Uint64(it.Key()[len(it.Key())-8:])
		}
		return nil
	})
	return next, err
}

// NextOfApp returns a sequence number such that no event of an application lies between result seq and the last
// result below that number, or 0 if none follows seq. Its events are the results and notices on its contracts, and of what it asked.
func (s *Store) NextOfApp(app string, seq uint64) (next uint64, err error) {
	if next, err = s.NextOfOwner(app, seq); err != nil {
		return 0, err
	}
	err = s.iterate(&pebble.IterOptions{LowerBound: appKey(app, seq), UpperBound: appKey(app, cmp.Or(next, math.MaxUint64))}, func(it *pebble.Iterator) error {
		if it.First() {
			next = 1 + binary.BigEndian.Uint64(it.Key()[len(it.Key())-8:])
		}
		return nil
	})
	return next, err
}

// OnContract visits a contract's results whose [record.Result.Rank] is above
// the given one, in that order, for as long as visit returns true.
func (s *Store) OnContract(contract string, rank uint64, visit func(Result) bool) error {
	from := contractKey(contract, rank)
	prefix := from[:len(from)-8]
	return s.span(byContract, 0, func(it *pebble.Iterator) error {
		for more := it.SeekGE(append(from, 0)); more && bytes.HasPrefix(it.Key(), prefix); more = it.Next() {
			if result, err := s.Result(binary.BigEndian.Uint64(it.Value())); err != nil || !visit(result) {
				return err
			}
		}
		return nil
	})
}

// DownContract is [Store.OnContract] the other way: downward, from below the given rank.
func (s *Store) DownContract(contract string, rank uint64, visit func(Result) bool) error {
	return s.iterate(&pebble.IterOptions{LowerBound: contractKey(contract, 0), UpperBound: contractKey(contract, rank)}, func(it *pebble.Iterator) error {
		for more := it.Last(); more; more = it.Prev() {
			if result, err := s.Result(binary.BigEndian.Uint64(it.Value())); err != nil || !visit(result) {
				return err
			}
		}
		return nil
	})
}

// LocateAll is a quicker [Store.Locate] for many questions, which it sorts. The
// location of one that is not found is zero.
func (s *Store) LocateAll(ids []record.QuestionID) (map[record.QuestionID]Location, error) {
	slices.SortFunc(ids, func(a, b record.QuestionID) int { return bytes.Compare(a[:], b[:]) })
	locations := make(map[record.QuestionID]Location, len(ids))
	table := pebble.IterOptions{LowerBound: []byte{byID}, UpperBound: []byte{byID + 1}, UseL6Filters: s.deepFilters()}
	err := s.iterate(&table, func(it *pebble.Iterator) (err error) {
		for i := 0; i < len(ids) && err == nil; i++ {
			var location Location
			if it.SeekPrefixGE(idKey(ids[i])) {
				err = record.Decode(it.Value(), &location)
			}
			locations[ids[i]], err = location, cmp.Or(err, it.Error())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return locations, nil
}
