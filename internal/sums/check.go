package sums

import (
	"bytes"
	"encoding/binary"
)

// Leaves returns how many are full.
func (v *View) Leaves() uint64 { return v.leaves }

// Check returns [ErrDamaged] unless a full leaf is what its results add up to, and likewise each node above it that it completes.
// It calls read for the facts of the results after one seq, up to another.
func (v *View) Check(number uint64, read func(after, through uint64) ([]Facts, error)) error {
	leaf, err := v.node(0, number)
	before := new(node)
	if err == nil && number > 0 {
		before, err = v.node(0, number-1)
	}
	if err != nil {
		return err
	}
	facts, err := read(before.last, leaf.last)
	if err != nil {
		return err
	}
	if err := v.checkLeaf(leaf, facts); err != nil {
		return err
	}
	for level, count := byte(1), number+1; count%fanOut == 0; level, count = level+1, count/fanOut {
		if err := v.checkParent(level, count/fanOut-1); err != nil {
			return err
		}
	}
	return nil
}

func (v *View) checkLeaf(leaf *node, facts []Facts) error {
	if len(facts) != len(leaf.members) {
		return ErrDamaged
	}
	sums := make([]Sum, len(leaf.groups))
	for i, place := range leaf.members {
		f, class := &facts[i], v.classes[leaf.groups[place].class]
		if f.Seq != leaf.first+uint64(i) || class != f.class && class != (Class{Owner: f.class.Owner, Mixed: true}) {
			return ErrDamaged
		}
		if err := v.checkKey(f); err != nil {
			return err
		}
		sums[place].Add(new(f.sum()))
	}
	for place, g := range leaf.groups {
		if sums[place] != g.Sum {
			return ErrDamaged
		}
	}
	return nil
}

func (v *View) checkKey(f *Facts) error {
	if f.class.Asker != Holders {
		return nil
	}
	found := false
	err := v.db.Scan(binary.AppendUvarint(keyPrefix(f.holdersKey), f.Seq), func(Row) bool {
		found = true
		return false
	})
	if err == nil && !found {
		return ErrDamaged
	}
	return err
}

func (v *View) checkParent(level byte, number uint64) error {
	stored, err := v.node(level, number)
	if err != nil {
		return err
	}
	want, err := v.addUp(level, number)
	if err == nil && !bytes.Equal(stored.encode(), want.encode()) {
		return ErrDamaged
	}
	return err
}
