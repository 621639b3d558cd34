package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
	"github.com/tallyhall/tallyhall/internal/store/segment"
)

// frameTables are those whose keys find frames.
var frameTables = []byte{notices, levels, results, seals, votes}

// ReadAll holds every key on the disk, and every frame that one finds, to its checksum.
// It calls rest now and then, and stops at its error.
func (s *Store) ReadAll(rest func() error) error {
	return s.readKeys([]byte{0}, nil, func([]byte, segment.File) bool { return true }, rest)
}

func (s *Store) readKeys(from, below []byte, isWanted func(key []byte, in segment.File) bool, rest func() error) (err error) {
	for from != nil && err == nil {
		if from, err = s.readSome(from, below, isWanted); err == nil {
			err = rest()
		}
	}
	return err
}

// readSome returns the key to go on from, or nil.
func (s *Store) readSome(from, below []byte, isWanted func(key []byte, in segment.File) bool) (next []byte, err error) {
	const betweenRests, frameCost = 8192, 128 // in keys
	err = s.onDisk(&pebble.IterOptions{LowerBound: from, UpperBound: below}, func(it *pebble.Iterator) error {
		for read, more := 0, it.First(); more; read, more = read+1, it.Next() {
			if read >= betweenRests {
				next = bytes.Clone(it.Key())
				return nil
			} else if !slices.Contains(frameTables, it.Key()[0]) {
				continue
			}
			var at segment.Address
			err := record.Decode(it.Value(), &at)
			if err == nil && isWanted(it.Key(), at.File) {
				read, err = read+frameCost, s.segments.Check(s.reader, at)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return next, err
}

// Changes are the files in a store's directory that are new, altered or gone since a check found it sound. Only
// files that are written once count. They are named as in "segments/results-00000000-1.seg".
type Changes []string

func (c Changes) within(dir string) (names []string) {
	for _, name := range c {
		if path.Dir(name) == dir {
			names = append(names, path.Base(name))
		}
	}
	return names
}

// ReadChanged is [Store.ReadAll] for some changes, in a store that is still. It also reads the index's changed tables.
// It returns how many ids those have, and in order the heights that have anything in a changed segment.
func (s *Store) ReadChanged(ctx context.Context, changes Changes) (ids uint64, heights []uint64, err error) {
	for _, name := range changes.within(databaseDir) {
		err = cmp.Or(err, s.Fail(s.readTable(ctx, s.fs.PathJoin(s.dir, databaseDir, name))))
	}
	changed := map[segment.File]bool{}
	for _, name := range changes.within(segmentsDir) {
		file, ok := segment.ParseName(name)
		changed[file] = ok
	}
	isChanged := func(key []byte, in segment.File) bool {
		if changed[in] && key[0] != results && key[0] != notices { // Results lie beside their level, and notices need only their checksums.
			heights = append(heights, numberIn(key))
		}
		return changed[in]
	}
	for _, table := range frameTables {
		err = cmp.Or(err, s.readKeys([]byte{table}, []byte{table + 1}, isChanged, ctx.Err))
	}
	slices.Sort(heights)
	ids, idsErr := s.ids.ReadTables(changes.within(idsDir))
	return ids, slices.Compact(heights), cmp.Or(err, s.Fail(idsErr))
}

// readTable passes over one that is gone. If the database needed that, it would not have opened.
func (s *Store) readTable(ctx context.Context, path string) error {
	file, err := s.fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := pebblefs.Options(s.fs, s.dir, s.Fail)
	options.EnsureDefaults()
	table, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(durable.Corrupt(err), readable.Close())
	}
	return cmp.Or(durable.Corrupt(table.ValidateBlockChecksums()), table.Close())
}

// CheckIndexed fails the store unless some results of one block, as [NewResult] makes them, are found by id, by contract and by owner.
func (s *Store) CheckIndexed(some []Result) error {
	isMissing := func(seq uint64) error { return s.Fail(durable.Corruptf("result %d is missing from an index", seq)) }
	owned := map[string][]uint64{}
	for i := range some {
		r, byRank := &some[i], uint64(0)
		byID, idErr := s.Locate(r.ID)
		_, err := s.get(nameKey(byContract, r.Contract, r.Rank), func(value []byte) error {
			byRank, _ = binary.Uvarint(value)
			return nil
		})
		if err := cmp.Or(idErr, err); err != nil {
			return err
		} else if byID[0] != r.indexed() || byRank != r.Location.Seq {
			return isMissing(r.Location.Seq)
		}
		owned[r.Owner] = append(owned[r.Owner], r.Location.Seq)
	}
	for owner, seqs := range owned {
		err := s.OfOwner(owner, seqs[len(seqs)-1]+1, func(seq uint64) bool {
			if seq == seqs[len(seqs)-1] {
				seqs = seqs[:len(seqs)-1]
			}
			return len(seqs) > 0 && seq > seqs[len(seqs)-1]
		})
		if err != nil {
			return err
		} else if len(seqs) > 0 {
			return isMissing(seqs[len(seqs)-1])
		}
	}
	return nil
}
