package archive

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Search finds packs by anybody's marks. A mark then shows only where a pack is, so whoever reads it must check it against the seals.
type Search struct {
	archive *Archive
	keys    []ed25519.PublicKey
	marks   map[int][]uint64 // of each key that has been listed, in order
	tried   map[record.Digest]bool
}

// Search looks at the marks of these keys, in this order.
func (a *Archive) Search(keys []ed25519.PublicKey) *Search {
	return &Search{archive: a, keys: keys, marks: map[int][]uint64{}, tried: map[record.Digest]bool{}}
}

// Next returns a pack that has a height, and that it has not returned before, or else nil.
func (s *Search) Next(ctx context.Context, height uint64) (*Pack, error) {
	for i, key := range s.keys {
		marks, err := s.marksOf(ctx, i)
		if err != nil {
			return nil, err
		}
		below, _ := slices.BinarySearch(marks, height)
		if below == 0 {
			continue
		}
		p, err := s.archive.Marked(ctx, key, marks[below-1])
		if err != nil {
			return nil, err
		} else if p == nil || p.Last < height {
			continue
		}
		if whole := record.Hash("pack", record.Encode(p)); !s.tried[whole] {
			s.tried[whole] = true
			return p, nil
		}
	}
	return nil, nil
}

// Skip returns the first height above this one at which some marked pack begins, or 0.
func (s *Search) Skip(height uint64) (next uint64) {
	for _, marks := range s.marks {
		if i, _ := slices.BinarySearch(marks, height); i < len(marks) && (next == 0 || marks[i] < next) {
			next = marks[i] + 1
		}
	}
	return next
}

func (s *Search) marksOf(ctx context.Context, key int) ([]uint64, error) {
	if _, listed := s.marks[key]; !listed {
		marks, err := s.archive.Marks(ctx, s.keys[key])
		if err != nil {
			return nil, err
		}
		s.marks[key] = slices.Sorted(maps.Keys(marks))
	}
	return s.marks[key], nil
}
