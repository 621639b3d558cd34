package contract

import (
	"bytes"
	"cmp"
	"slices"

	"cel.dev/cel-go/common/types"

	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// Terms returns those of one period of the case's cover.
func (c *Case) Terms(period int) *Terms { return c.cover[period].Terms }

// PayReadsState reports whether a payment depends on its policy's state.
func (t *Template) PayReadsState() bool { return t.pay.reads("state", "") }

// Pay returns what a final answer is paid. One that is inconclusive, not covered or too vague is paid nothing.
func (c *Case) Pay(basis payout.Basis, ruling Ruling, a Answer) (payout.Payment, error) {
	reading, err := c.readingOf(ruling, a)
	if err != nil {
		return payout.Payment{}, err
	}
	return c.payOn(basis, ruling, reading)
}

func (c *Case) payOn(basis payout.Basis, ruling Ruling, reading *object) (payout.Payment, error) {
	if reading == nil {
		return payout.Payment{Note: basis.Note}, nil
	}
	return payout.Settle(ruling.Award, basis, payout.Terms{Rations: c.template.RationsByState(), Pay: func(state []byte, due int64) (int64, error) {
		if c.template.HasDeductible() { // The ledger has taken that off.
			return due, nil
		}
		return c.runPay(ruling, reading, state, due)
	}})
}

func (c *Case) runPay(ruling Ruling, reading *object, state []byte, due int64) (_ int64, err error) {
	t := c.template
	if t.pay == nil {
		return due, nil
	}
	s := c.scopeOf(ruling.Terms, reading)
	s.award = types.Int(due)
	if t.PayReadsState() {
		s.state, err = decode(t.state, state, MaxState)
	}
	if err != nil {
		return 0, err
	}
	return t.pay.evalInt(s)
}

// PayAsWritten returns the template's settle.pay for an answer, even if that spells out a deductible, or nil if the answer
// settles nothing. It also reports whether it does spell one out. Results of earlier rules are checked by that.
func (c *Case) PayAsWritten(ruling Ruling, a Answer) (pay func(state []byte, due int64) (int64, error), deducts bool, _ error) {
	reading, err := c.readingOf(ruling, a)
	if reading != nil {
		pay = func(state []byte, due int64) (int64, error) { return c.runPay(ruling, reading, state, due) }
	}
	return pay, c.template.payAsDeductible() != nil, err
}

// Worth returns what a ledger counts of a ruling's award: the policy's share of it, or what a settle.pay that reads no state leaves.
func (c *Case) Worth(ruling Ruling, a Answer) (int64, error) {
	if c.template.HasDeductible() {
		deductible, err := c.Terms(ruling.Terms).Deductible()
		return deductible.Share(ruling.Award), err
	} else if c.template.pay == nil || c.template.PayReadsState() {
		return ruling.Award, nil
	}
	pay, _, err := c.PayAsWritten(ruling, a)
	if pay == nil {
		return 0, err
	}
	return payout.Terms{Pay: pay}.Worth(nil, ruling.Award)
}

// SettleOn is [Case.Pay], and also returns the state that the payment leaves. That is worked out under the period's
// newest terms, unless they fail: then under the incident's own, or an amendment could void what was due.
func (c *Case) SettleOn(basis payout.Basis, ruling Ruling, a Answer, newest *Terms) (p payout.Payment, state []byte, _ error) {
	reading, err := c.readingOf(ruling, a)
	if err == nil {
		p, err = c.payOn(basis, ruling, reading)
	}
	if err != nil || reading == nil || p.IsIdle() {
		_, unreadable := decode(c.template.state, basis.State, MaxState)
		return p, basis.State, cmp.Or(unreadable, err)
	}
	state, err = c.stateOn(basis.State, p, ruling, reading, newest)
	return p, state, err
}

func (c *Case) stateOn(before []byte, p payout.Payment, ruling Ruling, reading *object, newest *Terms) (state []byte, err error) {
	under := func(terms *Terms) ([]byte, error) {
		return stateAfter(before, &scope{terms: terms, question: c, answer: reading, award: types.Int(p.Due), paid: types.Int(p.Paid)})
	}
	state, err = under(newest)
	own := c.Terms(ruling.Terms)
	if err == nil || own == newest {
		return state, err
	}
	state, err = under(own)
	if err != nil { // Outcomes under the later terms may have filled it to the brim.
		state = before
		_, err = decode(c.template.state, state, MaxState)
	}
	return state, err
}

// stateAfter runs a template's updates. Most outcomes pay nothing, and leave a state that many policies have just as it was.
func stateAfter(state []byte, s *scope) (next []byte, err error) {
	t := s.terms.template
	var input []byte
	if !t.updatesReadOutcome && s.award == 0 && s.paid == 0 {
		input = s.terms.params.appendSome(make([]byte, 0, 256), usesOf(t.update...).params)
		input = append(input, state...)
	}
	stays, err := t.memory.steadyStates.recall(t, input, func() (_ bool, err error) {
		next, err = t.advanceJSON(state, s)
		return bytes.Equal(next, state), err
	})
	switch {
	case stays && err == nil:
		return state, nil
	case next == nil && err == nil:
		return t.advanceJSON(state, s)
	}
	return next, err
}

func (t *Template) advanceJSON(state []byte, s *scope) (_ []byte, err error) {
	s.state, err = decode(t.state, state, MaxState)
	if err != nil {
		return nil, err
	}
	return advance(s.state, t.update, s)
}

// Settle is [Case.SettleOn] for an answer that is due so much, on a policy that has paid nothing yet.
func (c *Case) Settle(state []byte, a Answer, due int64) (next []byte, paid int64, _ error) {
	ruling, err := c.Rule(a)
	if err != nil {
		return nil, 0, err
	}
	terms := c.Terms(ruling.Terms)
	limit, err := terms.Limit()
	if err != nil {
		return nil, 0, err
	}
	ruling.Award = due
	basis := payout.Basis{State: state, Versions: []payout.Version{{Limit: limit}}}
	if c.template.HasDeductible() && due > 0 {
		deductible, err := terms.Deductible()
		if err != nil {
			return nil, 0, err
		}
		worth := deductible.Share(due)
		basis.Ledger = &payout.Sums{Owed: max(worth-deductible.Share(deductible.Amount), 0), Worth: worth, Due: due}
	}
	p, next, err := c.SettleOn(basis, ruling, a, terms)
	return next, p.Paid, err
}

// readingOf returns an answer as settle sees it, or nil if it settles nothing.
func (c *Case) readingOf(ruling Ruling, a Answer) (*object, error) {
	if a == NothingReported {
		a = c.Resolve(a)
	}
	a, err := c.template.adopt(a)
	if err != nil || a.Inconclusive() != "" || !ruling.Decides() {
		return nil, err
	}
	return &a.body.checked, nil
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
