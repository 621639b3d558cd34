package judge

import "slices"

// recheck has a witness's first look read twice more, and reports whether that
// is news. When a validator's own readings disagree, a slip of its model is as
// likely a cause as the pages, and two more calls cost far less than the seats
// that a dissent brings in.
//
// The best of three stands, never the most agreeable. To turn a true reading
// into a false one takes two slips alike, so a liar gains next to nothing.
func (j *Judge) recheck(t *task, w *witness) bool {
	l := &w.looks[0]
	if l.check != unchecked || !j.cfg.Rules.ReadApart {
		return false
	}
	l.check = checking
	j.endRecheck(t, l)
	return true
}

// A check is how far a look's recheck has got.
type check uint8

const (
	unchecked check = iota
	checking
	checked
)

// endRecheck ends a look's recheck, if enough of its calls have been answered.
func (j *Judge) endRecheck(t *task, l *look) {
	if call := j.bestOfThree(t, l.call); call != nil {
		*l = look{call: call, check: checked}
	}
}

// bestOfThree has a call made three times in all. It returns one that another
// bears out, or the first if all differ, or nil until it can tell.
func (j *Judge) bestOfThree(t *task, first *Call) *Call {
	if first.repeats == nil {
		for range 2 {
			first.repeats = append(first.repeats, &Call{
				Template: first.Template, Prompt: first.Prompt, Pages: first.Pages, Judgment: first.Judgment,
				callState: callState{versions: first.versions},
			})
		}
	}
	three := []*Call{first, first.repeats[0], first.repeats[1]}
	for i, c := range three {
		if c.phase == answered && slices.ContainsFunc(three[i+1:], func(other *Call) bool { return other.phase == answered && t.alike(c, other) }) {
			return c
		}
	}
	for _, c := range three {
		if j.await(t, c); c.phase != answered {
			first = nil
		}
	}
	return first
}

// alike reports whether two answered calls say the same, as far as can be told without a model.
func (t *task) alike(a, b *Call) bool {
	if len(a.Pages) == 0 {
		return a.reply.Yes == b.reply.Yes
	}
	return t.compare(a.reply.Answer, b.reply.Answer).Differs == ""
}

// recheckAll rechecks every witness, and reports whether that is news.
func (j *Judge) recheckAll(t *task) (news bool) {
	for i := range t.witnesses {
		news = j.recheck(t, &t.witnesses[i]) || news
	}
	return news
}

// recheckDissent rechecks the witnesses that contradict the proposal, unless a
// quorum of them agree on something else, and reports whether that is news.
func (j *Judge) recheckDissent(t *task) (news bool) {
	var against []*witness
	for i := range t.witnesses {
		if w := &t.witnesses[i]; j.examine(t, w) == contradicted {
			against = append(against, w)
		}
	}
	for i, w := range against {
		agreeing := 1
		for _, other := range against[i+1:] {
			if t.alike(w.looks[0].call, other.looks[0].call) {
				agreeing++
			}
		}
		if agreeing >= max(t.quorum, 2) {
			return false
		}
	}
	for _, w := range against {
		// One that has read other versions has had its second chances.
		news = len(w.looks) == 1 && j.recheck(t, w) || news
	}
	return news
}
