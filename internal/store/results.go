package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Ref is a result's place in the order of ending: a height, and a leaf of it.
type Ref struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Index  uint32
}

// Last comes after every result.
var Last = Ref{Height: math.MaxUint64, Index: math.MaxUint32}

// A Result is an ended question.
type Result struct {
	_         struct{} `cbor:",toarray"`
	Ref       Ref
	ID        record.QuestionID
	Request   record.Digest
	Contract  string
	Position  uint64 // 0 if it has none
	Statement []byte // the leaf
	Record    []byte // the vote record
}

const refSize = 1 + 8 + 4

func (r Ref) key() []byte {
	return binary.BigEndian.AppendUint32(heightKey(results, r.Height), r.Index)
}

func parseRef(key []byte) Ref {
	return Ref{Height: binary.BigEndian.Uint64(key[1:]), Index: binary.BigEndian.Uint32(key[9:])}
}

func idKey(id record.QuestionID) []byte { return append([]byte{byID}, id[:]...) }

// positionKey ends the name with a byte that UTF-8 never has, so that one
// contract's keys cannot fall among another's.
func positionKey(contract string, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append([]byte{byContract}, contract...), 0xff), position)
}

// Locate finds an ended question, and the digest of the request that asked it.
func (s *Store) Locate(id record.QuestionID) (ref Ref, request record.Digest, found bool, err error) {
	found, err = s.get(idKey(id), func(value []byte) error {
		ref, request = parseRef(value), record.Digest(value[refSize:])
		return nil
	})
	return ref, request, found, err
}

// Result returns the result at a place that the store gave out.
func (s *Store) Result(ref Ref) (result Result, err error) {
	found, err := s.get(ref.key(), func(value []byte) error { return record.Decode(value, &result) })
	if err == nil && !found {
		err = s.failed(fmt.Errorf("result %d of height %d is indexed, but missing", ref.Index, ref.Height))
	}
	return result, err
}

// Before visits the results that ended before ref, newest first, for as long
// as visit returns true.
func (s *Store) Before(ref Ref, visit func(Result) bool) error {
	return s.scan(Ref{}.key(), ref.key(), true, decoded(visit))
}

// From visits the results from ref on, oldest first.
func (s *Store) From(ref Ref, visit func(Result) bool) error {
	return s.scan(ref.key(), Last.key(), false, decoded(visit))
}

// OnContract visits a contract's results from position first to position last,
// which is downward if last is the lower.
func (s *Store) OnContract(contract string, first, last uint64, visit func(Result) bool) error {
	lower, upper := positionKey(contract, min(first, last)), append(positionKey(contract, max(first, last)), 0)
	return s.scan(lower, upper, last < first, func(value []byte) (bool, error) {
		result, err := s.Result(parseRef(value))
		return err == nil && visit(result), err
	})
}

func decoded(visit func(Result) bool) func([]byte) (bool, error) {
	return func(value []byte) (bool, error) {
		var result Result
		err := record.Decode(value, &result)
		return err == nil && visit(result), err
	}
}

func (s *Store) scan(lower, upper []byte, backward bool, visit func(value []byte) (more bool, err error)) error {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return s.failed(err)
	}
	start, step := it.First, it.Next
	if backward {
		start, step = it.Last, it.Prev
	}
	for more := start(); more; more = more && step() {
		var value []byte
		if value, err = it.ValueAndErr(); err != nil {
			break
		}
		more, err = visit(value)
	}
	return s.failed(errors.Join(err, it.Close()))
}
