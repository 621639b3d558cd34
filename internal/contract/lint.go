package contract

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
)

// A Warning points at something that is allowed, but is probably a mistake.
type Warning struct {
	Line                int
	Field, Problem, Fix string
}

func (w Warning) String() string { return (*Error)(&w).Error() }

// Lint looks for ways in which a sound template leaves room to cheat.
func Lint(t *Template) []Warning {
	warnings := t.lintSources()
	for _, r := range t.rules {
		if problem, fix := t.lintRule(&r); problem != "" {
			warnings = append(warnings, Warning{r.line, "equivalence." + r.field.name, problem, fix})
		}
	}
	if !slices.ContainsFunc(t.rules, func(r rule) bool { return r.kind != uncheckedRule }) {
		warnings = append(warnings, Warning{t.rules[0].line, "equivalence", "checks no field, so any answer passes", "give a field a rule"})
	}
	if t.Risk > 1e-6 {
		warnings = append(warnings, Warning{t.riskLine, "risk", fmt.Sprintf("lets up to one false payout in %.0f through", 1/t.Risk), "use 1e-9 unless little is at stake"})
	}
	slices.SortStableFunc(warnings, func(a, b Warning) int { return cmp.Compare(a.Line, b.Line) })
	return warnings
}

// Report parses and lints one file. It writes each finding as a compiler would,
// or that the template is sound, and returns how many there were.
func Report(w io.Writer, filename string, source []byte) (errors, warnings int) {
	write := func(severity string, e Error) {
		fmt.Fprintf(w, "%s:%d: %s: %s: %s\n", filename, max(e.Line, 1), severity, cmp.Or(e.Field, "template"), e.Problem)
		if e.Fix != "" {
			fmt.Fprintf(w, "    fix: %s\n", e.Fix)
		}
	}
	t, err := Parse(source)
	if err != nil {
		for _, e := range Errors(err) {
			write("error", *e)
			errors++
		}
		return errors, 0
	}
	for _, warning := range Lint(t) {
		write("warning", Error(warning))
		warnings++
	}
	fmt.Fprintf(w, "%s: %s is sound\n", filename, t.Ref())
	return 0, warnings
}

func (t *Template) lintSources() []Warning {
	var warnings []Warning
	warn := func(p *program, problem, fix string) {
		warnings = append(warnings, Warning{p.line, p.field, problem, fix})
	}
	if t.fewestItems(t.sources.root()) < 2 {
		warn(t.sources, "may be a single source, which then decides alone", "list two or more, or give the list of sites min: 2")
	} else if t.quorum != nil && t.quorum.root().AsLiteral() == types.Int(1) {
		warn(t.quorum, "lets a single source decide alone", "use majority")
	}
	for _, f := range t.args.fields {
		text := f
		if f.kind == listKind {
			text = f.item
		}
		if (text.kind == textKind || text.kind == urlKind) && t.sources.reads("args", f.name) {
			warn(t.sources, "reads args."+f.name+", so whoever asks may choose the pages", "make it a slug or a choice, or move it to params")
		}
	}
	return warnings
}

// fewestItems returns a lower bound on the length of a list expression.
func (t *Template) fewestItems(e ast.Expr) int {
	switch e.Kind() {
	case ast.ListKind:
		return e.AsList().Size()
	case ast.SelectKind:
		field := e.AsSelect()
		if s := (vars{t.params, t.args}).lookup([]string{field.Operand().AsIdent(), field.FieldName()}); s != nil {
			return int(s.min)
		}
	case ast.ComprehensionKind: // A map adds to its result at every step; a filter may not.
		loop := e.AsComprehension()
		return t.fewestItems(loop.IterRange()) * t.fewestItems(loop.LoopStep())
	case ast.CallKind:
		switch args := e.AsCall().Args(); e.AsCall().FunctionName() {
		case operators.Add:
			return t.fewestItems(args[0]) + t.fewestItems(args[1])
		case operators.Conditional:
			return min(t.fewestItems(args[1]), t.fewestItems(args[2]))
		}
	}
	return 0
}

func (t *Template) lintRule(r *rule) (problem, fix string) {
	settles := func(p *program) bool { return p != nil && p.reads("answer", r.field.name) }
	switch r.kind {
	case exactRule:
		if r.field.kind == textKind {
			return "needs two models to write the very same text", "use normalised, synonyms or a principle, or make the field a choice"
		}
		return "", ""
	case normalisedRule, synonymsRule, uncheckedRule:
		return "", ""
	case toleranceRule:
		if r.relative >= 0.25 || r.absolute >= (r.field.max-r.field.min)/4 && r.absolute > 0 {
			return "is so wide that a wrong value would pass", "allow only as much as honest readings differ"
		}
	case predicateRule:
		if !r.predicate.reads("proposed", "") || !r.predicate.reads("own", "") {
			return "does not compare proposed with own", "use both in the predicate"
		}
	case principleRule, criteriaRule:
		if len(strings.Fields(r.text)) < 5 {
			return "is too brief for models to apply alike", "say what must hold, and what may differ"
		}
	}
	if settles(t.pay) || slices.ContainsFunc(t.update, settles) {
		return "lets the leader choose among values that settle then reads", "pass the field through award, which must match exactly"
	}
	return "", ""
}

func (p *program) root() ast.Expr { return p.ast.NativeRep().Expr() }

// reads reports whether p mentions variable.field, or just variable if field is "".
func (p *program) reads(variable, field string) bool {
	return slices.ContainsFunc(subexpressions(p.ast.NativeRep()), func(e ast.NavigableExpr) bool {
		if field == "" {
			return e.AsIdent() == variable
		}
		return e.Kind() == ast.SelectKind && e.AsSelect().FieldName() == field && e.AsSelect().Operand().AsIdent() == variable
	})
}
