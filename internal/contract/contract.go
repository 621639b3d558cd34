// Package contract parses and runs templates: what to ask and where, when two
// answers are equivalent, what an answer is awarded, and how an award is settled.
//
//	Template ──Bind(params)──▶ Terms ──Ask(args)──▶ Case
//
// Every node runs this code on input that an attacker may have written, and all
// must get the same result. So nothing here does I/O, reads a clock or walks a
// map; every input and every expression is bounded; and run-time errors, which
// end up in results, are worded here and never by a library. All values are
// immutable and safe for concurrent use. docs/CONTRACTS.md is the reference.
package contract

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"cel.dev/cel-go/common/types"
)

// Limits on documents, in bytes.
const (
	MaxTemplate = 32 << 10
	MaxParams   = 16 << 10
	MaxArgs     = 8 << 10
	MaxAnswer   = 2000
	MaxState    = 4 << 10
)

// A Template is a kind of contract, with its parameters still open.
type Template struct {
	Name      string
	Version   int // from 1; see [Template.Ref]
	About     string
	Risk      float64       // of a false outcome that pays
	AuditAll  bool          // audit outcomes that pay nothing, too
	InOrder   bool          // accept in submission order
	TwoThirds bool          // a rung's floor is two thirds of its seats, not 60%
	Quiet     time.Duration // sources must have been unchanged this long
	Work      Work

	// Each of these is nil where the template leaves it to the network.
	Window   *time.Duration // for each side to appeal in
	Patience *time.Duration // how long a question waits out a fault
	MaxAge   *time.Duration // how old a hearing may be, and still answer a question
	Thrifty  *bool          // spare model calls, at the cost of seconds

	params, args, answer, state *shape
	result                      *shape   // see resultShape
	digest                      [32]byte // of the source

	requires []requirement
	sources  *program
	quorum   *program // nil for a majority
	prompt   []promptPart
	rules    []rule // one for each field of answer, in the same order
	award    *program
	initial  []*program // one for each field of state
	pay      *program   // nil pays the award in full
	update   []*program // one for each field of state; nil leaves it as it is

	answerSchema []byte
	textMatters  bool
	riskLine     int
}

// A requirement is a condition on params that their shape cannot express.
type requirement struct {
	text  string
	holds *program
}

// Terms are a template with its parameters fixed: one policy.
type Terms struct {
	template *Template
	params   *object
}

// Bind checks params, a JSON object, and fixes them as one policy's terms.
func (t *Template) Bind(params []byte) (*Terms, error) {
	terms, err := t.Rebind(params)
	if err != nil {
		return nil, err
	}
	for _, r := range t.requires {
		holds, err := r.holds.eval(&scope{params: terms.params})
		if err != nil {
			return nil, err
		}
		if holds != types.True {
			return nil, &Error{Field: "params", Problem: "a requirement is not met", Fix: r.text}
		}
	}
	return terms, nil
}

// Rebind is [Template.Bind] for params that have passed it before. It evaluates nothing.
func (t *Template) Rebind(params []byte) (*Terms, error) {
	p, err := decode(t.params, params, MaxParams)
	if err != nil {
		return nil, err
	}
	return &Terms{template: t, params: p}, nil
}

// Template returns the template that the terms were made from.
func (t *Terms) Template() *Template { return t.template }

// InitialState returns the policy's state before any outcome, as canonical JSON.
func (t *Terms) InitialState() ([]byte, error) {
	return advance(newObject(t.template.state), t.template.initial, &scope{params: t.params})
}

// A Case is one question on one policy. It holds no state, so the cases of a
// policy can be judged in any order.
type Case struct {
	template *Template // as in terms; the hall asks for it all the time
	terms    *Terms
	args     *object

	once  sync.Once
	brief *briefOrError
}

// Ask checks a question's args, a JSON object. It evaluates nothing.
func (t *Terms) Ask(args []byte) (*Case, error) {
	a, err := decode(t.template.args, args, MaxArgs)
	if err != nil {
		return nil, err
	}
	return &Case{template: t.template, terms: t, args: a}, nil
}

// Template returns the template that governs the case.
func (c *Case) Template() *Template { return c.template }

func (c *Case) scope() *scope { return &scope{params: c.terms.params, args: c.args} }

// Award returns what an answer is worth, whatever the policy's state. It is
// never negative, and is 0 for an inconclusive answer.
func (c *Case) Award(a Answer) (int64, error) {
	t := c.Template()
	a, err := t.adopt(a)
	if err != nil || a.Inconclusive() != "" {
		return 0, err
	}
	s := c.scope()
	s.answer = a.body.checked
	award, err := t.award.evalInt(s)
	if err == nil && award < 0 {
		return 0, t.award.failure(fmt.Sprintf("is %d", award), "an award must not be negative")
	}
	return award, err
}

// Settle applies a final outcome to the policy's state. It returns the next
// state and what is paid, which is never more than the award. An inconclusive
// answer pays nothing and changes nothing.
func (c *Case) Settle(state []byte, a Answer, award int64) (next []byte, paid int64, err error) {
	t := c.Template()
	if a, err = t.adopt(a); err != nil {
		return nil, 0, err
	}
	if a.Inconclusive() != "" {
		return slices.Clone(state), 0, nil
	}
	s := c.scope()
	s.answer, s.award = a.body.checked, types.Int(award)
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
