package contract

import "slices"

// Refines reports whether an answer is to the same args as an earlier one, and differs from it only where that gave bounds,
// as far as money can tell. So a second winner, another incident and mere silence refine nothing.
func (c *Case) Refines(args, earlier []byte, a Answer) bool {
	t := c.template
	asked, errArgs := c.cover.Ask(args, c.asked)
	before, err := t.ParseResult(earlier)
	if errArgs != nil || err != nil || asked.args != c.args {
		return false
	}
	before, a, ok := t.conclusive(before, a)
	if !ok || c.isLapsed(a) {
		return false
	}
	readers := append([]*program{t.award, t.pay}, t.update...)
	for i := range t.rules {
		r, was := &t.rules[i], before.body.checked.values[i]
		isRead := slices.ContainsFunc(readers, func(p *program) bool { return p.reads("answer", r.field.name) })
		if i != t.began && (!isRead || isInterval(was)) {
			continue
		}
		if agree, _ := r.agrees(c, was, a.body.checked.values[i]); !agree {
			return false
		}
	}
	return true
}
