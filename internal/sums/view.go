package sums

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A View is an index at one moment.
type View struct {
	Through uint64 // the last seq that it knows of

	db      DB
	classes []Class
	leaves  uint64
	open    *node
}

// A Match says how many of some results a reader wants.
type Match uint8

const (
	None Match = iota
	Some       // or perhaps none, or all: only the results themselves can tell
	All
)

// A Query reads results newest first.
type Query struct {
	Before uint64 // the seq that they are below
	// Class is asked once about each class, and Sum about each run of results in a class that may be wanted. The lesser answer counts.
	Class func(*Class) Match
	Sum   func(*Sum) Match
	// Count takes results that are all wanted, in place of their seqs. It is nil for a list.
	Count func(*Class, *Sum)
	// Visit takes the falling seqs of other results that may be wanted. All from the seq done upward have then been given to it, or to Count.
	Visit func(seqs []uint64, done uint64) (more bool)
}

// A search is a query under way.
type search struct {
	*View
	Query
	matches map[uint64]Match // by class
}

// Run stops early if Visit returns false.
func (v *View) Run(q Query) error {
	s := &search{v, q, map[uint64]Match{}}
	more, err := s.enter(v.open, 0, 0)
	// The nodes that have no parent yet are the digits of the count of leaves.
	for level, count := byte(0), v.leaves; count > 0 && more; level, count = level+1, count/fanOut {
		more, err = s.enterEach(level, count-count%fanOut, count)
	}
	return err
}

func (s *search) enterEach(level byte, from, below uint64) (more bool, _ error) {
	for number := below; number > from; number-- {
		n, err := s.node(level, number-1)
		if err != nil {
			return false, err
		}
		if more, err := s.enter(n, level, number-1); !more {
			return false, err
		}
	}
	return true, nil
}

func (s *search) enter(n *node, level byte, number uint64) (more bool, _ error) {
	if n.first >= s.Before {
		return true, nil
	}
	matches := make([]Match, len(n.groups))
	for i := range n.groups {
		matches[i] = s.match(&n.groups[i], n.last < s.Before)
	}
	mustOpen := slices.Contains(matches, Some)
	if mustOpen && level > 0 { // Nothing is counted here, so that a reader can stop after any leaf.
		return s.enterEach(level-1, number*fanOut, (number+1)*fanOut)
	}
	for i, match := range matches {
		if match == All {
			s.Count(&s.classes[n.groups[i].class], &n.groups[i].Sum)
		}
	}
	if !mustOpen {
		return true, nil
	}
	var seqs []uint64
	for i, place := range slices.Backward(n.members) {
		if seq := n.first + uint64(i); matches[place] == Some && seq < s.Before {
			seqs = append(seqs, seq)
		}
	}
	return s.Visit(seqs, n.first), nil
}

func (s *search) match(g *group, isWhole bool) Match {
	match, known := s.matches[g.class]
	if !known {
		match = s.Class(&s.classes[g.class])
		s.matches[g.class] = match
	}
	if match != None {
		match = min(match, s.Sum(&g.Sum))
	}
	if !isWhole || s.Count == nil {
		return min(match, Some)
	}
	return match
}

func (v *View) node(level byte, number uint64) (*node, error) {
	var n *node
	damage := ErrDamaged // unless it is there
	err := v.db.Scan(nodeKey(level, number), func(r Row) bool {
		n, damage = decode(r.Value, len(v.classes))
		return false
	})
	return n, cmp.Or(err, damage)
}

// addUp makes a node from those below it.
func (v *View) addUp(level byte, number uint64) (*node, error) {
	var parent gatherer
	for i := range uint64(fanOut) {
		child, err := v.node(level-1, number*fanOut+i)
		if err != nil {
			return nil, err
		}
		parent.first, parent.last = cmp.Or(parent.first, child.first), child.last
		for _, g := range child.groups {
			parent.add(g.class, &g.Sum)
		}
	}
	return &parent.node, nil
}

// AskedByHolders returns the seqs of the results that holders asked under an idempotency key, and perhaps of a few others, in no order.
// It gives up, and reports false, if there are more than so many.
func (v *View) AskedByHolders(key string, most int) (seqs []uint64, isAll bool, err error) {
	prefix := keyPrefix(key)
	err = v.db.Scan(prefix, func(r Row) bool {
		seq, _ := binary.Uvarint(r.Key[len(prefix):])
		seqs = append(seqs, seq)
		return len(seqs) <= most
	})
	return seqs, len(seqs) <= most, err
}
