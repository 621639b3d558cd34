package hall_test

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// apply gives a block to the hall, and to a twin that has just been restored from its snapshot.
// The twin has rehearsed nothing, and must come to the same state and the same effects.
func (s *stage) apply(block hall.Block) hall.Effects {
	rehearsed := block
	if block.Height%3 == 0 {
		s.rehearseInVain(block)
	}
	if block.Height%5 == 0 && !s.alone {
		s.rehearseInVain(s.rivalOf(block))
	}
	if block.Height%4 > 0 {
		rehearsed.Read()
		defer rehearsed.Votes.Release()
		s.hall.Rehearse(rehearsed.Votes, kernel.InTurn)
	}
	if s.alone {
		return s.hall.Apply(rehearsed)
	}
	before := snapshotOf(s.hall)
	s.encodeLate(before)
	if block.Height%2 == 0 && block.Change == nil {
		s.hall.Books().ReadAhead(block.Batches)
	}
	twin := must(hall.Restore(s.hall.Config(), s.host(), before))
	effects, twins := s.hall.Apply(rehearsed), twin.Apply(block)
	if !bytes.Equal(snapshotOf(twin), snapshotOf(s.hall)) {
		s.t.Fatalf("at height %d, a hall that was restored went another way", block.Height)
	}
	got, want := linesOf(s.hall, effects), linesOf(twin, twins)
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			s.t.Fatalf("at height %d, a hall that was restored had another effect:\n%s\n%s", block.Height, got[i], want[i])
		}
	}
	return effects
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

// linesOf always ends with the notices, so of two that differ neither is the other's beginning.
func linesOf(h *hall.Hall, e hall.Effects) (lines []string) {
	for _, q := range e.Ended {
		_, digest := certificate.Encode(q)
		lines = append(lines, fmt.Sprint("ended ", q.ID, digest))
	}
	for _, r := range e.Replies {
		lines = append(lines, fmt.Sprintf("reply %x %v", record.Encode(r.Receipt()), r.Refusal))
	}
	for _, d := range e.Duties {
		lines = append(lines, fmt.Sprint("duty ", d.Kind, d.To, d.Hearing, d.Subject.Key, d.Subject.Pages, d.LinksDue, d.Relied, d.Hidden, d.Commitment, d.Explain))
	}
	return append(lines, fmt.Sprintf("notices %x %v", record.Hash("", record.Encode(view.AppendNotices(nil, h, e))), e.NeedsSeal))
}
