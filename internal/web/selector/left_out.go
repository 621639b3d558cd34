package selector

import "slices"

// A correction can move a row out of what a selector matches, which then looks like a feed that has rolled past it.
// So an appeal also asks for the rows that were left out.

// A Cause is why a row was left out. If there are several, the greatest counts.
type Cause uint8

const (
	Kept    Cause = iota
	ByPlace       // in its list, or in the times that were asked about. It says what it would have said if kept
	ByValue       // such as a floor
	ByKind        // which may be a status, or a subject
	ByName        // it is on another subject
)

// LeftOut has the values that a selector would have matched, but for its comparisons and indexes.
type LeftOut struct {
	Values    []any
	Causes    []Cause // of each
	IsPartial bool    // there are more than could be gone through
}

// Any reports whether there are any. It may be nil.
func (l *LeftOut) Any() bool { return l != nil && (l.IsPartial || len(l.Values) > 0) }

// A Comparison is one of a selector's, and where it stands in that.
type Comparison struct {
	From, To   int
	IsEquality bool
}

const (
	mostLeftOut = 100_000
	causeBits   = 3
)

// Again returns a spec that also asks for what some causes leave out. Any comparison past the tenth may go by value.
func (s Spec) Again(causeOf func(Comparison) Cause, wanted ...Cause) Spec {
	path, _ := parsePath(s.Format, s.Path) // One that is refused leaves nothing out.
	var possible uint8
	for _, step := range path {
		if step.kind == byIndex {
			possible |= 1 << ByPlace
		}
		for _, t := range step.tests {
			if !t.isIndex() {
				cause := causeOf(Comparison{From: t.from, To: t.to, IsEquality: t.operator == "=" || t.operator == "=="})
				s.causes |= uint32(cause) << (causeBits * t.number)
			}
			possible |= 1 << s.causeOf(t)
		}
	}
	for _, cause := range wanted {
		s.wanted |= possible & (1 << cause)
	}
	if s.wanted == 0 {
		s.causes = 0 // So it still shares a first hearing's fetch.
	}
	return s
}

func (s Spec) causeOf(t test) Cause {
	if t.isIndex() {
		return ByPlace
	}
	if cause := Cause(s.causes >> (causeBits * t.number) & (1<<causeBits - 1)); cause != Kept {
		return cause
	}
	return ByValue
}

// leftOut has a meter of its own, since what is not matched must not cost a site its voice.
func (s *Selector) leftOut(root node) *LeftOut {
	if s.spec.wanted == 0 {
		return nil
	}
	w, all := &walk{Selector: s, left: maxSteps}, new(LeftOut)
	w.gather(all, s.path, root, Kept)
	if all.IsPartial = w.left < 0 || len(all.Values) > mostLeftOut; all.IsPartial {
		all.Values, all.Causes = nil, nil
	}
	return all
}

// gather adds what is left out at the end of a path. A row that lacks the rest of the path stands for itself, as the stub of a deleted one may.
func (w *walk) gather(all *LeftOut, path []step, from node, cause Cause) {
	w.left -= stepsPerVisit
	if w.left < 0 || len(all.Values) > mostLeftOut {
		return
	}
	var found []node
	var s step
	var err error
	if len(path) > 0 {
		s = widened(path)
		found, err = from.step(s, w)
	}
	if len(path) == 0 || err != nil {
		if w.spec.wanted&(1<<cause) != 0 {
			all.Values, all.Causes = append(all.Values, from.value(w)), append(all.Causes, cause)
		}
		return
	}
	for _, family := range byParent(found, s) {
		for i, own := range w.causesIn(family, s.tests) {
			w.gather(all, path[1:], family[i], max(cause, own))
		}
	}
}

// widened returns the first step of a path, with an index as a test. One that only leads to a list of rows stays as it is.
func widened(path []step) step {
	if s := path[0]; s.kind == byIndex && !slices.ContainsFunc(path[1:], step.chooses) {
		return step{kind: each, tests: []test{{index: s.index}}}
	}
	return path[0]
}

// causesIn is [walk.filter], and tells what became of each row.
func (w *walk) causesIn(rows []node, tests []test) []Cause {
	causes := make([]Cause, len(rows))
	for _, t := range tests {
		var kept []int
		c := w.comparerOf(t, rows)
		for i := 0; i < len(rows) && w.left >= 0; i++ {
			if t.isIndex() && causes[i] == Kept {
				kept, causes[i] = append(kept, i), ByPlace
			} else if !t.isIndex() && c.rulesOut(rows[i]) {
				causes[i] = max(causes[i], w.spec.causeOf(t))
			}
		}
		w.left -= len(rows)
		chosen, _ := itemAt(kept, t.index) // A list that is too short has none.
		for _, i := range chosen {
			causes[i] = Kept
		}
	}
	return causes
}

func (c comparer) rulesOut(row node) bool {
	holds, err := c.holdsOf(row)
	return err == nil && !holds
}
