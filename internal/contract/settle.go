package contract

import (
	"fmt"
	"slices"

	"cel.dev/cel-go/common/types"
)

// A Tab is a policy's state as one version of its terms sees it: after the
// incidents that began under those terms, or under earlier ones of the same period.
type Tab struct {
	Terms    *Terms
	State    []byte
	Withheld int64 // what those incidents were due, and its terms did not pay
}

// SameLimits reports whether two versions of a policy's terms differ in nothing that settle.pay reads.
func (t *Terms) SameLimits(other *Terms) bool {
	read := usesOf(t.template.pay).params
	return slices.Equal(t.params.appendSome(nil, read), other.params.appendSome(nil, read))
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
// later terms. award is what is still due. It returns the next tabs, and what is
// paid, which is never more. An answer that is inconclusive or not covered pays and changes nothing.
func (c *Case) SettleTabs(ruling Ruling, a Answer, award int64, tabs []Tab) (next []Tab, paid int64, err error) {
	t := c.template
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
		scopes[i] = &scope{terms: tab.Terms, question: c, answer: reading, award: types.Int(award)}
		if scopes[i].state, err = decode(t.state, tab.State, MaxState); err != nil {
			return nil, 0, err
		}
	}
	if reading == nil {
		return tabs, 0, nil
	}
	paid, plain, rooms, err := t.payable(scopes, award)
	if err != nil {
		return nil, 0, err
	}
	// Later incidents may have borne a deductible, which this one need not bear again. It gains no more than they lost.
	relief := max(min(plain-paid, tabs[len(tabs)-1].Withheld-tabs[0].Withheld), 0)
	next, paid = slices.Clone(tabs), paid+relief
	next[0].Withheld += relief
	for i, s := range scopes {
		next[i].Withheld += award - paid
		if next[i].State, err = advance(s.state, t.update, s.under(rooms[i], types.Int(paid))); err != nil {
			return nil, 0, err
		}
	}
	return next, paid, nil
}

// under returns a fresh scope for settling, with other terms.
func (s *scope) under(terms *Terms, paid types.Int) *scope {
	return &scope{terms: terms, question: s.question, answer: s.answer, award: s.award, state: s.state, paid: paid}
}

// payable returns what an incident is paid, given a scope for each tab from its own on. Every tab
// must have room for that, under its own limit or an earlier one of these, whose terms are returned too.
// So what was paid under a raised limit is not held against the incident, and nor does it gain by that limit.
// plain is what its own terms alone would pay, on the state of the whole period.
func (t *Template) payable(tabs []*scope, award int64) (paid, plain int64, rooms []*Terms, err error) {
	paid = award
	for i, tab := range tabs {
		plain, err = t.payIn(tab.under(tabs[0].terms, 0), award)
		if err != nil && i == 0 { // A later tab may be over its limit, which its terms need not have foreseen.
			return 0, 0, nil, err
		}
		most, room := plain, tabs[0].terms
		for _, later := range tabs[1 : i+1] {
			allowed, failure := t.payIn(tab.under(later.terms, 0), award) // terms that fail allow nothing
			if allowed > most || err != nil {
				most, room, err = allowed, later.terms, failure
			}
		}
		paid, rooms = min(paid, most), append(rooms, room)
	}
	return paid, plain, rooms, nil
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
