package selector

import (
	"errors"
	"fmt"
	"slices"
)

// A node is a part of a document.
type node interface {
	// step returns the nodes to which a step leads, before its tests. It fails unless their absence is shown or declared.
	step(s step, w *walk) ([]node, error)
	value(w *walk) any
}

// A step of the meter is about the work of looking at one byte.
const (
	maxSteps      = 64_000_000
	stepsPerVisit = 16 // of a node
	stepsPerTest  = 64 // which may read a number
	stepsPerTime  = 128
	stepsPerFault = 512 // which is put into words
)

// A walk is one run of a selector.
type walk struct {
	*Selector
	left int // steps
}

// follow returns the nodes at the end of a path.
func (w *walk) follow(path []step, from node) ([]node, error) {
	nodes := []node{from}
	for _, s := range path {
		var next []node
		for _, n := range nodes {
			found, err := n.step(s, w)
			if err != nil {
				w.left -= stepsPerFault
				if len(nodes) > 1 {
					err = w.inRow(n, err)
				}
				return nil, err
			}
			w.left -= stepsPerVisit
			for _, family := range byParent(found, s) {
				kept, err := w.filter(family, s.tests)
				if err != nil {
					return nil, err
				}
				w.left -= len(kept) * stepsPerVisit
				next = append(next, kept...)
			}
			if w.left < 0 {
				return nil, ErrTooCostly
			}
		}
		if w.spec.Format == XML {
			next = asSet(next)
		}
		nodes = next
	}
	return nodes, nil
}

func (w *walk) inRow(row node, err error) error {
	if !errors.Is(err, ErrOtherForm) {
		return err
	}
	return fmt.Errorf("%w (in the row %s)", err, w.sketch(row.value(w)))
}

// sketch is [Sketch], at the price of sorting an object's names.
func (w *walk) sketch(value any) string {
	members, _ := value.(map[string]any)
	w.left -= len(members) * stepsPerTest
	return Sketch(value)
}

// filter returns the rows that pass all tests. An index counts among those that passed the tests before it.
func (w *walk) filter(rows []node, tests []test) ([]node, error) {
	if len(tests) == 0 {
		return rows, nil
	}
	i := slices.IndexFunc(tests, test.isIndex)
	if i < 0 {
		return w.passing(rows, tests)
	}
	rows, err := w.passing(rows, tests[:i])
	if err == nil {
		rows, err = itemAt(rows, tests[i].index)
	}
	if err != nil {
		return nil, err
	}
	return w.filter(rows, tests[i+1:])
}

// itemAt returns one item of a list, or none of an empty one.
func itemAt[T any](items []T, index int) ([]T, error) {
	if index < 0 {
		index += len(items)
	}
	switch {
	case len(items) == 0:
		return nil, nil
	case index < 0 || index >= len(items):
		return nil, otherForm("a list has only %d items", len(items))
	}
	return items[index : index+1], nil
}

// passing fails if a row cannot be compared, unless another comparison rules that row out anyway.
func (w *walk) passing(rows []node, comparisons []test) (kept []node, _ error) {
	ruledOut, faults := make([]bool, len(rows)), make([]error, len(rows))
	for _, t := range comparisons {
		c := w.comparerOf(t, rows)
		for i, row := range rows {
			if ruledOut[i] {
				continue
			}
			holds, err := c.holdsOf(row)
			if w.left < 0 {
				return nil, ErrTooCostly
			}
			if err != nil {
				faults[i] = err
			}
			ruledOut[i] = err == nil && !holds
		}
	}
	for i, row := range rows {
		switch {
		case ruledOut[i]:
		case faults[i] != nil:
			return nil, w.inRow(row, faults[i])
		default:
			kept = append(kept, row)
		}
	}
	return kept, nil
}

// absent returns an error unless a name may be missing from a node that has these others.
func (w *walk) absent(name string, siblings []string) error {
	declared := len(w.spec.Optional) + len(w.spec.Path)
	w.left -= declared + len(siblings)*(stepsPerVisit+declared/stepsPerVisit)
	if err := w.spec.Excuse(name, siblings, namesIn(w.path)); err != nil {
		return otherForm("%s %v", name, err)
	}
	return nil
}

// Optional has the names that may be absent, and those that may stand where one is, a line for each.
type Optional string

// Excuse returns nil if a name may be missing beside some others. It must be optional, and each of those must be
// optional too, or be read by the template. Any other may be the same member under a new name.
func (s Spec) Excuse(name string, siblings, read []string) error {
	listed := linesOf(string(s.Optional))
	isIn := func(names []string, name string) bool {
		return slices.Contains(names, name) || slices.Contains(names, localName(name))
	}
	var wanted []string
	if !isIn(listed, name) {
		wanted = append(wanted, name)
	}
	for _, sibling := range siblings {
		if len(wanted) <= maxShownParts && !isIn(listed, sibling) && !isIn(read, sibling) {
			wanted = append(wanted, sibling)
		}
	}
	switch {
	case wanted == nil:
		return nil
	case s.Format == CSV && !isIn(listed, name):
		return errors.New("is not a column; " + headerHint)
	}
	return fmt.Errorf("is missing; if it is left out on purpose, and has not been renamed, say optional: [%s]", sketchNames(append(listed, wanted...)))
}
