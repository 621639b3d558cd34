package contract

import (
	"fmt"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
)

// functions lists all that an expression may call. What is missing either could
// differ among nodes (the machine's time zones), escapes the type checker (dyn), or can build
// a huge value in one step (format, replace).
var functions = []string{
	operators.Conditional, operators.LogicalAnd, operators.LogicalOr, operators.LogicalNot,
	operators.Equals, operators.NotEquals, operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals,
	operators.Add, operators.Subtract, operators.Multiply, operators.Divide, operators.Modulo, operators.Negate,
	operators.Index, operators.OptIndex, operators.In, operators.NotStrictlyFalse,
	"size", "int", "double", "string",
	"contains", "startsWith", "endsWith", "lowerAscii", "upperAscii", "trim", "substring", "join", "strings.quote",
	"math.@min", "math.@max", "math.abs", "math.ceil", "math.floor", "math.round",
	"first", "last", "orValue", "hasValue",
	"timestamp", "duration", "at", "date", "clock", "weekday", "add_days", "minutes", "hours", "days", "sum", "escape",
	"distance_km", "track_km", "track_wind",
}

// vetSyntax refuses what could make type checking itself slow, or hide what an expression reads.
func vetSyntax(tree *ast.AST) *Error {
	loops := 0
	for _, e := range subexpressions(tree) {
		switch e.Kind() {
		case ast.ComprehensionKind:
			loops++
			if loops > maxLoops {
				return refuse(tree, e, "has too many loops to bound its cost", fmt.Sprintf("use at most %d", maxLoops))
			}
		case ast.CallKind:
			if name := mathFunction(e.AsCall()); name != "" && !slices.Contains(functions, name) { // The type checker would blame "math".
				return notAllowed(tree, e, name)
			}
			if call := e.AsCall(); call.FunctionName() == "join" && slices.ContainsFunc(call.Args(), isLongOrComputed) {
				return refuse(tree, e, "joins with a separator whose cost is not bounded", fmt.Sprintf("write it as a constant of up to %d bytes", maxSeparator))
			}
		case ast.IdentKind:
			if strings.HasPrefix(e.AsIdent(), ".") {
				return refuse(tree, e, "begins a name with a dot", "leave the dot out, and give the loop's variable another name")
			}
		case ast.StructKind:
			return refuse(tree, e, "builds an object", "use plain values and lists")
		case ast.MapKind:
			for _, entry := range e.AsMap().Entries() {
				if entry.AsMapEntry().Key().Kind() != ast.LiteralKind {
					return refuse(tree, e, "computes the key of a map", "write each key as a constant")
				}
			}
		}
	}
	return nil
}

// mathFunction returns the whole name of a call such as math.pow, or "". A loop's variable may be named math, and have methods.
func mathFunction(call ast.CallExpr) string {
	if !call.IsMemberFunction() || call.Target().AsIdent() != "math" || slices.Contains(functions, call.FunctionName()) {
		return ""
	}
	return "math." + call.FunctionName()
}

func notAllowed(tree *ast.AST, e ast.Expr, function string) *Error {
	return refuse(tree, e, "calls "+function+", which contracts may not use", "see the list of functions in docs/CONTRACTS.md")
}

func isLongOrComputed(separator ast.Expr) bool {
	text, ok := separator.AsLiteral().(types.String)
	return !ok || len(text) > maxSeparator
}

// vetTypes refuses what could differ among nodes, or hide its cost.
func vetTypes(tree *ast.AST) *Error {
	for _, e := range subexpressions(tree) {
		if e.Kind() == ast.CallKind && !slices.Contains(functions, e.AsCall().FunctionName()) {
			return notAllowed(tree, e, e.AsCall().FunctionName())
		}
		if e.AsCall().FunctionName() == "timestamp" && !slices.ContainsFunc(e.AsCall().Args(), func(arg ast.Expr) bool { return isUniversal(tree, arg) }) {
			return refuse(tree, e, "reads a time that is not a constant in UTC", `write timestamp("2027-01-31T18:00:00Z"), or use at(date, clock, zone) or a field of type time`)
		}
		if comparesObjects(tree, e) {
			return refuse(tree, e, "compares whole objects or maps, whose cost cannot be bounded", "compare their fields")
		}
		if e.Kind() == ast.ComprehensionKind && tree.GetType(e.AsComprehension().IterRange().ID()).Kind() != types.ListKind {
			return refuse(tree, e, "loops over a map, whose order differs among nodes", "loop over a list")
		}
		switch t := tree.GetType(e.ID()); t.Kind() {
		case types.DynKind:
			return refuse(tree, e, "has a part whose type is unknown", "do not mix types in a list or a call")
		case types.NullTypeKind, types.BytesKind:
			return refuse(tree, e, "uses null or bytes, which no field can hold", "use a default, or text")
		case types.ListKind, types.MapKind:
			for _, inner := range t.Parameters() {
				if len(inner.Parameters()) > 0 {
					return refuse(tree, e, "nests lists or maps, whose cost cannot be bounded", "keep them flat")
				}
			}
		}
	}
	return nil
}

// isUniversal reports whether timestamp(arg) is the same on every machine. Go takes any
// other offset that the machine's own zone has to mean that zone, with its summer time.
func isUniversal(tree *ast.AST, arg ast.Expr) bool {
	text, _ := arg.AsLiteral().(types.String)
	return strings.HasSuffix(string(text), "Z") || tree.GetType(arg.ID()).Kind() == types.IntKind
}

// comparesObjects finds what the meter would count as one step, however large the objects.
func comparesObjects(tree *ast.AST, e ast.Expr) bool {
	switch call := e.AsCall(); call.FunctionName() {
	case operators.Equals, operators.NotEquals, operators.In:
		return holdsObject(tree.GetType(call.Args()[0].ID()))
	}
	return false
}

func holdsObject(t *types.Type) bool {
	return t.Kind() == types.StructKind || t.Kind() == types.MapKind || t.Kind() == types.OpaqueKind || slices.ContainsFunc(t.Parameters(), holdsObject)
}

func subexpressions(tree *ast.AST) []ast.NavigableExpr {
	return ast.MatchDescendants(ast.NavigateAST(tree), ast.AllMatcher())
}

func refuse(tree *ast.AST, e ast.Expr, problem, fix string) *Error {
	return &Error{Line: max(tree.SourceInfo().GetStartLocation(e.ID()).Line()-1, 0), Problem: problem, Fix: fix}
}
