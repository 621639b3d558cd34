package contract

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
)

// A compiler makes a [closure] of an expression. It leaves times, maps and most functions to CEL.
type compiler struct {
	*estimator
	locals  []string // of the loops that it is in
	refused bool     // some part has no closure
}

// closureOf returns nil if any part of the expression has none. The estimator must still have its charges.
func closureOf(x *estimator) closure {
	c := compiler{estimator: x}
	run := c.metered(x.tree.Expr())
	if c.refused {
		return nil
	}
	return run
}

func (c *compiler) kind(e ast.Expr) types.Kind { return c.tree.GetType(e.ID()).Kind() }

// metered charges as a [meteredPart] does.
func (c *compiler) metered(e ast.Expr) closure {
	run, isList := c.part(e), c.kind(e) == types.ListKind
	c.refused = c.refused || run == nil
	price, isCharged := c.charges[e.ID()]
	if !isCharged {
		return run
	}
	return func(m *machine) plain {
		m.steps -= price.steps
		v := run(m)
		if price.bytesPerStep == 0 {
			return v
		}
		m.steps -= len(v.text) / price.bytesPerStep
		for i := 0; isList && i < len(m.items(v)); i++ {
			m.steps -= 1 + len(m.items(v)[i].text)/price.bytesPerStep
		}
		return v
	}
}

func (c *compiler) each(parts []ast.Expr) (runs []closure) {
	for _, part := range parts {
		runs = append(runs, c.metered(part))
	}
	return runs
}

func (c *compiler) part(e ast.Expr) closure {
	switch e.Kind() {
	case ast.LiteralKind:
		if v := unbox(e.AsLiteral()); isScalar(c.kind(e)) {
			return func(*machine) plain { return v }
		}
	case ast.IdentKind:
		return c.variable(e.AsIdent())
	case ast.SelectKind:
		return c.selection(e.AsSelect())
	case ast.ListKind:
		if len(e.AsList().OptionalIndices()) == 0 {
			return listOf(c.each(e.AsList().Elements()))
		}
	case ast.ComprehensionKind:
		return c.comprehension(e.AsComprehension())
	case ast.CallKind:
		call, args := e.AsCall(), e.AsCall().Args()
		if call.IsMemberFunction() {
			args = append([]ast.Expr{call.Target()}, args...)
		}
		return c.function(call.FunctionName(), args)
	}
	return nil
}

func (c *compiler) variable(name string) closure {
	for i, local := range slices.Backward(c.locals) {
		if local == name {
			return func(m *machine) plain { return m.locals[i] }
		}
	}
	switch name {
	case "award":
		return func(m *machine) plain { return plain{n: int64(m.award)} }
	case "paid":
		return func(m *machine) plain { return plain{n: int64(m.paid)} }
	}
	return nil
}

func (c *compiler) selection(e ast.SelectExpr) closure {
	of, variable := c.objects[c.tree.GetType(e.Operand().ID()).TypeName()], e.Operand().AsIdent()
	if of == nil || !of.fields[of.index(e.FieldName())].isPlain() {
		return nil
	}
	if slices.Contains(c.locals, variable) {
		variable = ""
	}
	switch i := of.index(e.FieldName()); {
	case variable == "params", variable == "args":
		return packedField(of.fields[i], i, variable == "args", e.IsTestOnly())
	case e.IsTestOnly():
		return nil
	case variable == "answer" && isScalar(of.fields[i].celType.Kind()):
		return func(m *machine) plain {
			if isInterval(m.answer.get(i)) {
				return m.giveUp()
			}
			return unbox(m.answer.get(i))
		}
	case variable == "state" && isScalar(of.fields[i].celType.Kind()):
		return func(m *machine) plain { return unbox(m.state.get(i)) }
	default:
		object := c.metered(e.Operand())
		return func(m *machine) plain { return itemAt(m, object(m), plain{n: int64(i)}) }
	}
}

func packedField(f *shape, i int, isArg, isTest bool) closure {
	fallback := unbox(f.fallback)
	return func(m *machine) plain {
		fields := m.params
		if isArg {
			fields = m.args
		}
		switch u := (unpacker{rest: fields.field(i)}); {
		case isTest:
			return plainBool(u.rest != "")
		case u.rest == "":
			return fallback
		default:
			return m.unpack(&u, f)
		}
	}
}

func listOf(items []closure) closure {
	return func(m *machine) plain {
		list := m.reserve(len(items))
		for i := range m.items(list) {
			item := items[i](m)
			m.items(list)[i] = item
		}
		return list
	}
}

func (c *compiler) comprehension(e ast.ComprehensionExpr) closure {
	over, first := c.metered(e.IterRange()), c.metered(e.AccuInit())
	sum, item := len(c.locals), len(c.locals)+1
	c.locals = append(c.locals, e.AccuVar(), e.IterVar())
	goesOn, step, result := c.metered(e.LoopCondition()), c.metered(e.LoopStep()), c.metered(e.Result())
	c.locals = c.locals[:sum]
	return func(m *machine) plain {
		items := m.items(over(m))
		m.locals[sum] = first(m)
		for _, m.locals[item] = range items {
			if m.steps < 0 || goesOn(m).n == 0 {
				break
			}
			m.locals[sum] = step(m)
		}
		return result(m)
	}
}

func (c *compiler) function(name string, parts []ast.Expr) closure {
	args := c.each(parts)
	choose := func(condition, then, otherwise closure) closure {
		return func(m *machine) plain {
			if condition(m).n != 0 {
				return then(m)
			}
			return otherwise(m)
		}
	}
	switch {
	case name == operators.Conditional:
		return choose(args[0], args[1], args[2])
	case name == operators.LogicalAnd:
		return choose(args[0], args[1], func(*machine) plain { return plainBool(false) })
	case name == operators.LogicalOr:
		return choose(args[0], func(*machine) plain { return plainBool(true) }, args[1])
	case name == "orValue":
		return orValue(args[0], args[1])
	case len(args) == 1:
		if do, a := unary(name, c.kind(parts[0])), args[0]; do != nil {
			return func(m *machine) plain { return do(m, a(m)) }
		}
	case len(args) == 2:
		if do, a, b := operation(name, c.kind(parts[0]), c.kind(parts[1])), args[0], args[1]; do != nil {
			return func(m *machine) plain { return do(m, a(m), b(m)) }
		}
	}
	return nil
}

// orValue runs its second part only if the first has no value, so that it takes the steps that CEL would.
func orValue(optional, otherwise closure) closure {
	return func(m *machine) plain {
		if some := m.items(optional(m)); len(some) > 0 {
			return some[0]
		}
		return otherwise(m)
	}
}

// unary holds an optional as a list of one item or none.
func unary(name string, of types.Kind) func(*machine, plain) plain {
	switch {
	case name == operators.NotStrictlyFalse:
		return func(_ *machine, v plain) plain { return v }
	case name == operators.LogicalNot:
		return func(_ *machine, v plain) plain { return plainBool(v.n == 0) }
	case name == "double" && of == types.IntKind:
		return func(_ *machine, v plain) plain { return plainDouble(float64(v.n)) }
	case name == "int" && of == types.DoubleKind:
		return func(m *machine, v plain) plain { return m.whole(v.double()) }
	case name == "size" && of == types.ListKind:
		return func(m *machine, v plain) plain { return plain{n: int64(len(m.items(v)))} }
	case name == "first", name == "last":
		return func(_ *machine, v plain) plain {
			from, to := v.ends()
			if name == "first" {
				return plainList(from, min(from+1, to))
			}
			return plainList(max(from, to-1), to)
		}
	}
	return nil
}

// Below maxExact an int is exact as a double. So ints are worked on as doubles, and CEL has any that might overflow.
const maxExact = 1 << 53

func (m *machine) whole(f float64) plain {
	if math.Abs(f) < maxExact {
		return plain{n: int64(f)}
	}
	return m.giveUp()
}

func (m *machine) number(v plain, of types.Kind) float64 {
	f := v.double()
	if of != types.DoubleKind {
		f = float64(v.n)
	}
	m.whole(f)
	return f
}

var arithmetic = map[string]func(a, b float64) float64{
	operators.Add:      func(a, b float64) float64 { return a + b },
	operators.Subtract: func(a, b float64) float64 { return a - b },
	operators.Multiply: func(a, b float64) float64 { return a * b },
}

// orderings say whether each comparison holds when its first operand is less, equal and greater.
var orderings = map[string][3]bool{
	operators.Less: {true, false, false}, operators.LessEquals: {true, true, false}, operators.Equals: {false, true, false},
	operators.Greater: {false, false, true}, operators.GreaterEquals: {false, true, true}, operators.NotEquals: {true, false, true},
}

func operation(name string, left, right types.Kind) func(m *machine, a, b plain) plain {
	holds, compares := orderings[name]
	reckon, areInts := arithmetic[name], left == types.IntKind && right == types.IntKind
	switch {
	case compares && left == types.StringKind:
		return func(_ *machine, a, b plain) plain { return plainBool(holds[1+strings.Compare(a.text, b.text)]) }
	case compares && isScalar(left) && isScalar(right):
		return func(m *machine, a, b plain) plain {
			return plainBool(holds[1+cmp.Compare(m.number(a, left), m.number(b, right))])
		}
	case reckon != nil && areInts:
		return func(m *machine, a, b plain) plain { return m.whole(reckon(m.number(a, left), m.number(b, right))) }
	case reckon != nil && left == types.DoubleKind:
		return func(_ *machine, a, b plain) plain { return plainDouble(reckon(a.double(), b.double())) }
	case name == operators.Add && left == types.StringKind:
		return (*machine).joinTexts
	case name == operators.Add && left == types.ListKind:
		return (*machine).joinLists
	case name == operators.In && left == types.StringKind && right == types.ListKind:
		return func(m *machine, a, b plain) plain { return plainBool(slices.Contains(m.items(b), a)) }
	case name == operators.Index && left == types.ListKind:
		return itemAt
	case name == "math.@max" && areInts:
		return func(_ *machine, a, b plain) plain { return plain{n: max(a.n, b.n)} }
	case name == "math.@min" && areInts:
		return func(_ *machine, a, b plain) plain { return plain{n: min(a.n, b.n)} }
	}
	return nil
}

func itemAt(m *machine, list, index plain) plain {
	if items := m.items(list); uint64(index.n) < uint64(len(items)) {
		return items[index.n]
	}
	return m.giveUp()
}
