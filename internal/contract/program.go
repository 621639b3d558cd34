package contract

import (
	"strings"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// A program is one of a template's CEL expressions, checked and ready to run.
type program struct {
	field string
	line  int
	ast   *cel.Ast
	run   cel.Program
	work  time.Duration // see [Work]
}

// A scope holds the variables of one evaluation. The type checker has made sure
// that a program reads only those that its caller sets.
type scope struct {
	params, args, answer, state *object
	award, paid, proposed, own  ref.Val
}

func (s *scope) Parent() cel.Activation { return nil }

func (s *scope) ResolveName(name string) (any, bool) {
	switch name {
	case "params":
		return s.params, true
	case "args":
		return s.args, true
	case "answer":
		return s.answer, true
	case "state":
		return s.state, true
	case "award":
		return s.award, true
	case "paid":
		return s.paid, true
	case "proposed":
		return s.proposed, true
	case "own":
		return s.own, true
	}
	return nil, false
}

func (p *program) eval(s *scope) (ref.Val, error) {
	v, _, err := p.run.Eval(s)
	if err != nil {
		return nil, p.failure(describeFailure(err), "")
	}
	return v, nil
}

func (p *program) evalInt(s *scope) (int64, error) {
	v, err := p.eval(s)
	if err != nil {
		return 0, err
	}
	n, ok := v.(types.Int)
	if !ok {
		return 0, p.failure("is not an int", "")
	}
	return int64(n), nil
}

func (p *program) failure(problem, fix string) *Error {
	return &Error{Line: p.line, Field: p.field, Problem: problem, Fix: fix}
}

// describeFailure words a CEL error afresh. The library's own message may print
// a map or an address, and two nodes must never store different reasons.
func describeFailure(err error) string {
	for _, f := range [][2]string{
		{"division by zero", "divides by zero"},
		{"modulus by zero", "divides by zero"},
		{"integer overflow", "overflows"},
		{"no such key", "looks up a key that is not there"},
		{"index out of", "looks past the end of a list or text"},
		{"operation cancelled", "costs too much"},
	} {
		if strings.HasPrefix(err.Error(), f[0]) {
			return f[1]
		}
	}
	return "cannot be evaluated"
}
