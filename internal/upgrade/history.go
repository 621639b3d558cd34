package upgrade

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// Formats 1 and 4 kept all history in one database, whose keys are a table and big-endian numbers. Its other tables follow from these.
const (
	oldNotices = 'e' // results before a block, its height → its notices
	oldLacking = 'g' // height → nothing
	oldLevels  = 'l' // height → level
	oldResults = 'r' // seq → result
	oldSeals   = 's' // height → signature
	oldVotes   = 'v' // height, leaf → the cuts in a vote record, and what is left of it
	oldParts   = 'w' // era, id → what was cut out

	oldEraHeights = 256
)

type oldCut struct {
	_    struct{} `cbor:",toarray"`
	At   int      // in the whole record
	Part [16]byte
}

// An oldHistory is a copy of that database. Every sealed byte is carried over as it is, so all proofs stay the same.
type oldHistory struct {
	db     *pebble.DB
	ctx    context.Context
	format int
}

func oldKey(table byte, numbers ...uint64) []byte {
	key := []byte{table}
	for _, n := range numbers {
		key = append(key, record.Number(n)...)
	}
	return key
}

// convertHistory writes the history in dir to a store that has none. It calls counted for each result.
func convertHistory(ctx context.Context, format int, dir string, to *store.Store, counted func()) error {
	options := pebblefs.Options(vfs.Default, dir, to.Fail)
	options.DisableAutomaticCompactions = true
	db, err := pebble.Open(dir, options)
	if err != nil {
		return fmt.Errorf("open the old results: %w", err)
	}
	old := oldHistory{db, ctx, format}
	var ended uint64
	err = old.each(oldKey(oldLevels), oldKey(oldLevels+1), func(height uint64, value []byte) error {
		block, err := old.block(height, value, ended, counted)
		if err != nil {
			return fmt.Errorf("the old results of block %d: %w", height, err)
		}
		ended = block.Level.Total.Ended
		return to.Write(block)
	})
	if err == nil {
		err = old.each(oldKey(oldNotices), oldKey(oldNotices+1), func(_ uint64, value []byte) error {
			var block store.Block
			if err := record.Decode(value, &block.Notices); err != nil {
				return fmt.Errorf("the old events: %w", err)
			}
			return to.Write(block)
		})
	}
	return cmp.Or(err, db.Close(), to.Flush())
}

func (old oldHistory) block(height uint64, level []byte, after uint64, counted func()) (b store.Block, err error) {
	if level, err = legacy.Level(old.format, level); err != nil {
		return b, err
	}
	b.Level, err = store.DecodeLevel(height, level)
	signature, sealErr := old.get(oldKey(oldSeals, height))
	lack, lackErr := old.get(oldKey(oldLacking, height))
	if err := cmp.Or(err, sealErr, lackErr); err != nil {
		return b, err
	}
	b.Lacking = lack != nil
	if signature != nil {
		b.Seals = map[uint64][]byte{height: signature}
	}
	err = old.each(oldKey(oldResults, after+1), oldKey(oldResults, b.Level.Total.Ended+1), func(seq uint64, value []byte) error {
		var was store.Result
		var sealed record.Statement
		if record.Decode(value, &was) != nil || record.Decode(was.Statement, &sealed) != nil || sealed.Result == nil {
			return fmt.Errorf("result %d is damaged", seq)
		}
		whole, err := old.record(height, was.Leaf)
		if err != nil {
			return err
		} else if whole != nil && !sealed.Result.Covers(whole) {
			return fmt.Errorf("the vote record of result %d is not the one that was sealed", seq)
		}
		result := store.NewResult(sealed.Result, seq, height, was.Leaf, was.Statement)
		result.Record = whole
		b.Results = append(b.Results, result)
		counted()
		return nil
	})
	return b, err
}

var errCuts = errors.New("a vote record lacks a part")

// record returns nil for one that has expired.
func (old oldHistory) record(height uint64, leaf int) (whole []byte, _ error) {
	stored, err := old.get(oldKey(oldVotes, height, uint64(leaf)))
	if stored == nil {
		return nil, err
	}
	var cuts []oldCut
	if whole, err = record.DecodeFirst(stored, &cuts); err != nil {
		return nil, err
	}
	for _, cut := range cuts {
		part, err := old.get(append(oldKey(oldParts, height/oldEraHeights), cut.Part[:]...))
		if part == nil || cut.At < 0 || cut.At > len(whole) {
			return nil, cmp.Or(err, errCuts)
		}
		whole = slices.Insert(whole, cut.At, part...)
	}
	return whole, nil
}

// get returns nil only if the key is absent.
func (old oldHistory) get(key []byte) ([]byte, error) {
	value, lent, err := old.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer lent.Close()
	return append([]byte{}, value...), nil
}

// each visits the first number and the value of each key in a range.
func (old oldHistory) each(from, below []byte, visit func(number uint64, value []byte) error) error {
	it, err := old.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: below})
	if err != nil {
		return err
	}
	for more := it.First(); more && err == nil; more = it.Next() {
		err = cmp.Or(visit(binary.BigEndian.Uint64(it.Key()[1:]), it.Value()), old.ctx.Err())
	}
	return cmp.Or(err, it.Close())
}
