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

// A sorter is room to sort one block's votes. Many blocks may be waiting for the kernel, and need none.
type sorter struct{ sorted, spare []source }

var (
	idleVotes   = sync.Pool{New: func() any { return new(Votes) }}
	idleSorters = sync.Pool{New: func() any { return new(sorter) }}
)

// resized returns a list of some length, in the same memory unless that is too small or far too large. Blocks differ in size.
func resized[T any](list []T, length int) []T {
	const alwaysKept = 1 << 14
	if length > cap(list) || cap(list) > max(4*length, alwaysKept) {
		return make([]T, length, length+length/4)
	}
	return list[:length]
}

// ReadVotes gathers those of a block's batches, which must not change until the votes are released.
func ReadVotes(batches []record.Verified) *Votes {
	vs, s := idleVotes.Get().(*Votes), idleSorters.Get().(*sorter)
	defer idleSorters.Put(s)
	s.list(batches)
	s.sort()
	for row, source := range s.sorted {
		s.spare[source.row] = source
		s.spare[source.row].row = uint32(row)
	}
	vs.batches, vs.rows = batches, resized(vs.rows, len(s.sorted))
	for _, source := range s.spare { // To write all over memory is quicker than to read all over it.
		vs.fill(&vs.rows[source.row], source)
	}
	return vs
}

func (r *sorter) list(batches []record.Verified) {
	all := 0
	for _, b := range batches {
		all += len(b.Reveals) + len(b.Commits) + len(b.Excuses)
	}
	r.sorted, r.spare = resized(r.sorted, all)[:0], resized(r.spare, all)
	for n, b := range batches {
		for i := range b.Reveals {
			r.sorted = append(r.sorted, source{b.Reveals[i].Hearing, uint32(n), uint32(i), uint32(len(r.sorted)), revealing})
		}
		for i := range b.Commits {
			r.sorted = append(r.sorted, source{b.Commits[i].Hearing, uint32(n), uint32(i), uint32(len(r.sorted)), committing})
		}
		for i := range b.Excuses {
			r.sorted = append(r.sorted, source{b.Excuses[i].Hearing, uint32(n), uint32(i), uint32(len(r.sorted)), excusing})
		}
	}
}

// Release lets the votes' memory serve another block. They must not be used again.
func (vs *Votes) Release() {
	if vs != nil {
		vs.batches, vs.rehearsedBy = nil, nil
		idleVotes.Put(vs)
	}
}

// sort is a radix sort, which keeps the votes of one hearing in their order. It skips the bytes in which no two hearings differ.
func (r *sorter) sort() {
	var differing record.HearingID
	for _, s := range r.sorted {
		differing |= s.hearing ^ r.sorted[0].hearing
	}
	for shift := 0; differing>>shift != 0; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		var next [256]int
		for _, s := range r.sorted {
			next[byte(s.hearing>>shift)]++
		}
		before := 0
		for digit, n := range next {
			next[digit], before = before, before+n
		}
		for _, s := range r.sorted {
			digit := byte(s.hearing >> shift)
			r.spare[next[digit]] = s
			next[digit]++
		}
		r.sorted, r.spare = r.spare, r.sorted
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
