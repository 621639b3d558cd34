package kernel

import (
	"sync"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Votes are a block's commitments, reveals and excuses, made ready for [Kernel.Take]. They come by validator, and
// are sorted by hearing, since most of the cost of one is fetching its hearing from memory.
//
// Reading them needs nothing of a kernel, so it may run beside one, and any number of blocks ahead.
type Votes struct {
	batches     []record.Verified
	rows        []vote
	rehearsedBy *Kernel

	sorted, spare []source
}

type voteKind uint8

const (
	revealing voteKind = iota
	committing
	excusing
)

// A source says where in its block a vote is.
type source struct {
	hearing      record.HearingID
	batch, index uint32 // the index is among the batch's records of its kind
	row          uint32 // among the block's votes
	kind         voteKind
}

// A vote has all that the kernel usually needs of a record, and no pointers.
type vote struct {
	source
	from    record.Validator
	hasMore bool // its record has an explanation, a hint or articles, or is too long for hidden

	hidden     shortHidden
	commitment record.Commitment

	salt   record.Salt
	read   record.Sources
	tokens record.Tokens

	// A rehearsal finds these.
	isSeated bool
	seat     uint16
	place    uint16 // among its hearing's votes, from 1, if it is a reveal that counts
}

var idleVotes = sync.Pool{New: func() any { return new(Votes) }}

// ReadVotes gathers those of a block's batches, which must not change until the votes are released.
func ReadVotes(batches []record.Verified) *Votes {
	all := 0
	for _, b := range batches {
		all += len(b.Reveals) + len(b.Commits) + len(b.Excuses)
	}
	vs := idleVotes.Get().(*Votes)
	if all > cap(vs.rows) {
		room := all + all/2 // Blocks differ in size.
		vs.rows, vs.sorted, vs.spare = make([]vote, room), make([]source, room), make([]source, room)
	}
	vs.batches, vs.rows, vs.sorted, vs.spare = batches, vs.rows[:all], vs.sorted[:0], vs.spare[:all]
	for n, b := range batches {
		for i := range b.Reveals {
			vs.sorted = append(vs.sorted, source{b.Reveals[i].Hearing, uint32(n), uint32(i), uint32(len(vs.sorted)), revealing})
		}
		for i := range b.Commits {
			vs.sorted = append(vs.sorted, source{b.Commits[i].Hearing, uint32(n), uint32(i), uint32(len(vs.sorted)), committing})
		}
		for i := range b.Excuses {
			vs.sorted = append(vs.sorted, source{b.Excuses[i].Hearing, uint32(n), uint32(i), uint32(len(vs.sorted)), excusing})
		}
	}
	vs.sort()
	for row, s := range vs.sorted {
		vs.spare[s.row] = s
		vs.spare[s.row].row = uint32(row)
	}
	for _, s := range vs.spare { // To write all over memory is quicker than to read all over it.
		vs.fill(&vs.rows[s.row], s)
	}
	return vs
}

// Release lets the votes' memory serve another block. They must not be used again.
func (vs *Votes) Release() {
	if vs != nil {
		vs.batches, vs.rehearsedBy = nil, nil
		idleVotes.Put(vs)
	}
}

// sort is a radix sort, which keeps the votes of one hearing in their order. It skips the bytes in which no two hearings differ.
func (vs *Votes) sort() {
	var differing record.HearingID
	for _, s := range vs.sorted {
		differing |= s.hearing ^ vs.sorted[0].hearing
	}
	for shift := 0; differing>>shift != 0; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		var next [256]int
		for _, s := range vs.sorted {
			next[byte(s.hearing>>shift)]++
		}
		before := 0
		for digit, n := range next {
			next[digit], before = before, before+n
		}
		for _, s := range vs.sorted {
			digit := byte(s.hearing >> shift)
			vs.spare[next[digit]] = s
			next[digit]++
		}
		vs.sorted, vs.spare = vs.spare, vs.sorted
	}
}

func (vs *Votes) fill(v *vote, s source) {
	b := vs.batches[s.batch]
	*v = vote{source: s, from: b.From}
	switch s.kind {
	case committing:
		c := &b.Commits[s.index]
		isShort := v.hidden.set(c.Hidden)
		v.commitment, v.hasMore = c.Commitment(), !isShort || len(c.Articles) > 0 || c.Hint != nil
	case revealing:
		r := &b.Reveals[s.index]
		v.salt, v.read, v.tokens, v.hasMore = r.Salt, r.Read, r.Tokens, r.Explanation != nil
	}
}
