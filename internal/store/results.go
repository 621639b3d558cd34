package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store/ids"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// A Location says where a question ended, and which request asked it.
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
	// Record and Parts are the vote record's head and hearings, for Write. They are stored apart: see [Store.Record].
	Record []byte        `cbor:"-"`
	Parts  []record.Part `cbor:"-"`
	// These are also only for Write, which indexes by them.
	Owner    string `cbor:"-"`
	Asker    string `cbor:"-"`
	Contract string `cbor:"-"`
	Rank     uint64 `cbor:"-"`
	Gap      bool   `cbor:"-"` // it has a position and is undetermined, so it may have ended before those ahead of it
	// Digest may be the statement's leaf, which spares Write a hash.
	Digest record.Digest `cbor:"-"`

	Facts sums.Facts `cbor:"-"`
}

// NewResult returns a result as Write takes it, but for its vote record.
func NewResult(r *record.Result, seq, height uint64, leaf int, statement []byte) Result {
	return Result{
		Location: Location{Seq: seq, Height: height, Request: r.Request}, ID: r.Question, Leaf: leaf, Statement: statement,
		Owner: r.Owner, Asker: r.Asked.App, Contract: r.Contract, Rank: r.Rank(seq), Gap: r.Position > 0 && !r.Final,
		Facts: sums.FactsOf(seq, r),
	}
}

// indexed returns its value in the index of ids.
func (r *Result) indexed() ids.Value {
	leaf := r.Digest
	if leaf == (record.Digest{}) {
		leaf = seal.Leaf(r.Statement)
	}
	return ids.NewValue(r.Location.Seq, r.Location.Request, leaf)
}

// Find returns the result of a question, if it has ended.
func (s *Store) Find(id record.QuestionID) (_ Result, found bool, _ error) {
	values, err := s.Locate(id)
	if err != nil || values[0].Seq() == 0 {
		return Result{}, false, err
	}
	result, err := s.Result(values[0].Seq())
	if err == nil && result.ID != id {
		err = s.Fail(durable.Corruptf("result %d is indexed under another id", result.Location.Seq))
	}
	return result, err == nil, err
}

// Locate returns what the index of ids has for each question, or zero for one that has not ended. It reads no result.
func (s *Store) Locate(questions ...record.QuestionID) ([]ids.Value, error) {
	if !s.using.TryRLock() {
		return nil, ErrClosed
	}
	defer s.using.RUnlock()
	s.indexing.RLock()
	defer s.indexing.RUnlock()
	values, err := s.ids.Find(questions...)
	return values, cmp.Or(s.Fail(err), s.Err()) // After any failure a write may be missing, so "not found" would be a guess.
}

// EachID visits the index's results up to a seq, in no order. It stops at visit's error, which does not fail the store.
func (s *Store) EachID(through uint64, visit func(record.QuestionID, ids.Value) error) error {
	var stopped error
	err := s.ids.Each(func(id record.QuestionID, v ids.Value) error {
		if v.Seq() <= through {
			stopped = visit(id, v)
		}
		return stopped
	})
	if stopped != nil {
		return stopped
	}
	return s.Fail(err)
}

// SumIDs reads the whole index, and sums the results up to a seq. It calls rest now and then, and stops at its error.
func (s *Store) SumIDs(through uint64, rest func() error) (sum ids.Sum, _ error) {
	const betweenRests = 256
	err := s.EachID(through, func(id record.QuestionID, v ids.Value) error {
		sum.Add(id, v)
		if sum.Count%betweenRests == 0 {
			return rest()
		}
		return nil
	})
	return sum, err
}

// LastOfOwners returns the seq of each owner's last result, up to a given one.
func (s *Store) LastOfOwners(through uint64) (map[string]uint64, error) {
	onDisk, diskErr := s.namesAfter([]byte{byOwner})
	archived, err := s.namesAfter([]byte{packsOf, byOwner})
	last := map[string]uint64{}
	for _, owner := range slices.Concat(onDisk, archived) {
		err = cmp.Or(err, s.OfOwner(owner, through+1, func(seq uint64) bool { last[owner] = seq; return false }))
	}
	return last, cmp.Or(diskErr, err)
}

// namesAfter returns each name that follows a prefix in the keys on the disk.
func (s *Store) namesAfter(prefix []byte) (names []string, err error) {
	err = s.onDisk(&pebble.IterOptions{LowerBound: prefix}, func(it *pebble.Iterator) error {
		for more := it.First(); more && bytes.HasPrefix(it.Key(), prefix); {
			end := len(prefix) + 1 + int(it.Key()[len(prefix)])
			names = append(names, string(it.Key()[len(prefix)+1:end]))
			more = it.SeekGE(append(bytes.Clone(it.Key()[:end]), pastAll...))
		}
		return nil
	})
	return names, err
}

// Result returns the result with a sequence number that the store gave out.
func (s *Store) Result(seq uint64) (Result, error) {
	result, err := s.ResultAfter(seq - 1)
	if err == nil && result.Location.Seq != seq {
		err = s.Fail(durable.Corruptf("result %d is indexed, but missing", seq))
	}
	return result, err
}

// ResultAfter returns the result that follows a sequence number, which must not be the last.
func (s *Store) ResultAfter(seq uint64) (next Result, err error) {
	err = s.After(seq, func(result Result) bool {
		next = result
		return false
	})
	if err == nil && next.Location.Seq == 0 {
		err = s.Fail(durable.Corruptf("the result after %d is missing", seq))
	}
	return next, err
}

// After visits the results that follow seq in the order of ending, for as long
// as visit returns true.
func (s *Store) After(seq uint64, visit func(Result) bool) error {
	return s.span(results, seq, func(it cursor) error {
		for more := it.SeekGE(append(numberKey(results, seq), 0)); more; more = it.Next() {
			_, rows, err := s.rows(it.Value())
			if err != nil {
				return err
			}
			rows = slices.DeleteFunc(rows, func(r row) bool { return r.number <= seq })
			if more, err := visitRows(rows, visit); !more {
				return err
			}
		}
		return nil
	})
}

// Among visits the results with some rising sequence numbers, and reads no frame twice. It passes over a number that none has.
func (s *Store) Among(seqs []uint64, visit func(Result) bool) error {
	return s.span(results, 0, func(it cursor) error {
		for len(seqs) > 0 && it.SeekGE(numberKey(results, seqs[0])) {
			_, rows, err := s.rows(it.Value())
			if err != nil {
				return err
			}
			inFrame, _ := slices.BinarySearch(seqs, lastNumberIn(it.Key())+1)
			rows = slices.DeleteFunc(rows, func(r row) bool { return !slices.Contains(seqs[:inFrame], r.number) })
			if more, err := visitRows(rows, visit); !more {
				return err
			}
			seqs = seqs[inFrame:]
		}
		return nil
	})
}

// Before visits the results that come before seq, newest first, for as long as
// visit returns true.
func (s *Store) Before(seq uint64, visit func(Result) bool) error {
	return s.span(results, 0, func(it cursor) error {
		for more := seekHolder(it, numberKey(results, seq)); more; more = it.Prev() {
			_, rows, err := s.rows(it.Value())
			if err != nil {
				return err
			}
			rows = slices.DeleteFunc(rows, func(r row) bool { return r.number >= seq })
			slices.Reverse(rows)
			if more, err := visitRows(rows, visit); !more {
				return err
			}
		}
		return nil
	})
}

// seekHolder is for keys that each stand for a run of numbers, and end in its last. It goes to the highest that may hold one below key's.
func seekHolder(it cursor, key []byte) bool {
	if it.SeekGE(key) {
		return true
	}
	return it.Error() == nil && it.Last() // Seeking again would forget an error.
}

func visitRows(rows []row, visit func(Result) bool) (more bool, _ error) {
	for _, r := range rows {
		var result Result
		if err := record.Decode(r.bytes, &result); err != nil || !visit(result) {
			return false, durable.Corrupt(err)
		}
	}
	return true, nil
}

// named lends an iterator over the keys of one name in a table.
func (s *Store) named(table byte, name string, use func(cursor) error) error {
	return s.iterate(&pebble.IterOptions{LowerBound: nameKey(table, name, 0), UpperBound: append(nameKey(table, name, math.MaxUint64), 0)}, use)
}

// OfOwner visits the sequence numbers below seq of the results on one owner's
// contracts, newest first, for as long as visit returns true.
func (s *Store) OfOwner(owner string, seq uint64, visit func(seq uint64) bool) error {
	return s.named(byOwner, owner, func(it cursor) error {
		for more := seekHolder(it, nameKey(byOwner, owner, seq)); more; more = it.Prev() {
			for _, owned := range slices.Backward(seqsIn(it.Value())) {
				if owned < seq && !visit(owned) {
					return nil
				}
			}
		}
		return nil
	})
}

// NextOfOwner returns the first sequence number above seq of a result on one owner's contracts, or 0.
func (s *Store) NextOfOwner(owner string, seq uint64) (next uint64, err error) {
	err = s.named(byOwner, owner, func(it cursor) error {
		if it.SeekGE(append(nameKey(byOwner, owner, seq), 0)) {
			owned := seqsIn(it.Value())
			i, _ := slices.BinarySearch(owned, seq+1)
			next = owned[i]
		}
		return nil
	})
	return next, err
}

// SeqsOfApp returns the first so many sequence numbers above seq of the results on an application's contracts, and of what it asked. A few others may be among them.
func (s *Store) SeqsOfApp(app string, seq uint64, most int) ([]uint64, error) {
	var owned, asked []uint64
	errOwned := s.named(byOwner, app, func(it cursor) error {
		for more := it.SeekGE(append(nameKey(byOwner, app, seq), 0)); more && len(owned) < most; more = it.Next() {
			owned = append(owned, slices.DeleteFunc(seqsIn(it.Value()), func(own uint64) bool { return own <= seq })...)
		}
		return nil
	})
	errAsked := s.named(byApp, app, func(it cursor) error {
		for more := it.SeekGE(nameKey(byApp, app, seq)); more && len(asked) < most; more = it.Next() {
			asked = append(asked, 1+lastNumberIn(it.Key()))
		}
		return nil
	})
	seqs := slices.Compact(slices.Sorted(slices.Values(append(owned, asked...))))
	return seqs[:min(len(seqs), most)], cmp.Or(errOwned, errAsked)
}

// NextOfApp returns a sequence number such that no event of an application lies between result seq and the last
// result below that number, or 0 if none follows seq. Its events are the results and notices on its contracts, and of what it asked.
func (s *Store) NextOfApp(app string, seq uint64) (next uint64, err error) {
	if next, err = s.NextOfOwner(app, seq); err != nil {
		return 0, err
	}
	_, err = s.seek(nameKey(byApp, app, seq), nameKey(byApp, app, cmp.Or(next, math.MaxUint64)), func(key, _ []byte) error {
		next = 1 + lastNumberIn(key)
		return nil
	})
	return next, err
}

// OnContract visits a contract's results whose [record.Result.Rank] is above
// the given one, in that order, for as long as visit returns true.
func (s *Store) OnContract(contract string, rank uint64, visit func(Result) bool) error {
	return s.named(byContract, contract, func(it cursor) error {
		it.SeekGE(nameKey(byContract, contract, max(rank, rank+1))) // If the disk has this very key, the archive is not asked.
		return s.visitListed(it, it.Next, visit)
	})
}

// DownContract is [Store.OnContract] the other way: downward, from below the given rank.
func (s *Store) DownContract(contract string, rank uint64, visit func(Result) bool) error {
	return s.named(byContract, contract, func(it cursor) error {
		it.SeekLT(nameKey(byContract, contract, rank))
		return s.visitListed(it, it.Prev, visit)
	})
}

func (s *Store) visitListed(it cursor, step func() bool, visit func(Result) bool) error {
	for more := it.Valid(); more; more = step() {
		seq, _ := binary.Uvarint(it.Value())
		if result, err := s.Result(seq); err != nil || !visit(result) {
			return err
		}
	}
	return nil
}
