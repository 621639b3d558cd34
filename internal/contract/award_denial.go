package contract

import (
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// Binds reports whether an answer could change its policy's state though it pays nothing, as a "no" closes a market.
// To ask again is then no remedy for a wrong one.
func (c *Case) Binds(r Ruled) bool {
	if !c.template.DenialBinds || r.Waits {
		return false
	}
	reading, err := c.readingOf(r.Ruling, r.Shown)
	return reading != nil || err != nil
}

// denialBinds goes by the template alone, since answers that are ahead may leave any state. In doubt it says yes, which only costs seats.
func (t *Template) denialBinds() bool {
	for i, update := range t.update {
		if update == nil || keepsUnpaid(update.tree.Expr(), t.state.fields[i].name) {
			continue
		}
		showsCoverLeft := t.followsLimit(i) && update.reads("paid", "") && !t.isStateRead(i)
		if !showsCoverLeft {
			return true
		}
	}
	return false
}

func (t *Template) isStateRead(field int) bool {
	reads := func(p *program) bool { return p.reads("state", t.state.fields[field].name) }
	return reads(t.pay) || slices.ContainsFunc(t.update, reads)
}

// keepsUnpaid reports whether an expression is sure to give a field of the state as it is, where nothing is awarded or paid.
func keepsUnpaid(e ast.Expr, field string) bool {
	if e.Kind() == ast.SelectKind {
		s := e.AsSelect()
		return !s.IsTestOnly() && s.Operand().AsIdent() == "state" && s.FieldName() == field
	}
	args := e.AsCall().Args()
	keeps := func(kept int, neutral ...ref.Val) bool {
		return slices.Contains(neutral, unpaidValue(args[1-kept])) && keepsUnpaid(args[kept], field)
	}
	zero := []ref.Val{types.Int(0), types.Double(0)}
	switch e.AsCall().FunctionName() {
	case operators.Conditional:
		holds := unpaidValue(args[0])
		return (holds == types.False || keepsUnpaid(args[1], field)) && (holds == types.True || keepsUnpaid(args[2], field))
	case operators.Add:
		return keeps(0, zero...) || keeps(1, zero...)
	case operators.Subtract:
		return keeps(0, zero...)
	case operators.LogicalOr:
		return keeps(0, types.False) || keeps(1, types.False)
	case operators.LogicalAnd:
		return keeps(0, types.True) || keeps(1, types.True)
	}
	return false
}

// holdsIf gives the results of comparing two values for which each operator is true.
var holdsIf = map[string][]types.Int{
	operators.Less: {-1}, operators.LessEquals: {-1, 0}, operators.Equals: {0},
	operators.NotEquals: {-1, 1}, operators.GreaterEquals: {0, 1}, operators.Greater: {1},
}

// unpaidValue returns the number or bool that an expression gives where nothing is awarded or paid, or nil if that is not plain.
func unpaidValue(e ast.Expr) ref.Val {
	switch literal := e.AsLiteral().(type) {
	case types.Int, types.Double, types.Bool:
		return literal
	}
	if name := e.AsIdent(); name == "award" || name == "paid" {
		return types.Int(0)
	}
	var values []ref.Val
	for _, arg := range e.AsCall().Args() {
		values = append(values, unpaidValue(arg))
	}
	switch operator := e.AsCall().FunctionName(); {
	case operator == operators.LogicalAnd && slices.Contains(values, ref.Val(types.False)):
		return types.False
	case operator == operators.LogicalOr && slices.Contains(values, ref.Val(types.True)):
		return types.True
	case operator == operators.Conditional && values[0] == types.True:
		return values[1]
	case operator == operators.Conditional && values[0] == types.False:
		return values[2]
	case holdsIf[operator] != nil && !slices.Contains(values, nil):
		if order, isOrdered := values[0].(traits.Comparer).Compare(values[1]).(types.Int); isOrdered {
			return types.Bool(slices.Contains(holdsIf[operator], order))
		}
	}
	return nil
}
