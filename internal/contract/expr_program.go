package contract

import (
	"slices"
	"strings"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// A program is one of a template's CEL expressions, checked and ready to run.
type program struct {
	field      string
	line       int
	source     string
	tree       *ast.AST
	run        cel.Program
	closure    closure // nil if only CEL can run it
	gives      types.Kind
	limit      int           // in steps; 0 for one that maps data, and shares its scope's
	once       int           // the steps that it takes to run each of its parts once
	work       time.Duration // see [Work]
	uses       uses
	readsClock bool      // it reads when the question was asked
	names      []string  // that it reads, as in "own", "answer" and "answer.hours"
	constants  []float64 // the numbers that it states
	texts      []string  // and the texts
}

// uses says which params and args some expressions read.
type uses struct{ params, args fieldSet }

func usesOf(programs ...*program) (all uses) {
	for _, p := range programs {
		if p != nil {
			all = uses{all.params | p.uses.params, all.args | p.uses.args}
		}
	}
	return all
}

// survey notes what p reads. To use an object whole, as [params] does, is to read all of it.
func (p *program) survey(vs vars) {
	for _, e := range subexpressions(p.tree) {
		switch constant := e.AsLiteral().(type) {
		case types.Int, types.Double:
			p.constants = append(p.constants, asFloat(constant))
		case types.String:
			p.texts = append(p.texts, string(constant))
		}
		v := slices.IndexFunc(vs, func(v *shape) bool { return v.name == e.AsIdent() })
		if v < 0 {
			continue
		}
		p.names = append(p.names, vs[v].name)
		parent, ok := e.Parent()
		whole := !ok || parent.Kind() != ast.SelectKind
		for i, f := range vs[v].fields {
			if whole || parent.AsSelect().FieldName() == f.name {
				p.note(vs[v].name, i, f)
			}
		}
	}
	p.readsClock = p.reads("asked", "") || p.reads("today", "")
}

func (p *program) note(variable string, i int, field *shape) {
	if p.reads(variable, field.name) {
		return
	}
	p.names = append(p.names, variable+"."+field.name)
	switch variable {
	case "params":
		p.uses.params |= 1 << i
	case "args":
		p.uses.args |= 1 << i
	default:
		return
	}
	p.work += time.Duration(field.unpackingSteps()) * stepTime
}

// reads reports whether p reads variable.field, or just variable if field is "".
func (p *program) reads(variable, field string) bool {
	if field != "" {
		variable += "." + field
	}
	return p != nil && slices.Contains(p.names, variable)
}

// A scope holds the variables of some evaluations. The type checker has made sure
// that a program reads only those that its caller sets.
type scope struct {
	terms    *Terms
	question *Case
	meter    meter

	params, args              object // as much of them as has been needed
	answer, state, row        *object
	award, paid               types.Int
	proposed, own, rows, site ref.Val
}

func (s *scope) unpack(u uses) {
	t := s.terms.template
	if s.params.shape == nil {
		values, split := make([]ref.Val, len(t.params.fields)+len(t.args.fields)), len(t.params.fields)
		s.params, s.args = object{t.params, values[:split]}, object{t.args, values[split:]}
	}
	s.terms.params.unpack(&s.params, u.params)
	if u.args != 0 {
		s.question.args.unpack(&s.args, u.args)
	}
}

func (s *scope) Parent() cel.Activation { return nil }

func (s *scope) ResolveName(name string) (any, bool) {
	switch name {
	case meterName:
		return &s.meter, true
	case "params":
		return &s.params, true
	case "args":
		return &s.args, true
	case "asked":
		return timestamp(s.question.asked), true
	case "today":
		return types.String(s.question.day()), true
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
	case "row":
		return s.row, true
	case "rows":
		return s.rows, true
	case "site":
		return s.site, true
	}
	return nil, false
}

func (p *program) eval(s *scope) (ref.Val, error) {
	if isScalar(p.gives) {
		if v, ok := p.quickly(s, nil); ok {
			return v.box(p.gives), nil
		}
	}
	return p.interpret(s)
}

// interpret has CEL run the program.
func (p *program) interpret(s *scope) (ref.Val, error) {
	s.unpack(p.uses)
	if p.limit > 0 {
		s.meter.left = p.limit
	}
	s.meter.left -= p.once
	if s.meter.left < 0 {
		return nil, p.failure(costsTooMuch, "")
	}
	lent := *s // CEL would otherwise have every scope made on the heap, whether or not it sees it.
	v, _, err := p.run.Eval(&lent)
	s.meter = lent.meter
	if err != nil {
		return nil, p.failure(describeFailure(err), "")
	}
	return v, nil
}

func (p *program) evalInt(s *scope) (int64, error) {
	if v, ok := p.quickly(s, nil); ok && p.gives == types.IntKind {
		return v.n, nil
	}
	v, err := p.interpret(s)
	if err != nil {
		return 0, err
	}
	n, ok := v.(types.Int)
	if !ok {
		return 0, p.failure("is not an int", "")
	}
	return int64(n), nil
}

// evalTime evaluates a time, or a date.
func (p *program) evalTime(s *scope) (time.Time, error) {
	v, err := p.eval(s)
	if err != nil {
		return time.Time{}, err
	}
	if date, ok := v.(types.String); ok && !isDate(string(date)) {
		return time.Time{}, p.failure(quote(string(date))+" is not a date", "write it as 2027-01-31")
	}
	return timeOf(v).UTC(), nil
}

// evalTexts evaluates a list of texts, or one.
func (p *program) evalTexts(s *scope) ([]string, error) { return p.appendTexts([]string{}, s) }

func (p *program) appendTexts(texts []string, s *scope) ([]string, error) {
	if p.gives == types.ListKind {
		if _, ok := p.quickly(s, &texts); ok {
			return texts, nil
		}
	}
	v, err := p.eval(s)
	if err != nil {
		return nil, err
	}
	values := []ref.Val{v}
	if list, ok := v.(traits.Lister); ok {
		values = items(list)
	}
	for _, v := range values {
		text, _ := v.(types.String)
		texts = append(texts, string(text))
	}
	return texts, nil
}

func (p *program) failure(problem, fix string) *Error {
	return &Error{Line: p.line, Field: p.field, Problem: problem, Fix: fix}
}

const costsTooMuch = "costs too much"

// describeFailure words a CEL error afresh. The library's own message may print
// a map or an address, and two nodes must never store different reasons.
func describeFailure(err error) string {
	for _, f := range [][2]string{
		{"division by zero", "divides by zero"},
		{"modulus by zero", "divides by zero"},
		{"integer overflow", "overflows"},
		{"no such key", "looks up a key that is not there"},
		{"no such zone", "names a time zone that does not exist"},
		{"no such place", "names a latitude or a longitude that does not exist"},
		{"no such time", "names a date or a time of day that does not exist"},
		{"index out of", "looks past the end of a list or text"},
		{"operation cancelled", costsTooMuch},
	} {
		if strings.HasPrefix(err.Error(), f[0]) {
			return f[1]
		}
	}
	return "cannot be evaluated"
}
