package hall_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"iter"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/twin"
	"github.com/tallyhall/tallyhall/internal/record"
)

// -twin-always is off since it takes several times as long. Turn it on after a change to what is saved or cached: see journal/restored-halls.md.
var twinAlways = flag.Bool("twin-always", false, "give each block a twin, even on a stage that is alone, unless that is large")

// apply gives a block to the hall, which does ahead all that a node's would, and then to a twin if the block has one.
func (s *stage) apply(block hall.Block) hall.Effects {
	rehearsed, second := block, s.twinFor(block)
	if block.Height%3 == 0 {
		s.rehearseInVain(block)
	}
	if block.Height%5 == 0 && second != nil {
		s.rehearseInVain(s.rivalOf(block))
	}
	if block.Height%4 > 0 {
		rehearsed.Read()
		defer rehearsed.Votes.Release()
		s.hall.Rehearse(rehearsed.Votes, kernel.InTurn)
	}
	if second == nil {
		return s.hall.Apply(rehearsed)
	}
	if block.Height%2 == 0 {
		twin.ReadAhead(s.hall, block, kernel.InTurn)
	}
	effects := s.hall.Apply(rehearsed)
	s.check(second.Apply(block, effects))
	if second != s.twin {
		s.check(second.Compare())
	}
	return effects
}

func (s *stage) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// twinFor returns the stage's own twin, or else one that has just been restored, or nil. That lasts one block, since a test may reach into the hall before the next.
func (s *stage) twinFor(block hall.Block) *twin.Twin {
	if s.twin != nil || s.alone && !s.isSpotChecked(block) {
		return s.twin
	}
	snapshot := snapshotOf(s.hall)
	if !s.alone {
		s.encodeLate(snapshot)
	}
	return s.newTwin(snapshot)
}

func (s *stage) newTwin(snapshot []byte) *twin.Twin {
	second, err := twin.Of(s.hall, snapshot, s.host(), sealOf)
	s.check(err)
	return second
}

// isSpotChecked picks some blocks of a stage that is alone, by a chance that is the same in each run.
// They get rarer as it goes on. None is empty, or of a stage that is large or is being measured.
func (s *stage) isSpotChecked(block hall.Block) bool {
	const mostOpen, firstGap = 64, 16
	if _, isTest := s.t.(*testing.T); !isTest || s.unverified || len(block.Batches) == 0 || s.hall.Open() > mostOpen {
		return false
	}
	roll := record.Hash("spot check", []byte(s.t.Name()), record.Number(block.Height))
	if !*twinAlways && binary.BigEndian.Uint64(roll[:])%(firstGap<<s.spotChecks) > 0 {
		return false
	}
	s.spotChecks++
	return true
}

// rivalOf returns a proposal that lacks some of a block's batches, and has those of the next.
func (s *stage) rivalOf(block hall.Block) hall.Block {
	block.Batches = slices.Clone(block.Batches[len(block.Batches)/3:])
	for _, batch := range s.coming[0] {
		block.Batches = append(block.Batches, record.Verified{Batch: &batch})
	}
	return block
}

type lateSnapshot struct {
	want   []byte
	frozen iter.Seq[[]byte]
}

// encodeLate freezes the hall, and encodes what it froze three blocks ago, as a node's checkpoints do.
func (s *stage) encodeLate(now []byte) {
	s.late = append(s.late, lateSnapshot{now, s.hall.Freeze()})
	if len(s.late) <= 3 {
		return
	}
	if !bytes.Equal(bytes.Join(slices.Collect(s.late[0].frozen), nil), s.late[0].want) {
		s.t.Fatalf("by height %d, a snapshot had changed before it was encoded", s.hall.Now().Height)
	}
	s.late = s.late[1:]
}
