package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/record"
)

// An Entry is what the index by id knows of an ended question.
type Entry struct {
	_       struct{} `cbor:",toarray"`
	Seq     uint64   // its place in the order of ending, from 1
	Height  uint64
	Request record.Digest
}

// A Result is an ended question.
type Result struct {
	_         struct{} `cbor:",toarray"`
	Entry     Entry
	ID        record.QuestionID
	Contract  string
	Position  uint64 // 0 if it has none
	Leaf      int    // the index of its statement under its height's root
	Statement []byte
	Record    []byte // the vote record
}

func idKey(id record.QuestionID) []byte { return append([]byte{byID}, id[:]...) }

// positionKey ends the name with a byte that UTF-8 never has, so that one
// contract's keys cannot fall among another's.
func positionKey(contract string, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append([]byte{byContract}, contract...), 0xff), position)
}

// Locate finds an ended question without reading its record.
func (s *Store) Locate(id record.QuestionID) (entry Entry, found bool, err error) {
	found, err = s.get(idKey(id), func(value []byte) error { return record.Decode(value, &entry) })
	return entry, found, err
}

// Result returns the result with a sequence number that the store gave out.
func (s *Store) Result(seq uint64) (result Result, err error) {
	found, err := s.get(numberKey(results, seq), func(value []byte) error { return record.Decode(value, &result) })
	if err == nil && !found {
		err = s.failed(fmt.Errorf("result %d is indexed, but missing", seq))
	}
	return result, err
}

// After visits the results that follow seq in the order of ending, for as long
// as visit returns true.
func (s *Store) After(seq uint64, visit func(Result) bool) error {
	return s.scan(numberKey(results, seq), numberKey(results, math.MaxUint64), func(value []byte) (bool, error) {
		var result Result
		err := record.Decode(value, &result)
		return err == nil && visit(result), err
	})
}

// OnContract visits a contract's results that follow a position, in order.
func (s *Store) OnContract(contract string, position uint64, visit func(Result) bool) error {
	return s.scan(positionKey(contract, position), positionKey(contract, math.MaxUint64), func(value []byte) (bool, error) {
		result, err := s.Result(binary.BigEndian.Uint64(value))
		return err == nil && visit(result), err
	})
}

// scan visits the values of the keys above after, up to and including last.
func (s *Store) scan(after, last []byte, visit func(value []byte) (more bool, err error)) error {
	if err := s.Err(); err != nil {
		return err
	}
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: append(after, 0), UpperBound: append(last, 0)})
	if err != nil {
		return s.failed(err)
	}
	for more := it.First(); more; more = more && it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err != nil {
			break
		}
		more, err = visit(value)
	}
	return s.failed(errors.Join(err, it.Close()))
}
