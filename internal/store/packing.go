package store

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store/archive"
	"github.com/tallyhall/tallyhall/internal/store/segment"
)

// packBytes end a pack at the next height, however few results it has.
const packBytes = 1 << 30

// A packer writes sealed heights again, as frames and keys of a pack. Segments differ from node to node, by
// when each restarted and how it got its history. A pack follows from the history alone, so nodes can share it.
type packer struct {
	store  *Store
	pack   archive.Pack // so far
	file   *archive.Writer
	writer writer
	rows   [][2][]byte
	arena  record.Arena
	parts  map[filePlace]record.Digest // that it has written
}

type filePlace struct {
	segment.File
	partPlace
}

func (p *packer) Next(series segment.Series, _ uint64) segment.Address {
	return segment.Address{File: segment.File{Series: series}, Offset: p.file.Next(archive.Stream(series))}
}

func (p *packer) Append(series segment.Series, f segment.Frame) segment.Address {
	at := p.Next(series, f.Height)
	p.file.Append(archive.Stream(series), f.Payload)
	return at
}

func (p *packer) Set(key, value []byte, _ *pebble.WriteOptions) error {
	if isGap(key, value) {
		key = append([]byte{packedGaps}, key...)
	}
	both := slices.Concat(key, value)
	p.rows = append(p.rows, [2][]byte{both[:len(key)], both[len(key):]})
	return nil
}

// writePack packs the heights that follow another pack, up to a sealed one or until the file is large.
func (s *Store) writePack(ctx context.Context, to io.Writer, previous *archive.Pack, last uint64) (*archive.Pack, error) {
	p := &packer{store: s, file: archive.NewWriter(to), parts: map[filePlace]record.Digest{}}
	p.pack = archive.Pack{After: previous.Last, Last: previous.Last, Root: previous.Root, Total: previous.Total, Tops: make([][]byte, len(packedTables))}
	p.writer = writer{segments: p, batch: p}
	for p.pack.Last < last && p.file.Size() < packBytes {
		if err := cmp.Or(p.addHeight(), ctx.Err()); err != nil {
			return nil, err
		}
	}
	p.file.End(archive.Results)
	p.file.End(archive.Records)
	slices.SortFunc(p.rows, func(a, b [2][]byte) int { return bytes.Compare(a[0], b[0]) })
	for _, r := range slices.CompactFunc(p.rows, func(a, b [2][]byte) bool { return bytes.Equal(a[0], b[0]) }) {
		p.file.Append(archive.Keys, r[0], r[1])
		if table := strings.IndexByte(packedTables, r[0][0]); table >= 0 {
			_, numbers := splitKey(r[0])
			p.pack.Tops[table] = higher(p.pack.Tops[table], numbers)
		}
	}
	p.file.End(archive.Keys)
	var err error
	p.pack.Contents, err = p.file.Finish()
	return new(p.pack), err
}

// addHeight holds the next one to its leaves and to the root before it, so that no damage to the disk outlasts it.
func (p *packer) addHeight() error {
	s, before := p.store, p.pack
	height, err := s.NextSealed(before.Last + 1)
	if err != nil {
		return err
	}
	level, levelErr := s.Level(height)
	signature, sealErr := s.Seal(height)
	if err := cmp.Or(levelErr, sealErr); err != nil {
		return err
	} else if !level.follows(&before) {
		return s.Fail(durable.Corruptf("height %d is not what was sealed after height %d", height, before.Last))
	}
	ended, err := p.resultsOf(level)
	if err != nil {
		return err
	}
	err = s.Notices(before.Total.Ended, before.Last+1, func(n Notices) bool {
		if n.Height <= height {
			p.arena = p.arena[:0]
			n.Encode(&p.arena)
			p.writer.addNotices(&n)
		}
		return n.Height < height
	})
	if err := cmp.Or(err, p.fetchRecords(height, ended)); err != nil {
		return err
	}
	p.writer.add(&Block{Level: level, Results: ended, Seals: map[uint64][]byte{height: signature}}, 0)
	p.pack.Last, p.pack.Root, p.pack.Total = height, seal.NewTree(level.Leaves).Root(), level.Total
	return nil
}

func (l Level) follows(p *archive.Pack) bool {
	return l.Leaves[0] == seal.Leaf(record.Encode(record.Statement{Link: &record.Link{Height: p.Last, Root: p.Root}}))
}

func (p *packer) resultsOf(level Level) (ended []Result, _ error) {
	seq := p.pack.Total.Ended
	if seq == level.Total.Ended {
		return nil, nil
	}
	err := p.store.After(seq, func(r Result) bool {
		var sealed record.Statement
		if r.Leaf >= len(level.Leaves) || level.Leaves[r.Leaf] != seal.Leaf(r.Statement) ||
			record.Decode(r.Statement, &sealed) != nil || sealed.Result == nil || r.Location.Seq != seq+1+sealed.Skipped {
			return false
		}
		seq = r.Location.Seq
		ended = append(ended, NewResult(sealed.Result, seq, level.Height, r.Leaf, r.Statement))
		return seq < level.Total.Ended
	})
	if err == nil && seq != level.Total.Ended {
		err = p.store.Fail(durable.Corruptf("the result after %d is not the one that was sealed", seq))
	}
	return ended, err
}

// fetchRecords gives a height's results their vote records, if the store has those.
func (p *packer) fetchRecords(height uint64, ended []Result) error {
	return p.store.iterate(&pebble.IterOptions{LowerBound: numberKey(votes, height), UpperBound: numberKey(votes, height+1)}, func(it cursor) error {
		for more := it.First(); more; more = it.Next() {
			file, rows, err := p.store.rows(it.Value())
			for _, stored := range rows {
				i, isRecord := slices.BinarySearchFunc(ended, int(stored.number)-1, func(r Result, leaf int) int { return r.Leaf - leaf })
				if isRecord && err == nil {
					err = p.fetchRecord(&ended[i], file, stored.bytes)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *packer) fetchRecord(r *Result, file segment.File, stored []byte) (err error) {
	r.Record, err = p.store.eachPart(file, stored, func(place partPlace, part []byte) {
		digest, known := p.parts[filePlace{file, place}]
		if !known {
			digest = record.Hash("part", part)
			p.parts[filePlace{file, place}] = digest
		}
		r.Parts = append(r.Parts, record.Part{Digest: digest, Bytes: part})
	})
	return err
}
