package contract

import (
	"slices"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/cost"
	"cel.dev/cel-go/common/types"
)

// These are prices, not measurements: every node must charge the same.
// journal/hostile-input.md has how far off they can be.
const (
	stepTime    = 100 * time.Nanosecond
	copyTime    = 5 * time.Nanosecond   // for each step that is only there because a text may be long
	rewriteTime = 35 * time.Nanosecond  // the same, where a text is taken apart
	parseTime   = 50 * time.Microsecond // for each byte

	maxWork = 10 * time.Millisecond // of all a template's expressions, each run once
)

// Work is about the most time that a template's expressions can take, so that
// the hall can ration it.
type Work struct {
	Policy   time.Duration // to check a policy's terms, and make its first state
	Question time.Duration // all the rest
}

// ParseWork is about the most time that [Parse] can take.
func ParseWork(source []byte) time.Duration {
	return time.Duration(min(len(source), MaxTemplate)) * parseTime
}

func (p *parser) divideWork() (w Work) {
	for _, r := range p.requires {
		w.Policy += r.holds.work
	}
	for _, initial := range p.initial {
		w.Policy += initial.work
	}
	w.Question = p.work - w.Policy
	return w
}

// workOf prices an expression from two estimates, with texts at their shortest
// and at their longest. The steps between them mostly copy bytes, and pricing
// those in full would charge an ordinary list of URLs forty times its due.
func workOf(env *cel.Env, tree *cel.Ast, vs vars) time.Duration {
	estimate := func(with cost.Estimator) time.Duration {
		e, err := env.EstimateCost(tree, with)
		if err != nil {
			return maxWork
		}
		return time.Duration(min(e.Max, uint64(maxWork)))
	}
	longest := estimate(longTexts{vs})
	shortest := min(estimate(shortTexts{vs}), longest)
	textTime := copyTime
	if slices.ContainsFunc(subexpressions(tree.NativeRep()), func(e ast.NavigableExpr) bool {
		return slices.Contains([]string{"substring", "strings.quote"}, e.AsCall().FunctionName())
	}) {
		textTime = rewriteTime
	}
	return shortest*stepTime + (longest-shortest)*textTime
}

// shortTexts estimates as if every text had one character.
type shortTexts struct{ vars }

func (vs shortTexts) EstimateSize(node cost.AstNode) *cost.SizeEstimate {
	if s := vs.lookup(node.Path()); s != nil && s.celType == types.StringType {
		return &cost.SizeEstimate{Max: 1}
	}
	return vs.vars.EstimateSize(node)
}

// longTexts knows of calls that read a whole text, and that CEL counts as one step.
type longTexts struct{ vars }

func (vs longTexts) EstimateCallCost(function, overload string, target *cost.AstNode, args []cost.AstNode) *cost.CallEstimate {
	if !slices.Contains([]string{"size", "int", "double"}, function) {
		return vs.vars.EstimateCallCost(function, overload, target, args)
	}
	if target == nil {
		target = &args[0]
	}
	if (*target).Type().Kind() != types.StringKind {
		return nil
	}
	characters := uint64(MaxParams) // for a text whose length CEL has lost track of
	if size := (*target).ComputedSize(); size != nil {
		characters = size.Max
	}
	return cost.NewCallEstimate(cost.FixedCostEstimate(characters), nil)
}
