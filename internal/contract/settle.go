package contract

import (
	"cmp"
	"fmt"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
)

// A Tab is a policy's state as one version of its terms sees it: after the
// incidents that began under those terms, or under earlier ones of the same period.
type Tab struct {
	Terms *Terms
	State []byte
	Paid  int64 // how much of the outcome that has just been settled went to its own incidents

	// InOrder is the state that it would have with that outcome, had the claims come in the order of their terms, and Gain
	// is how much more would then have been paid, up to this tab. They are zero if that is not known.
	InOrder []byte
	Gain    int64
}

// SameLimits reports whether two versions of a policy's terms differ in nothing that settle.pay reads, itself or through the state.
func (t *Terms) SameLimits(other *Terms) bool {
	read := usesOf(t.template.pay).params
	if t.template.pay.reads("state", "") {
		read |= usesOf(t.template.update...).params
	}
	return slices.Equal(t.params.appendSome(nil, read), other.params.appendSome(nil, read))
}

// PaidArrears is the note of a result that brings what other results were paid short.
const PaidArrears = "paid_arrears"

// MayExceedAward reports whether a ruling's result may pay more than its award, to bring what other results were paid short.
// Only an amended limit leaves any such sum, and only if settle.pay reads the state.
// A result on an incident may bring it only if a limit has changed since that began.
func (c *Case) MayExceedAward(ruling Ruling) bool {
	since := c.cover
	if c.template.pays == oncePerIncident && ruling.Award > 0 {
		since = c.cover[ruling.Terms:]
	}
	return !c.template.Sole() && c.template.pay.reads("state", "") &&
		slices.ContainsFunc(since[1:], func(p Period) bool { return !p.Terms.SameLimits(since[0].Terms) })
}

// CountsNoAward reports whether an outcome that awards nothing might change what others are paid.
// It cannot if each field of the state that settle.pay reads is only a sum of awards and payments.
func (t *Template) CountsNoAward() bool {
	for i, p := range t.update {
		if field := t.state.fields[i].name; p != nil && t.pay.reads("state", field) && !onlyTotals(p.tree.Expr(), field) {
			return true
		}
	}
	return false
}

// onlyTotals reports whether an expression is a field of the state, plus or minus any of award and paid.
func onlyTotals(e ast.Expr, field string) bool {
	if call := e.AsCall(); call.FunctionName() == operators.Add || call.FunctionName() == operators.Subtract {
		term := call.Args()[1].AsIdent()
		return (term == "award" || term == "paid") && onlyTotals(call.Args()[0], field)
	}
	return e.Kind() == ast.SelectKind && e.AsSelect().Operand().AsIdent() == "state" && e.AsSelect().FieldName() == field
}

// Terms returns those of one period of the case's cover.
func (c *Case) Terms(period int) *Terms { return c.cover[period].Terms }

// Settle is [Case.SettleTabs] for an answer's own ruling, on a policy whose limits have not changed.
func (c *Case) Settle(state []byte, a Answer, award int64) (next []byte, paid int64, err error) {
	ruling, err := c.Rule(a)
	if err != nil {
		return nil, 0, err
	}
	tabs, paid, err := c.SettleTabs(ruling, a, award, []Tab{{Terms: c.Terms(ruling.Terms), State: state}})
	if err != nil {
		return nil, 0, err
	}
	return tabs[0].State, paid, nil
}

// SettleTabs applies a final outcome to the tab of the terms that its ruling names, which is the first, and to those of the period's
// later terms. award is what is still due. It returns the next tabs, and what the outcome earns: what its own terms give, or the last
// tab's Gain if that is more. Only a Gain can exceed the award. An answer that is inconclusive, not covered or too vague earns and changes nothing.
func (c *Case) SettleTabs(ruling Ruling, a Answer, award int64, tabs []Tab) (next []Tab, paid int64, err error) {
	t := c.template
	reading, err := c.readingOf(ruling, a)
	if err != nil {
		return nil, 0, err
	}
	scopes := make([]*scope, len(tabs))
	for i, tab := range tabs {
		scopes[i] = &scope{terms: tab.Terms, question: c, answer: reading, award: types.Int(award)}
		if scopes[i].state, err = decode(t.state, tab.State, MaxState); err != nil {
			return nil, 0, err
		}
	}
	if reading == nil {
		return tabs, 0, nil
	}
	rooms, err := t.rooms(scopes, award)
	if err != nil {
		return nil, 0, err
	}
	next = slices.Clone(tabs)
	own := slices.MinFunc(rooms, func(a, b room) int { return cmp.Compare(a.most, b.most) }).most
	for i, s := range scopes {
		// What a tab's incidents gain counts in every later tab too, whose own may have used up the room for it.
		upToHere := max(own, slices.MinFunc(tabs[i:], func(a, b Tab) int { return cmp.Compare(a.Gain, b.Gain) }).Gain)
		next[i].Paid, paid = upToHere-paid, upToHere
		state, err := advance(s.state, t.update, s.under(rooms[i].terms, types.Int(paid)))
		switch {
		case tabs[i].InOrder != nil && (paid == tabs[i].Gain || err != nil):
			next[i].State = tabs[i].InOrder
		case err == nil:
			next[i].State = state
		case i == 0: // A later tab cannot fail the outcome, or later terms could fill its state to the brim.
			return nil, 0, err
		}
	}
	return next, paid, nil
}

// readingOf returns an answer as settle sees it, or nil if it settles nothing.
func (c *Case) readingOf(ruling Ruling, a Answer) (reading *object, err error) {
	if ruling.Notes(EarlierTerms) {
		_, reading, _ = c.ruleEarlier(ruling.Terms, a) // the ruling has noted any failure
	} else {
		_, reading, err = c.rule(a)
	}
	return reading, err
}

// SettleUnpaid applies an outcome that has been paid nothing to some more states, in place. One that cannot take it stays as it is.
func (c *Case) SettleUnpaid(ruling Ruling, a Answer, award int64, states []*[]byte) {
	if len(states) == 0 {
		return
	}
	reading, err := c.readingOf(ruling, a)
	if err != nil || reading == nil {
		return
	}
	for _, state := range states {
		s := scope{question: c, answer: reading, award: types.Int(award)}
		s.state, _ = decode(c.template.state, *state, MaxState) // the books wrote it
		if next, err := advance(s.state, c.template.update, s.under(c.Terms(ruling.Terms), 0)); err == nil {
			*state = next
		}
	}
}

// Carry returns a state with the changes that led from one other state to another. If those do not fit, it returns the last.
func (t *Template) Carry(state, from, to []byte) []byte {
	var all [3]*object
	for i, encoded := range [][]byte{state, from, to} {
		all[i], _ = decode(t.state, encoded, MaxState) // the books wrote it
	}
	for i, changed := range all[2].values {
		if changed.Equal(all[1].values[i]) != types.True {
			all[0].values[i] = changed
		}
	}
	if carried := appendJSON(nil, all[0]); len(carried) <= MaxState {
		return carried
	}
	return to
}

// under returns a fresh scope for settling, with other terms.
func (s *scope) under(terms *Terms, paid types.Int) *scope {
	return &scope{terms: terms, question: s.question, answer: s.answer, award: s.award, state: s.state, paid: paid}
}

// A room is how much of an award one tab allows.
type room struct {
	most  int64  // under its own terms or any earlier ones, back to the incident's
	terms *Terms // that allow the most
}

// rooms returns that of each tab from an incident's own on, all of which must have room for what it is paid.
// So what was paid under a raised limit is not held against the incident, and nor does it gain by that limit.
func (t *Template) rooms(tabs []*scope, award int64) (rooms []room, _ error) {
	for i, tab := range tabs {
		most, err := t.payIn(tab.under(tabs[0].terms, 0), award)
		if err != nil && i == 0 { // A later tab may be over its limit, which its terms need not have foreseen.
			return nil, err
		}
		r := room{most: most, terms: tabs[0].terms}
		for _, later := range tabs[1 : i+1] {
			allowed, failure := t.payIn(tab.under(later.terms, 0), award) // terms that fail allow nothing
			if allowed > r.most || err != nil {
				r.most, r.terms, err = allowed, later.terms, failure
			}
		}
		rooms = append(rooms, r)
	}
	return rooms, nil
}

func (t *Template) payIn(s *scope, award int64) (int64, error) {
	if t.pay == nil {
		return award, nil
	}
	paid, err := t.pay.evalInt(s)
	if err != nil {
		return 0, err
	}
	if paid < 0 || paid > award {
		return 0, &Error{Field: "settle.pay", Problem: fmt.Sprintf("is %d", paid), Fix: fmt.Sprintf("pay from 0 up to the award, %d", award)}
	}
	return paid, nil
}

// advance returns state as JSON, with each field that has a program replaced by
// its value. Every program sees the old state, so their order does not matter.
func advance(state *object, programs []*program, s *scope) ([]byte, error) {
	next := object{shape: state.shape, values: slices.Clone(state.values)}
	for i, p := range programs {
		if p == nil {
			continue
		}
		v, err := p.eval(s)
		if err != nil {
			return nil, err
		}
		if bad := state.shape.fields[i].admit(v); bad != nil {
			return nil, p.failure(bad.Problem, bad.Fix)
		}
		next.values[i] = v
	}
	out := appendJSON(make([]byte, 0, 64), &next)
	if len(out) > MaxState {
		return nil, tooLarge("state", MaxState)
	}
	return out, nil
}
