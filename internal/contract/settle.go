package contract

import (
	"fmt"
	"slices"

	"cel.dev/cel-go/common/types"
)

// A Tab is a policy's state as one version of its terms sees it: after the
// incidents that began under those terms, or under earlier ones of the same period.
type Tab struct {
	Terms *Terms
	State []byte
}

// SameLimits reports whether the terms of two periods differ in nothing that settle.pay reads.
func (c *Case) SameLimits(i, j int) bool {
	read := usesOf(c.template.pay).params
	return slices.Equal(c.cover[i].Terms.params.appendSome(nil, read), c.cover[j].Terms.params.appendSome(nil, read))
}

// Settle is [Case.SettleTabs] for an answer's own ruling, on a policy whose limits have not changed.
func (c *Case) Settle(state []byte, a Answer, award int64) (next []byte, paid int64, err error) {
	ruling, err := c.Rule(a)
	if err != nil {
		return nil, 0, err
	}
	states, paid, err := c.SettleTabs(ruling, a, award, state, nil)
	if err != nil {
		return nil, 0, err
	}
	return states[0], paid, nil
}

// SettleTabs applies a final outcome to the state of the terms that its ruling names, and to the tabs of the period's
// later terms. award is what is still due. It returns their next states, in that order, and what is
// paid, which is never more. An answer that is inconclusive or not covered pays and changes nothing.
func (c *Case) SettleTabs(ruling Ruling, a Answer, award int64, state []byte, later []Tab) (next [][]byte, paid int64, err error) {
	t := c.template
	tabs := append([]Tab{{c.cover[ruling.Terms].Terms, state}}, later...)
	var reading *object
	if ruling.Notes(EarlierTerms) {
		_, reading, _ = c.ruleEarlier(ruling.Terms, a) // the ruling has noted any failure
	} else {
		_, reading, err = c.rule(a)
	}
	if err != nil {
		return nil, 0, err
	}
	scopes := make([]*scope, len(tabs))
	for i, tab := range tabs {
		next = append(next, slices.Clone(tab.State))
		scopes[i] = &scope{terms: tab.Terms, question: c, answer: reading, award: types.Int(award)}
		if scopes[i].state, err = decode(t.state, tab.State, MaxState); err != nil {
			return nil, 0, err
		}
	}
	if reading == nil {
		return next, 0, nil
	}
	paid, whole, err := t.payable(scopes, award)
	if err != nil {
		return nil, 0, err
	}
	for i, own := range scopes {
		s := &scope{terms: whole, question: c, answer: reading, award: own.award, state: own.state, paid: types.Int(paid)}
		if i == 0 {
			s.terms = own.terms
		}
		if next[i], err = advance(s.state, t.update, s); err != nil {
			return nil, 0, err
		}
	}
	return next, paid, nil
}

// payable returns what an incident is paid, given a scope for each tab, and the terms that leave room for that in the
// whole period. What later incidents were paid under a raised limit is not held against its own. Nor does it gain by that limit.
func (t *Template) payable(tabs []*scope, award int64) (paid int64, room *Terms, err error) {
	own, whole := tabs[0], tabs[len(tabs)-1].state
	due, err := t.payIn(own, award)
	if err != nil || len(tabs) == 1 {
		return due, own.terms, err
	}
	for i, tab := range tabs {
		allowed, err := t.payIn(&scope{terms: tab.terms, question: own.question, answer: own.answer, award: own.award, state: whole}, award)
		if i == 0 && err != nil {
			return 0, nil, err
		}
		if i == 0 {
			paid, room = allowed, tab.terms
		} else if min(allowed, due) > paid { // later terms that fail allow nothing
			paid, room = min(allowed, due), tab.terms
		}
	}
	return paid, room, nil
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
