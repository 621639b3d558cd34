package contract

import (
	"fmt"
	"slices"

	"cel.dev/cel-go/common/types"
)

// Settle applies a final outcome to the policy's state, under the terms that its ruling
// names. award is what is still due. It returns the next state and what is paid, which is
// never more. An answer that is inconclusive or not covered pays and changes nothing.
func (c *Case) Settle(state []byte, a Answer, award int64) (next []byte, paid int64, err error) {
	t := c.template
	ruling, reading, err := c.rule(a)
	if err != nil {
		return nil, 0, err
	}
	if reading == nil {
		return slices.Clone(state), 0, nil
	}
	s := c.scopeOf(ruling.Terms, reading)
	s.award = types.Int(award)
	if s.state, err = decode(t.state, state, MaxState); err != nil {
		return nil, 0, err
	}
	paid = award
	if t.pay != nil {
		if paid, err = t.pay.evalInt(s); err != nil {
			return nil, 0, err
		}
	}
	if paid < 0 || paid > award {
		return nil, 0, &Error{Field: "settle.pay", Problem: fmt.Sprintf("is %d", paid), Fix: fmt.Sprintf("pay from 0 up to the award, %d", award)}
	}
	s.paid = types.Int(paid)
	if next, err = advance(s.state, t.update, s); err != nil {
		return nil, 0, err
	}
	return next, paid, nil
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
