package sums

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A node sums up the results from one seq to another, by class.
type node struct {
	first, last uint64
	groups      []group
	members     []uint16 // in a leaf: each result's place among the groups. Its seqs have no gap.
}

type group struct {
	class uint64 // its number
	Sum
}

// A gatherer adds sums up by class.
type gatherer struct {
	node
	places map[uint64]int // among the groups, by class
}

func (g *gatherer) add(class uint64, sum *Sum) (place int) {
	place, known := g.places[class]
	if !known {
		if g.places == nil {
			g.places = map[uint64]int{}
		}
		place, g.places[class], g.groups = len(g.groups), len(g.groups), append(g.groups, group{class: class})
	}
	g.groups[place].Add(sum)
	return place
}

func (g *gatherer) reset() {
	g.node = node{groups: g.groups[:0], members: g.members[:0]}
	clear(g.places)
}

func (n *node) clone() *node {
	return &node{n.first, n.last, slices.Clone(n.groups), slices.Clone(n.members)}
}

// encode writes varints. A group's times are given by how they differ from those of the group before.
func (n *node) encode() []byte {
	to := appendNumbers(nil, n.first, n.last, uint64(len(n.groups)))
	var before Sum
	for _, g := range n.groups {
		to = appendNumbers(to, g.class, g.Count, g.Awarded.High, g.Awarded.Low, g.Paid.High, g.Paid.Low, g.Tokens.Input, g.Tokens.Output)
		to, before = g.Ended.appendTo(g.Asked.appendTo(to, before.Asked), before.Ended), g.Sum
	}
	for _, place := range n.members {
		to = binary.AppendUvarint(to, uint64(place))
	}
	return to
}

func appendNumbers(to []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		to = binary.AppendUvarint(to, n)
	}
	return to
}

func (s Span) appendTo(to []byte, before Span) []byte {
	return binary.AppendVarint(binary.AppendVarint(to, s.First-before.First), s.Last-s.First)
}

// ErrDamaged means that the index is not what its results add up to. It can be built again from those.
var ErrDamaged = errors.New("the sums of its results are damaged")

// decode refuses a node that names a class from the given number on.
func decode(encoded []byte, classes int) (*node, error) {
	r := numbers{rest: encoded}
	n, before := &node{first: r.next(), last: r.next()}, Sum{}
	n.groups = make([]group, min(r.next(), uint64(len(encoded))))
	for i := range n.groups {
		g := &n.groups[i]
		g.class, g.Count, g.Awarded, g.Paid = r.next(), r.next(), r.amount(), r.amount()
		g.Tokens.Input, g.Tokens.Output, g.Asked, g.Ended = r.next(), r.next(), r.span(before.Asked), r.span(before.Ended)
		before, r.failed = g.Sum, r.failed || g.class >= uint64(classes)
	}
	n.members = make([]uint16, 0, len(r.rest))
	for len(r.rest) > 0 && !r.failed {
		place := r.next()
		n.members, r.failed = append(n.members, uint16(place)), r.failed || place >= uint64(len(n.groups))
	}
	if r.failed {
		return nil, ErrDamaged
	}
	return n, nil
}

// numbers reads varints, and remembers whether any was missing.
type numbers struct {
	rest   []byte
	failed bool
}

func (r *numbers) next() uint64 {
	n, size := binary.Uvarint(r.rest)
	r.rest, r.failed = r.rest[max(size, 0):], r.failed || size <= 0
	return n
}

func (r *numbers) signed() int64 {
	n, size := binary.Varint(r.rest)
	r.rest, r.failed = r.rest[max(size, 0):], r.failed || size <= 0
	return n
}

func (r *numbers) amount() record.Amount { return record.Amount{High: r.next(), Low: r.next()} }

func (r *numbers) span(before Span) Span {
	first := before.First + r.signed()
	return Span{first, first + r.signed()}
}
