package contract

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/ext"
)

const (
	maxExpression  = 2000 // characters
	maxExpressions = 64   // in a template
	maxLoops       = 4    // in an expression
	maxSeparator   = 32   // bytes, between the texts that join joins
)

var baseEnv = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(append(append(ownFunctions(), distanceFunctions()...),
		cel.OptionalTypes(), ext.Strings(), ext.Math(),
		cel.CrossTypeNumericComparisons(true),
		cel.HomogeneousAggregateLiterals(),
		cel.ParserExpressionSizeLimit(maxExpression),
		cel.ParserRecursionLimit(32),
		cel.EagerlyValidateDeclarations(true),
	)...)
})

// vars are the variables that an expression may read. A shape's name is the variable's.
type vars []*shape

// with returns vars and one more, of the given shape.
func (vs vars) with(name string, s *shape) vars {
	v := *s
	v.name = name
	return append(slices.Clip(vs), &v)
}

// objectTypes shows a template's objects to CEL as structs, so that a misspelt
// field is a type error.
type objectTypes struct {
	types.Provider
	byName map[string]*shape
	hidden map[*shape]bool     // the answer's unchecked fields
	envs   map[string]*cel.Env // by their variables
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
	if bad := vetSyntax(tree.NativeRep()); bad != nil {
		return nil, bad
	}
	if tree, issues = env.Check(tree); issues.Err() != nil {
		return nil, o.explain(firstIssue(issues, ""), vs)
	}
	if bad := vetTypes(tree.NativeRep()); bad != nil {
		return nil, bad
	}
	if bad := o.vetTracks(tree.NativeRep()); bad != nil {
		return nil, bad
	}
	// Nothing tells the checker what a bare [] is a list of.
	root := tree.NativeRep().Expr()
	empty := root.Kind() == ast.ListKind && root.AsList().Size() == 0 && want[0].Kind() == types.ListKind
	if !empty && !slices.ContainsFunc(want, tree.OutputType().IsExactType) {
		return nil, &Error{Problem: "has type " + tree.OutputType().String(), Fix: "make it of type " + want[0].String()}
	}
	return o.plan(env, tree, vs)
}

// plan prices a checked expression, and makes a metered program of it.
func (o objectTypes) plan(env *cel.Env, tree *cel.Ast, vs vars) (*program, *Error) {
	x := estimator{tree: tree.NativeRep(), objects: o.byName, charges: map[int64]charge{}}
	steps := x.total(vs)
	p := &program{source: tree.Source().Content(), tree: x.tree, once: x.fixedSteps(x.tree.Expr())}
	p.survey(vs)
	switch {
	case slices.ContainsFunc(vs, func(v *shape) bool { return v.name == "row" || v.name == "rows" }):
		// Data has no declared size, and only its readers run this, under a limit of their own.
	case steps <= maxSteps:
		p.limit = int(math.Ceil(steps))
		p.work += time.Duration(p.limit) * stepTime
		p.closure, p.gives = closureOf(&x), tree.OutputType().Kind()
	default:
		return nil, &Error{
			Problem: fmt.Sprintf("its cost is not bounded by %d steps", maxSteps),
			Fix:     "nest fewer loops, or give the lists and texts that it reads a smaller max",
		}
	}
	var err error
	p.run, err = env.Program(tree, cel.CustomDecoratorV2(metering(x.charges)))
	if err != nil {
		return nil, &Error{Problem: describeFailure(err), Fix: "check its constants"}
	}
	if len(x.charges) > 0 {
		return nil, &Error{Problem: "has a part whose cost cannot be metered", Fix: "write it more simply"}
	}
	return p, nil
}

func (o objectTypes) env(vs vars) (*cel.Env, error) {
	base, err := baseEnv()
	if err != nil {
		return nil, err
	}
	provider := objectTypes{Provider: base.CELTypeProvider(), byName: o.byName, hidden: o.hidden}
	options, key := []cel.EnvOption{cel.CustomTypeProvider(provider)}, ""
	for _, v := range vs {
		options, key = append(options, cel.Variable(v.name, v.celType)), key+v.name+":"+v.celType.String()+" "
	}
	if o.envs[key] == nil {
		o.envs[key], err = base.Extend(options...)
	}
	return o.envs[key], err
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
				bad.Problem = "reads answer." + f.name + ", which is unchecked, so one validator could write anything there"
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
