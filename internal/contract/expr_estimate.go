package contract

import (
	"maps"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// An estimator works out an expression's charges, and the most that they can come to
// within the declared sizes. That is its price, and also its meter's limit: were the
// estimate ever too low, the expression would fail, and not overrun.
type estimator struct {
	tree    *ast.AST
	objects map[string]*shape
	charges map[int64]charge
}

// An extent bounds a value: a text's bytes, or a list's items and the bytes of each.
type extent struct{ items, bytes float64 }

func (a extent) or(b extent) extent { return extent{max(a.items, b.items), max(a.bytes, b.bytes)} }

// shortText bounds a number, a time or a date that is written out.
const shortText = 40

func (s *shape) extent() extent {
	switch {
	case s.kind == listKind:
		return extent{s.max, s.item.extent().bytes}
	case s.kind == textKind:
		return extent{bytes: 4 * s.max}
	case s.celType == types.StringType:
		return extent{bytes: s.max}
	}
	return extent{}
}

func (x *estimator) total(vs vars) (steps float64) {
	names := make(map[string]extent)
	for _, v := range vs {
		names[v.name] = v.extent()
	}
	root := x.tree.Expr()
	steps, size := x.walk(root, names)
	return float64(x.fixedSteps(root)) + steps + x.charge(root, size, copiedPerStep)
}

// fixedSteps counts what it takes to run each part of e once.
func (x *estimator) fixedSteps(e ast.Expr) (steps int) {
	const zoneSteps = 10
	ast.PostOrderVisit(e, ast.NewExprVisitor(func(part ast.Expr) {
		steps++
		if slices.Contains(calendarFunctions, part.AsCall().FunctionName()) {
			steps += zoneSteps
		}
		if part.AsCall().FunctionName() == "distance_km" || trackFields[part.AsCall().FunctionName()] != nil {
			steps += fixSteps
		}
		steps += x.presenceSteps(part)
	}))
	return steps
}

// presenceSteps counts what it takes to compare a field with its default, as has() does, and selecting from an optional.
func (x *estimator) presenceSteps(e ast.Expr) int {
	if e.Kind() != ast.SelectKind {
		return 0
	}
	of := x.tree.GetType(e.AsSelect().Operand().ID())
	if f := x.shapeOf(of, e.AsSelect().FieldName()); f != nil && (e.AsSelect().IsTestOnly() || of.Kind() == types.OpaqueKind) {
		return comparingSteps(f.fallback)
	}
	return 0
}

// comparingSteps returns the most steps that it takes to compare another value with v.
func comparingSteps(v ref.Val) (steps int) {
	switch v := v.(type) {
	case types.String:
		return len(v) / copiedPerStep
	case traits.Lister:
		for _, item := range items(v) {
			steps += 1 + comparingSteps(item)
		}
	case *object:
		for i := range v.values {
			steps += 1 + comparingSteps(v.get(i))
		}
	}
	return min(steps, maxDataSteps)
}

// charge has the value of e metered if it is a text or a list, and returns the most that costs.
func (x *estimator) charge(e ast.Expr, size extent, bytesPerStep int) float64 {
	c := x.charges[e.ID()]
	c.bytesPerStep = bytesPerStep
	forText := size.bytes / float64(bytesPerStep)
	switch t := x.tree.GetType(e.ID()); {
	case t.Kind() == types.StringKind && forText >= 1:
		x.charges[e.ID()] = c
		return forText
	case t.Kind() == types.StringKind && e.Kind() != ast.LiteralKind:
		x.charges[e.ID()] = c
	case t.Kind() == types.ListKind:
		c.texts = t.Parameters()[0].Kind() == types.StringKind
		x.charges[e.ID()] = c
		return size.items * (1 + float64(c.perItem) + forText)
	}
	return 0
}

// walk returns the most that the charges within e come to, and the extent of its value.
func (x *estimator) walk(e ast.Expr, names map[string]extent) (steps float64, size extent) {
	switch e.Kind() {
	case ast.LiteralKind:
		text, _ := e.AsLiteral().(types.String)
		size.bytes = float64(len(text))
	case ast.IdentKind:
		size = names[e.AsIdent()]
	case ast.SelectKind:
		operand := e.AsSelect().Operand()
		steps, size = x.walk(operand, names)
		size = x.field(x.tree.GetType(operand.ID()), e.AsSelect().FieldName(), size)
	case ast.ListKind:
		for _, item := range e.AsList().Elements() {
			itemSteps, itemSize := x.walk(item, names)
			steps, size = steps+itemSteps, extent{size.items + 1, max(size.bytes, itemSize.bytes)}
		}
	case ast.MapKind:
		for _, entry := range e.AsMap().Entries() {
			valueSteps, valueSize := x.walk(entry.AsMapEntry().Value(), names)
			steps, size = steps+valueSteps, size.or(valueSize)
		}
	case ast.ComprehensionKind:
		return x.loop(e.AsComprehension(), names)
	case ast.CallKind:
		return x.call(e, names)
	}
	return steps, size
}

// field returns the extent of an object's field. Every value of a map has the map's own.
func (x *estimator) field(of *types.Type, name string, whole extent) extent {
	if f := x.shapeOf(of, name); f != nil {
		return f.extent()
	}
	return whole
}

// shapeOf returns that of an object's field, or nil.
func (x *estimator) shapeOf(of *types.Type, name string) *shape {
	if of.Kind() == types.OpaqueKind { // An optional.
		of = of.Parameters()[0]
	}
	if s := x.objects[of.TypeName()]; s != nil && s.index(name) >= 0 {
		return s.fields[s.index(name)]
	}
	return nil
}

func (x *estimator) loop(loop ast.ComprehensionExpr, outer map[string]extent) (steps float64, size extent) {
	steps, over := x.walk(loop.IterRange(), outer)
	names := maps.Clone(outer)
	names[loop.IterVar()], names[loop.AccuVar()] = extent{bytes: over.bytes}, extent{}
	body := loop.LoopStep()
	bodySteps, added := x.walk(body, names)
	const turnSteps = 4 // to fetch the item, and find the meter
	turn := turnSteps + x.fixedSteps(body) + x.fixedSteps(loop.LoopCondition())
	x.charges[body.ID()] = charge{steps: turn}
	return steps + over.items*(float64(turn)+bodySteps), extent{over.items * added.items, added.bytes}
}

func (x *estimator) call(e ast.Expr, names map[string]extent) (steps float64, size extent) {
	call := e.AsCall()
	name, args := call.FunctionName(), call.Args()
	if call.IsMemberFunction() {
		args = append([]ast.Expr{call.Target()}, args...)
	}
	sizes := make([]extent, len(args))
	for i, arg := range args {
		var argSteps float64
		argSteps, sizes[i] = x.walk(arg, names)
		steps += argSteps
		if i == 0 && trackFields[name] != nil {
			c := x.charges[arg.ID()]
			c.perItem = fixSteps
			x.charges[arg.ID()] = c
		}
		if rate := x.readingRate(name, args, i); rate > 0 {
			steps += x.charge(arg, sizes[i], rate)
		}
		size = size.or(sizes[i])
	}
	switch name {
	case operators.Add:
		if x.tree.GetType(e.ID()).Kind() == types.ListKind {
			return steps, extent{sizes[0].items + sizes[1].items, size.bytes}
		}
		return steps, extent{bytes: sizes[0].bytes + sizes[1].bytes}
	case operators.Index, operators.OptIndex, "first", "last":
		return steps, extent{bytes: sizes[0].bytes}
	case "join":
		return steps, extent{bytes: sizes[0].items * (sizes[0].bytes + maxSeparator)}
	case "strings.quote", "escape":
		return steps, extent{bytes: 3*size.bytes + 2}
	case "string", "date", "clock", "weekday", "add_days":
		return steps, extent{bytes: max(size.bytes, shortText)}
	}
	return steps, size
}

// readingRate says how many bytes of one argument a function reads in a step. It is 0
// if the function hands that argument on unread.
func (x *estimator) readingRate(function string, args []ast.Expr, i int) int {
	switch function {
	case operators.Conditional, "first", "last", "orValue", "hasValue":
		return 0
	case operators.Index, operators.OptIndex:
		return i * copiedPerStep
	case operators.Add:
		if args[0].AsIdent() == accumulator { // A loop's own list grows in place.
			return 0
		}
		return copiedPerStep
	case operators.Equals, operators.NotEquals, operators.In, "startsWith", "endsWith", "join", "string",
		operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals:
		return copiedPerStep
	case "size":
		if x.tree.GetType(args[0].ID()).Kind() != types.StringKind {
			return 0
		}
	}
	return scannedPerStep
}

// accumulator is what CEL's macros call the result so far. No author can write it.
const accumulator = "@result"
