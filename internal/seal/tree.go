package seal

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Tree is a Merkle tree over the statements of one height. A node that lacks
// a sibling is paired with the zero digest, which nothing hashes to, so all
// paths have one length and the bits of an index say where each step turns.
type Tree struct {
	levels [][]record.Digest // the leaves first, the root last
}

// Leaf hashes an encoded statement. A leaf can never pass for an inner node.
func Leaf(statement []byte) record.Digest { return record.Hash("leaf", statement) }

// Branch hashes two nodes to the one above them.
func Branch(left, right record.Digest) record.Digest {
	return record.Hash("branch", left[:], right[:])
}

// NewTree builds the tree over at least one leaf. It keeps the slice.
func NewTree(leaves []record.Digest) *Tree {
	t := &Tree{levels: [][]record.Digest{leaves}}
	for level := leaves; len(level) > 1; {
		above := make([]record.Digest, (len(level)+1)/2)
		for i := range above {
			above[i] = Branch(level[2*i], sibling(level, 2*i))
		}
		t.levels = append(t.levels, above)
		level = above
	}
	return t
}

// Root is what validators sign.
func (t *Tree) Root() record.Digest { return t.levels[len(t.levels)-1][0] }

// Len counts the leaves.
func (t *Tree) Len() int { return len(t.levels[0]) }

// Index returns where a leaf first is, or -1.
func (t *Tree) Index(leaf record.Digest) int { return slices.Index(t.levels[0], leaf) }

// Path returns the siblings on the way from a leaf to the root.
func (t *Tree) Path(index int) []record.Digest {
	path := make([]record.Digest, len(t.levels)-1)
	for depth := range path {
		path[depth] = sibling(t.levels[depth], index>>depth)
	}
	return path
}

func sibling(level []record.Digest, index int) record.Digest {
	if index^1 >= len(level) {
		return record.Digest{}
	}
	return level[index^1]
}
