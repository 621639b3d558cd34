package contract

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/cost"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/ext"
)

const (
	maxExpression  = 2000   // characters
	maxExpressions = 64     // in a template
	maxLoops       = 4      // in an expression
	maxCost        = 20_000 // in CEL's units, which are roughly steps
)

var baseEnv = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(
		cel.OptionalTypes(), ext.Strings(), ext.Math(),
		cel.CrossTypeNumericComparisons(true),
		cel.HomogeneousAggregateLiterals(),
		cel.ParserExpressionSizeLimit(maxExpression),
		cel.ParserRecursionLimit(32),
		cel.EagerlyValidateDeclarations(true),
	)
})

// vars are the variables that an expression may read. A shape's name is the variable's.
type vars []*shape

// with returns vars and one more, of the given shape.
func (vs vars) with(name string, s *shape) vars {
	v := *s
	v.name = name
	return append(slices.Clip(vs), &v)
}

// EstimateSize tells CEL's cost estimator the declared bounds.
func (vs vars) EstimateSize(node cost.AstNode) *cost.SizeEstimate {
	if s := vs.lookup(node.Path()); s != nil && (s.kind == listKind || s.celType == types.StringType) {
		return &cost.SizeEstimate{Max: uint64(s.max)}
	}
	return nil
}

// EstimateCallCost fills a gap in CEL's estimator: how long string(x) can be.
func (vs vars) EstimateCallCost(function, _ string, _ *cost.AstNode, args []cost.AstNode) *cost.CallEstimate {
	if function != "string" || len(args) != 1 {
		return nil
	}
	size := &cost.SizeEstimate{Max: 32}
	if kind := args[0].Type().Kind(); kind == types.StringKind || kind == types.BytesKind {
		size = args[0].ComputedSize()
	}
	return cost.NewCallEstimate(cost.FixedCostEstimate(1), size)
}

// lookup returns the shape at a path such as params, tiers, @items, payout; or nil.
func (vs vars) lookup(path []string) *shape {
	s := &shape{fields: vs}
	for _, step := range path {
		switch i := s.index(step); {
		case i >= 0:
			s = s.fields[i]
		case step == "@items" && s.item != nil:
			s = s.item
		default:
			return nil
		}
	}
	return s
}

// objectTypes shows a template's objects to CEL as structs, so that a misspelt
// field is a type error.
type objectTypes struct {
	types.Provider
	byName map[string]*shape
	hidden map[*shape]bool // the answer's unchecked fields
}

func (o objectTypes) FindStructType(name string) (*types.Type, bool) {
	if s, ok := o.byName[name]; ok {
		return types.NewTypeTypeWithParam(s.celType), true
	}
	return nil, false
}

func (o objectTypes) FindStructFieldType(name, field string) (*types.FieldType, bool) {
	s, ok := o.byName[name]
	if !ok {
		return nil, false
	}
	i := s.index(field)
	if i < 0 || o.hidden[s.fields[i]] {
		return nil, false
	}
	return &types.FieldType{
		Type:    s.fields[i].celType,
		IsSet:   func(v any) bool { return v.(*object).has(i) },
		GetFrom: func(v any) (any, error) { return v.(*object).get(i), nil },
	}, true
}

// compile checks one expression, which must be of one of the wanted types. An
// error's line counts from 0, at the start of the expression.
func (o objectTypes) compile(text string, vs vars, want ...*types.Type) (*program, *Error) {
	env, err := o.env(vs)
	if err != nil {
		return nil, &Error{Problem: err.Error()}
	}
	tree, issues := env.Parse(text)
	if issues.Err() != nil {
		return nil, firstIssue(issues, "write a CEL expression; text inside one needs quotes")
	}
	loops, bad := vetSyntax(tree.NativeRep())
	if bad != nil {
		return nil, bad
	}
	if tree, issues = env.Check(tree); issues.Err() != nil {
		return nil, o.explain(firstIssue(issues, ""), vs)
	}
	if bad := vetTypes(tree.NativeRep()); bad != nil {
		return nil, bad
	}
	// Nothing tells the checker what a bare [] is a list of.
	root := tree.NativeRep().Expr()
	empty := root.Kind() == ast.ListKind && root.AsList().Size() == 0 && want[0].Kind() == types.ListKind
	if !empty && !slices.ContainsFunc(want, tree.OutputType().IsExactType) {
		return nil, &Error{Problem: "has type " + tree.OutputType().String(), Fix: "make it of type " + want[0].String()}
	}
	if estimate, err := env.EstimateCost(tree, vs); err != nil || estimate.Max > maxCost {
		return nil, &Error{
			Problem: fmt.Sprintf("its cost is not bounded by %d steps", maxCost),
			Fix:     "nest fewer loops, or give the lists and texts that it reads a smaller max",
		}
	}
	// Metering backs up the estimate, but is slow. It is left out where the work
	// cannot compound: one pass over a bounded list, and no join.
	options := []cel.ProgramOption{cel.EvalOptions(cel.OptOptimize)}
	if loops > 1 || len(ast.MatchDescendants(ast.NavigateAST(tree.NativeRep()), ast.FunctionMatcher("join"))) > 0 {
		options = []cel.ProgramOption{cel.CostLimit(2 * maxCost)}
	}
	run, err := env.Program(tree, options...)
	if err != nil {
		return nil, &Error{Problem: describeFailure(err), Fix: "check its constants"}
	}
	return &program{ast: tree, run: run, work: workOf(env, tree, vs)}, nil
}

func (o objectTypes) env(vs vars) (*cel.Env, error) {
	base, err := baseEnv()
	if err != nil {
		return nil, err
	}
	o.Provider = base.CELTypeProvider()
	options := []cel.EnvOption{cel.CustomTypeProvider(o)}
	for _, v := range vs {
		options = append(options, cel.Variable(v.name, v.celType))
	}
	return base.Extend(options...)
}

func firstIssue(issues *cel.Issues, fix string) *Error {
	first := issues.Errors()[0]
	problem, _, _ := strings.Cut(first.Message, " (in container")
	return &Error{Line: max(first.Location.Line()-1, 0), Problem: problem, Fix: fix}
}

// explain adds a fix to one of the type checker's complaints.
func (o objectTypes) explain(bad *Error, vs vars) *Error {
	var readable []string
	for _, v := range vs {
		if v.kind != objectKind {
			readable = append(readable, v.name)
		}
		for _, f := range v.fields {
			if !o.hidden[f] {
				readable = append(readable, v.name+"."+f.name)
			} else if bad.Problem == "undefined field '"+f.name+"'" {
				bad.Problem = "reads answer." + f.name + ", which is unchecked, so a leader could write anything there"
				bad.Fix = "give that field a rule under equivalence, or do without it"
				return bad
			}
		}
	}
	bad.Fix = "make the types match; int(x), double(x) and string(x) convert"
	if strings.HasPrefix(bad.Problem, "unde") { // An undefined field, or an undeclared name.
		bad.Fix = "here you can read " + strings.Join(readable, ", ")
	}
	return bad
}
