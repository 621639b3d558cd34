package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Level is all that one height's seal covers.
type Level struct {
	Height  uint64
	Total   record.Total
	Notices record.Digest // the chain of those since the last sealed height, this one's included
	Leaves  []record.Digest
}

// Summary is the level's second leaf.
func (l Level) Summary() record.Statement {
	summary := record.Statement{Total: &l.Total}
	if l.Notices != (record.Digest{}) {
		summary.Notices = &l.Notices
	}
	return summary
}

const digestBytes = len(record.Digest{})

func (l Level) appendTo(value []byte) []byte {
	value = append(record.AppendEncoded(value, l.Total), l.Notices[:]...)
	for _, leaf := range l.Leaves {
		value = append(value, leaf[:]...)
	}
	return value
}

// DecodeLevel reads a level as it is stored: its total, the chain of its notices, and its leaves.
func DecodeLevel(height uint64, value []byte) (level Level, err error) {
	value, err = record.DecodeFirst(value, &level.Total)
	value = value[copy(level.Notices[:], value):]
	level.Height, level.Leaves = height, make([]record.Digest, len(value)/digestBytes)
	for i := range level.Leaves {
		level.Leaves[i] = record.Digest(value[i*digestBytes:])
	}
	return level, err
}

// ErrNoLevel is no failure of the store: a block that needs no seal has no level.
var ErrNoLevel = errors.New("has no leaves here")

// Level returns the level of a height, or [ErrNoLevel].
func (s *Store) Level(height uint64) (level Level, err error) {
	found, err := s.getFrame(numberKey(levels, height), func(value []byte) (err error) {
		level, err = DecodeLevel(height, value)
		return durable.Corrupt(err)
	})
	if err == nil && !found {
		err = fmt.Errorf("height %d %w", height, ErrNoLevel)
	}
	return level, err
}

// Spotless reports whether the store has a height's level, from a block that was
// written as spotless.
func (s *Store) Spotless(height uint64) (bool, error) {
	return s.get(numberKey(spotless, height), func([]byte) error { return nil })
}

// Seal returns the seal of a height, or nil if it has none yet.
func (s *Store) Seal(height uint64) (signature []byte, err error) {
	_, err = s.getFrame(numberKey(seals, height), func(value []byte) error {
		signature = bytes.Clone(value)
		return nil
	})
	return signature, err
}

// NextSealed returns the first sealed height from this one on, or 0.
func (s *Store) NextSealed(from uint64) (height uint64, err error) { return s.first(seals, from) }

// LastApplied returns the highest height of which anything is stored, or 0.
func (s *Store) LastApplied() (height uint64, err error) { return s.last(levels, math.MaxUint64) }

// LastSealed returns the highest sealed height, or 0. Heights are sealed and
// written in order, so the store lacks nothing below it.
func (s *Store) LastSealed() (height uint64, err error) { return s.last(seals, math.MaxUint64) }

// SealedBefore returns the highest sealed height below this one, or 0.
func (s *Store) SealedBefore(height uint64) (uint64, error) { return s.last(seals, height) }
